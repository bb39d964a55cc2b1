// The absence of every voter from its store does not show that a volume was deleted.
#include <algorithm>
#include <map>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class MovedVoterRollbackTest : public RestoreEvidenceFixture {
 protected:
  MovedVoterRollbackTest() : RestoreEvidenceFixture(/*node_count=*/7) {}

  std::vector<NodeHost*> list_voter_nodes() {
    return list_group_nodes(get_volume("w").groups(0), 3);
  }
  bool has_left_nodes(const std::vector<NodeHost*>& former_nodes) {
    if (std::ranges::any_of(list_records<proto::StripeRecord>("stripe"), [](const auto& stripe) {
          return !stripe.groups(0).retired().empty();
        })) {
      return false;
    }
    const std::vector<NodeHost*> nodes = list_voter_nodes();
    return std::ranges::find_first_of(nodes, former_nodes) == nodes.end();
  }
};

// All voters of "w" move, and their new disks return to images from just before the moves. The
// manager has not saved their marks, so it records no rollback. The images then delete later ids.
TEST_F(MovedVoterRollbackTest, OldImagesFromBeforeThreeMovesRemoveNoVolume) {
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("w", 4 << 20, 2));
  detach_volume("w");
  world.run_for(30s);
  std::map<NodeHost*, SimulatedDisk::Image> old_images;
  for (NodeHost* node : list_nodes()) {
    old_images[node] = node->get_disk().get_image();
  }
  const std::vector<NodeHost*> former_nodes = list_voter_nodes();
  ASSERT_TRUE(run_request("change_nodes {{ names: ['{}', '{}', '{}'] action: DRAIN }}",
                          former_nodes[0]->get_name(), former_nodes[1]->get_name(),
                          former_nodes[2]->get_name()));
  for (int step_count = 0; !has_left_nodes(former_nodes); ++step_count) {
    ASSERT_LT(step_count, 600);
    world.run_for(100ms);
  }
  world.run_for(100ms);
  const std::vector<NodeHost*> nodes = list_voter_nodes();
  Host& manager = *cluster.get_managers().front();
  manager.crash(CrashKind::kKill);
  crash_nodes(nodes);
  for (NodeHost* node : nodes) {
    node->get_disk().restore_image(old_images[node]);
    node->start();
  }
  manager.start();
  world.run_for(10s);
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(
        execute_request("create_volumes { names: ['a', 'b', 'c', 'd'] size_bytes: 4194304 }"));
    ASSERT_TRUE(execute_request("delete_volumes { names: ['a', 'b', 'c', 'd'] }"));
    world.run_for(2s);
    manager.crash(CrashKind::kKill);
    manager.start();
    wait_for_merge();
  }

  proto::ClusterRecord record;
  ASSERT_TRUE(record.ParseFromString(cluster.get_etcd().get_items().at(make_key(record)).value));
  EXPECT_FALSE(record.is_restoring());
  EXPECT_EQ(record.next_id_after_merge(), 0);
  EXPECT_EQ(std::ranges::count(list_volume_names(), "w"), 1);
}

}  // namespace
}  // namespace steadydisk::sim
