#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// The parameter is the node count. TermHistoryTest covers how a member gets this state.
class UnverifiedHistoryTest : public ClusterFixture, public testing::WithParamInterface<size_t> {
 protected:
  UnverifiedHistoryTest() : ClusterFixture(GetParam()) {}
};

TEST_P(UnverifiedHistoryTest, MemberIsReplaced) {
  world.run_for(5s);
  NodeHost& node = *list_voters()[2];
  StoredReplica& stored = *node.get_store()->list_replicas().front();
  const MemberId member_id = stored.get_member_id();
  ReplicaMetadata metadata = stored.get_metadata();
  metadata.has_unverified_history = true;
  metadata.gaps.insert({kBaseIndex + 1, stored.get_applied_state().head.position.index + 1});
  stored.set_metadata(std::move(metadata));
  world.run_for(1s);
  node.crash(CrashKind::kKill);
  node.start();
  world.run_for(60s);

  EXPECT_EQ(get_status().degraded_group_count(), 0);
  EXPECT_EQ(std::ranges::count(node.get_store()->list_replicas(), member_id,
                               &StoredReplica::get_member_id),
            0);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, UnverifiedHistoryTest, testing::Values(3, 5));

}  // namespace
}  // namespace steadydisk::sim
