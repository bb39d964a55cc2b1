#include "manager/placement/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "group/replica_cost.h"

namespace steadydisk {
namespace {

constexpr uint64_t kCapacity = uint64_t{1} << 40;

class PlacementTest : public testing::Test {
 protected:
  void add_nodes(int node_count, int host_count, int rack_count = 0) {
    for (int index = 0; index < node_count; ++index) {
      NodeState& node = nodes_.emplace_back();
      node.liveness = NodeState::Liveness::kUp;
      node.record.set_id(index + 1);
      node.record.set_name(std::to_string(index));
      node.record.set_host(std::to_string(index % host_count));
      node.record.set_rack(rack_count == 0 ? "" : std::to_string(index % rack_count));
      node.record.set_capacity_bytes(kCapacity);
      node.statistics.set_write_limit_bytes(kCapacity / 100 * 95);
    }
  }

  std::vector<NodeId> place_group() {
    std::vector<NodeId> node_ids = placement_.choose_group_nodes().value();
    ++nodes_[node_ids.front() - 1].preferred_primary_count;
    for (const NodeId id : node_ids) {
      ++nodes_[id - 1].voter_count;
      nodes_[id - 1].expected_bytes += kExtentSize;
    }
    return node_ids;
  }

  // Places groups, and returns the peers of each node, itself included.
  std::vector<std::set<NodeId>> collect_peers(int group_count) {
    std::vector<std::set<NodeId>> peers(nodes_.size());
    for (int index = 0; index < group_count; ++index) {
      const std::vector<NodeId> node_ids = place_group();
      for (const NodeId id : node_ids) {
        peers[id - 1].insert(node_ids.begin(), node_ids.end());
      }
    }
    return peers;
  }

  std::deque<NodeState> nodes_;
  Random random_{1};
  Placement placement_{nodes_, random_};
};

TEST_F(PlacementTest, BalancesMembersAndSpreadsPeers) {
  add_nodes(50, 50);
  std::set<NodeId> peers_of_first_node;
  for (int index = 0; index < 5000; ++index) {
    if (const auto node_ids = place_group(); std::ranges::count(node_ids, 1) > 0) {
      peers_of_first_node.insert(node_ids.begin(), node_ids.end());
    }
  }
  EXPECT_EQ(peers_of_first_node.size(), 50);
  for (const NodeState& node : nodes_) {
    EXPECT_NEAR(node.voter_count, 300, 3);
    EXPECT_NEAR(node.preferred_primary_count, 100, 5);
  }
}

TEST_F(PlacementTest, RebuildSpreadsItsBytesEvenlyAlsoBesideAnEmptyNode) {
  for (const int node_count : {12, 400}) {
    nodes_.clear();
    add_nodes(node_count, node_count);
    Placement placement(nodes_, random_);
    for (NodeState& node : nodes_) {
      const uint64_t used_percent = node.record.id() == 1 ? 0 : 60 + random_.draw_below(6);
      node.statistics.set_used_bytes(kCapacity / 100 * used_percent);
    }
    std::vector<uint64_t> sizes(960);
    std::ranges::generate(sizes, [&] {
      return static_cast<uint64_t>(std::lognormal_distribution(19.0, 1.0)(random_.get_engine()));
    });
    std::ranges::sort(sizes, std::greater());
    for (const uint64_t size : sizes) {
      nodes_[placement.choose_node({.copy_bytes = size}) - 1].incoming_bytes += size;
    }
    const uint64_t even_bytes = std::reduce(sizes.begin(), sizes.end()) / node_count;
    for (const NodeState& node : nodes_) {
      ASSERT_LE(node.incoming_bytes, std::max(even_bytes * 13 / 10, sizes.front()))
          << "node_count=" << node_count;
    }
  }
}

TEST_F(PlacementTest, NodeOfAHostWithEightHasOnePeerOnEachOtherHost) {
  add_nodes(1000, 125);
  std::set<NodeId> peers_of_first_host;
  const auto peers = collect_peers(100'000);
  for (size_t index = 0; index < peers.size(); ++index) {
    ASSERT_LE(peers[index].size(), 125);
    ASSERT_GE(peers[index].size(), 115);
    ASSERT_NEAR(nodes_[index].voter_count, 300, 6);
    if (nodes_[index].record.host() == "0") {
      peers_of_first_host.insert(peers[index].begin(), peers[index].end());
    }
  }
  EXPECT_GE(peers_of_first_host.size(), 970);
}

TEST_F(PlacementTest, DeviceOfASmallClusterHasPeersOnAllDevicesOfOtherHosts) {
  add_nodes(48, 6);
  EXPECT_EQ(collect_peers(5000).front().size(), 41);
}

TEST_F(PlacementTest, HostsWithDifferentNodeCountsFillEvenly) {
  add_nodes(600, 100);
  for (size_t index = 0; index < 250; ++index) {
    nodes_[index].record.set_host(fmt::format("small-{}", index < 50 ? index : 50 + index / 2));
  }
  const auto peers = collect_peers(60'000);
  EXPECT_LT(peers.back().size(), 300);
  for (const NodeState& node : nodes_) {
    ASSERT_NEAR(node.voter_count, 300, 6);
  }
}

TEST_F(PlacementTest, GroupLeavesItsSetForSpaceAndForAThirdRack) {
  add_nodes(240, 120, 3);
  const PlacementRequest request{.peer_node_ids = {1, 2}, .copy_bytes = 1};
  for (int index = 0; index < 20; ++index) {
    ASSERT_LE(placement_.choose_node(request), 120);
  }
  for (const size_t step : {3, 1}) {
    for (size_t index = 2; index < 120; index += step) {
      nodes_[index].statistics.set_is_full(true);
    }
    const NodeId id = placement_.choose_node(request);
    ASSERT_GT(id, 120);
    EXPECT_EQ(nodes_[id - 1].record.rack(), "2");
  }
}

TEST_F(PlacementTest, OvercommittedNodeReceivesOneRebuiltCopyAtATime) {
  add_nodes(1, 1);
  NodeState& node = nodes_.front();
  node.statistics.set_metadata_limit_bytes(1'000'000);
  node.statistics.set_metadata_bytes(70'000);
  node.max_history_bytes = 2'000'000;
  const PlacementRequest request{.copy_bytes = 1, .metadata_bytes = 20'000};
  EXPECT_TRUE(placement_.is_eligible(node, request));
  node.voter_count = 1;  // It has not reported that copy.
  EXPECT_FALSE(placement_.is_eligible(node, request));
  node.voter_count = 0;
  node.statistics.set_metadata_bytes(990'000);
  EXPECT_FALSE(placement_.is_eligible(node, request));
}

TEST_F(PlacementTest, OnlyASecondCopyMayCrossTheWriteLimit) {
  add_nodes(1, 1);
  nodes_[0].statistics.set_used_bytes(kCapacity / 100 * 94);
  EXPECT_EQ(placement_.choose_node({.copy_bytes = kCapacity / 64}), 0);
  EXPECT_EQ(placement_.choose_node({.copy_bytes = kCapacity / 64, .is_second_copy = true}), 1);
  EXPECT_EQ(placement_.choose_node({.copy_bytes = kCapacity / 32, .is_second_copy = true}), 0);
}

TEST_F(PlacementTest, RefusesGroupsBeyondTheLimitOfANode) {
  add_nodes(3, 3);
  nodes_[0].voter_count = kMaxCopiesPerNode - 8;
  EXPECT_TRUE(placement_.check_capacity(8));
  EXPECT_THAT(placement_.check_capacity(9).error().message, testing::HasSubstr("131072 copies"));
}

TEST_F(PlacementTest, EmptyGroupsCannotExhaustTheMemoryOfANode) {
  add_nodes(4, 4);
  for (NodeState& node : nodes_) {
    node.statistics.set_memory_limit_bytes(100 * kReplicaMemoryBytes);
  }
  nodes_[0].statistics.set_memory_bytes(70 * kReplicaMemoryBytes);
  EXPECT_THAT(placement_.check_capacity(91).error().message, testing::HasSubstr("for 270 more"));
  ASSERT_TRUE(placement_.check_capacity(80));
  for (int index = 0; index < 80; ++index) {
    place_group();
  }
  EXPECT_EQ(nodes_[0].voter_count, 15);
  EXPECT_FALSE(placement_.check_capacity(11));
}

TEST_F(PlacementTest, UsesDistinctRacks) {
  add_nodes(12, 12, 3);
  for (int index = 0; index < 100; ++index) {
    std::set<std::string> racks;
    for (const NodeId id : place_group()) {
      racks.insert(nodes_[id - 1].record.rack());
    }
    EXPECT_EQ(racks.size(), 3);
  }
}

TEST_F(PlacementTest, NeedsThreeHosts) {
  add_nodes(6, 2);
  EXPECT_FALSE(placement_.choose_group_nodes());
}

TEST_F(PlacementTest, AvoidsSlowFullAndDownNodes) {
  add_nodes(6, 6);
  nodes_[0].is_slow = true;
  nodes_[1].statistics.set_used_bytes(kCapacity / 10 * 9);
  nodes_[2].liveness = NodeState::Liveness::kDown;
  for (int index = 0; index < 100; ++index) {
    EXPECT_THAT(place_group(), testing::UnorderedElementsAre(4, 5, 6));
  }
}

TEST_F(PlacementTest, FillsNodesEvenlyDespiteSlownessAndUnequalUsage) {
  constexpr uint64_t kMembersPerNode = 100;
  add_nodes(12, 12);
  nodes_[0].is_slow = true;
  for (NodeState& node : nodes_) {
    node.record.set_capacity_bytes(kMembersPerNode * kExtentSize);
    node.voter_count = 20 + node.record.id();
    node.expected_bytes = node.voter_count * kExtentSize;
    node.statistics.set_used_bytes(node.expected_bytes);
  }
  for (int index = 0; index < 234; ++index) {
    place_group();
  }
  for (const NodeState& node : nodes_) {
    EXPECT_NEAR(node.voter_count, 85, 2);
  }
}

TEST_F(PlacementTest, RebuildIntoNearlyFullNodesIsEvenAndUsesTheSlowNode) {
  constexpr uint64_t kCopyBytes = kCapacity / 100;
  add_nodes(11, 11);
  nodes_[0].is_slow = true;
  for (NodeState& node : nodes_) {
    node.voter_count = 85;
    node.statistics.set_used_bytes(85 * kCopyBytes);
  }
  for (int index = 0; index < 85; ++index) {
    NodeState& node = nodes_.at(placement_.choose_node({.copy_bytes = kCopyBytes}) - 1);
    ++node.voter_count;
    node.incoming_bytes += kCopyBytes;
  }
  for (const NodeState& node : nodes_) {
    EXPECT_THAT(node.voter_count, testing::AnyOf(92, 93));
  }
}

TEST_F(PlacementTest, RebuildStaysBelowTheReportedWriteLimit) {
  add_nodes(1, 1);
  nodes_[0].statistics.set_write_limit_bytes(kCapacity / 100 * 74);
  nodes_[0].statistics.set_used_bytes(kCapacity / 100 * 70);
  EXPECT_EQ(placement_.choose_node({.copy_bytes = kCapacity / 100 * 2}), 1);
  EXPECT_EQ(placement_.choose_node({.copy_bytes = kCapacity / 100 * 4}), 0);
}

TEST_F(PlacementTest, OvercommittedClusterPrefersFewerUsedBytes) {
  add_nodes(4, 4);
  for (NodeState& node : nodes_) {
    node.voter_count = 100;
    node.expected_bytes = 2 * kCapacity;
  }
  nodes_[0].statistics.set_used_bytes(kCapacity / 2);
  EXPECT_THAT(place_group(), testing::UnorderedElementsAre(2, 3, 4));
}

TEST_F(PlacementTest, RebuildTargetNeedsSpaceBeyondItsOtherRebuilds) {
  add_nodes(3, 3);
  const PlacementRequest request{.peer_node_ids = {1, 2}, .copy_bytes = kCapacity / 2};
  EXPECT_EQ(placement_.choose_node(request), 3);
  nodes_[2].incoming_bytes = kCapacity / 2;
  EXPECT_EQ(placement_.choose_node(request), 0);
}

TEST_F(PlacementTest, SharesARackRatherThanUsingANearlyFullNode) {
  add_nodes(7, 7, 2);
  nodes_.back().record.set_rack("new");
  nodes_.back().statistics.set_used_bytes(kCapacity / 100 * 86);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(std::ranges::count(place_group(), 7), 0);
  }
}

}  // namespace
}  // namespace steadydisk
