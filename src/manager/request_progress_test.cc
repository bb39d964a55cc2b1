// A request times out only without progress. All durations are virtual.

#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

class RequestProgressTest : public ManagerTest {
 protected:
  static constexpr Duration kTimeout = 20s;  // The default request_timeout.

  void SetUp() override { start_cluster(24); }

  void create_single_group_volumes() {
    std::string names;
    for (int index = 0; index < 64; ++index) {
      names += fmt::format("names: 'v{}' ", index);
    }
    ASSERT_EQ(get_failure("create_volumes {" + names + "size_bytes: 4096 }"), "");
    ASSERT_EQ(groups_.states.size(), 64);
  }

  void start_paused_request(const std::string& text) {
    groups_.is_commit_paused = true;
    start_request(text);
  }

  LogIndex count_commits() const {
    LogIndex count = 0;
    for (const auto& [id, state] : groups_.states) {
      count += state.head.position.index;
    }
    return count;
  }

  // Lets a few groups commit after each of three intervals, which together exceed the timeout.
  void commit_slowly() {
    for (int interval_count = 0; interval_count < 3; ++interval_count) {
      world_.run_for(kTimeout * 3 / 4);
      ASSERT_FALSE(reply_) << reply_->failure().message();
      const LogIndex count = count_commits();
      groups_.is_commit_paused = false;
      ASSERT_TRUE(world_.run_until([&] { return count_commits() > count; }, kTimeout / 8));
      groups_.is_commit_paused = true;
    }
  }

  void expect_success_of_slow_request(const std::string& text) {
    start_paused_request(text);
    commit_slowly();
    groups_.is_commit_paused = false;
    EXPECT_EQ(wait_for_reply().failure().message(), "");
  }
};

TEST_F(RequestProgressTest, SnapshotsWaitWhileThoseOfOtherVolumesSucceed) {
  create_single_group_volumes();
  expect_success_of_slow_request("create_snapshots { snapshot: 's' }");
  EXPECT_EQ(count_groups_with_snapshot(1), groups_.states.size());
}

TEST_F(RequestProgressTest, SnapshotWaitsWhileGroupsOfItsVolumeCommit) {
  ASSERT_EQ(get_failure("create_volumes { names: 'v' size_bytes: 549755813888 }"), "");
  expect_success_of_slow_request("create_snapshots { snapshot: 's' }");
  EXPECT_EQ(count_groups_with_snapshot(1), groups_.states.size());
}

TEST_F(RequestProgressTest, CreationWaitsWhileGroupsOfItsVolumeStart) {
  expect_success_of_slow_request("create_volumes { names: 'v' size_bytes: 549755813888 }");
}

TEST_F(RequestProgressTest, ResizeWaitsWhileGroupsOfItsVolumeStart) {
  create_volumes(1);
  expect_success_of_slow_request("resize_volume { name: 'v0' size_bytes: 549755813888 }");
}

TEST_F(RequestProgressTest, AllTasksFailOneTimeoutAfterTheLastProgress) {
  create_single_group_volumes();
  start_paused_request("create_snapshots { snapshot: 's' }");
  commit_slowly();
  const Duration progress_time = world_.get_elapsed_time();
  EXPECT_THAT(wait_for_reply().failure().message(), testing::HasSubstr("timed out"));
  EXPECT_GE(world_.get_elapsed_time() - progress_time, kTimeout);
  EXPECT_LT(world_.get_elapsed_time() - progress_time, kTimeout + 1s);
}

}  // namespace
}  // namespace steadydisk
