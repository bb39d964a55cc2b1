#include "restore/group_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "catalog/id_ranges.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kEarlierId = 100;
constexpr uint64_t kRecordedId = 200;
constexpr uint64_t kLaterId = 300;

// The recorded group is on the nodes 1 to 3, and any other on 4 to 6.
class GroupSelectionTest : public testing::Test {
 protected:
  GroupSelectionTest() {
    cluster.set_next_id(1000);
    for (uint32_t id = 1; id <= 9; ++id) {
      catalog.nodes.emplace_back().set_store_id(id);
      catalog.nodes.back().set_name(std::to_string(id));
    }
    records.volume.set_is_ready(true);
    records.volume.set_size_bytes(4096);
    proto::GroupRecord& group = records.groups.emplace_back();
    group.set_id(kRecordedId);
    group.set_generation(1);
    for (uint32_t index = 1; index <= 3; ++index) {
      group.add_voters()->set_id(kRecordedId + index);
    }
  }

  void add_members(uint64_t group_id, uint32_t count, bool has_served) {
    for (uint32_t index = 1; index <= count; ++index) {
      proto::ReplicaInventory& replica = replicas.emplace_back();
      replica.set_group_id(group_id);
      replica.set_member_id(group_id + index);
      replica.set_generation(1);
      replica.set_volume_size_bytes(has_served ? 4096 : 0);
      for (uint32_t node_id = 1; node_id <= 3; ++node_id) {
        replica.add_voters()->set_node_id(node_id + (group_id == kRecordedId ? 0 : 3));
      }
    }
  }
  void set_silent_count(uint32_t count) {
    cluster.clear_silent_node_ids();
    for (uint32_t index = 0; index < count; ++index) {
      cluster.add_silent_node_ids(7 + index);
    }
  }
  uint64_t select_group_id() {
    evidence = {};
    for (const proto::ReplicaInventory& replica : replicas) {
      evidence.replicas.push_back(&replica);
    }
    select_groups(catalog, records, evidence);
    return evidence.replicas.empty() ? kRecordedId : evidence.replicas.front()->group_id();
  }

  CatalogContents catalog;
  proto::ClusterRecord& cluster = catalog.cluster.emplace();
  VolumeRecords records;
  std::deque<proto::ReplicaInventory> replicas;
  VolumeEvidence evidence;
};

TEST_F(GroupSelectionTest, RecordedGroupYieldsOnlyIfItIsKnownToBeUnused) {
  struct Case {
    uint64_t grant;
    uint64_t other_id;
    uint32_t unused_member_count;
    uint32_t silent_count;
    bool yields;
  };
  for (const Case& each : std::vector<Case>{{0, kLaterId, 0, 3, true},
                                            {0, kEarlierId, 2, 3, true},
                                            {0, kEarlierId, 0, 1, true},
                                            {0, kEarlierId, 1, 2, false},
                                            {1, kLaterId, 2, 3, true},
                                            {1, kLaterId, 0, 0, true},
                                            {1, kLaterId, 1, 1, false},
                                            {1, kEarlierId, 2, 0, true},
                                            {1, kEarlierId, 2, 1, false},
                                            {1, kEarlierId, 1, 0, false}}) {
    SCOPED_TRACE(testing::Message() << each.grant << " " << each.other_id << " "
                                    << each.unused_member_count << " " << each.silent_count);
    replicas.clear();
    records.volume.set_grant(each.grant);
    add_members(each.other_id, 3, /*has_served=*/true);
    replicas.front().set_grant(5000);
    add_members(kRecordedId, each.unused_member_count, /*has_served=*/false);
    set_silent_count(each.silent_count);
    EXPECT_EQ(select_group_id(), each.yields ? each.other_id : kRecordedId);
    EXPECT_EQ(evidence.competing_node_ids.empty(), each.yields);
  }
}

TEST_F(GroupSelectionTest, MembersThatLackTheRecordedMembershipProveNothing) {
  records.volume.set_grant(1);
  add_members(kRecordedId, 2, /*has_served=*/false);
  add_members(kLaterId, 3, /*has_served=*/true);
  set_silent_count(1);
  records.groups.front().set_generation(2);
  EXPECT_EQ(select_group_id(), kRecordedId);
  records.groups.front().set_generation(1);
  replicas.front().set_member_id(kRecordedId + 9);
  EXPECT_EQ(select_group_id(), kRecordedId);
  EXPECT_THAT(evidence.competing_node_ids, ElementsAre(4, 5, 6));
}

TEST_F(GroupSelectionTest, OnlyALaterGroupCompetesWithOneThatHasServed) {
  add_members(kRecordedId, 1, /*has_served=*/true);
  add_members(kEarlierId, 3, /*has_served=*/true);
  EXPECT_EQ(select_group_id(), kRecordedId);
  EXPECT_THAT(evidence.competing_node_ids, IsEmpty());
  add_members(kLaterId, 1, /*has_served=*/true);
  EXPECT_EQ(select_group_id(), kRecordedId);
  EXPECT_THAT(evidence.competing_node_ids, ElementsAre(4, 5, 6));
}

TEST_F(GroupSelectionTest, UnusedGroupReplacesNoGroupOfAnAttachedVolume) {
  add_members(kLaterId, 3, /*has_served=*/false);
  EXPECT_EQ(select_group_id(), kLaterId);
  records.volume.set_grant(1);
  EXPECT_EQ(select_group_id(), kRecordedId);
  records.volume.mutable_incomplete_merge()->set_was_never_attached(true);
  EXPECT_EQ(select_group_id(), kLaterId);
}

TEST_F(GroupSelectionTest, ReplacedGroupKeepsEachMemberThatMayHaveData) {
  add_members(kRecordedId, 1, /*has_served=*/false);
  add_members(kLaterId, 3, /*has_served=*/true);
  ASSERT_EQ(select_group_id(), kLaterId);
  std::vector<proto::GroupRecord> groups(1);
  groups.front().set_id(kLaterId);
  classify_unselected_members(cluster, records.groups, groups, evidence);
  EXPECT_TRUE(was_object_deleted(cluster, kRecordedId, kRecordedId + 1));
  EXPECT_FALSE(was_object_deleted(cluster, kRecordedId, kRecordedId + 2));

  // The silent member returns, and has not served either.
  records.groups = groups;
  add_members(kRecordedId, 2, /*has_served=*/false);
  select_group_id();
  classify_unselected_members(cluster, groups, groups, evidence);
  EXPECT_TRUE(was_object_deleted(cluster, kRecordedId, kRecordedId + 2));
  EXPECT_FALSE(was_object_deleted(cluster, kRecordedId, kRecordedId + 3));
}

}  // namespace
}  // namespace steadydisk
