#include "manager/placement/spare_placement.h"

#include <gtest/gtest.h>

#include <set>

#include "manager/placement/placement.h"

namespace steadydisk {
namespace {

std::deque<NodeState> make_nodes(int node_count, int nodes_per_host, int nodes_per_rack) {
  std::deque<NodeState> nodes(node_count);
  for (int index = 0; index < node_count; ++index) {
    NodeState& node = nodes[index];
    node.liveness = NodeState::Liveness::kUp;
    node.record.set_id(index + 1);
    node.record.set_host(std::to_string(index / nodes_per_host));
    node.record.set_rack(std::to_string(index / nodes_per_rack));
    node.record.set_capacity_bytes(uint64_t{1} << 40);
  }
  return nodes;
}

proto::GroupRecord make_group(const std::vector<NodeId>& node_ids) {
  proto::GroupRecord group;
  for (const NodeId id : node_ids) {
    group.add_voters()->set_node_id(id);
  }
  return group;
}

bool allow_node(const NodeState& /*node*/) { return true; }

TEST(SparePlacementTest, SpreadsEvenlyOverFourthRacksWithFewPeersForEachPrimary) {
  std::deque<NodeState> nodes = make_nodes(400, 1, 16);
  Random random(1);
  Placement placement(nodes, random);
  std::set<std::pair<NodeId, NodeId>> connections;
  for (int index = 0; index < 400 * 100; ++index) {
    const std::vector<NodeId> voter_ids = placement.choose_group_nodes().value();
    ++nodes[voter_ids.front() - 1].preferred_primary_count;
    const proto::GroupRecord group = make_group(voter_ids);
    NodeState& spare = nodes.at(choose_spare_node(nodes, group, allow_node) - 1);
    ASSERT_FALSE(placement.shares_rack(spare, {.peer_node_ids = voter_ids}));
    ++spare.spare_count;
    connections.emplace(voter_ids.front(), spare.record.id());
  }
  EXPECT_LE(connections.size(), 400 * 10);
  for (const NodeState& node : nodes) {
    EXPECT_NEAR(node.spare_count, 100, 10);
  }
}

TEST(SparePlacementTest, NeedsAFourthHostThatIsWell) {
  std::deque<NodeState> nodes = make_nodes(7, 2, 7);
  const proto::GroupRecord group = make_group({1, 3, 5});
  EXPECT_EQ(choose_spare_node(nodes, group, allow_node), 7);
  nodes.back().is_slow = true;
  EXPECT_EQ(choose_spare_node(nodes, group, allow_node), 0);
}

TEST(SparePlacementTest, SharesARackOnlyIfTwoVotersDo) {
  std::deque<NodeState> nodes = make_nodes(9, 1, 3);
  EXPECT_EQ(choose_spare_node(nodes, make_group({1, 4, 7}), allow_node), 0);
  EXPECT_GE(choose_spare_node(nodes, make_group({1, 2, 4}), allow_node), 7);
  nodes.resize(6);
  EXPECT_NE(choose_spare_node(nodes, make_group({1, 2, 4}), allow_node), 0);
}

TEST(SparePlacementTest, NodeWithoutALabelIsInARackOfItsOwn) {
  std::deque<NodeState> nodes = make_nodes(4, 1, 4);
  nodes[1].record.clear_rack();
  nodes[2].record.clear_rack();
  EXPECT_EQ(choose_spare_node(nodes, make_group({1, 2, 3}), allow_node), 0);
  nodes[3].record.clear_rack();
  EXPECT_EQ(choose_spare_node(nodes, make_group({1, 2, 3}), allow_node), 4);
}

TEST(SparePlacementTest, FindsAFourthRackOfOneNodeInALargeCluster) {
  const std::deque<NodeState> nodes = make_nodes(400, 1, 133);
  for (NodeId id = 1; id <= 133; ++id) {
    EXPECT_EQ(choose_spare_node(nodes, make_group({id, id + 133, id + 266}), allow_node), 400);
  }
}

}  // namespace
}  // namespace steadydisk
