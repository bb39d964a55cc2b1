#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Of six nodes, node-0 and node-1 acknowledge writes but complete no fill.
class StalledFillTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(6);
    create_volumes(8);
    hosts_[0].store.is_fill_stalled = hosts_[1].store.is_fill_stalled = true;
  }

  int64_t count_incomplete_copies(int index) const {
    return std::ranges::count_if(hosts_[index].store.replicas,
                                 [](const auto& entry) { return !entry.second.is_complete(); });
  }
  void expect_first_targets_to_stay() {
    world_.run_for(5s);
    ASSERT_GT(count_incomplete_copies(0), 0);
    const size_t member_count = groups_.created_member_ids.size();
    world_.run_for(100s);
    EXPECT_EQ(groups_.created_member_ids.size(), member_count);
  }
};

TEST_F(StalledFillTest, RebuildLeavesNodesThatReceiveNoData) {
  kill_node(5);
  world_.run_for(25s);
  ASSERT_GT(count_incomplete_copies(0), 0);
  world_.run_for(45s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
}

TEST_F(StalledFillTest, RebuildStaysOnNodesThatReceiveData) {
  hosts_[0].store.rebuild_bytes_per_heartbeat = kBlockSize;
  hosts_[1].store.rebuild_bytes_per_heartbeat = kBlockSize;
  kill_node(5);
  expect_first_targets_to_stay();
}

TEST_F(StalledFillTest, DeferredFillIsNotStalled) {
  ASSERT_EQ(
      get_failure(
          "change_nodes { names: 'node-5' action: START_MAINTENANCE maintenance_seconds: 3600 }"),
      "");
  kill_node(5);
  expect_first_targets_to_stay();
}

}  // namespace
}  // namespace steadydisk
