#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Ten racks of two hosts. As in a cluster of 400 hosts whose etcd is on a slow network, the changes
// of one rack's groups take seconds to store. All durations are virtual.
class RackBacklogTest : public ManagerTest {
 protected:
  static constexpr int kRackCount = 10;
  static constexpr int kNodeCount = 20;

  void SetUp() override {
    restart_manager();
    for (int index = 0; index < kNodeCount; ++index) {
      hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {
          .id = static_cast<uint64_t>(index) + 1,
          .rack = fmt::format("rack-{}", index % kRackCount)};
      start_node(index);
    }
    ASSERT_TRUE(wait_for_health("ok"));
  }

  void create_backlog_conditions() {
    create_volumes(400);
    etcd_.get_options().latency = {400ms, 400ms};
  }

  // Returns the stopped voter of each group that had one.
  std::map<GroupId, MemberId> stop_rack() {
    std::map<GroupId, MemberId> member_ids;
    for (int index = 0; index < kNodeCount; index += kRackCount) {
      for (const auto& [id, report] : hosts_[index].store.replicas) {
        member_ids[report.group_id()] = id;
      }
      kill_node(index);
    }
    return member_ids;
  }
};

// A write would elect a primary at once.
TEST_F(RackBacklogTest, IdleGroupThatWaitsForTheManagersCommandIsNotUnavailable) {
  create_backlog_conditions();
  const size_t group_count = stop_rack().size();
  world_.run_for(4s);
  const proto::ClusterStatus status = get_status();
  EXPECT_EQ(status.degraded_group_count(), group_count);
  EXPECT_EQ(status.unavailable_group_count(), 0);
}

TEST_F(RackBacklogTest, GroupThatDoesNotAnswerTheManagersCommandIsUnavailable) {
  create_volumes(4);
  groups_.is_commit_paused = true;
  stop_rack();
  world_.run_for(5s);
  EXPECT_GT(get_status().unavailable_group_count(), 0);
}

}  // namespace
}  // namespace steadydisk
