// A leader places an unfinished group again, and a catalog backup still has the abandoned one.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

class AbandonedGroupFixture : public RestoreEvidenceFixture {
 protected:
  AbandonedGroupFixture() : RestoreEvidenceFixture(/*node_count=*/7) {}

  // The first group of volume "w" in etcd, whose id is zero until it is recorded.
  proto::GroupRecord read_group_record() {
    for (const auto& record : list_records<proto::VolumeRecord>("volume")) {
      for (const auto& stripe : list_records<proto::StripeRecord>("stripe")) {
        if (record.name() == "w" && stripe.volume_id() == record.id()) {
          return stripe.groups(0);
        }
      }
    }
    return {};
  }
  void set_partitioned(const NodeHost* node, bool is_partitioned) {
    world.get_network().set_partitioned(node->get_name(), "manager0", is_partitioned);
  }
  void fill_and_detach_volume() {
    volume = open_export("w");
    ASSERT_TRUE(write_all_chunks(2));
    detach_volume("w");
  }
  // Afterwards only `original_nodes` run, and none has anything newer than the backup.
  void restore_without_other_nodes() {
    std::vector<NodeHost*> nodes = list_nodes();
    std::erase_if(nodes, [&](NodeHost* node) { return std::ranges::count(original_nodes, node); });
    crash_nodes(nodes);
    volume.reset();
    cluster.get_gateways().front()->crash(CrashKind::kKill);
    start_restore();
    world.get_network().heal_partitions();
    wait_for_merge();
    expect_stable_leader();
  }
  bool attach_to_other_gateway() {
    return run_request("attach_volumes {{ names: 'w' gateway: 'gateway1' }}");
  }
  // The volume must refuse either the writes, or the attach that would lack them.
  void expect_no_hidden_write() {
    const bool is_written = attach_volume("w");
    if (is_written) {
      ASSERT_NO_FATAL_FAILURE(fill_and_detach_volume());
    }
    restore_without_other_nodes();
    EXPECT_FALSE(is_written && attach_to_other_gateway());
  }

  std::vector<NodeHost*> original_nodes;  // That keep a voter of the abandoned group.
};

// A backup from during the creation is restored, and two voters lose the manager before they can
// delete their members. The next restore is that of a later backup, in which that group is ready.
class AbandonedGroupTest : public AbandonedGroupFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(AbandonedGroupFixture::SetUp());
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    const SimulatedEtcd::Items later_backup = cluster.get_etcd().get_items();
    const proto::GroupInfo original = get_volume("w").groups(0);
    original_nodes = list_group_nodes(original, 2);
    set_partitioned(original_nodes[0], true);
    start_restore();
    ASSERT_TRUE(
        world.run_until([&] { return read_group_record().id() != original.group_id(); }, 60s));
    set_partitioned(original_nodes[1], true);
    world.run_for(30s);
    set_backup(later_backup);
  }
};

TEST_F(AbandonedGroupTest, SecondRestoreHidesNoAcknowledgedWrite) { expect_no_hidden_write(); }

// A merge makes a volume ready once its groups have members.
TEST_F(AbandonedGroupTest, MergeDoesNotEndTheWait) {
  const SimulatedEtcd::Items items = cluster.get_etcd().get_items();
  proto::ClusterRecord record;
  ASSERT_TRUE(record.ParseFromString(items.at(make_key(record)).value));
  // As if an earlier merge had preceded the replacement, and the two nodes had missed it.
  record.set_next_id_after_merge(read_group_record().id());
  for (const NodeHost* node : original_nodes) {
    record.add_silent_node_ids(get_node_id(*node));
  }
  record.set_is_restoring(true);
  put_record(record);
  take_backup();
  start_restore();
  wait_for_merge();
  EXPECT_FALSE(attach_volume("w"));
  world.get_network().heal_partitions();
  wait_for_merge();
  EXPECT_TRUE(attach_volume("w"));
}

TEST_F(AbandonedGroupTest, CreationWaitsUntilASecondVoterIsDeleted) {
  const Result<proto::AdminReply> reply =
      execute_request("create_volumes { names: 'w' size_bytes: 4194304 if_not_exists: true }");
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr(original_nodes[1]->get_name()));
  set_partitioned(original_nodes[1], false);
  world.run_for(10s);
  EXPECT_TRUE(read_group_record().abandoned_voters().empty());
  ASSERT_TRUE(attach_volume("w"));
  ASSERT_NO_FATAL_FAILURE(fill_and_detach_volume());
  restore_without_other_nodes();
  EXPECT_FALSE(attach_to_other_gateway());
}

TEST_F(AbandonedGroupTest, WaitOutlastsAFailoverAndEndsWithARemoval) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  world.run_for(30s);
  ASSERT_FALSE(attach_volume("w"));
  ASSERT_TRUE(run_request("change_nodes {{ names: '{}' action: REMOVE force: true }}",
                          original_nodes[0]->get_name()));
  world.run_for(10s);
  EXPECT_TRUE(attach_volume("w"));
}

// The leader that has placed the group abandons it, so no backup has it as ready.
class AbandonedOwnGroupTest : public AbandonedGroupFixture {
 protected:
  // Takes the backup once the group is recorded. Its nodes then get their creations, and the
  // manager gets no report of them.
  void create_volume_on_silent_nodes() {
    std::map<uint32_t, NodeHost*> nodes;
    for (NodeHost* node : list_nodes()) {
      nodes[get_node_id(*node)] = node;
    }
    const std::function<void()> partition_voters = [&] {
      const proto::GroupRecord group = read_group_record();
      if (group.id() == 0) {
        world.schedule_event(10us, partition_voters);
        return;
      }
      take_backup();
      for (const proto::MemberRecord& voter : group.voters()) {
        original_nodes.push_back(nodes.at(voter.node_id()));
        world.get_network().set_link_blocked(original_nodes.back()->get_name(), "manager0", true);
      }
    };
    partition_voters();
    (void)execute_request("create_volumes { names: 'w' size_bytes: 4194304 }");
    ASSERT_EQ(original_nodes.size(), 3);
  }
};

TEST_F(AbandonedOwnGroupTest, RestoreHidesNoAcknowledgedWrite) {
  ASSERT_NO_FATAL_FAILURE(create_volume_on_silent_nodes());
  (void)execute_request("create_volumes { names: 'w' size_bytes: 4194304 if_not_exists: true }");
  expect_no_hidden_write();
}

// The name is reused as early as the manager allows, while one voter of the deleted volume remains.
TEST_F(AbandonedOwnGroupTest, RestoreGivesAReusedNameToNoDeletedVolume) {
  ASSERT_NO_FATAL_FAILURE(create_volume_on_silent_nodes());
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  for (NodeHost* node : {original_nodes[0], original_nodes[1]}) {
    const Result<proto::AdminReply> reply =
        execute_request("create_volumes { names: 'w' size_bytes: 4194304 }");
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr(node->get_name()));
    world.get_network().set_link_blocked(node->get_name(), "manager0", false);
    world.run_for(10s);
  }
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("w", 4 << 20, 2));
  detach_volume("w");
  restore_without_other_nodes();
  EXPECT_FALSE(attach_to_other_gateway());
}

TEST_F(AbandonedOwnGroupTest, ReservedNameOutlastsAFailoverAndEndsWithRemovals) {
  ASSERT_NO_FATAL_FAILURE(create_volume_on_silent_nodes());
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' }"));
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  world.run_for(30s);
  EXPECT_FALSE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  EXPECT_TRUE(execute_request("create_volumes { names: 'x' size_bytes: 4194304 }"));
  ASSERT_TRUE(run_request("change_nodes {{ names: '{}' names: '{}' action: REMOVE force: true }}",
                          original_nodes[0]->get_name(), original_nodes[1]->get_name()));
  EXPECT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  world.run_for(5s);
  EXPECT_TRUE(list_records<proto::ReservedName>("reserved_name").empty());
}

// A catalog from before the resize does not need the added group.
TEST_F(AbandonedOwnGroupTest, DeletionOfAnAddedGroupReleasesNoName) {
  ASSERT_NO_FATAL_FAILURE(create_filled_volume("w", 4 << 20, 1));
  detach_volume("w");
  world.run_for(5s);
  take_backup();
  original_nodes = list_group_nodes(get_volume("w").groups(0), 3);
  for (const NodeHost* node : original_nodes) {
    set_partitioned(node, true);
  }
  world.run_for(10s);
  (void)execute_request("resize_volume { name: 'w' size_bytes: 8388608 }");
  ASSERT_EQ(get_volume("w").groups_size(), 2);
  ASSERT_TRUE(execute_request("delete_volumes { names: 'w' force: true }"));
  const Result<proto::AdminReply> reply =
      execute_request("create_volumes { names: 'w' size_bytes: 4194304 }");
  restore_without_other_nodes();
  ASSERT_TRUE(attach_to_other_gateway());
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, HasSubstr("belongs to a deleted volume"));
}

TEST_F(AbandonedOwnGroupTest, OneSilentVoterDelaysNoCreation) {
  for (NodeHost* node : list_nodes()) {
    set_partitioned(node, true);
    EXPECT_TRUE(
        run_request("create_volumes {{ names: 'w-{}' size_bytes: 4194304 }}", node->get_name()));
    set_partitioned(node, false);
    world.run_for(10s);
  }
}

}  // namespace
}  // namespace steadydisk::sim
