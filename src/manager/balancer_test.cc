#include <gmock/gmock.h>

#include <cmath>

#include "manager/manager_fixture.h"
#include "manager/placement/node_sets.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr uint64_t kTebibyte = uint64_t{1} << 40;

// The largest relative distance of a node from the even share.
struct Imbalance {
  double bytes = 0;
  double primaries = 0;
};

class BalancerTest : public ManagerTest {
 protected:
  void add_node(uint64_t capacity_bytes, const std::string& rack = "") {
    const int index = static_cast<int>(hosts_.size());
    hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {
        .id = hosts_.size(), .capacity_bytes = capacity_bytes, .rack = rack};
    start_node(index);
  }

  // 30 nodes of 1, 2 and 4 TiB in 5 racks.
  void start_unequal_cluster() {
    restart_manager();
    for (int index = 0; index < 30; ++index) {
      add_node(kTebibyte << (index % 3), fmt::format("rack-{}", index % 5));
    }
    ASSERT_TRUE(wait_for_health("ok"));
    world_.run_for(1s);
  }

  // Volumes grow after they were placed, to sizes with a Zipf distribution.
  void fill_cluster(double used_fraction) {
    std::vector<double> weights;
    for (size_t index = 0; index < groups_.states.size(); ++index) {
      const size_t volume_index = index / 8;
      weights.push_back(std::pow(static_cast<double>(volume_index + 1), -0.9));
    }
    const double bytes_per_weight = used_fraction *
                                    static_cast<double>(get_status().capacity_bytes()) /
                                    (kReplicaCount * std::reduce(weights.begin(), weights.end()));
    auto weight = weights.begin();
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = static_cast<uint64_t>(*weight++ * bytes_per_weight);
    }
    world_.run_for(200ms);
  }

  Imbalance measure_imbalance() {
    const proto::ClusterStatus status = get_status();
    const auto divide = [](uint64_t numerator, uint64_t denominator) {
      return static_cast<double>(numerator) / static_cast<double>(std::max(1UL, denominator));
    };
    Imbalance imbalance;
    for (int index = 0; index < status.nodes_size(); ++index) {
      const proto::NodeInfo& node = status.nodes(index);
      const auto host = std::ranges::find(hosts_, node.name(),
                                          [](const Host& each) { return each.process.get_name(); });
      const double bytes = divide(node.statistics().used_bytes(), host->store.capacity_bytes) /
                           divide(status.used_bytes(), status.capacity_bytes());
      const double primaries = kReplicaCount * divide(node.primary_count(), node.replica_count());
      imbalance = {std::max(imbalance.bytes, std::abs(bytes - 1)),
                   std::max(imbalance.primaries, std::abs(primaries - 1))};
    }
    return imbalance;
  }

  // Returns the number of copies that moved.
  size_t run_until_no_copy_moves() {
    const size_t initial_count = groups_.created_member_ids.size();
    world_.run_for(30s);
    for (size_t count = 0; count != groups_.created_member_ids.size(); world_.run_for(20s)) {
      count = groups_.created_member_ids.size();
    }
    return groups_.created_member_ids.size() - initial_count;
  }

  size_t count_groups_sharing_a_rack() const {
    std::map<GroupId, std::set<std::string>> racks;
    for (const Host& host : hosts_) {
      for (const auto& [id, report] : host.store.replicas) {
        racks[report.group_id()].insert(host.store.rack);
      }
    }
    return std::ranges::count_if(
        racks, [](const auto& entry) { return entry.second.size() < kReplicaCount; });
  }

  std::string change_node(const std::string& name, const std::string& action) {
    return get_failure(fmt::format(
        "change_nodes {{ names: '{}' action: {} maintenance_seconds: 60 }}", name, action));
  }
};

TEST_F(BalancerTest, EvensUnequalNodesInRacksAndFillsANewNode) {
  start_unequal_cluster();
  create_volumes(250);
  fill_cluster(0.6);
  const Imbalance initial = measure_imbalance();
  EXPECT_GT(initial.bytes, 0.1);
  EXPECT_LT(run_until_no_copy_moves(), count_replicas() / 50);
  const Imbalance balanced = measure_imbalance();
  EXPECT_LT(balanced.bytes, 0.1);
  EXPECT_LT(balanced.primaries, 0.1);

  add_node(4 * kTebibyte, "rack-0");
  const size_t fill_count = run_until_no_copy_moves();
  const Imbalance extended = measure_imbalance();
  EXPECT_LT(extended.bytes, 0.1);
  EXPECT_LT(extended.primaries, 0.1);
  EXPECT_LT(fill_count, hosts_.back().store.replicas.size() * 6 / 5);
  EXPECT_EQ(count_groups_sharing_a_rack(), 0);
}

TEST_F(BalancerTest, NewNodesOfALightlyFilledClusterReceiveCopies) {
  const auto add_three_nodes = [&] {
    for (int count = 0; count < 3; ++count) {
      add_node(kTebibyte);
    }
  };
  restart_manager();
  add_three_nodes();
  ASSERT_TRUE(wait_for_health("ok"));
  create_volumes(20);
  fill_cluster(0.013);
  add_three_nodes();
  const size_t move_count = run_until_no_copy_moves();
  const size_t even_count = count_replicas() / hosts_.size();
  for (size_t index = 3; index < hosts_.size(); ++index) {
    EXPECT_GT(hosts_[index].store.replicas.size(), even_count * 8 / 10) << "index=" << index;
  }
  EXPECT_LE(move_count, 3 * even_count);
}

TEST_F(BalancerTest, NewHostFillsWithoutMixingNodeSets) {
  const auto add_devices = [&](size_t first_host_index, size_t host_count) {
    for (size_t offset = 0; offset < host_count; ++offset) {
      const int index = static_cast<int>(hosts_.size());
      hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {
          .id = hosts_.size(), .capacity_bytes = kTebibyte};
      hosts_.back().store.host = fmt::format("host-{}", first_host_index + offset);
      start_node(index);
    }
    world_.run_for(1s);
  };
  restart_manager();
  std::vector<int> device_indexes;
  for (const int device_index : {0, 1}) {
    add_devices(0, NodeSets::kMinSetSize);
    device_indexes.resize(hosts_.size(), device_index);
  }
  ASSERT_TRUE(wait_for_health("ok"));
  create_volumes(250);
  for (const auto& [id, state] : groups_.states) {
    groups_.used_bytes[id] = kTebibyte / 60;
  }
  for (const int device_index : {0, 1}) {
    add_devices(NodeSets::kMinSetSize, 1);
    device_indexes.push_back(device_index);
  }
  run_until_no_copy_moves();
  EXPECT_GT(hosts_.back().store.replicas.size(), 20);
  std::map<GroupId, std::set<int>> device_indexes_by_group;
  for (size_t index = 0; const Host& host : hosts_) {
    for (const auto& [id, report] : host.store.replicas) {
      device_indexes_by_group[report.group_id()].insert(device_indexes[index]);
    }
    ++index;
  }
  EXPECT_EQ(std::ranges::count_if(device_indexes_by_group,
                                  [](const auto& entry) { return entry.second.size() > 1; }),
            0);
}

class SpaceBeforeRacksTest : public BalancerTest {
 protected:
  // `labels` has the rack or host of each node, as a letter.
  void start_labelled_cluster(const std::string& labels, bool are_racks = true) {
    restart_manager();
    for (const char label : labels) {
      const int index = static_cast<int>(hosts_.size());
      FakeStore& store = hosts_.emplace_back(world_, fmt::format("node-{}", index)).store;
      store = {.id = hosts_.size() - 1, .capacity_bytes = kTebibyte};
      (are_racks ? store.rack : store.host) = std::string(1, label);
      start_node(index);
    }
    ASSERT_TRUE(wait_for_health("ok"));
    create_volumes(30);
  }

  void fill_evenly(double node_count) {
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = static_cast<uint64_t>(
          node_count * kTebibyte / static_cast<double>(kReplicaCount * groups_.states.size()));
    }
    world_.run_for(200ms);
  }

  double get_highest_fraction() {
    uint64_t used_bytes = 0;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      used_bytes = std::max(used_bytes, node.statistics().used_bytes());
    }
    return static_cast<double>(used_bytes) / kTebibyte;
  }
};

TEST_F(SpaceBeforeRacksTest, FirstNodeOfANewRackKeepsSpaceAlsoAsVolumesGrow) {
  start_labelled_cluster("abababab");
  fill_evenly(8 * 0.45);
  add_node(kTebibyte, "c");
  world_.run_for(200s);
  EXPECT_LT(count_groups_sharing_a_rack(), groups_.states.size() / 2);
  EXPECT_LT(get_highest_fraction(), 0.72);

  fill_evenly(8 * 0.58);
  world_.run_for(60s);
  EXPECT_LT(get_highest_fraction(), 0.81);
  EXPECT_EQ(run_until_no_copy_moves(), 0);
}

TEST_F(SpaceBeforeRacksTest, DrainSharesARackBeforeItFillsANode) {
  start_labelled_cluster("aabbcc");
  fill_evenly(6 * 0.55);
  ASSERT_EQ(change_node("node-0", "DRAIN"), "");
  world_.run_for(200s);
  EXPECT_TRUE(hosts_[0].store.replicas.empty());
  EXPECT_LT(get_highest_fraction(), 0.81);
}

TEST_F(SpaceBeforeRacksTest, DrainThatOnlyOneHostCouldAbsorbIsRefused) {
  start_labelled_cluster("aabbcc", /*are_racks=*/false);
  fill_evenly(6 * 0.55);
  EXPECT_THAT(change_node("node-0", "DRAIN"), HasSubstr("110%"));
  fill_evenly(6 * 0.4);
  EXPECT_EQ(change_node("node-0", "DRAIN"), "");
}

TEST_F(BalancerTest, RestoresRackDiversityAfterARackReturns) {
  restart_manager();
  for (int index = 0; index < 6; ++index) {
    add_node(kTebibyte, fmt::format("rack-{}", index % 3));
  }
  ASSERT_TRUE(wait_for_health("ok"));
  create_volumes(10);
  kill_node(0);
  kill_node(3);
  ASSERT_TRUE(wait_for_health("degraded"));
  ASSERT_TRUE(wait_for_health("ok"));
  start_node(0);
  start_node(3);
  world_.run_for(5s);
  EXPECT_EQ(count_replicas(), kReplicaCount * groups_.states.size());
  EXPECT_EQ(run_until_no_copy_moves(), 0);
  EXPECT_EQ(count_groups_sharing_a_rack(), 0);
}

TEST_F(BalancerTest, DrainSurvivesAManagerRestartAndNeverDegradesAGroup) {
  start_cluster(5);
  create_volumes(10);
  fill_cluster(0.3);
  EXPECT_THAT(change_node("node-0", "REMOVE"), HasSubstr("drain it first"));
  groups_.is_rebuild_paused = true;
  ASSERT_EQ(change_node("node-0", "DRAIN"), "");
  world_.run_for(35s);
  EXPECT_GT(get_status().moving_group_count(), 0);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
  restart_manager();
  groups_.is_rebuild_paused = false;
  ASSERT_TRUE(world_.run_until([&] { return hosts_[0].store.replicas.empty(); }, 2min));
  ASSERT_EQ(change_node("node-0", "REMOVE"), "");
  EXPECT_EQ(change_node("node-0", "REMOVE"), "");
  EXPECT_EQ(get_status().nodes_size(), 4);
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].node->is_refused(); }));
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 240; }));
}

TEST_F(BalancerTest, DrainThatCannotFinishIsRefused) {
  start_cluster(4);
  create_volumes(10);
  fill_cluster(0.7);
  EXPECT_THAT(change_node("node-0", "DRAIN"), HasSubstr("would fill the remaining nodes to 93%"));
  EXPECT_THAT(get_failure("change_nodes { names: 'node-0' names: 'node-1' action: DRAIN }"),
              HasSubstr("would leave 2 hosts"));
  EXPECT_THAT(change_node("node-9", "DRAIN"), HasSubstr("node 'node-9' does not exist"));
  EXPECT_EQ(get_status().nodes(0).mode(), "active");
}

TEST_F(BalancerTest, MaintenanceMovesPrimariesButNoCopyAndExpires) {
  start_cluster(4);
  create_volumes(10);
  const proto::NodeInfo before = get_status().nodes(0);
  ASSERT_GT(before.primary_count(), 0);
  ASSERT_EQ(change_node(before.name(), "START_MAINTENANCE"), "");
  EXPECT_EQ(get_status().nodes(0).primary_count(), 0);
  EXPECT_EQ(get_status().nodes(0).replica_count(), before.replica_count());
  world_.run_for(90s);
  EXPECT_EQ(get_status().nodes(0).mode(), "active");
  EXPECT_NEAR(get_status().nodes(0).primary_count(), before.replica_count() / 3.0, 2);
}

TEST_F(BalancerTest, StopIsRefusedUntilRedundancyIsBack) {
  start_cluster(4);
  create_volumes(10);
  const std::string check = "check_node_stop { names: 'node-1' }";
  EXPECT_EQ(get_failure(check), "");
  EXPECT_THAT(get_failure("check_node_stop { names: 'node-0' names: 'node-1' }"),
              HasSubstr("fewer than two complete"));
  groups_.is_rebuild_paused = true;
  kill_node(0);
  for (int step = 0; step < 50; ++step) {
    world_.run_for(100ms);
    ASSERT_THAT(get_failure(check), HasSubstr("fewer than two complete"));
  }
  groups_.is_rebuild_paused = false;
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_EQ(get_failure(check), "");
}

}  // namespace
}  // namespace steadydisk
