#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// Twelve nodes with 960 groups.
class CommitPacingTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(12);
    create_volumes(120);
  }

  Duration measure_snapshots(const std::string& name) {
    const Duration start_time = world_.get_elapsed_time();
    EXPECT_EQ(get_failure("create_snapshots { snapshot: '" + name + "' }"), "");
    return world_.get_elapsed_time() - start_time;
  }

  LogIndex count_commits() const {
    LogIndex count = 0;
    for (const auto& [id, state] : groups_.states) {
      count += state.head.position.index;
    }
    return count;
  }
};

TEST_F(CommitPacingTest, SnapshotsAreSlowerOnlyUnderForegroundLoad) {
  EXPECT_LT(measure_snapshots("idle"), 200ms);
  for (Host& host : hosts_) {
    host.store.has_foreground_load = true;
  }
  world_.run_for(200ms);
  const Duration duration = measure_snapshots("loaded");
  EXPECT_GT(duration, 700ms);
  EXPECT_LT(duration, 900ms);
}

// Sixty nodes with the same groups.
class LargeClusterPacingTest : public CommitPacingTest {
 protected:
  void SetUp() override {
    start_cluster(60);
    create_volumes(120);
  }
};

TEST_F(LargeClusterPacingTest, CommitRateUnderLoadDoesNotGrowWithTheNodes) {
  EXPECT_LT(measure_snapshots("idle"), 200ms);
  hosts_.front().store.has_foreground_load = true;
  world_.run_for(200ms);
  const Duration duration = measure_snapshots("loaded");
  EXPECT_GT(duration, 700ms);
  EXPECT_LT(duration, 900ms);
}

TEST_F(CommitPacingTest, ConcurrentDeletionSharesTheCommitsOfTheNewSnapshots) {
  measure_snapshots("older");
  const LogIndex initial_count = count_commits();
  start_request("create_snapshots { snapshot: 'newer' }");
  start_request("delete_snapshots { snapshot: 'older' }");
  world_.run_for(2s);
  EXPECT_EQ(count_groups_with_snapshot(1), 0);
  EXPECT_EQ(count_groups_with_snapshot(2), groups_.states.size());
  EXPECT_LT(count_commits() - initial_count, groups_.states.size() * 3 / 2);
}

TEST_F(CommitPacingTest, EarlyReplacementsAreSpreadUntilTheNodeIsDown) {
  const size_t copy_count = hosts_[0].store.replicas.size();
  kill_node(0);
  size_t previous_count = copy_count;
  for (int interval_count = 0; interval_count < 8; ++interval_count) {
    world_.run_for(100ms);
    const proto::ClusterStatus status = get_status();
    const size_t count =
        std::ranges::find(status.nodes(), "node-0", &proto::NodeInfo::name)->replica_count();
    EXPECT_LT(std::exchange(previous_count, count) - count, copy_count * 2 / 5)
        << "interval_count=" << interval_count << " count=" << count;
  }
  EXPECT_EQ(previous_count, 0);
}

}  // namespace
}  // namespace steadydisk
