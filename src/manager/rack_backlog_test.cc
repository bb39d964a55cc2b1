#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Ten racks of four hosts. As in a cluster of 400 hosts whose etcd is on a slow network, the
// changes of one rack's groups take seconds to store. All durations are virtual.
class RackBacklogTest : public ManagerTest {
 protected:
  static constexpr int kRackCount = 10;
  static constexpr int kNodeCount = 40;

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
    create_volumes(1000);
    etcd_.get_options().latency = {300ms, 300ms};
    groups_.is_rebuild_paused = true;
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

// Groups are finished in the order in which they were begun, and those of one volume share a
// record.
TEST_F(RackBacklogTest, GroupsGetTheirThirdVoterWhileOthersStillWait) {
  create_backlog_conditions();
  std::map<GroupId, MemberId> absent_ids = stop_rack();
  const size_t group_count = absent_ids.size();
  std::vector<Duration> durations;  // With two voters, ascending.
  for (Duration duration = 100ms; !absent_ids.empty() && duration < 1min; duration += 100ms) {
    world_.run_for(100ms);
    std::erase_if(absent_ids, [&](const auto& entry) {
      return !contains_member(groups_.states.at(entry.first).head.membership.voters, entry.second);
    });
    durations.resize(group_count - absent_ids.size(), duration);
  }
  ASSERT_EQ(durations.size(), group_count);
  // Storing all changes before the first command would take over 6 s.
  EXPECT_LT(durations[group_count / 10] / 1ms, 4500);
  EXPECT_LT(durations.back() / 1ms, 10'000);
}

class RequestDuringRackBacklogTest : public RackBacklogTest,
                                     public testing::WithParamInterface<const char*> {};

TEST_P(RequestDuringRackBacklogTest, RequestDoesNotWaitForAllRepairs) {
  create_volumes(2000);
  etcd_.get_options().latency = {300ms, 300ms};
  groups_.is_rebuild_paused = true;
  const std::map<GroupId, MemberId> absent_ids = stop_rack();
  world_.run_for(1s);
  EXPECT_EQ(get_failure(GetParam()), "");
  const size_t waiting_count = std::ranges::count_if(absent_ids, [&](const auto& entry) {
    return contains_member(groups_.states.at(entry.first).head.membership.voters, entry.second);
  });
  EXPECT_GT(waiting_count, absent_ids.size() / 4);
}

INSTANTIATE_TEST_SUITE_P(
    Requests, RequestDuringRackBacklogTest,
    testing::Values("create_snapshots { names { volume: 'v1999' snapshot: 's' } }",
                    "create_volumes { names: 'new' size_bytes: 1073741824 }"));

TEST_F(RackBacklogTest, GroupThatDoesNotAnswerTheManagersCommandIsUnavailable) {
  create_volumes(4);
  groups_.is_commit_paused = true;
  stop_rack();
  world_.run_for(5s);
  EXPECT_GT(get_status().unavailable_group_count(), 0);
}

}  // namespace
}  // namespace steadydisk
