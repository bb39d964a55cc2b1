#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The check of assert_write_is_secured() in tests/support/spares.py, without its repetitions. On
// real processes, a loaded machine can start an election.
class HungBackupsTest : public ClusterFixture {
 protected:
  HungBackupsTest() : ClusterFixture(5) {}

  uint64_t count_secured_writes() {
    uint64_t count = 0;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      count += node.statistics().secured_write_count();
    }
    return count;
  }
};

TEST_F(HungBackupsTest, EveryAttemptSecuresItsWriteWithoutAnElection) {
  const std::vector<NodeHost*> voters = list_voters();
  const StoredReplica& replica = *voters[0]->get_store()->list_replicas().front();
  const Term term = replica.get_applied_state().head.position.term;
  const auto set_backups_hanging = [&](bool is_hanging) {
    voters[1]->get_disk().set_hanging(is_hanging);
    voters[2]->get_disk().set_hanging(is_hanging);
  };
  for (int attempt = 0; attempt < 20; ++attempt) {
    SCOPED_TRACE(fmt::format("attempt={}", attempt));
    ASSERT_TRUE(write_all_chunks(2));  // The hedge delay and budget follow earlier commits.
    world.run_for(200ms);
    const uint64_t initial_count = count_secured_writes();
    set_backups_hanging(true);
    start_write(0, 3);
    ASSERT_TRUE(wait_for_requests(10ms));
    world.run_for(attempt * 50ms);
    set_backups_hanging(false);
    world.run_for(200ms);
    EXPECT_GT(count_secured_writes(), initial_count);
    ASSERT_EQ(list_voters(), voters);
    ASSERT_EQ(replica.get_applied_state().head.position.term, term);
  }
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
