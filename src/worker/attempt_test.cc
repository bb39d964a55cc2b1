#include "worker/attempt.h"

#include <gmock/gmock.h>

#include <string>
#include <utility>

#include "backup/direct_client.h"
#include "control/job_description.h"
#include "repository/group_commit.h"
#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "repository/prune.h"
#include "simio/expected_failure.h"
#include "worker/backup_index.h"
#include "worker/damage_marks.h"
#include "worker/lineage_index.h"
#include "worker/repository_access.h"
#include "worker/standby_source.h"

namespace steadydisk::worker {
namespace {

using repository::format_object_key;
using repository::Image;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// Starts with the chain of backups 1, 2 and 3, of the snapshots s1, s2 and s3. The first two are
// members of a group.
class AttemptTest : public testing::Test {
 protected:
  AttemptTest() {
    STEADYDISK_CHECK(initialize_repository(store_, 0));
    Image base;
    for (const uint32_t number : {1, 2, 3}) {
      auto request = repository::make_request({lineage_, number}, number - 1, 2);
      request.header.snapshot.name = fmt::format("s{}", number);
      request.header.snapshot.epoch = number;
      request.header.snapshot.cut_identity = "cut";
      request.header.group_commit_id = number == 3 ? "" : std::to_string(number);
      const Image image{9, number};
      STEADYDISK_CHECK(write_image(store_, request, std::exchange(base, image), image));
      STEADYDISK_CHECK(
          number == 3 ||
          repository::commit_group(store_, {request.header.group_commit_id, {request.header.id}}));
    }
  }

  proto::JobResult run_attempt() {
    for (proto::JobVolume& volume : *assignment_.mutable_job()->mutable_volumes()) {
      volume.set_job_number(next_job_number_++);
    }
    Attempt attempt{assignment_, store_, progress_, [](ClusterAction) { return Result<>(); },
                    unix_seconds_};
    if (const Result<> status = run_job(attempt); !status) {
      set_job_error(attempt.result, status.error());
    }
    return attempt.result;
  }
  proto::PruneJob& assign_prune(proto::JobAssignment::PruneStage stage) {
    assignment_.clear_job();
    assignment_.set_prune_stage(stage);
    assignment_.mutable_job()->add_volumes()->set_lineage(lineage_);
    return *assignment_.mutable_job()->mutable_prune();
  }
  proto::JobResult verify_volume() {
    assignment_.clear_job();
    assignment_.mutable_job()->mutable_verify()->mutable_selection()->set_volume("disk");
    return run_attempt();
  }
  proto::JobResult list_shard() {
    assignment_.clear_job();
    assignment_.mutable_job()->mutable_list()->set_first_shard(
        std::stoi(lineage_.substr(0, 2), nullptr, 16));
    return run_attempt();
  }
  proto::JobResult restore_backup(const std::string& id) {
    assignment_.clear_job();
    proto::BackupSelection& source =
        *assignment_.mutable_job()->mutable_restore()->mutable_source();
    source.set_volume("disk");
    source.set_snapshot("s3");
    source.set_id(id);
    return run_attempt();
  }
  // Writes only the indexes, since the cluster is not accessed.
  proto::JobResult start_backup(uint64_t job_number) {
    assignment_.clear_job();
    assignment_.mutable_job()->mutable_backup();
    assignment_.mutable_job()->add_volumes()->set_lineage(lineage_);
    next_job_number_ = job_number;
    return run_attempt();
  }
  // A backup of the snapshot `epoch` of a group with two volumes.
  void write_member(const repository::JobId& id, uint64_t epoch, const std::string& commit_id,
                    uint64_t base_number = 0) {
    auto request = repository::make_request(id, base_number, 2);
    request.header.snapshot.epoch = epoch;
    request.header.snapshot.identity = std::to_string(epoch);
    request.header.snapshot.cut_identity = fmt::format("cut{}", epoch);
    request.header.snapshot.group_volume_count = 2;
    request.header.group_commit_id = commit_id;
    ASSERT_TRUE(write_image(store_, request, base_number == 0 ? Image() : Image{9, 9}, {9, 9}));
  }
  void write_cut(uint64_t number, uint64_t base_number = 0) {
    const repository::GroupCommit commit{std::to_string(number),
                                         {{lineage_, number}, {peer_, number}}};
    for (const repository::JobId& member : commit.members) {
      write_member(member, number, commit.id, base_number);
    }
    ASSERT_TRUE(repository::commit_group(store_, commit));
  }
  std::vector<uint64_t> select_beyond_newest() {
    assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
    const auto numbers = run_attempt().prune_selection().lineages().at(lineage_).numbers();
    return {numbers.begin(), numbers.end()};
  }
  void omit_job_from_listings(uint64_t number) {
    store_.is_unlisted = [number](const std::string& key) {
      const auto name = repository::parse_object_key(key);
      return name && name->job.number == number;
    };
  }
  // The fixture's backups have no index, so a prune otherwise keeps their packs.
  void trust_listings() { assignment_.mutable_repository()->set_trusts_listings(true); }
  proto::LineageState& get_state() { return (*assignment_.mutable_lineages())[lineage_]; }
  std::string get_manifest_key(uint64_t number) { return format_object_key({{lineage_, number}}); }

  const std::string lineage_ = make_lineage_name("disk", 1, 1);
  const std::string peer_ = make_lineage_name("log", 1, 2);
  repository::MemoryStore store_;
  proto::JobAssignment assignment_;
  AttemptProgress progress_;
  uint64_t next_job_number_ = 10;
  uint64_t unix_seconds_ = 0;
};

TEST_F(AttemptTest, SelectionChangesNothingAndARepeatedRemovalCountsItsBackups) {
  const auto objects = store_.objects;
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  const proto::JobResult selected = run_attempt();
  EXPECT_EQ(store_.objects, objects);
  EXPECT_EQ(selected.totals().backup_count(), 0);
  const auto& numbers = selected.prune_selection().lineages().at(lineage_).numbers();
  EXPECT_THAT(numbers, ElementsAre(1, 2));

  assignment_.set_prune_stage(proto::JobAssignment::REMOVE);
  *get_state().mutable_removed_job_numbers() = numbers;
  EXPECT_EQ(run_attempt().totals().backup_count(), 2);
  EXPECT_FALSE(store_.objects.contains("groups/1"));
  EXPECT_EQ(run_attempt().totals().backup_count(), 2);
  EXPECT_EQ(verify_volume().totals().backup_count(), 1);
}

TEST_F(AttemptTest, RemovalThatIsCancelledDuringItsListingWritesNothing) {
  const auto objects = store_.objects;
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(3);
  int step_count = 0;
  store_.hook = [&] {
    progress_.is_cancelled = ++step_count > 1;  // The first step reads the marker.
    return Result<>();
  };
  EXPECT_THAT(run_attempt().error(), HasSubstr("has ended the attempt"));
  EXPECT_EQ(store_.objects, objects);
}

TEST_F(AttemptTest, UnlistedBaseStopsAPruneAndIsNotReportedAsDamaged) {
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(30);
  assignment_.mutable_job()->mutable_volumes(0)->set_base_job_number(3);
  store_.is_unlisted = [&](const std::string& key) { return key == get_manifest_key(3); };
  const proto::JobResult result = run_attempt();
  EXPECT_THAT(result.error(), HasSubstr("has omitted"));
  EXPECT_THAT(result.damaged_backup_ids(), IsEmpty());
}

TEST_F(AttemptTest, IdSelectsALostBackupButNoUnknownOne) {
  get_state().add_backup_job_numbers(2);
  store_.objects.erase(get_manifest_key(2));
  assign_prune(proto::JobAssignment::SELECT);
  EXPECT_THAT(run_attempt().error(), HasSubstr("--id " + lineage_ + "/2"));
  proto::PruneJob& prune = assign_prune(proto::JobAssignment::SELECT);
  prune.add_removals()->set_id(lineage_ + "/2");
  prune.add_removals()->set_id(lineage_ + "/4");
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(), ElementsAre(2));
}

TEST_F(AttemptTest, IgnoredLockIsRefusedAndAnEmptyMarkerCounts) {
  repository::MemoryStore store;
  EXPECT_THAT(initialize_repository(store, 1000).error().message, HasSubstr("has ignored it"));
  store.objects.begin()->second.clear();
  EXPECT_TRUE(check_marker(store));
}

TEST_F(AttemptTest, InitializationTakesNeitherAShortListingNorOneLostObjectForAnErasure) {
  assignment_.mutable_job()->mutable_initialize();
  get_state().add_backup_job_numbers(2);
  store_.is_unlisted = [](const std::string&) { return true; };
  EXPECT_FALSE(run_attempt().has_created_marker());
  store_.is_unlisted = nullptr;
  store_.objects.erase(get_manifest_key(2));
  EXPECT_FALSE(run_attempt().has_created_marker());
  std::erase_if(store_.objects,
                [](const auto& object) { return object.first.starts_with("lineages/"); });
  EXPECT_TRUE(run_attempt().has_created_marker());
}

TEST_F(AttemptTest, InitializationAfterALostMarkerReportsTheRemainingLineages) {
  std::erase_if(store_.objects,
                [](const auto& object) { return !object.first.starts_with("lineages/"); });
  assignment_.mutable_job()->mutable_initialize();
  const proto::JobResult result = run_attempt();
  EXPECT_TRUE(result.has_created_marker());
  EXPECT_EQ(result.lowest_job_numbers().at(lineage_), 1);
}

TEST_F(AttemptTest, RepeatedInitializationRefusesAnEmptyMountPoint) {
  assignment_.mutable_job()->mutable_initialize()->set_expects_marker(true);
  get_state().add_backup_job_numbers(1);
  store_.objects.erase("steadydisk-repository");
  EXPECT_EQ(run_attempt().error(), "");
  store_.objects.clear();
  EXPECT_THAT(run_attempt().error(), HasSubstr("--accept-empty"));
  EXPECT_THAT(store_.objects, IsEmpty());
}

TEST_F(AttemptTest, PackThatStaysUnreadableCountsAsDamaged) {
  store_.unreadable_key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  EXPECT_THAT(verify_volume().damaged_backup_ids(), IsEmpty());
  assignment_.set_failure_count(3);
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
  store_.hook = [&, read_count = store_.read_count]() -> Result<> {
    return store_.read_count == read_count
               ? Result<>()
               : make_error(ErrorCode::kUnavailable, "cannot read {}", store_.unreadable_key);
  };
  EXPECT_THAT(verify_volume().damaged_backup_ids(), IsEmpty());
}

TEST_F(AttemptTest, VerificationContinuesAfterAnUnreadablePack) {
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 4}, 0, 2), {}, {9, 4}));
  store_.unreadable_key = format_object_key({{lineage_, 1}, repository::ObjectKind::kPack});
  store_.objects.at(format_object_key({{lineage_, 4}, repository::ObjectKind::kPack})).back() ^= 1;
  assignment_.set_failure_count(3);
  const proto::JobResult result = verify_volume();
  EXPECT_THAT(result.error(), HasSubstr(store_.unreadable_key));
  EXPECT_THAT(result.damaged_backup_ids(),
              testing::IsSupersetOf({lineage_ + "/1", lineage_ + "/4"}));
}

TEST_F(AttemptTest, KeepCountRetainsTheNewestRestorableCut) {
  const std::string peer = make_lineage_name("log", 1, 2);
  for (const uint32_t number : {4, 5, 6}) {
    const repository::GroupCommit commit{std::to_string(number),
                                         {{lineage_, number}, {peer, number}}};
    for (const repository::JobId& member : commit.members) {
      auto request = repository::make_request(member, 0, 2);
      request.header.snapshot.epoch = number;
      request.header.snapshot.cut_identity = "cut";
      request.header.group_commit_id = commit.id;
      ASSERT_TRUE(write_image(store_, request, {}, {9, number}));
    }
    ASSERT_TRUE(repository::commit_group(store_, commit));
  }
  const auto select_numbers = [&] {
    assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
    return run_attempt().prune_selection().lineages().at(lineage_).numbers();
  };
  EXPECT_THAT(select_numbers(), ElementsAre(1, 2, 3, 4, 5));
  store_.objects.erase(format_object_key({{peer, 6}, repository::ObjectKind::kPack}));
  EXPECT_THAT(select_numbers(), ElementsAre(1, 2, 3, 4));
  ASSERT_TRUE(repository::prune_lineage(store_, {peer, 7}, {5, 6}, 0));
  EXPECT_THAT(select_numbers(), ElementsAre(1, 2, 3, 5));
  ASSERT_TRUE(repository::prune_lineage(store_, {peer, 8}, {4}, 0));
  EXPECT_THAT(select_numbers(), ElementsAre(1, 2, 4, 5));
}

TEST_F(AttemptTest, ListingHasALostManifestThatATombstoneHasKept) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {}, 0));
  store_.objects.erase(get_manifest_key(3));
  assignment_.mutable_job()->mutable_list()->mutable_selection()->set_volume("disk");
  EXPECT_THAT(run_attempt().page().unusable_backups(),
              ElementsAre(testing::Property(&proto::BackupInfo::id, lineage_ + "/3")));
}

TEST_F(AttemptTest, OnlyAPruneThatFreesSpaceUsesTheReserve) {
  assignment_.mutable_repository()->set_url("file:///r");
  ASSERT_TRUE(reserve_prune_space(assignment_.repository(), store_));
  store_.max_object_count = store_.objects.size();
  const auto objects = store_.objects;
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(2);  // The next backup needs its packs.
  get_state().set_first_tracked_job_number(9);
  EXPECT_THAT(run_attempt().error(), HasSubstr("frees no space"));
  EXPECT_EQ(store_.objects, objects);

  get_state().add_removed_job_numbers(3);
  EXPECT_EQ(get_job_status(run_attempt()).error().code, ErrorCode::kUnavailable);
  ++store_.max_object_count;  // The reserve has had the size of several files.
  EXPECT_EQ(run_attempt().totals().backup_count(), 2);
}

TEST_F(AttemptTest, RemovalOfALostBackupUsesTheReserve) {
  assignment_.mutable_repository()->set_url("file:///r");
  ASSERT_TRUE(reserve_prune_space(assignment_.repository(), store_));
  store_.objects.erase(get_manifest_key(2));
  store_.max_object_count = store_.objects.size();
  assign_prune(proto::JobAssignment::REMOVE).add_removals()->set_id(lineage_ + "/2");
  get_state().add_backup_job_numbers(2);
  get_state().add_removed_job_numbers(2);
  get_state().set_first_tracked_job_number(9);
  EXPECT_EQ(get_job_status(run_attempt()).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(lacks_prune_space(assignment_.repository(), store_));
}

TEST_F(AttemptTest, MemberThatFreesNoSpaceBlocksNoOtherMemberInAFullBucket) {
  trust_listings();
  ASSERT_TRUE(write_image(store_, repository::make_request({peer_, 4}, 0, 2), {}, {9, 4}));
  store_.max_object_count = 0;
  assign_prune(proto::JobAssignment::REMOVE);
  assignment_.mutable_job()->add_volumes()->set_lineage(peer_);
  (*assignment_.mutable_lineages())[peer_].add_removed_job_numbers(4);
  get_state().add_removed_job_numbers(1);  // The next backup needs its packs.
  EXPECT_EQ(get_job_status(run_attempt()).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(
      store_.objects.contains(format_object_key({{peer_, 4}, repository::ObjectKind::kPack})));
}

TEST_F(AttemptTest, RetriedPruneUsesTheReserveThatAnIdleMemberWritesAgain) {
  trust_listings();
  assignment_.mutable_repository()->set_url("file:///r");
  ASSERT_TRUE(reserve_prune_space(assignment_.repository(), store_));
  const size_t full_count = store_.objects.size();
  store_.hook = [&] {
    // The reserve has the size of several files.
    store_.max_object_count = full_count + (store_.objects.contains("steadydisk-reserve") ? 0 : 2);
    return Result<>();
  };
  assign_prune(proto::JobAssignment::REMOVE);
  assignment_.mutable_job()->mutable_volumes(0)->set_lineage(peer_);
  assignment_.mutable_job()->add_volumes()->set_lineage(lineage_);
  get_state().add_removed_job_numbers(3);
  EXPECT_EQ(get_job_status(run_attempt()).error().code, ErrorCode::kUnavailable);
  assignment_.set_failure_count(1);
  EXPECT_EQ(run_attempt().error(), "");
  EXPECT_FALSE(store_.objects.contains(get_manifest_key(3)));
}

TEST_F(AttemptTest, DamageThatAnotherClusterFindsIsNeitherCountedNorInherited) {
  auto request = repository::make_request({lineage_, 4}, 0, 2);
  request.header.snapshot.epoch = 4;
  ASSERT_TRUE(write_image(store_, request, {}, {9, 4}));
  store_.objects.at(format_object_key({{lineage_, 4}, repository::ObjectKind::kPack})).back() ^= 1;
  assignment_.set_cluster_id(2);
  ASSERT_NE(verify_volume().error(), "");
  assignment_.set_cluster_id(1);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2));

  const auto start_increment = [&](uint64_t base_number) {
    assignment_.clear_job();
    assignment_.mutable_job()->mutable_backup();
    proto::JobVolume& volume = *assignment_.mutable_job()->add_volumes();
    volume.set_lineage(lineage_);
    volume.set_base_snapshot("base");
    volume.set_base_job_number(base_number);
    return run_attempt();
  };
  // The verification has not seen the first of these.
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 20}, 4, 2), {9, 4}, {9, 5}));
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 30}, 0, 2), {}, {9, 6}));
  next_job_number_ = 40;
  for (const uint64_t number : {4, 20}) {
    const proto::JobResult result = start_increment(number);
    EXPECT_THAT(result.error(), HasSubstr("the next attempt is full"));
    EXPECT_THAT(result.damaged_backup_ids(), ElementsAre(fmt::format("{}/{}", lineage_, number)));
  }
  EXPECT_EQ(start_increment(30).error(), "");
}

TEST_F(AttemptTest, TransientNotFoundMarksNoBackup) {
  for (const auto kind : {repository::ObjectKind::kPack, repository::ObjectKind::kManifest}) {
    const std::string key = format_object_key({{lineage_, 3}, kind});
    for (int first_index = 0; first_index < 4; ++first_index) {
      for (const int fault_count : {1, 2, 100}) {
        int read_index = -first_index - 1;
        store_.is_read_missing = [&](const std::string& read_key) {
          return read_key == key && ++read_index >= 0 && read_index < fault_count;
        };
        ASSERT_THAT(verify_volume().damaged_backup_ids(), IsEmpty())
            << key << " first_index=" << first_index << " fault_count=" << fault_count;
      }
    }
  }
}

TEST_F(AttemptTest, ListedPackThatNoReadFindsIsMarkedInTheFourthAttempt) {
  const std::string key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  assignment_.set_failure_count(3);
  int read_count = 0;
  store_.is_read_missing = [&](const auto& read_key) {
    return read_key == key && ++read_count == 1;
  };
  EXPECT_EQ(verify_volume().error(), "");
  store_.is_read_missing = [&](const auto& read_key) { return read_key == key; };
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
}

TEST_F(AttemptTest, ListedManifestThatNoReadFindsIsMarkedInTheFourthAttempt) {
  store_.is_read_missing = [&](const std::string& key) { return key == get_manifest_key(3); };
  assignment_.set_failure_count(3);
  const proto::JobResult result = verify_volume();
  EXPECT_THAT(result.damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
  EXPECT_EQ(get_job_status(result).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(result.totals().backup_count(), 2);
}

TEST_F(AttemptTest, StandbySkipsABackupOnWhichListingsAndReadsDisagree) {
  proto::StandbyJob job;
  job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/2");
  proto::StandbyReport report;
  const auto count_candidates = [&] {
    return read_source(store_, job, report)
        .map([](const Source& source) { return source.candidates.front().size(); })
        .value_or(0);
  };
  store_.is_read_missing = [&](const std::string& key) { return key == get_manifest_key(3); };
  EXPECT_FALSE(read_source(store_, job, report));
  write_member({lineage_, 4}, 4, "");
  EXPECT_EQ(count_candidates(), 1);

  int read_count = 0;
  store_.is_read_missing = [&](const std::string& key) {
    return key == get_manifest_key(3) && ++read_count == 1;
  };
  EXPECT_EQ(count_candidates(), 2);

  store_.is_unlisted = [&](const std::string& key) {
    return key == format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  };
  EXPECT_EQ(count_candidates(), 1);
}

TEST_F(AttemptTest, TransientChecksumErrorMarksNoBackup) {
  const std::string key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  const std::string intact = store_.objects.at(key);
  for (const int corrupt_index : {0, 1}) {  // The pack's index, and then its data.
    int read_index = 0;
    store_.is_read_missing = [&](const std::string& read_key) {
      if (read_key == key) {
        const bool is_corrupt = read_index++ == corrupt_index;
        store_.objects.at(key) = is_corrupt ? std::string(intact.size(), 'x') : intact;
      }
      return false;
    };
    EXPECT_EQ(verify_volume().error(), "");
  }
}

TEST_F(AttemptTest, VerificationMarksNoBackupWhosePackOrCommitIsOnlyUnlisted) {
  get_state().add_backup_job_numbers(2);
  for (const std::string& key : {format_object_key({{lineage_, 3}, repository::ObjectKind::kPack}),
                                 std::string("groups/2")}) {
    store_.is_unlisted = [&](const std::string& listed_key) { return listed_key == key; };
    for (const uint32_t failure_count : {0, 3}) {
      assignment_.set_failure_count(failure_count);
      const proto::JobResult result = verify_volume();
      EXPECT_THAT(result.error(), HasSubstr("has omitted " + key));
      EXPECT_THAT(result.damaged_backup_ids(), IsEmpty());
    }
  }
}

TEST_F(AttemptTest, FourthVerificationReadsTheBackupsBesideAPackThatStaysUnlisted) {
  const std::string key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  store_.is_unlisted = [&](const std::string& listed_key) { return listed_key == key; };
  assignment_.set_failure_count(3);
  const proto::JobResult result = verify_volume();
  run_expected_failure([&] { EXPECT_GE(result.totals().backup_count(), 2); });
}

TEST_F(AttemptTest, PackThatIsUnlistedAndUnreadableIsDamaged) {
  store_.unreadable_key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  store_.is_unlisted = [&](const std::string& key) { return key == store_.unreadable_key; };
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));

  write_member({lineage_, 4}, 4, "");
  proto::StandbyJob job;
  job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/2");
  proto::StandbyReport report;
  const Result<Source> source = read_source(store_, job, report);
  ASSERT_TRUE(source);
  EXPECT_EQ(source->candidates.front().size(), 1);
}

TEST_F(AttemptTest, OutageDuringTheReadOfAnUnlistedPackMarksNoBackup) {
  const std::string key = format_object_key({{lineage_, 3}, repository::ObjectKind::kPack});
  store_.is_unlisted = [&](const std::string& listed_key) { return listed_key == key; };
  for (int first_index = 0; first_index < 100; ++first_index) {
    int operation_index = 0;
    store_.hook = [&]() -> Result<> {
      return operation_index++ < first_index ? Result<>()
                                             : make_error(ErrorCode::kUnavailable, "an outage");
    };
    ASSERT_THAT(verify_volume().damaged_backup_ids(), IsEmpty()) << "first_index=" << first_index;
  }
}

TEST_F(AttemptTest, BackupAbandonsAnUnlistedBaseOnlyInItsFourthAttempt) {
  // The mark makes the attempt read its base's manifest, although the cluster is not accessed.
  ASSERT_TRUE(mark_damaged_backups(store_, lineage_, {9}));
  assignment_.mutable_job()->mutable_backup();
  proto::JobVolume& volume = *assignment_.mutable_job()->add_volumes();
  volume.set_lineage(lineage_);
  volume.set_base_snapshot("s3");
  volume.set_base_job_number(3);
  for (const auto kind : {repository::ObjectKind::kPack, repository::ObjectKind::kManifest}) {
    const std::string key = format_object_key({{lineage_, 3}, kind});
    store_.is_unlisted = [&](const std::string& listed_key) { return listed_key == key; };
    assignment_.set_failure_count(0);
    EXPECT_THAT(run_attempt().damaged_backup_ids(), IsEmpty()) << key;
    assignment_.set_failure_count(3);
    EXPECT_THAT(run_attempt().error(), HasSubstr("the next attempt is full")) << key;
    ASSERT_TRUE(delete_damage_marks(store_, lineage_, {{3, 4}}));
  }
  store_.is_unlisted = nullptr;
  store_.is_read_missing = [&](const std::string& key) { return key == get_manifest_key(3); };
  EXPECT_THAT(run_attempt().error(), HasSubstr("the next attempt is full"));
}

TEST_F(AttemptTest, StandbyThatCannotMarkDamageReportsTheRemedy) {
  store_.max_object_count = 0;
  assignment_.set_cluster_id(2);
  proto::StandbyJob& job = *assignment_.mutable_job()->mutable_standby();
  job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/2");
  job.add_volumes();
  Attempt attempt{assignment_, store_, progress_};
  attempt.access_cluster = [&](ClusterAction) -> Result<> {
    attempt.result.add_damaged_backup_ids(lineage_ + "/3");
    return make_error(ErrorCode::kCorruption, "the import has failed");
  };
  const Result<> status = run_job(attempt);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("the import has failed"));
  EXPECT_THAT(status.error().message, HasSubstr("on the cluster that wrote"));
}

class StandbyPollTest : public AttemptTest {
 protected:
  StandbyPollTest() {
    proto::StandbyJob& job = *assignment_.mutable_job()->mutable_standby();
    job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/2");
    job.add_volumes();
  }

  Error make_read_error(uint64_t job_number, const std::string& reply = "status=500") const {
    const std::string key =
        format_object_key({{lineage_, job_number}, repository::ObjectKind::kPack});
    return {ErrorCode::kUnavailable, fmt::format("GET /site/{}?versionId=1: {}", key, reply)};
  }
  // The import of each poll fails with `error`. Returns true if a backup is marked afterwards.
  bool run_polls(int poll_count, uint64_t interval_seconds, const Error& error,
                 bool starts_outage = false) {
    const auto fail_import = [&](ClusterAction) -> Result<> {
      store_.unreadable_key = starts_outage ? "steadydisk-repository" : "";
      return tl::unexpected(error);
    };
    for (int index = 0; index < poll_count; ++index) {
      unix_seconds_ += interval_seconds;
      Attempt attempt{assignment_, store_, progress_, fail_import, unix_seconds_, &history_};
      EXPECT_EQ(run_job(attempt).error().message, error.message);
      store_.unreadable_key.clear();
    }
    return !list_damaged_backups(store_, lineage_).value().empty();
  }

  PackFailureHistory history_;
};

TEST_F(StandbyPollTest, FourthConsecutiveFailureMarksTheBackupsOfThePack) {
  const Error error = make_read_error(2, "status=503 code='SlowDownRead'");
  EXPECT_FALSE(run_polls(3, 1000, error));
  EXPECT_TRUE(run_polls(1, 1, error));
  EXPECT_THAT(list_damaged_backups(store_, lineage_).value(), ElementsAre(2, 3));
}

TEST_F(StandbyPollTest, BurstOfFailuresMarksNoBackupBeforeTheMinimumSpan) {
  EXPECT_FALSE(run_polls(60, 1, make_read_error(3)));
  EXPECT_TRUE(run_polls(1, 1, make_read_error(3)));
}

TEST_F(StandbyPollTest, OutageNeitherCountsNorContinuesTheCount) {
  EXPECT_FALSE(run_polls(3, 30, make_read_error(3)));
  EXPECT_FALSE(run_polls(10, 30, make_read_error(3), /*starts_outage=*/true));
  EXPECT_FALSE(run_polls(3, 30, make_read_error(3)));
}

TEST_F(StandbyPollTest, ThrottlingMarksNoBackup) {
  for (const char* reply : {"status=429", "status=503 code='SlowDown'", "Operation too slow"}) {
    EXPECT_FALSE(run_polls(10, 30, make_read_error(3, reply))) << reply;
  }
}

TEST_F(StandbyPollTest, ProxyErrorsMarkNoBackup) {
  for (const char* reply : {"status=502", "status=504"}) {
    EXPECT_FALSE(run_polls(10, 30, make_read_error(3, reply))) << reply;
  }
}

TEST_F(StandbyPollTest, ServerErrorsThatEndAfterTwoMinutesLeaveNoMark) {
  run_polls(5, 30, make_read_error(3));
  ASSERT_EQ(verify_volume().error(), "");
  run_expected_failure(
      [&] { EXPECT_THAT(list_damaged_backups(store_, lineage_).value(), IsEmpty()); });
}

// MinIO omits an object with corrupt metadata from listings, and fails its reads with status 500.
class CorruptMetadataTest : public AttemptTest {
 protected:
  void corrupt_metadata(const std::string& corrupt_key) {
    store_.unreadable_key = corrupt_key;
    store_.is_unlisted = [corrupt_key](const std::string& key) { return key == corrupt_key; };
  }
};

TEST_F(CorruptMetadataTest, BackupIsIndexedBesideACorruptManifest) {
  corrupt_metadata(get_manifest_key(2));
  EXPECT_EQ(start_backup(4).error(), "");
  EXPECT_THAT(read_backup_index(store_, lineage_).value(), ElementsAre(1, 2, 3, 4));
}

TEST_F(CorruptMetadataTest, FourthVerificationReportsACorruptGroupCommit) {
  corrupt_metadata(repository::format_group_commit_key("1"));
  EXPECT_THAT(verify_volume().damaged_backup_ids(), IsEmpty());
  assignment_.set_failure_count(3);
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/1"));
}

TEST_F(AttemptTest, FailingReadsOfAnUnwrittenCommitMarkNoBackup) {
  write_member({lineage_, 4}, 4, "4");
  get_state().add_failed_job_numbers(4);
  assignment_.set_failure_count(3);
  ASSERT_EQ(verify_volume().error(), "");
  store_.unreadable_key = repository::format_group_commit_key("4");
  const proto::JobResult result = verify_volume();
  run_expected_failure([&] { EXPECT_THAT(result.damaged_backup_ids(), IsEmpty()); });
}

TEST_F(CorruptMetadataTest, FourthVerificationReadsTheBackupsBesideACorruptManifest) {
  corrupt_metadata(get_manifest_key(2));
  assignment_.set_failure_count(3);
  const proto::JobResult result = verify_volume();
  run_expected_failure([&] { EXPECT_EQ(result.totals().backup_count(), 2); });

  store_.objects.erase(std::exchange(store_.unreadable_key, ""));
  EXPECT_EQ(verify_volume().totals().backup_count(), 2);
}

TEST_F(StandbyPollTest, FailureOnAnotherPackOrInTheClusterRestartsTheCount) {
  EXPECT_FALSE(run_polls(3, 30, make_read_error(3)));
  EXPECT_FALSE(run_polls(3, 30, make_read_error(2)));
  EXPECT_FALSE(run_polls(10, 30, {ErrorCode::kUnavailable, "no leader"}));
  EXPECT_FALSE(run_polls(3, 30, make_read_error(2)));
}

TEST_F(AttemptTest, StandbyAbandonsAPartlyImportedCutThatIsMarked) {
  write_cut(4);
  write_cut(5);
  proto::StandbyJob job;
  job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/3");
  job.mutable_standby()->add_members()->set_backup_id(peer_ + "/3");
  job.add_volumes();
  job.add_volumes()->set_import_identity("4");
  proto::StandbyReport report;
  const Source source = read_source(store_, job, report).value();
  EXPECT_EQ(select_unmarked_cut(store_, job, source).value().at(1).id.number, 4);
  ASSERT_TRUE(mark_damaged_backups(store_, peer_, {4}));
  EXPECT_EQ(select_unmarked_cut(store_, job, source).value().at(1).id.number, 5);
}

TEST_F(AttemptTest, ClusterThatCannotMarkDamageNamesTheRemedy) {
  store_.objects.at(format_object_key({{lineage_, 3}, repository::ObjectKind::kPack})).back() ^= 1;
  store_.max_object_count = 0;
  assignment_.set_cluster_id(2);
  EXPECT_THAT(verify_volume().warnings(), ElementsAre(HasSubstr("on the cluster that wrote")));
}

TEST_F(AttemptTest, VerificationSkipsNoBackupThatItsListingsOmit) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {}, 0));
  for (int complete_count = 0; complete_count < 3; ++complete_count) {
    int listing_count = 0;
    store_.is_unlisted = [&](const std::string& key) {
      return key == get_manifest_key(2) && listing_count++ >= complete_count;
    };
    EXPECT_THAT(verify_volume().error(), HasSubstr("has omitted")) << complete_count;
  }
}

TEST_F(AttemptTest, VerificationReportsALostOlderManifest) {
  get_state().add_backup_job_numbers(1);
  store_.objects.erase(get_manifest_key(1));
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/1"));
}

TEST_F(AttemptTest, VerificationOfOneIdIgnoresTheDamageOfTheNewestBackup) {
  store_.objects.at(get_manifest_key(3)).back() ^= 1;
  proto::VerifyJob& job = *assignment_.mutable_job()->mutable_verify();
  job.mutable_selection()->set_id(lineage_ + "/1");
  job.add_expected_ids(lineage_ + "/3");
  EXPECT_EQ(run_attempt().error(), "");
}

TEST_F(AttemptTest, VerificationReportsEveryBackupThatReferencesTheCorruptPack) {
  const auto base = repository::BackupReader::open_backup(store_, {lineage_, 3});
  auto request = repository::make_request({lineage_, 4}, 3, 2);
  request.header.snapshot = base->get_manifest().header.snapshot;
  ASSERT_TRUE(repository::copy_backup(store_, request));
  store_.objects.at(format_object_key({{lineage_, 3}, repository::ObjectKind::kPack})).front() ^= 1;
  EXPECT_THAT(verify_volume().damaged_backup_ids(),
              UnorderedElementsAre(lineage_ + "/3", lineage_ + "/4"));

  store_.objects.at(format_object_key({{lineage_, 1}, repository::ObjectKind::kPack})).front() ^= 1;
  assignment_.mutable_job()->mutable_verify()->mutable_selection()->set_id(lineage_ + "/2");
  EXPECT_THAT(
      run_attempt().damaged_backup_ids(),
      UnorderedElementsAre(lineage_ + "/1", lineage_ + "/2", lineage_ + "/3", lineage_ + "/4"));
}

TEST_F(AttemptTest, SelectionReportsTheBackupsThatTheCatalogDoesNotExpect) {
  get_state().add_backup_job_numbers(3);
  store_.objects.erase("groups/1");
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  EXPECT_THAT(run_attempt().page().backups(),
              ElementsAre(testing::Property(&proto::BackupInfo::id, lineage_ + "/2")));
}

TEST_F(AttemptTest, PruneFailsIfOneNameMatchesNoBackup) {
  proto::PruneJob& prune = assign_prune(proto::JobAssignment::SELECT);
  prune.add_removals()->set_snapshot("absent");  // As with --all, which need not match each volume.
  EXPECT_EQ(run_attempt().error(), "");
  for (const char* snapshot : {"s1", "typo"}) {
    proto::BackupSelection& removal = *prune.add_removals();
    removal.set_volume("disk");
    removal.set_snapshot(snapshot);
  }
  EXPECT_THAT(run_attempt().error(), HasSubstr("no such backup: 'disk@typo'"));
}

TEST_F(AttemptTest, SchedulePrunesOnlyTheMembersOfItsFailedGroupBackups) {
  // 8 and 9 have failed, but 8 has a commit. 6 has succeeded, and 4 and 7 have no record.
  for (const uint32_t number : {4, 6, 7, 8, 9}) {
    auto request = repository::make_request({lineage_, number}, 0, 2);
    request.header.snapshot.cut_identity = "cut";
    request.header.snapshot.schedule = number == 7 ? "" : "nightly";
    request.header.group_commit_id = std::to_string(number);
    ASSERT_TRUE(write_image(store_, request, {}, {9, number}));
    ASSERT_TRUE(number != 4 || repository::prune_lineage(store_, {lineage_, 5}, {}, 0));
  }
  get_state().set_prune_job_number(5);
  get_state().add_backup_job_numbers(6);
  get_state().add_failed_job_numbers(8);
  get_state().add_failed_job_numbers(9);
  ASSERT_TRUE(repository::commit_group(store_, {"8", {{lineage_, 8}}}));
  store_.is_unlisted = [](const std::string& key) { return key == "groups/8"; };
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  assignment_.mutable_job()->set_schedule("nightly");
  const proto::JobResult result = run_attempt();
  ASSERT_TRUE(result.has_prune_selection());
  EXPECT_THAT(result.prune_selection().lineages().at(lineage_).numbers(), ElementsAre(9));

  // A member may belong to a backup that the catalog has not recorded.
  get_state().clear_failed_job_numbers();
  EXPECT_FALSE(run_attempt().has_prune_selection());
}

TEST_F(AttemptTest, IncrementOfARetryDoesNotMakeTheInterruptedAttemptDamage) {
  for (const uint32_t number : {4, 5}) {
    auto request = repository::make_request({lineage_, number}, 3, 2);
    request.header.snapshot.identity = "5";
    request.header.snapshot.cut_identity = "cut";
    request.header.group_commit_id = number == 4 ? "interrupted" : "";
    ASSERT_TRUE(write_image(store_, request, {9, 3}, {9, 5}));
  }
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 6}, 5, 2), {9, 5}, {6, 5}));
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 7}, {5}, 0));
  EXPECT_THAT(verify_volume().damaged_backup_ids(), IsEmpty());
  get_state().set_first_indexed_job_number(4);
  EXPECT_EQ(verify_volume().error(), "");
}

TEST_F(AttemptTest, VerificationReportsALostGroupCommit) {
  store_.objects.erase("groups/2");
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/2"));
  // Without a successor, it looks like a backup that is still running.
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {3}, 0));
  EXPECT_THAT(verify_volume().warnings(), ElementsAre(HasSubstr("'disk@s2' cannot be restored")));
}

TEST_F(AttemptTest, VerificationFailsForALostGroupCommitWithoutAnyRecord) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {3}, 0));
  store_.objects.erase("groups/2");
  const proto::JobResult result = verify_volume();
  EXPECT_THAT(result.error(), HasSubstr("backup prune --id " + lineage_ + "/2"));
  EXPECT_THAT(result.damaged_backup_ids(), IsEmpty());
  EXPECT_EQ(result.totals().backup_count(), 1);
  assign_prune(proto::JobAssignment::SELECT_AND_REMOVE).add_removals()->set_id(lineage_ + "/2");
  ASSERT_EQ(run_attempt().error(), "");
  EXPECT_EQ(verify_volume().error(), "");
}

TEST_F(AttemptTest, VerificationOnlyWarnsOfAnUncommittedJobThatWasIndexed) {
  store_.objects.erase("steadydisk-indexed");
  ASSERT_EQ(start_backup(4).error(), "");
  write_member({lineage_, 4}, 4, "interrupted");
  const proto::JobResult result = verify_volume();
  EXPECT_EQ(result.error(), "");
  EXPECT_THAT(result.warnings(), ElementsAre(HasSubstr("its job has not finished")));
}

TEST_F(AttemptTest, VerificationReportsALostCommitByItsConfirmationUntilAPruneDeletesThat) {
  ASSERT_TRUE(repository::confirm_group_commit(store_, {"2", {{lineage_, 2}}}));
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {3}, 0));
  store_.is_unlisted = [](const std::string& key) { return key == "groups/2"; };
  EXPECT_THAT(verify_volume().error(), HasSubstr("has omitted"));
  store_.objects.erase("groups/2");
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/2"));
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(2);
  EXPECT_EQ(run_attempt().error(), "");
  EXPECT_FALSE(store_.objects.contains("confirmations/2"));
}

TEST_F(AttemptTest, ListingOfAShardFailsIfItOmitsOrTruncatesAnIndexedLineage) {
  const std::string erased = make_lineage_name("disk", 1, 2);
  ASSERT_TRUE(index_lineage(store_, erased));
  ASSERT_TRUE(index_lineage(store_, lineage_));
  store_.objects.erase("lineages/" + erased + "/end");
  const auto objects = store_.objects;
  for (const auto& [first_omitted_key, contents] : objects) {
    store_.is_unlisted = [first = first_omitted_key](const auto& key) { return key >= first; };
    EXPECT_EQ(list_shard().error_code() != 0, first_omitted_key < "m") << first_omitted_key;
  }
  store_.is_unlisted = nullptr;
  store_.unreadable_key = fmt::format("index/{}-0", lineage_.substr(0, 2));
  EXPECT_EQ(list_shard().page().backups_size(), 3);
}

TEST_F(AttemptTest, FullBackupThatItsOwnListingOmitsHasATransientError) {
  store_.is_unlisted = [&](const std::string& key) { return key == get_manifest_key(4); };
  const auto written =
      write_image(store_, repository::make_request({lineage_, 4}, 0, 2), {}, {9, 4});
  EXPECT_EQ(written.error().code, ErrorCode::kUnavailable);
}

TEST_F(AttemptTest, IndexGetsOneEntryAndAnotherIfAConcurrentJobHasReplacedIt) {
  const std::string key_prefix = fmt::format("index/{}-", lineage_.substr(0, 2));
  ASSERT_TRUE(index_lineage(store_, lineage_));
  store_.objects.at(key_prefix + "0").replace(0, lineage_.size(), make_lineage_name("disk", 1, 2));
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(index_lineage(store_, lineage_));
    EXPECT_THAT(store_.objects.at(key_prefix + "1"), HasSubstr(lineage_));
    EXPECT_FALSE(store_.objects.contains(key_prefix + "2"));
  }
}

TEST_F(AttemptTest, UnreadableManifestBlocksNeitherAListingNorACommandWithAnId) {
  store_.unreadable_key = get_manifest_key(1);
  const proto::BackupPage page = list_shard().page();
  EXPECT_EQ(page.backups_size(), 2);
  EXPECT_THAT(page.unusable_backups(),
              ElementsAre(testing::Property(&proto::BackupInfo::id, lineage_ + "/1")));
  EXPECT_EQ(restore_backup(lineage_ + "/3").error(), "");
  EXPECT_EQ(get_job_status(restore_backup("")).error().code, ErrorCode::kUnavailable);

  assignment_.set_failure_count(3);
  EXPECT_THAT(restore_backup("").error(), HasSubstr("--id " + lineage_ + "/3"));
  EXPECT_THAT(verify_volume().error(), HasSubstr("cannot read"));
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  EXPECT_THAT(run_attempt().error(), HasSubstr("cannot read"));
  assign_prune(proto::JobAssignment::SELECT_AND_REMOVE).add_removals()->set_id(lineage_ + "/1");
  EXPECT_EQ(run_attempt().totals().backup_count(), 1);
  EXPECT_EQ(verify_volume().totals().backup_count(), 2);
}

TEST_F(AttemptTest, UnreadableTombstoneBlocksNeitherAListingNorARestore) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {1}, 0));
  store_.unreadable_key = format_object_key({{lineage_, 4}, repository::ObjectKind::kTombstone, 1});
  EXPECT_EQ(list_shard().page().backups_size(), 2);
  EXPECT_EQ(restore_backup("").error(), "");
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  EXPECT_THAT(run_attempt().error(), HasSubstr("cannot read"));
}

TEST_F(AttemptTest, TombstoneThatStaysUnreadableIsReplacedByAPrune) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 4}, {1}, 0));
  store_.unreadable_key = format_object_key({{lineage_, 4}, repository::ObjectKind::kTombstone, 1});
  get_state().set_prune_job_number(4);
  assignment_.set_failure_count(3);
  EXPECT_EQ(verify_volume().totals().backup_count(), 2);
  EXPECT_EQ(start_backup(10).error(), "");
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(2);
  EXPECT_EQ(run_attempt().error(), "");
  EXPECT_FALSE(store_.objects.contains(store_.unreadable_key));
  EXPECT_EQ(repository::restore_image(store_, {lineage_, 2}), (Image{9, 2}));
}

TEST_F(AttemptTest, IndexedBackupThatEveryListingOmitsStopsPrunesAndListings) {
  ASSERT_EQ(start_backup(4).error(), "");
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 4}, 3, 2), {9, 3}, {9, 3}));
  for (const uint64_t number : {2, 4}) {
    store_.is_unlisted = [&](const std::string& key) { return key == get_manifest_key(number); };
    // A later backup keeps the entry, and a damaged slot leaves the other.
    for (int count = 0; count < 2; ++count) {
      ASSERT_EQ(start_backup(next_job_number_).error(), "");
    }
    store_.objects.at("backups/" + lineage_ + "/slot-0").clear();
    for (const auto stage : {proto::JobAssignment::SELECT, proto::JobAssignment::REMOVE}) {
      assign_prune(stage);
      EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted " + get_manifest_key(number)));
    }
    EXPECT_THAT(list_shard().error(), HasSubstr("has omitted"));
    EXPECT_THAT(verify_volume().error(), HasSubstr("has omitted"));
    store_.is_unlisted = nullptr;
    EXPECT_TRUE(repository::restore_image(store_, {lineage_, number}));
  }
  // The entries of the attempts without a manifest stop nothing.
  assign_prune(proto::JobAssignment::SELECT);
  EXPECT_EQ(run_attempt().error(), "");
  EXPECT_EQ(list_shard().page().backups_size(), 4);
}

// The fixture's backups have no index, like those of release 0.3.0.
TEST_F(AttemptTest, PruneKeepsAnUnlistedBackupWithoutAnyRecord) {
  store_.is_unlisted = [&](const std::string& key) { return key == get_manifest_key(2); };
  assign_prune(proto::JobAssignment::SELECT);
  run_attempt();
  store_.is_unlisted = nullptr;
  EXPECT_TRUE(repository::restore_image(store_, {lineage_, 2}));
}

TEST_F(AttemptTest, PruneKeepsAnUnlistedBackupWhosePackAnotherBackupReferences) {
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 4}, 0, 2), {}, {9, 4}));
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 5}, 4, 2), {9, 4}, {9, 5}));
  const repository::MemoryStore complete = store_;
  for (const bool removes_increment : {false, true}) {
    store_ = complete;
    omit_job_from_listings(4);
    trust_listings();
    assign_prune(proto::JobAssignment::REMOVE);
    if (removes_increment) {
      get_state().add_removed_job_numbers(5);
    }
    for (int count = 0; count < 2; ++count) {
      EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted " + get_manifest_key(4)));
    }
    store_.is_unlisted = nullptr;
    EXPECT_EQ(repository::restore_image(store_, {lineage_, 4}), (Image{9, 4}));
    EXPECT_EQ(run_attempt().error(), "");
  }
}

TEST_F(AttemptTest, PruneKeepsABackupThatNoListedObjectNames) {
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 4}, 0, 2), {}, {9, 4}));
  omit_job_from_listings(3);
  assign_prune(proto::JobAssignment::SELECT);
  run_attempt();
  store_.is_unlisted = nullptr;
  EXPECT_TRUE(repository::restore_image(store_, {lineage_, 3}));
}

TEST_F(AttemptTest, PruneKeepsThePacksThatAnUnlistedBackupMayInheritUntilListingsAreTrusted) {
  store_.objects.erase("steadydisk-indexed");
  omit_job_from_listings(3);
  ASSERT_EQ(start_backup(4).error(), "");
  ASSERT_TRUE(write_image(store_, repository::make_request({lineage_, 4}, 0, 2), {}, {9, 4}));
  assign_prune(proto::JobAssignment::SELECT_AND_REMOVE).set_keep_count(0);
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(run_attempt().warnings(), ElementsAre(HasSubstr("--trust-listings")));
  }
  store_.is_unlisted = nullptr;
  EXPECT_EQ(repository::restore_image(store_, {lineage_, 3}), (Image{9, 3}));

  trust_listings();
  EXPECT_THAT(run_attempt().warnings(), IsEmpty());
  EXPECT_THAT(repository::Lineage::load_lineage(store_, lineage_)->list_pack_job_numbers(),
              IsEmpty());
}

TEST_F(AttemptTest, LineageOfRelease04FreesItsPacksAlsoAfterACatalogRestore) {
  store_.objects.erase("steadydisk-indexed");
  // The catalog has tracked the lineage from its first job on, until a restore.
  get_state().set_first_indexed_job_number(1);
  ASSERT_EQ(start_backup(10).error(), "");
  ASSERT_EQ(start_backup(11).error(), "");
  ASSERT_EQ(start_backup(12).error(), "");
  get_state().set_first_indexed_job_number(20);
  next_job_number_ = 21;
  assign_prune(proto::JobAssignment::SELECT_AND_REMOVE).set_keep_count(0);
  EXPECT_THAT(run_attempt().warnings(), IsEmpty());
  EXPECT_THAT(repository::Lineage::load_lineage(store_, lineage_)->list_pack_job_numbers(),
              IsEmpty());
}

TEST_F(AttemptTest, ListedPackRevealsAnUnlistedBackupToListingsAndTheIndex) {
  store_.is_unlisted = [&](const std::string& key) { return key == get_manifest_key(2); };
  EXPECT_THAT(list_shard().error(), HasSubstr("has omitted " + get_manifest_key(2)));
  EXPECT_THAT(verify_volume().error(), HasSubstr("has omitted " + get_manifest_key(2)));
  ASSERT_EQ(start_backup(20).error(), "");
  EXPECT_THAT(read_backup_index(store_, lineage_).value(), ElementsAre(1, 2, 3, 20));
  // The pack of an interrupted job stops nothing.
  store_.objects.erase(get_manifest_key(2));
  EXPECT_EQ(list_shard().page().backups_size(), 2);
}

TEST_F(AttemptTest, ListingNoticesAnUnlistedLineageThatTheCatalogHas) {
  get_state().add_backup_job_numbers(3);
  EXPECT_EQ(list_shard().page().backups_size(), 3);
  store_.is_unlisted = [](const std::string& key) { return key.starts_with("lineages/"); };
  EXPECT_THAT(list_shard().error(), HasSubstr("has omitted " + get_manifest_key(3)));
  // The record of an erased lineage stops nothing.
  std::erase_if(store_.objects, [&](const auto& item) { return store_.is_unlisted(item.first); });
  EXPECT_EQ(list_shard().error(), "");
}

// `backup restore --all` then fails.
TEST_F(AttemptTest, ListingNoticesAnUnlistedLineageWithoutAnyRecord) {
  EXPECT_FALSE(list_shard().page().may_omit_lineages());
  // As release 0.3.0 has left the repository. Adding it again proves nothing.
  store_.objects.erase("steadydisk-indexed");
  store_.objects.erase("steadydisk-repository");
  ASSERT_TRUE(initialize_repository(store_, 0));
  store_.is_unlisted = [](const std::string& key) { return key.starts_with("lineages/"); };
  ASSERT_TRUE(initialize_repository(store_, 0));
  EXPECT_TRUE(list_shard().page().may_omit_lineages());
  trust_listings();
  EXPECT_FALSE(list_shard().page().may_omit_lineages());
}

TEST_F(AttemptTest, IndexKeepsMoreBackupsThanTheCatalogAndStopsAnOlderJob) {
  for (uint64_t number = 100; number < 1200; ++number) {
    store_.objects[get_manifest_key(number)] = "manifest";
  }
  ASSERT_EQ(start_backup(2000).error(), "");
  EXPECT_THAT(read_backup_index(store_, lineage_).value(), testing::SizeIs(1104));
  store_.is_unlisted = [&](const std::string& key) { return key > get_manifest_key(4); };
  EXPECT_THAT(start_backup(50).error(), HasSubstr("has omitted"));
}

TEST_F(AttemptTest, PruneConfirmsTheCommitsOfAnOlderRelease) {
  // The first commit is lost after the prune, and the second while the catalog has its backup.
  get_state().add_backup_job_numbers(2);
  store_.objects.erase("groups/2");
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(3);
  ASSERT_EQ(run_attempt().error(), "");
  get_state().Clear();
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 20}, {}, 0));
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/2"));
  EXPECT_TRUE(store_.objects.contains("confirmations/1"));
}

TEST_F(AttemptTest, KeepCountRetainsAWholeCutBehindACommitWithoutItsReusedMember) {
  const std::string peer = make_lineage_name("log", 1, 2);
  for (const repository::GroupCommit& commit :
       {repository::GroupCommit{"4", {{lineage_, 4}, {peer, 4}}}, {"5", {{lineage_, 5}}}}) {
    for (const repository::JobId& member : commit.members) {
      auto request = repository::make_request(member, 0, 2);
      request.header.snapshot.epoch = member.number;
      request.header.snapshot.cut_identity = "cut" + commit.id;
      request.header.snapshot.group_volume_count = 2;
      request.header.group_commit_id = commit.id;
      ASSERT_TRUE(write_image(store_, request, {}, {9, 9}));
    }
    ASSERT_TRUE(repository::commit_group(store_, commit));
  }
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(),
              ElementsAre(1, 2, 3));

  // So it does behind a backup of only this volume, even if the other member is marked.
  auto request = repository::make_request({lineage_, 6}, 0, 2);
  request.header.snapshot.epoch = 6;
  request.header.snapshot.group_volume_count = 2;
  ASSERT_TRUE(write_image(store_, request, {}, {9, 9}));
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(),
              ElementsAre(1, 2, 3, 5));
  ASSERT_TRUE(mark_damaged_backups(store_, peer, {4}));
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(),
              ElementsAre(1, 2, 3, 5));
  write_cut(7);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 4, 5, 6));

  // A whole cut whose other member is marked does not replace an intact one.
  ASSERT_TRUE(delete_damage_marks(store_, peer, {{4, 5}}));
  ASSERT_TRUE(mark_damaged_backups(store_, peer, {7}));
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 5));
}

TEST_F(AttemptTest, KeepCountRetainsTheLastWholeCutDespiteAMark) {
  write_cut(4);
  write_member({lineage_, 5}, 5, "");
  write_member({lineage_, 6}, 6, "");
  for (const std::string& name : {lineage_, peer_}) {
    ASSERT_TRUE(mark_damaged_backups(store_, name, {4}));
    EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 5)) << name;
    ASSERT_TRUE(delete_damage_marks(store_, name, {{4, 5}}));
  }
  get_state().add_corrupt_job_numbers(4);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 5));
  write_cut(7);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(AttemptTest, KeepCountRetainsTheCommittedCopyOfARepeatedBackup) {
  write_cut(4);
  write_member({lineage_, 5}, 4, "");
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsACutWhoseOtherMemberHasOnlyALaterCopy) {
  write_cut(4);
  write_member({peer_, 5}, 4, "");
  write_cut(6);
  ASSERT_TRUE(repository::prune_lineage(store_, {peer_, 7}, {4, 6}, 0));
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsAnUncommittedCopyThatCompletesACut) {
  write_cut(4);
  write_member({lineage_, 5}, 4, "");
  write_cut(6);
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 7}, {4}, 0));
  ASSERT_TRUE(repository::prune_lineage(store_, {peer_, 7}, {6}, 0));
  write_member({lineage_, 8}, 8, "");
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsACommitBehindACutOfSeparateBackups) {
  write_cut(4);
  write_member({lineage_, 5}, 5, "");
  write_member({peer_, 5}, 5, "");
  write_member({lineage_, 6}, 6, "");
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsACutBehindAMemberThatHasInheritedDamage) {
  write_cut(4);
  write_cut(5, 4);
  write_cut(6, 5);
  ASSERT_TRUE(mark_damaged_backups(store_, peer_, {5}));
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3, 5));
}

TEST_F(AttemptTest, KeepCountRetainsARepairedMemberAndTheDamagedOneWithItsCommit) {
  write_cut(4);
  write_member({lineage_, 5}, 4, "");
  write_member({lineage_, 6}, 6, "");
  ASSERT_TRUE(mark_damaged_backups(store_, lineage_, {4}));
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsAnUncountedMemberOfARepairedCut) {
  write_cut(4);
  write_member({peer_, 5}, 4, "");
  write_member({lineage_, 6}, 6, "");
  ASSERT_TRUE(mark_damaged_backups(store_, peer_, {4}));
  get_state().add_uncounted_job_numbers(4);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, KeepCountRetainsACutBehindDamageThatOnlyTheCatalogRecords) {
  write_cut(4);
  write_cut(5);
  write_member({lineage_, 6}, 6, "");
  get_state().add_uncounted_job_numbers(5);
  EXPECT_THAT(select_beyond_newest(), ElementsAre(1, 2, 3));
}

TEST_F(AttemptTest, InheritedDamageOutlastsThePruneOfItsBase) {
  ASSERT_TRUE(mark_damaged_backups(store_, lineage_, {2}));
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(2);
  EXPECT_THAT(run_attempt().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
  get_state().Clear();
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  EXPECT_FALSE(run_attempt().has_prune_selection());
}

TEST_F(AttemptTest, VerificationAndStandbyReadTheCopyThatARestoreReads) {
  auto request = repository::make_request({lineage_, 4}, 0, 2);
  request.header.snapshot.name = "s3";
  request.header.snapshot.identity = "3";
  ASSERT_TRUE(write_image(store_, request, {}, {9, 3}));
  ASSERT_TRUE(mark_damaged_backups(store_, lineage_, {4}));

  proto::StandbyJob job;
  job.mutable_standby()->add_members()->set_backup_id(lineage_ + "/2");
  proto::StandbyReport report;
  EXPECT_EQ(read_source(store_, job, report).value().candidates.at(0).back().id.number, 3);

  store_.objects.at(format_object_key({{lineage_, 3}, repository::ObjectKind::kPack})).front() ^= 1;
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
}

TEST_F(AttemptTest, DamagedCopyOfASnapshotHidesNoIntactOne) {
  assignment_.set_cluster_id(1);
  auto request = repository::make_request({lineage_, 4}, 0, 2);
  request.header.snapshot.name = "s3";
  request.header.snapshot.identity = "3";
  ASSERT_TRUE(write_image(store_, request, {}, {9, 3}));
  const auto get_pack_key = [&](uint64_t number) {
    return format_object_key({{lineage_, number}, repository::ObjectKind::kPack});
  };
  store_.objects.at(get_pack_key(4)).front() ^= 1;
  const proto::JobResult result = verify_volume();
  EXPECT_THAT(result.damaged_backup_ids(), ElementsAre(lineage_ + "/4"));
  EXPECT_EQ(result.totals().backup_count(), 3);
  EXPECT_EQ(list_shard().page().backups().at(2).id(), lineage_ + "/3");
  EXPECT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/4"));
}

TEST_F(AttemptTest, DamageOutlastsTheCatalogUntilItsBackupIsPruned) {
  assignment_.set_cluster_id(1);
  store_.objects.at(format_object_key({{lineage_, 3}, repository::ObjectKind::kPack})).front() ^= 1;
  ASSERT_THAT(verify_volume().damaged_backup_ids(), ElementsAre(lineage_ + "/3"));
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  const proto::JobResult result = run_attempt();
  EXPECT_THAT(result.prune_selection().lineages().at(lineage_).numbers(), ElementsAre(1));
  EXPECT_THAT(result.damaged_backup_ids(), ElementsAre(lineage_ + "/3"));

  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(3);
  ASSERT_EQ(run_attempt().error(), "");
  EXPECT_THAT(store_.list_objects("backups/").value(), IsEmpty());
}

TEST_F(AttemptTest, PruneOmitsTheNewerBackupsOfAFormerOffset) {
  get_state().set_job_number_limit(9);
  (*get_state().mutable_newer_job_ranges())[2] = 3;
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(0);
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(), ElementsAre(1, 3));
}

TEST_F(AttemptTest, FullBucketLosesOnlyTheUnusedPacksBeforeItsTombstone) {
  trust_listings();
  store_.max_object_count = store_.objects.size() - 1;
  assign_prune(proto::JobAssignment::REMOVE);
  get_state().add_removed_job_numbers(3);
  const size_t object_count = store_.objects.size();
  EXPECT_EQ(get_job_status(run_attempt()).error().code, ErrorCode::kUnavailable);
  EXPECT_LT(store_.objects.size(), object_count);
  EXPECT_EQ(repository::restore_image(store_, {lineage_, 2}), (Image{9, 2}));
  store_.max_object_count = SIZE_MAX;
  EXPECT_EQ(run_attempt().totals().backup_count(), 1);
}

TEST_F(AttemptTest, ScheduleUnderALockPrunesOnceItsOldestLockHasLongEnded) {
  constexpr uint64_t kLockEnd = 5000;
  std::erase_if(store_.objects,
                [](const auto& item) { return item.first.starts_with("lineages"); });
  for (const uint32_t number : {1, 2, 3}) {
    repository::Manifest manifest{repository::make_request({lineage_, number}, 0, 2).header, {{}}};
    manifest.header.snapshot.schedule = number == 1 ? "" : "frequent";
    manifest.header.retain_until_unix_seconds = number == 1 ? 0 : kLockEnd + number;
    store_.objects[get_manifest_key(number)] = repository::encode_manifest(manifest);
  }
  assignment_.mutable_repository()->set_lock_seconds(1600);
  assign_prune(proto::JobAssignment::SELECT).set_keep_count(1);
  assignment_.mutable_job()->set_schedule("frequent");
  const auto objects = store_.objects;
  for (const uint64_t unix_seconds : {kLockEnd - 100, kLockEnd + 101}) {
    unix_seconds_ = unix_seconds;
    EXPECT_FALSE(run_attempt().has_prune_selection());
    EXPECT_EQ(store_.objects, objects);
  }
  ++unix_seconds_;
  EXPECT_THAT(run_attempt().prune_selection().lineages().at(lineage_).numbers(), ElementsAre(2));
}

TEST_F(AttemptTest, PruneReportsTheFailedMembersThatRemain) {
  get_state().add_failed_job_numbers(2);
  get_state().add_failed_job_numbers(5);
  assign_prune(proto::JobAssignment::REMOVE);
  EXPECT_THAT(run_attempt().pruned_lineages().at(lineage_).remaining_failed_job_numbers(),
              ElementsAre(2));
}

TEST_F(AttemptTest, PruneWithoutVolumesReportsOnlyTheUnknownLineagesOfItsCluster) {
  assignment_.mutable_job()->mutable_prune();
  assignment_.set_cluster_id(0x11);
  EXPECT_THAT(run_attempt().page().backups(), IsEmpty());
  assignment_.set_cluster_id(1);
  EXPECT_THAT(run_attempt().page().backups(),
              ElementsAre(testing::Property(&proto::BackupInfo::volume, "disk")));
  assignment_.add_known_lineage_hashes(hash_lineage_name(lineage_));
  EXPECT_THAT(run_attempt().page().backups(), IsEmpty());
}

TEST_F(AttemptTest, InitializationNoticesAnEmptyingThatANewVolumeHasFollowed) {
  assignment_.mutable_job()->mutable_initialize();
  get_state().add_backup_job_numbers(1);
  const std::string peer = make_lineage_name("log", 1, 2);
  (*assignment_.mutable_lineages())[peer].add_backup_job_numbers(5);
  ASSERT_TRUE(index_lineage(store_, lineage_));
  std::erase_if(store_.objects,
                [](const auto& item) { return item.first.starts_with("lineages"); });
  ASSERT_TRUE(write_image(store_, repository::make_request({peer, 5}, 0, 2), {}, {9, 5}));
  EXPECT_FALSE(run_attempt().has_created_marker());  // Only one volume has lost its backups.
  std::erase_if(store_.objects, [](const auto& item) { return item.first.starts_with("index"); });
  EXPECT_EQ(run_attempt().lowest_job_numbers().at(peer), 5);
}

TEST_F(AttemptTest, IdRestoresABackupBehindATombstoneOnlyIfItIsLocked) {
  const repository::ObjectName tombstone{{lineage_, 4}, repository::ObjectKind::kTombstone};
  store_.objects[format_object_key(tombstone)] = repository::encode_tombstone(tombstone, {{3, 4}});
  EXPECT_THAT(restore_backup(lineage_ + "/3").error(), HasSubstr("no backup"));
  std::string& bytes = store_.objects.at(get_manifest_key(3));
  repository::Manifest manifest = repository::decode_manifest({lineage_, 3}, bytes).value();
  manifest.header.retain_until_unix_seconds = 1;
  for (repository::Layer& layer : manifest.layers) {
    for (repository::PackReference& pack : layer) {
      pack.retain_until_unix_seconds = 1;
    }
  }
  bytes = repository::encode_manifest(manifest);
  EXPECT_EQ(restore_backup(lineage_ + "/3").error(), "");
  const auto has_id = HasSubstr("--id " + lineage_ + "/3");
  EXPECT_THAT(verify_volume().warnings(), ElementsAre(has_id));
  EXPECT_THAT(list_shard().page().unusable_backups(),
              ElementsAre(testing::Property(&proto::BackupInfo::error, has_id)));
}

}  // namespace
}  // namespace steadydisk::worker
