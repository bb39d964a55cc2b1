#include "base/rare_path.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class TransferRateTest : public ClusterFixture {
 protected:
  TransferRateTest() : ClusterFixture(4, 128 << 20) {}
};

TEST_F(TransferRateTest, ClonePipelinesItsStepsAndReadsNoOlderVersion) {
  for (uint64_t seed = 2; seed <= 4; ++seed) {
    ASSERT_TRUE(execute_request(fmt::format("create_snapshots {{ snapshot: 's{}' }}", seed)));
    ASSERT_TRUE(write_all_chunks(seed));
  }
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'origin' }"));
  const auto sum_read_bytes = [&] {
    uint64_t read_bytes = 0;
    for (const auto& node : cluster.get_nodes()) {
      read_bytes += node->get_disk().get_statistics().read_bytes;
    }
    return read_bytes;
  };
  world.run_for(10s);
  const uint64_t initial_bytes = sum_read_bytes();
  int in_flight_count = 0;
  int max_in_flight_count = 0;
  cluster.set_message_observer([&](Host&, MessageType type) {
    in_flight_count += int{type == get_message_type<FetchRequest>()};
    in_flight_count -= int{type == get_message_type<FetchReply>()};
    max_in_flight_count = std::max(max_in_flight_count, in_flight_count);
  });
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = 2ms;
  }
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'c' origin { volume: 'v' snapshot: 'origin' } }"));
  world.run_for(2s);
  cluster.set_message_observer([](Host&, MessageType) {});
  EXPECT_GT(max_in_flight_count, kReplicaCount);
  EXPECT_LT(sum_read_bytes() - initial_bytes, (kReplicaCount + 1) * kExtentSize);
  EXPECT_FALSE(execute_request("list_volumes { name: 'c' }")->volumes(0).has_copy());

  ASSERT_TRUE(execute_request("attach_volumes { names: 'c' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> clone = open_export("c");
  start_reads(*clone, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests());
}

TEST_F(TransferRateTest, OnlyALongFillIsExpedited) {
  const uint64_t initial_count = rare_path_counter<"replication.fill_expedited">.load();
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().get_options().extra_read_delay = 2s;
  }
  for (uint64_t seed = 2; seed <= 9; ++seed) {
    ASSERT_TRUE(execute_request(fmt::format("create_snapshots {{ snapshot: 's{}' }}", seed)));
    ASSERT_TRUE(write_all_chunks(seed));
  }
  list_voters().back()->crash(CrashKind::kKill);
  world.run_for(25s);
  EXPECT_EQ(rare_path_counter<"replication.fill_expedited">.load(), initial_count);
  world.run_for(10s);
  EXPECT_GT(rare_path_counter<"replication.fill_expedited">.load(), initial_count);
}

}  // namespace
}  // namespace steadydisk::sim
