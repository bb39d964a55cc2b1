#include "restore/catalog_merge.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <set>

#include "base/check.h"
#include "base/version.h"
#include "catalog/catalog_mark.h"
#include "catalog/grant_margin.h"
#include "catalog/record_checker.h"
#include "group/log_entry.h"

namespace steadydisk {
namespace {

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// The backup has six nodes, and the volume "v" with one group on the first three.
class CatalogMergeTest : public testing::Test {
 protected:
  CatalogMergeTest() {
    catalog_.cluster = parse_message<proto::ClusterRecord>("next_id: 100");
    for (uint32_t id = 1; id <= 6; ++id) {
      catalog_.nodes.emplace_back().set_id(id);
      catalog_.nodes.back().set_store_id(id);
    }
    catalog_.volumes.push_back(
        parse_message<proto::VolumeRecord>("id: 10 name: 'v' size_bytes: 4096 is_ready: true"));
    catalog_.stripes.push_back(parse_message<proto::StripeRecord>(
        "volume_id: 10 groups { id: 20 generation: 2 voters { id: 21 node_id: 1 } "
        "voters { id: 22 node_id: 2 } voters { id: 23 node_id: 3 } }"));
  }

  void add_answer(uint32_t node_id, const std::string& inventory = "") {
    inventory_.nodes[node_id].registration.set_node_id(node_id);
    inventory_.nodes[node_id].inventory = parse_message<proto::NodeInventory>(inventory);
  }
  std::vector<proto::VolumeRecord> merge_volumes() const {
    return merge_inventory(catalog_, inventory_, 0, 0).volumes;
  }
  // Adds a volume to the backup, and returns what the gateway reports of it if `is_attached`.
  proto::VolumeAssignment* add_volume(uint64_t id, const std::string& fields, bool is_attached) {
    catalog_.volumes.push_back(parse_message<proto::VolumeRecord>(
        fmt::format("id: {} size_bytes: 4096 is_ready: true grant: 1 {}", id, fields)));
    if (!is_attached) {
      return nullptr;
    }
    proto::VolumeAssignment& assignment = *inventory_.gateways["gateway"].add_volumes();
    assignment.set_volume_id(id);
    assignment.set_grant(2);
    assignment.set_consistency_group_id(catalog_.volumes.back().consistency_group_id());
    return &assignment;
  }
  // The next merge starts from the result of this one.
  void apply_merge() { catalog_ = merge_inventory(catalog_, inventory_, 0, 0); }
  CatalogContents& get_catalog() { return catalog_; }
  ClusterInventory& get_inventory() { return inventory_; }
  // Two members of the group of "v" report `fields`.
  void add_quorum_answer(const std::string& fields) {
    for (const uint32_t node_id : {1, 2}) {
      add_answer(node_id, fmt::format("replicas {{ group_id: 20 member_id: {} {} "
                                      "voters {{ id: 21 node_id: 1 }} label {{ volume_id: 10 }} }}",
                                      20 + node_id, fields));
    }
  }
  // Two members of the group of a volume with `volume_id` report that VolumeDescription.
  void add_described_answer(uint64_t volume_id, const std::string& description) {
    for (const uint32_t node_id : {1, 2}) {
      inventory_.nodes[node_id].registration.set_node_id(node_id);
      proto::ReplicaInventory& replica = *inventory_.nodes[node_id].inventory.add_replicas();
      replica = parse_message<proto::ReplicaInventory>(fmt::format(
          "group_id: {} member_id: {} generation: 2 voters {{ id: {} node_id: 1 }} "
          "voters {{ id: {} node_id: 2 }} label {{ volume_id: {} volume_size_bytes: 4096 }}",
          volume_id + 10, volume_id + 10 + node_id, volume_id + 11, volume_id + 12, volume_id));
      replica.set_description(
          parse_message<proto::VolumeDescription>(description).SerializeAsString());
    }
  }
  // A store with another id answers under the node's name.
  void replace_disk(uint32_t node_id) {
    const std::string name = fmt::format("node-{}", node_id);
    catalog_.nodes[node_id - 1].set_name(name);
    inventory_.nodes.erase(node_id);
    inventory_.nodes[100 + node_id].registration.set_name(name);
  }
  uint64_t merge_next_id() const {
    return merge_inventory(catalog_, inventory_, 0, 0).cluster->next_id();
  }
  std::map<std::string, std::string> merge_group_names() const {
    std::map<std::string, std::string> names;
    for (const proto::VolumeRecord& volume : merge_volumes()) {
      names[volume.name()] = volume.consistency_group();
    }
    return names;
  }

 private:
  CatalogContents catalog_;
  ClusterInventory inventory_;
};

TEST_F(CatalogMergeTest, DescribedNameReplacesOnlyThatOfABackup) {
  add_described_answer(200, "name: 'v'");
  EXPECT_EQ(merge_volumes().at(0).name(), "v");
  EXPECT_EQ(merge_volumes().at(1).name(), "recovered-200");
  get_catalog().cluster->set_is_from_backup(true);
  EXPECT_EQ(merge_volumes().at(1).name(), "v");
}

TEST_F(CatalogMergeTest, LateVolumeGetsItsDescribedName) {
  add_described_answer(200, "name: 'w' labels { key: 'k' value: 'lost' }");
  EXPECT_EQ(merge_volumes().at(1).name(), "w");
  EXPECT_EQ(merge_volumes().at(1).labels_size(), 1);
}

// A merge has kept an outdated group, which the deletion does not cover.
TEST_F(CatalogMergeTest, KeptGroupOfADeletedVolumeDoesNotRegainItsName) {
  add_described_answer(200, "name: 'w' labels { key: 'k' value: 'outdated' }");
  get_catalog().cluster->add_deleted_ids(200);
  for (const bool is_from_backup : {false, true}) {
    get_catalog().cluster->set_is_from_backup(is_from_backup);
    EXPECT_EQ(merge_volumes().at(1).name(), "recovered-200");
  }
}

TEST_F(CatalogMergeTest, CompetingGroupOutlastsMergesThatItsNodeMisses) {
  const auto list_competing_ids = [&] {
    apply_merge();
    const auto& ids = get_catalog().volumes.at(0).incomplete_merge().competing_node_ids();
    return std::set<uint32_t>(ids.begin(), ids.end());
  };
  add_quorum_answer("generation: 2 volume_size_bytes: 4096");
  add_answer(4,
             "replicas { group_id: 200 member_id: 201 generation: 1 volume_size_bytes: 4096 "
             "voters { id: 201 node_id: 4 } label { volume_id: 10 } }");
  ASSERT_EQ(list_competing_ids(), std::set<uint32_t>{4});
  get_inventory().nodes.clear();
  add_answer(5);
  EXPECT_EQ(list_competing_ids(), std::set<uint32_t>{4});
  add_quorum_answer("generation: 2 volume_size_bytes: 4096");
  EXPECT_EQ(list_competing_ids(), std::set<uint32_t>{4});
  add_answer(4);
  EXPECT_EQ(list_competing_ids(), std::set<uint32_t>{});
}

TEST_F(CatalogMergeTest, DescribedLabelsReplaceOnlyThoseOfABackup) {
  get_catalog().volumes.front().mutable_label_stamp()->set_id(50);
  add_described_answer(10, "labels { key: 'k' value: 'lost' } label_stamp_id: 9000000000000000");
  EXPECT_EQ(merge_volumes().at(0).labels_size(), 0);
  get_catalog().cluster->set_is_from_backup(true);
  EXPECT_EQ(merge_volumes().at(0).labels_size(), 1);
  EXPECT_GT(merge_next_id(), 9000000000000000);
}

// A catalog from an earlier backup has replaced the recorded group, whose members were not deleted.
TEST_F(CatalogMergeTest, GroupThatHasServedReplacesAnUnusedOne) {
  add_answer(4,
             "replicas { group_id: 200 member_id: 201 generation: 1 grant: 1 volume_size_bytes: "
             "4096 voters { id: 201 node_id: 4 } label { volume_id: 10 } }");
  const auto merge_group_id = [&] {
    return merge_inventory(get_catalog(), get_inventory(), 0, 0).stripes.at(0).groups(0).id();
  };
  EXPECT_EQ(merge_group_id(), 200);
  get_catalog().volumes.front().set_grant(1);
  EXPECT_EQ(merge_group_id(), 20) << "the recorded members are silent, and may have served too";
  add_quorum_answer("generation: 2");
  EXPECT_EQ(merge_group_id(), 200);
  add_quorum_answer("volume_size_bytes: 4096");
  EXPECT_EQ(merge_group_id(), 20);
}

// This catalog has placed its group, and has created no member yet.
TEST_F(CatalogMergeTest, UnstartedCloneOfADeletedSnapshotIsDropped) {
  proto::VolumeRecord& clone = get_catalog().volumes.front();
  clone.clear_is_ready();
  for (const uint32_t node_id : {1, 2, 3, 4, 5, 6}) {
    add_answer(node_id);
  }
  ASSERT_EQ(merge_volumes().size(), 1);
  clone.mutable_origin()->set_volume_id(5);
  clone.mutable_origin()->set_name("s");
  EXPECT_EQ(merge_volumes().size(), 0);
}

TEST_F(CatalogMergeTest, StaleMemberOfAFinishedCloneDoesNotEraseIt) {
  add_answer(4,
             "replicas { group_id: 20 member_id: 24 generation: 1 is_copying: true "
             "voters { id: 24 node_id: 4 } "
             "label { volume_id: 10 volume_size_bytes: 4096 origin_volume_id: 5 } }");
  ASSERT_EQ(merge_volumes().size(), 1);
  EXPECT_TRUE(merge_volumes().front().has_incomplete_merge());
}

TEST_F(CatalogMergeTest, VolumeCountsAsDeletedOnlyOnceEveryNodeHasAnswered) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    EXPECT_EQ(merge_volumes().size(), 1) << "node_id=" << node_id;
    add_answer(node_id);
  }
  EXPECT_EQ(merge_volumes().size(), 0);
}

TEST_F(CatalogMergeTest, UnfinishedVolumeThatWasPlacedSinceTheLastMergeIsKept) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    add_answer(node_id);
  }
  get_catalog().volumes[0].clear_is_ready();
  proto::ClusterRecord& cluster = *get_catalog().cluster;
  cluster.set_next_id_after_merge(20);
  EXPECT_EQ(merge_volumes().size(), 1);
  cluster.set_is_from_backup(true);
  EXPECT_EQ(merge_volumes().size(), 0);
  cluster.clear_is_from_backup();
  cluster.set_next_id_after_merge(21);
  EXPECT_EQ(merge_volumes().size(), 0);
}

TEST_F(CatalogMergeTest, RecoveredEncryptedVolumeRestoresTheNeedForEncryption) {
  for (const uint32_t node_id : {1, 2}) {
    add_answer(node_id, fmt::format("replicas {{ group_id: 200 member_id: {} "
                                    "voters {{ id: 201 node_id: 1 }} label {{ volume_id: 150 "
                                    "volume_size_bytes: 4096 "
                                    "key {{ check_value: 7 ciphertext: 'wrapped' }} }} }}",
                                    200 + node_id));
  }
  apply_merge();
  proto::WrappedKey& reference = *get_catalog().cluster->mutable_reference_key();
  EXPECT_EQ(reference.ciphertext(), "wrapped");
  reference.set_ciphertext("rotated");
  apply_merge();
  EXPECT_EQ(get_catalog().cluster->reference_key().ciphertext(), "rotated");
}

TEST_F(CatalogMergeTest, SnapshotIsNoLongerShared) {
  get_catalog().snapshots.push_back(parse_message<proto::SnapshotRecord>(
      "id: 30 volume_id: 10 name: 's' epoch: 1 is_ready: true is_shared: true"));
  apply_merge();
  EXPECT_FALSE(get_catalog().snapshots.at(0).is_shared());
}

TEST_F(CatalogMergeTest, OnlyRestoresAndPrunesFailAndEachCountsOnce) {
  for (const std::string kind : {"backup", "restore", "verify", "prune"}) {
    get_catalog().batches.push_back(parse_message<proto::JobBatch>(
        fmt::format("kind: '{}' job_count: 3 succeeded_count: 1 failed_count: 1", kind)));
    get_catalog().jobs.push_back(
        parse_message<proto::JobRecord>(fmt::format("job {{ {} {{}} }}", kind)));
  }
  apply_merge();
  apply_merge();
  ASSERT_EQ(get_catalog().jobs.size(), 2);
  EXPECT_TRUE(get_catalog().jobs[0].job().has_backup());
  EXPECT_TRUE(get_catalog().jobs[1].job().has_verify());
  for (const proto::JobBatch& batch : get_catalog().batches) {
    const int added_count = batch.kind() == "restore" || batch.kind() == "prune" ? 1 : 0;
    EXPECT_EQ(batch.failed_count(), 1 + added_count) << batch.kind();
    EXPECT_EQ(batch.errors_size(), added_count) << batch.kind();
  }
}

TEST_F(CatalogMergeTest, ReturnOfASilentNodeKeepsTheJobsSinceTheLastMerge) {
  apply_merge();
  get_catalog().jobs.push_back(parse_message<proto::JobRecord>("job { restore {} }"));
  add_answer(1);
  apply_merge();
  EXPECT_EQ(get_catalog().jobs.size(), 1);
  get_catalog().cluster->set_is_from_backup(true);
  apply_merge();
  EXPECT_EQ(get_catalog().jobs.size(), 0);
}

TEST_F(CatalogMergeTest, RemovedSilentNodeKeepsNoJob) {
  get_catalog().cluster->add_silent_node_ids(6);
  get_catalog().nodes.back().set_is_replaced(true);
  get_catalog().jobs.push_back(parse_message<proto::JobRecord>("job { restore {} }"));
  apply_merge();
  EXPECT_EQ(get_catalog().jobs.size(), 0);
}

TEST_F(CatalogMergeTest, ReturnOfARemovedGatewayKeepsTheJobsSinceTheLastMerge) {
  get_catalog().cluster->add_silent_gateway_names("gateway");
  get_catalog().jobs.push_back(parse_message<proto::JobRecord>("job { restore {} }"));
  get_inventory().gateways["gateway"] = {};
  apply_merge();
  EXPECT_EQ(get_catalog().jobs.size(), 1);
}

// A new kind also needs a line in CatalogRestorer::list_changes() if its rule changes it.
TEST_F(CatalogMergeTest, EveryRecordKindHasARule) {
  auto& [cluster, nodes, gateways, volumes, stripes, snapshots, deletions, schedules, repositories,
         lineages, batches, jobs, standbys, tenants, requests, reserved_names, converted_records] =
      get_catalog();
  add_quorum_answer("generation: 3 snapshot_epoch: 1 live_epochs: 1 live_sizes: 4096");
  get_inventory().nodes[1].inventory.set_highest_node_id(7);
  get_inventory().gateways["gateway"] = {};
  snapshots = {parse_message<proto::SnapshotRecord>("id: 30 volume_id: 10 epoch: 1 is_shared: 1")};
  batches = {parse_message<proto::JobBatch>("kind: 'prune' job_count: 1")};
  jobs = {parse_message<proto::JobRecord>("job { prune {} }")};
  deletions.emplace_back();
  schedules.emplace_back();
  repositories.emplace_back();
  lineages.emplace_back();
  standbys.emplace_back();
  tenants.emplace_back();
  requests.emplace_back();
  apply_merge();
  const std::map<std::string, bool> outcomes = {
      {"ClusterRecord", cluster->next_id() > 100},
      {"NodeRecord", nodes.size() == 7},
      {"GatewayRecord", gateways.size() == 1},
      {"VolumeRecord", volumes.at(0).snapshot_epoch() == 1},
      {"StripeRecord", stripes.at(0).groups(0).generation() >= 3},
      {"SnapshotRecord", !snapshots.at(0).is_shared()},
      {"Schedule", schedules.at(0).is_retention_paused()},
      {"Repository",
       repositories.at(0).is_pruning_paused() && repositories.at(0).is_lock_unconfirmed()},
      {"LineageRecord", lineages.at(0).needs_full_backup()},
      {"JobBatch", batches.at(0).failed_count() == 1},
      {"JobRecord", jobs.empty()},
      {"Standby", standbys.at(0).is_paused()},
      // These start nothing, and are kept.
      {"DeletionRecord", deletions.size() == 1},
      {"TenantRecord", tenants.size() == 1},
      {"RequestRecord", requests.size() == 1}};
  for (const auto& [kind, has_rule_applied] : outcomes) {
    EXPECT_TRUE(has_rule_applied) << kind;
  }
  // These are parts of other records, or are rewritten by the running managers.
  const std::set<std::string> other_names = {"GroupRecord", "MemberRecord", "MigrationRecord",
                                             "LeaderRecord", "ManagerRecord"};
  const google::protobuf::FileDescriptor& file = *proto::ClusterRecord::descriptor()->file();
  for (int index = 0; index < file.message_type_count(); ++index) {
    const std::string& name = file.message_type(index)->name();
    EXPECT_TRUE(!name.ends_with("Record") || outcomes.contains(name) || other_names.contains(name))
        << name << " has no rule for a catalog restore";
  }
}

TEST_F(CatalogMergeTest, ReplacedDisksShowNoDeletionWithoutAQuorumOfVoters) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    add_answer(node_id);
  }
  replace_disk(1);
  replace_disk(6);
  EXPECT_EQ(merge_volumes().size(), 0);
  replace_disk(2);
  EXPECT_EQ(merge_volumes().size(), 1);
}

TEST_F(CatalogMergeTest, SnapshotThatNoGatewayReportsHasTheTimeOfItsPredecessor) {
  add_quorum_answer("snapshot_epoch: 2 live_epochs: [1, 2] live_sizes: [4096, 4096]");
  EXPECT_EQ(merge_inventory(get_catalog(), get_inventory(), 900, 0)
                .snapshots.at(1)
                .created_unix_seconds(),
            1);
  get_catalog().snapshots = {parse_message<proto::SnapshotRecord>(
      "id: 30 volume_id: 10 epoch: 1 created_unix_seconds: 500")};
  const CatalogContents merged = merge_inventory(get_catalog(), get_inventory(), 900, 0);
  EXPECT_EQ(merged.snapshots.at(1).created_unix_seconds(), 500);
  EXPECT_EQ(merged.volumes.at(0).lost_snapshot_unix_seconds(), 900);
}

TEST_F(CatalogMergeTest, ImportOfAStandbyIsLostUnlessItHasARecordOrWasPromoted) {
  const std::string mark =
      fmt::format("catalog_mark {{ revision: 2 }} import_base_epoch: {}", kStandbyImportEpoch);
  add_quorum_answer(mark + " revert_epoch: 1");
  EXPECT_FALSE(merge_volumes().at(0).is_lost_standby());
  add_quorum_answer(mark);
  EXPECT_TRUE(merge_volumes().at(0).is_lost_standby());
  get_catalog().standbys = {parse_message<proto::Standby>("members { volume: 'v' }")};
  EXPECT_FALSE(merge_volumes().at(0).is_lost_standby());
}

TEST_F(CatalogMergeTest, LostGrantCountsAsATakeover) {
  get_catalog().volumes.at(0).set_grant(1);
  add_quorum_answer("snapshot_epoch: 3 grant: 1");
  EXPECT_EQ(merge_volumes().at(0).takeover_epoch(), 0);
  add_quorum_answer("snapshot_epoch: 3 grant: 2");
  EXPECT_EQ(merge_volumes().at(0).takeover_epoch(), 3);
}

TEST_F(CatalogMergeTest, RebuiltCopyStillMakesUpForItsSilentNode) {
  get_catalog().cluster->set_format_version(2);
  get_catalog().nodes[2].set_start_count(7);
  for (const uint32_t node_id : {1, 2, 4}) {
    add_answer(node_id, fmt::format("replicas {{ group_id: 20 member_id: {} generation: 3 "
                                    "voters {{ id: 21 node_id: 1 }} voters {{ id: 24 node_id: 4 }} "
                                    "voters {{ id: 22 node_id: 2 }} label {{ volume_id: 10 }} }}",
                                    20 + node_id));
  }
  apply_merge();
  const auto& voters = get_catalog().stripes.at(0).groups(0).voters();
  EXPECT_EQ(voters[1].ShortDebugString(),
            "id: 24 node_id: 4 failed_node_id: 3 failed_start_count: 7 failed_member_id: 23");
  EXPECT_EQ(voters[0].failed_node_id() + voters[2].failed_node_id(), 0);
}

TEST_F(CatalogMergeTest, FenceOfASilentOwnerExceedsItsLargestRenewal) {
  for (const uint32_t node_id : {1, 2}) {
    add_answer(node_id, fmt::format("replicas {{ group_id: 20 member_id: {} grant: 5 "
                                    "voters {{ id: 21 node_id: 1 }} label {{ volume_id: 10 }} }}",
                                    20 + node_id));
  }
  EXPECT_GT(merge_volumes().at(0).grant(), 5 + kLostGrantMargin);
}

TEST_F(CatalogMergeTest, VacantVoterStaysVacant) {
  get_catalog().stripes[0].mutable_groups(0)->mutable_voters(2)->set_is_vacant(true);
  add_answer(1,
             "replicas { group_id: 20 member_id: 21 generation: 3 voters { id: 21 node_id: 1 } "
             "voters { id: 22 node_id: 2 } voters { id: 23 node_id: 3 } label { volume_id: 10 } }");
  apply_merge();
  EXPECT_TRUE(get_catalog().stripes.at(0).groups(0).voters(2).is_vacant());
}

// An earlier restore has lost the version in the older log, and the two catalogs have diverged.
TEST_F(CatalogMergeTest, ImportMarkOfASupersededLogDecidesNothing) {
  for (const bool is_packed : {true, false}) {
    const auto format_mark = [&](uint64_t revision) {
      return is_packed ? fmt::format("import_version: {}", revision)
                       : fmt::format("catalog_mark {{ revision: {} is_import_unfinished: {} }}",
                                     revision, revision % 2 == 1);
    };
    for (const uint64_t version : {1, 2}) {
      get_catalog().volumes[0].clear_import_version();
      get_catalog().volumes[0].clear_catalog_mark();
      for (const uint32_t node_id : {1, 2, 3}) {
        add_answer(node_id, fmt::format("replicas {{ group_id: 20 member_id: {} last_term: {} "
                                        "{} voters {{ id: 21 node_id: 1 }} "
                                        "label {{ volume_id: 10 }} }}",
                                        20 + node_id, node_id == 3 ? 1 : 2,
                                        format_mark(node_id == 3 ? version + 1 : version)));
      }
      const proto::VolumeRecord volume = merge_volumes().at(0);
      EXPECT_EQ(volume.import_state().is_started(), version == 1);
      EXPECT_EQ(is_import_unfinished(volume), version == 1);
      EXPECT_GT(get_mark_revision(volume), version + 1);
    }
  }
}

TEST_F(CatalogMergeTest, ConsistencyGroupKeepsItsNameAndItsLimit) {
  for (uint64_t id = 30; id < 30 + kMaxConsistencyGroupSize; ++id) {
    add_volume(id, fmt::format("name: 'v{}' consistency_group: 'g' consistency_group_id: 30", id),
               /*is_attached=*/id != 40);
  }
  add_volume(11, "name: 'joined' consistency_group_id: 11", true)->set_consistency_group_id(30);
  for (const auto& [name, group] : merge_group_names()) {
    EXPECT_EQ(group, name == "v" || name == "v40" ? "" : "g") << name;
  }
}

TEST_F(CatalogMergeTest, VolumeThatHasLeftItsConsistencyGroupIsInNone) {
  add_volume(30, "name: 'stayed' consistency_group: 'g' consistency_group_id: 30", true);
  add_volume(31, "name: 'left' consistency_group: 'g' consistency_group_id: 30", true)
      ->set_consistency_group_id(101);
  EXPECT_EQ(merge_group_names().at("stayed"), "g");
  EXPECT_EQ(merge_group_names().at("left"), "");
}

TEST_F(CatalogMergeTest, NextIdExceedsTheIdsThatOnlyAGatewayReports) {
  add_volume(30, "name: 'exported'", true)
      ->MergeFrom(parse_message<proto::VolumeAssignment>(
          "size_bytes: 4096 groups { group_id: 9000000000000 "
          "members { id: 9000000000001 node_id: 1 } }"));
  EXPECT_GT(merge_next_id(), 9000000000001);
}

TEST_F(CatalogMergeTest, GroupThatAnotherRestoreHasPlacedAgainIsAdopted) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    add_answer(node_id,
               node_id <= 3
                   ? ""
                   : fmt::format("replicas {{ group_id: 200 member_id: {} generation: 1 "
                                 "voters {{ id: 204 node_id: 4 }} voters {{ id: 205 node_id: 5 }} "
                                 "label {{ volume_id: 10 volume_size_bytes: 4096 }} }}",
                                 200 + node_id));
  }
  ASSERT_EQ(merge_volumes().size(), 1);
  EXPECT_FALSE(merge_volumes().front().has_incomplete_merge());
}

TEST_F(CatalogMergeTest, AttachedVolumeKeepsTheNameOfItsExport) {
  add_volume(30, "name: 'db' consistency_group_id: 30", true)->set_name("recovered-30");
  EXPECT_EQ(merge_volumes().at(1).name(), "recovered-30");
}

TEST_F(CatalogMergeTest, ImportGetsTheBaseThatOnlyALaterMergeFinds) {
  // Since the backup, the volume has gained a group, a snapshot and an import based on that.
  const auto make_replica = [](uint32_t index, uint32_t node_id) {
    const uint32_t group_id = index == 0 ? 20 : 200;
    return fmt::format(
        "replicas {{ group_id: {0} member_id: {1} generation: 2 voters {{ id: {2} node_id: 1 }} "
        "voters {{ id: {3} node_id: 2 }} voters {{ id: {4} node_id: 3 }} snapshot_epoch: 1 "
        "live_epochs: 1 live_sizes: 8388608 volume_size_bytes: 8388608 import_version: 1 "
        "import_base_epoch: 1 label {{ volume_id: 10 group_index: {5} }} }}",
        group_id, group_id + node_id, group_id + 1, group_id + 2, group_id + 3, index);
  };
  add_answer(1, make_replica(0, 1) + make_replica(1, 1));
  apply_merge();
  for (const uint32_t node_id : {2, 3}) {
    add_answer(node_id, make_replica(0, node_id) + make_replica(1, node_id));
  }
  const proto::VolumeRecord volume = merge_volumes().at(0);
  EXPECT_EQ(volume.size_bytes(), 8388608);
  EXPECT_EQ(volume.import_state().base_snapshot(), "recovered-1");
}

TEST_F(CatalogMergeTest, VolumeThatWasBeingCreatedKeepsTheSnapshotsOfItsConsistencyGroup) {
  const std::string group = "consistency_group: 'g' consistency_group_id: 30 ";
  add_volume(30, "name: 'peer' " + group, true)->set_snapshot_epoch(1);
  add_volume(31, "name: 'new' " + group, false);
  get_catalog().volumes.back().clear_is_ready();
  apply_merge();
  for (const uint32_t node_id : {4, 5}) {
    add_answer(
        node_id,
        fmt::format(
            "replicas {{ group_id: 200 member_id: {} generation: 1 voters {{ id: 204 node_id: 4 }} "
            "voters {{ id: 205 node_id: 5 }} snapshot_epoch: 1 live_epochs: 1 live_sizes: 4096 "
            "volume_size_bytes: 4096 label {{ volume_id: 31 }} }}",
            200 + node_id));
  }
  apply_merge();
  EXPECT_EQ(std::ranges::count(get_catalog().snapshots, 31, &proto::SnapshotRecord::volume_id), 1);
}

TEST_F(CatalogMergeTest, EpochsOfAPeerBecomeNoSnapshots) {
  get_catalog().volumes[0].set_consistency_group_id(10);
  add_volume(11, "name: 'peer' consistency_group_id: 10 snapshot_epoch: 3", false);
  apply_merge();
  EXPECT_TRUE(get_catalog().volumes[0].is_snapshot_update_pending());
  add_answer(1,
             "replicas { group_id: 20 member_id: 21 voters { id: 21 node_id: 1 } "
             "label { volume_id: 10 } snapshot_epoch: 3 live_epochs: [1, 2, 3] "
             "live_sizes: [4096, 0, 0] }");
  apply_merge();
  ASSERT_EQ(get_catalog().snapshots.size(), 1);
  EXPECT_EQ(get_catalog().snapshots[0].epoch(), 1);
}

TEST_F(CatalogMergeTest, UnusedCloneOfADeletedSnapshotIsRemoved) {
  proto::VolumeRecord& clone = get_catalog().volumes[0];
  clone.mutable_origin()->set_volume_id(5);
  clone.set_lacks_origin_evidence(true);
  for (const uint32_t node_id : {1, 2, 3}) {
    EXPECT_EQ(merge_volumes().size(), 1);
    add_answer(node_id, fmt::format("replicas {{ group_id: 20 member_id: {} is_copying: true "
                                    "voters {{ id: 21 node_id: 1 }} label {{ volume_id: 10 }} }}",
                                    20 + node_id));
  }
  EXPECT_EQ(merge_volumes().size(), 0);
  clone.set_grant(1);
  EXPECT_EQ(merge_volumes().size(), 1);
}

// An empty member would count as a copy that has yet to report, and block the deletion.
TEST_F(CatalogMergeTest, MissingMembersOfACloneOfADeletedSnapshotAreNotCreated) {
  proto::VolumeRecord& clone = get_catalog().volumes[0];
  clone.clear_is_ready();
  clone.mutable_origin()->set_volume_id(5);
  get_catalog().stripes[0].mutable_groups(0)->mutable_voters(0)->set_start_count(1);
  apply_merge();
  ASSERT_TRUE(get_catalog().volumes.at(0).is_ready());
  EXPECT_EQ(get_catalog().stripes.at(0).groups(0).voters(0).start_count(), 0);
}

TEST_F(CatalogMergeTest, AdoptsTheClusterVersionOfItsNodes) {
  get_catalog().cluster->set_format_version(kRelease02Version);
  ClusterInventory inventory;
  inventory.registrations[1].set_cluster_version(kNewestVersion);
  EXPECT_EQ(merge_inventory(get_catalog(), inventory, 0, 0).cluster->format_version(),
            kNewestVersion);
}

TEST_F(CatalogMergeTest, RecoveredNameDisplacesNoOtherName) {
  add_volume(30, "name: 'reused' consistency_group_id: 30", false);
  add_volume(31, "name: 'reused' consistency_group_id: 31", false);
  add_volume(32, "name: 'recovered-30' consistency_group_id: 32", false);
  EXPECT_EQ(merge_volumes().at(1).name(), "recovered-30-2");
  EXPECT_EQ(merge_volumes().at(3).name(), "recovered-30");
}

}  // namespace
}  // namespace steadydisk
