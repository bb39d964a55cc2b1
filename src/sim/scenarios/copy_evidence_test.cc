// Faults that leave a node's heartbeats and reads intact, and overload, which resembles them.

#include <gmock/gmock.h>

#include <set>

#include "sim/cluster/copy_tracker.h"
#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class CopyEvidenceTest : public ClusterFixture {
 protected:
  using Faults = std::map<std::string, std::string>;  // By node name.

  explicit CopyEvidenceTest(size_t node_count = 6, uint64_t device_size = 32 << 20)
      : ClusterFixture(node_count, device_size) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    world.run_for(15s);
    voters = list_voters();
  }
  Faults list_faults() {
    Faults faults;
    for (const auto status = get_status(); const proto::NodeInfo& node : status.nodes()) {
      if (!node.fault().empty()) {
        faults[node.name()] = node.fault();
      }
    }
    return faults;
  }
  bool is_stop_allowed(const NodeHost& node) {
    return execute_request("check_node_stop { names: '" + node.get_name() + "' }").has_value();
  }
  void set_connections_blocked(const NodeHost& client, bool is_blocked) {
    for (const auto& node : cluster.get_nodes()) {
      world.get_network().set_connections_blocked(client.get_name(), node->get_name(), is_blocked);
    }
  }

  std::vector<NodeHost*> voters;
};

class HungWritesTest : public CopyEvidenceTest, public testing::WithParamInterface<FormatVersion> {
 protected:
  HungWritesTest() { select_cluster_version(GetParam()); }
};

TEST_P(HungWritesTest, IdleCopyDoesNotCountAndIsRebuilt) {
  voters[2]->get_disk().set_writes_hanging(true);
  EXPECT_FALSE(is_stop_allowed(*voters[1]));
  world.run_for(1s);
  EXPECT_EQ(list_faults(), (Faults{{voters[2]->get_name(), "device"}}));
  EXPECT_EQ(get_status().degraded_group_count(), 1);
  world.run_for(20s);
  EXPECT_THAT(list_voters(), Not(Contains(voters[2])));
  voters[2]->get_disk().set_writes_hanging(false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_P(HungWritesTest, VolumeIsUnavailableIfAllDevicesHang) {
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().set_writes_hanging(true);
  }
  world.run_for(12s);
  const proto::ClusterStatus status = get_status();
  ASSERT_EQ(status.unavailable_volume_count(), 1);
  EXPECT_EQ(status.unavailable_volumes(0).reason(), "no_quorum");
}

INSTANTIATE_TEST_SUITE_P(Versions, HungWritesTest,
                         testing::Values(kRelease04Version, kNewestVersion));

// The parameter is the number of nodes. Above 17, they do not all ping each other.
class IdleLinkTest : public CopyEvidenceTest, public testing::WithParamInterface<size_t> {
 protected:
  IdleLinkTest() : CopyEvidenceTest(GetParam()) {}
};

TEST_P(IdleLinkTest, NodeThatCannotOpenConnectionsLosesItsCopies) {
  set_connections_blocked(*voters[2], true);
  world.run_for(5s);
  EXPECT_EQ(list_faults(), (Faults{{voters[2]->get_name(), "cannot_connect"}}));
  EXPECT_EQ(get_status().degraded_group_count(), 1);
  world.run_for(20s);
  EXPECT_THAT(list_voters(), Not(Contains(voters[2])));
  set_connections_blocked(*voters[2], false);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_P(IdleLinkTest, BrokenLinkDegradesItsGroupAndBlamesNoNode) {
  for (NodeHost* client : voters) {
    for (NodeHost* server : voters) {
      if (client == server) {
        continue;
      }
      world.get_network().set_connections_blocked(client->get_name(), server->get_name(), true);
      world.run_for(8s);
      const proto::ClusterStatus status = get_status();
      EXPECT_EQ(status.degraded_group_count(), 1);
      EXPECT_THAT(status.causes(),
                  Contains(HasSubstr(client->get_name() + " to " + server->get_name())));
      EXPECT_THAT(list_faults(), IsEmpty());
      world.get_network().heal_partitions();
      world.run_for(3s);
      EXPECT_EQ(get_status().health(), "ok");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, IdleLinkTest, testing::Values(4, 24));

// Only a few nodes observe each node, so they can all be across a partition that the manager and
// the gateway span.
class PartitionedObserverTest : public CopyEvidenceTest {
 protected:
  PartitionedObserverTest() : CopyEvidenceTest(16) {}

  void separate_nodes(const std::set<const NodeHost*>& side) {
    for (const auto& node : cluster.get_nodes()) {
      for (const NodeHost* member : side) {
        world.get_network().set_partitioned(member->get_name(), node->get_name(),
                                            !side.contains(node.get()));
      }
    }
  }
  // Cuts two voters and another node off from the rest, such that only one voter gets a fault.
  bool separate_voter_from_its_observers() {
    for (const auto& third : cluster.get_nodes()) {
      if (std::ranges::count(voters, third.get()) > 0) {
        continue;
      }
      separate_nodes({voters[0], voters[1], third.get()});
      world.run_for(5s);
      const Faults faults = list_faults();
      if (faults.contains(voters[0]->get_name()) != faults.contains(voters[1]->get_name())) {
        return true;
      }
      world.get_network().heal_partitions();
      world.run_for(5s);
    }
    return false;
  }
};

TEST_F(PartitionedObserverTest, VoterThatItsGroupNeedsIsNotReplaced) {
  ASSERT_TRUE(separate_voter_from_its_observers());
  world.run_for(30s);
  EXPECT_TRUE(write_all_chunks(2));
  world.get_network().heal_partitions();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(PartitionedObserverTest, VolumeThatServesIsNotUnavailable) {
  separate_nodes({voters[0], voters[1]});
  world.run_for(5s);
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(1s);
  EXPECT_EQ(get_status().unavailable_volume_count(), 0);
  EXPECT_EQ(get_status().health(), "degraded");
}

class PauseInPartitionTest : public CopyEvidenceTest {
 protected:
  // Every other node is on the side of voters[2], where a successor would need a quorum.
  void separate_voters(Duration duration) {
    for (const auto& node : cluster.get_nodes()) {
      for (const NodeHost* voter : {voters[0], voters[1]}) {
        world.get_network().set_partitioned(voter->get_name(), node->get_name(),
                                            node.get() != voters[0] && node.get() != voters[1]);
      }
    }
    world.run_for(duration);
  }
  bool write_after_pause(Duration partition_age) {
    separate_voters(partition_age);
    voters[1]->get_process().set_paused(true);
    world.run_for(4s);
    voters[1]->get_process().set_paused(false);
    world.run_for(3s);
    start_write(0, 2);
    return wait_for_requests(10s);
  }
};

TEST_F(PauseInPartitionTest, GroupServesAgain) { EXPECT_TRUE(write_after_pause(5s)); }

TEST_F(PauseInPartitionTest, GroupServesAgainAfterADeviceHasHung) {
  separate_voters(5s);
  voters[1]->get_disk().set_hanging(true);
  world.run_for(16s);
  voters[1]->get_disk().set_hanging(false);
  world.run_for(3s);
  start_write(0, 2);
  EXPECT_TRUE(wait_for_requests(10s));
}

TEST_F(PauseInPartitionTest, GroupServesAgainIfThePartitionHasJustBegun) {
  const bool is_written = write_after_pause(100ms);
  run_expected_failure([&] { EXPECT_TRUE(is_written); });
}

TEST_F(CopyEvidenceTest, CloneLeavesANodeThatCannotFetchFromItsOrigin) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  // It still reaches two nodes, so it has no fault.
  const auto blocked = std::ranges::find_if(cluster.get_nodes(), [&](const auto& node) {
    return std::ranges::count(voters, node.get()) == 0;
  });
  const std::string name = (*blocked)->get_name();
  for (const NodeHost* voter : voters) {
    world.get_network().set_connections_blocked(name, voter->get_name(), true);
  }
  ASSERT_TRUE(
      execute_request("create_volumes { names: 'clone' origin { volume: 'v' snapshot: 's' } }"));
  const auto get_clone = [&] {
    return execute_request("list_volumes { name: 'clone' }").value().volumes(0);
  };
  ASSERT_THAT(get_clone().groups(0).nodes(), Contains(name));
  world.run_for(60s);
  EXPECT_THAT(list_faults(), IsEmpty());
  EXPECT_TRUE(execute_request("delete_snapshots { snapshot: 's' }"));
}

// Three nodes, so no copy is replaced.
class ThreeNodeEvidenceTest : public CopyEvidenceTest {
 protected:
  ThreeNodeEvidenceTest() : CopyEvidenceTest(3) {}

  static const StoredReplica& get_replica(NodeHost& node) {
    return *node.get_store()->list_replicas().front();
  }
};

TEST_F(ThreeNodeEvidenceTest, ReturnedNodeWithABlockedPortIsNoCopy) {
  for (const NodeHost* voter : {voters[1], voters[2]}) {
    world.get_network().set_ports_blocked(voter->get_name(), true);
  }
  world.get_network().set_partitioned(voters[2]->get_name(), "manager0", true);
  world.run_for(10s);
  world.get_network().set_partitioned(voters[2]->get_name(), "manager0", false);
  // Its first reports list the blocked nodes only as silent.
  voters[0]->crash(CrashKind::kKill);
  voters[0]->start();
  for (int count = 0; count < 20; ++count) {
    world.run_for(250ms);
    ASSERT_EQ(get_status().single_copy_group_count(), 1) << count;
  }
}

// It appends the write, which gives it the better log, and can neither send that nor campaign.
TEST_F(ThreeNodeEvidenceTest, GroupServesIfItsPrimaryCannotConnectAndABackupDies) {
  set_connections_blocked(*voters[0], true);
  voters[1]->crash(CrashKind::kKill);
  start_write(0, 2);
  ASSERT_TRUE(wait_for_requests(10s));
  world.run_for(10s);
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(get_status().health(), "degraded");
}

TEST_F(ThreeNodeEvidenceTest, GroupServesIfItsPrimaryCannotConnectToALaggingBackup) {
  world.get_network().set_connections_blocked(voters[0]->get_name(), voters[2]->get_name(), true);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(2s);
  voters[1]->crash(CrashKind::kKill);
  start_write(1, 2);
  ASSERT_TRUE(wait_for_requests(10s));
  EXPECT_TRUE(verify_volume());
}

TEST_F(ThreeNodeEvidenceTest, GroupServesIfItsCurrentBackupCannotConnectToALaggingOne) {
  set_connections_blocked(*voters[1], true);
  world.get_network().set_partitioned(voters[0]->get_name(), voters[2]->get_name(), true);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(10s);
  voters[0]->crash(CrashKind::kKill);
  start_write(1, 2);
  run_expected_failure([&] { EXPECT_TRUE(wait_for_requests(10s)); });
}

TEST_F(ThreeNodeEvidenceTest, RestartedCopyCountsOnlyOnceItHasCaughtUp) {
  NodeHost& backup = *voters[2];
  backup.crash(CrashKind::kKill);
  for (uint32_t chunk = 0; chunk < 3; ++chunk) {
    ASSERT_TRUE(write_chunk(chunk, 2));
  }
  world.get_network().set_host_delay(voters[0]->get_name(), 30ms);
  backup.start();
  world.run_until([&] { return backup.get_store() != nullptr; }, 1s);
  for (int count = 0; count < 500; ++count) {
    world.run_for(2ms);
    if (get_status().health() == "ok") {
      EXPECT_FALSE(get_replica(backup).get_metadata().restart);
      return;
    }
  }
  ADD_FAILURE() << "health is not ok";
}

// Every device and link is saturated, and no node has a fault.
class UniformOverloadTest : public CopyEvidenceTest, public testing::WithParamInterface<Duration> {
 protected:
  UniformOverloadTest() : CopyEvidenceTest(6, uint64_t{512} << 20) {}

  void SetUp() override {
    CopyEvidenceTest::SetUp();
    for (int index = 0; index < 11; ++index) {
      const std::string name = fmt::format("v{}", index);
      ASSERT_TRUE(execute_request(
          fmt::format("create_volumes {{ names: '{}' size_bytes: 4194304 }}", name)));
      ASSERT_TRUE(execute_request(
          fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}", name, index % 2)));
      volumes_.push_back(open_export(name, index % 2));
    }
    world.run_for(40s);
  }
  void start_overload(Duration device_time_per_byte) {
    // Each connection carries one window of 256 KiB in that time, or 1.6 MB/s.
    world.get_network().get_options().latency = {160ms, 161ms};
    for (const auto& node : cluster.get_nodes()) {
      node->get_disk().get_options().time_per_byte = device_time_per_byte;
    }
    for (const auto& target : volumes_) {
      for (uint32_t chunk = 0; chunk < kChunkCount; ++chunk) {
        start_request_loop(*target, chunk);
      }
    }
  }

  uint64_t completed_count = 0;

 private:
  void start_request_loop(Volume& target, uint32_t chunk) {
    target.write(chunk * kChunkBytes, make_chunk(chunk, 2), [=, this, &target](const auto& result) {
      EXPECT_TRUE(result);
      ++completed_count;
      start_request_loop(target, chunk);
    });
  }

  std::vector<std::unique_ptr<Volume>> volumes_;
};

TEST_P(UniformOverloadTest, CausesNoVerdictAndNoRebuild) {
  std::set<MemberId> voter_ids;
  bool is_overloaded = false;
  const CopyTracker tracker(cluster, [&] {
    for (const auto& [id, group] : tracker.get_groups()) {
      for (const proto::MemberRecord& voter : group.record.voters()) {
        // Only the balancer's planned moves may add a voter.
        if (voter_ids.insert(voter.id()).second && is_overloaded) {
          EXPECT_NE(voter.moved_member_id(), 0) << "group_id=" << id;
        }
      }
    }
  });
  world.run_for(100ms);
  is_overloaded = true;
  start_overload(GetParam());
  for (int count = 0; count < 240; ++count) {
    world.run_for(250ms);
    const proto::ClusterStatus status = get_status();
    ASSERT_THAT(status.causes(), Not(Contains(HasSubstr("broken link")))) << count;
    for (const proto::NodeInfo& node : status.nodes()) {
      ASSERT_EQ(node.fault(), "") << count;
    }
  }
  EXPECT_GT(completed_count, 0);
}

// The devices' delays reach about 20 ms, 1 s and 3 s.
INSTANTIATE_TEST_SUITE_P(TimesPerByte, UniformOverloadTest, testing::Values(20ns, 200ns, 500ns));

TEST_F(UniformOverloadTest, ReadBehindSecondsOfWritesIsNoFault) {
  start_overload(1000ns);
  Faults faults;
  for (int count = 0; count < 40 && faults.empty(); ++count) {
    world.run_for(250ms);
    faults = list_faults();
  }
  run_expected_failure([&] { EXPECT_THAT(faults, IsEmpty()); });
}

TEST_F(CopyEvidenceTest, BriefStallOfAllWritesIsNoFault) {
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().set_writes_hanging(true);
  }
  for (int count = 0; count < 32; ++count) {
    world.run_for(250ms);
    ASSERT_THAT(list_faults(), IsEmpty()) << count;
  }
}

}  // namespace
}  // namespace steadydisk::sim
