#include "worker/standby_plan.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "control/standby_rules.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kUnixSeconds = 100;

// The snapshot's name, identity and cut are its epoch. All have the same time.
BackupHeader make_header(uint64_t job_number, uint64_t epoch, const std::string& base = "") {
  const std::string name = std::to_string(epoch);
  return {{"l", job_number},
          {.name = name,
           .identity = name,
           .cut_identity = name,
           .created_unix_seconds = kUnixSeconds,
           .epoch = epoch},
          base};
}

BackupHeader make_named_header(uint64_t epoch, const std::string& name) {
  BackupHeader header = make_header(epoch, epoch);
  header.snapshot.name = name;
  return header;
}

void add_snapshot(proto::StandbyJob::LocalVolume& volume, const std::string& name,
                  bool is_after_cut = false) {
  proto::StandbyJob::LocalSnapshot& snapshot = *volume.add_snapshots();
  snapshot.set_name(name);
  snapshot.set_identity(name);
  snapshot.set_is_after_cut(is_after_cut);
}

// Each volume has the snapshot "1", and that of the demotion, which is "20".
proto::StandbyJob make_demoted_job(int volume_count = 1) {
  proto::StandbyJob job;
  job.mutable_standby()->set_cut_unix_seconds(kUnorderedCutUnixSeconds);
  job.mutable_standby()->set_created_unix_seconds(kUnixSeconds);
  for (int index = 0; index < volume_count; ++index) {
    proto::Standby::Member& member = *job.mutable_standby()->add_members();
    member.set_snapshot("20");
    member.set_identity("20");
    add_snapshot(*job.add_volumes(), "1");
    add_snapshot(*job.mutable_volumes(index), "20");
  }
  return job;
}

void set_baseline(proto::StandbyJob& job, const Candidates& backups) {
  *job.mutable_standby()->mutable_baseline() = make_baseline({.clusters = {{"b", {backups}}}});
}

template <typename T>
std::string get_failure(const Result<T>& result) {
  return result ? "" : result.error().message;
}

TEST(StandbyPlanTest, SelectsTheNewestCompleteCutByEpochUnlessAnImportIsUnfinished) {
  proto::StandbyJob job;
  job.add_volumes();
  job.add_volumes();
  const Candidates first = {make_header(1, 6), make_header(2, 5), make_header(3, 7)};
  const Candidates second = {make_header(1, 6), make_header(2, 5)};
  EXPECT_THAT(select_next_cut(job, {first, second}).value(), ElementsAre(first[0], second[0]));
  job.mutable_volumes(1)->set_import_identity("5");
  EXPECT_THAT(select_next_cut(job, {first, second}).value(), ElementsAre(first[1], second[1]));
  job.mutable_standby()->set_source_epoch(6);
  EXPECT_THAT(select_next_cut(job, {first, second}).value(), IsEmpty());
  job.mutable_standby()->set_is_overdue(true);
  EXPECT_THAT(get_failure(select_next_cut(job, {first, second})), HasSubstr("@7'"));
}

TEST(StandbyPlanTest, PartlyImportedCutStaysTheTargetUnlessItIsCorrupt) {
  proto::StandbyJob job;
  add_snapshot(*job.add_volumes(), "5", /*is_after_cut=*/true);
  job.add_volumes();
  const Candidates backups = {make_header(1, 5), make_header(2, 6)};
  EXPECT_EQ(select_next_cut(job, {backups, backups}).value().at(0), backups[0]);
  job.set_ignores_partial_cut(true);
  EXPECT_EQ(select_next_cut(job, {backups, backups}).value().at(0), backups[1]);
}

TEST(StandbyPlanTest, DemotedVolumeReportsTheBackupsOfItsFirstPollWhateverTheirTime) {
  for (const uint64_t backup_time : {kUnixSeconds - 60, kUnixSeconds, kUnixSeconds + 60}) {
    proto::StandbyJob job = make_demoted_job();
    Candidates backups = {make_header(1, 1), make_header(2, 6, "1")};
    backups.back().snapshot.created_unix_seconds = backup_time;
    EXPECT_THAT(get_failure(select_next_cut(job, {backups})), HasSubstr("--at 6"));
    set_baseline(job, backups);
    backups.push_back(make_header(3, 5));  // A late backup of an older snapshot.
    EXPECT_THAT(get_failure(select_next_cut(job, {backups})), HasSubstr("--at 6"));
    backups.push_back(make_header(4, 7));
    EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups.back()));
  }
}

TEST(StandbyPlanTest, DemotedVolumeImportsALateBackupFromBeforeItsDemotionOnlyOnRequest) {
  proto::StandbyJob job = make_demoted_job();
  set_baseline(job, {});
  const Candidates backups = {make_header(1, 6)};
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[0]));
  job.mutable_standby()->set_created_unix_seconds(kUnixSeconds + 1);
  EXPECT_THAT(get_failure(select_next_cut(job, {backups})), HasSubstr("--at 6"));
  job.set_requested_snapshot("6");
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[0]));
}

TEST(StandbyPlanTest, DemotedVolumeIsCurrentIfItHasTheNewestBackup) {
  EXPECT_THAT(select_next_cut(make_demoted_job(), {{make_header(1, 1)}}).value(), IsEmpty());
}

TEST(StandbyPlanTest, NewestBackupConflictsUnlessEveryMemberHasImportedIt) {
  proto::StandbyJob job = make_demoted_job(2);
  const Candidates common = {make_header(1, 1)};
  const Candidates newer = {make_header(1, 1), make_header(2, 6)};
  EXPECT_EQ(find_conflicting_snapshot(job, {{}, {}}), "");
  for (proto::StandbyJob::LocalVolume& volume : *job.mutable_volumes()) {
    EXPECT_EQ(find_conflicting_snapshot(job, {common, common}), "1");
    volume.mutable_snapshots(0)->set_is_imported(true);
  }
  EXPECT_EQ(find_conflicting_snapshot(job, {common, common}), "");
  EXPECT_EQ(find_conflicting_snapshot(job, {newer, newer}), "6");
  EXPECT_EQ(find_conflicting_snapshot(job, {common, newer}), "6");
}

TEST(StandbyPlanTest, PromotedSiteFollowsOnlyASourceThatHasOneOfItsLaterSnapshots) {
  proto::StandbyJob job = make_demoted_job();
  set_baseline(job, {});
  job.mutable_volumes(0)->mutable_snapshots(0)->set_epoch(3);
  const Candidates backups = {make_header(1, 1), make_header(2, 6)};
  job.set_takeover_epoch(2);
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[1]));
  job.set_takeover_epoch(3);
  EXPECT_THAT(get_failure(select_next_cut(job, {backups})), HasSubstr("so may its next ones"));

  // This site has deleted its snapshot, and the source has pruned its backup of that.
  const Candidates increment = {make_header(3, 8, "7")};
  EXPECT_THAT(get_failure(select_next_cut(job, {increment})), HasSubstr("--from 8"));
  EXPECT_THAT(select_next_cut(job, {increment}, {"7"}).value(), ElementsAre(increment[0]));
  EXPECT_THAT(get_failure(select_next_cut(job, {{make_header(3, 7), make_header(4, 6)}}, {"7"})),
              HasSubstr("--from 7"));
}

TEST(StandbyPlanTest, DemotedVolumeWithoutASourceReportsTheOmittedClusters) {
  proto::StandbyJob job = make_demoted_job();
  job.mutable_standby()->set_source_cluster("c");
  EXPECT_THAT(select_source(job, {}).value(), ElementsAre(IsEmpty()));
  EXPECT_THAT(get_failure(select_source(job, {.omitted_clusters = {"b"}})),
              HasSubstr("--source-cluster c, but cluster b"));
}

TEST(StandbyPlanTest, JobOfAnOldLeaderFollowsTheBackupsAfterTheTimeOfItsDemotion) {
  proto::StandbyJob job = make_demoted_job();
  const Candidates backups = {make_named_header(6, "demoted-b")};
  job.mutable_standby()->set_cut_unix_seconds(kUnixSeconds);
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[0]));
  job.mutable_standby()->set_cut_unix_seconds(kUnixSeconds + 1);
  EXPECT_THAT(get_failure(select_next_cut(job, {backups})), HasSubstr("may be newer or older"));
}

TEST(StandbyPlanTest, BackupOfTheDemotionSnapshotOrdersTheOthers) {
  proto::StandbyJob job = make_demoted_job();
  set_baseline(job, {});
  Candidates backups = {make_header(1, 20), make_header(2, 19)};
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[0]));
  backups.push_back(make_header(3, 21));
  set_baseline(job, backups);
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[2]));
}

TEST(StandbyPlanTest, DemotedVolumeImportsAnotherDemotionOnlyOnRequest) {
  proto::StandbyJob job = make_demoted_job(2);
  set_baseline(job, {});
  const Candidates first = {make_named_header(6, "demoted-b")};
  const Candidates second = {make_named_header(9, "demoted-b")};  // Another cut.
  EXPECT_THAT(get_failure(select_next_cut(job, {first, second})), HasSubstr("--at demoted-b"));
  job.set_requested_snapshot("demoted-b");
  EXPECT_THAT(select_next_cut(job, {first, second}).value(), ElementsAre(first[0], second[0]));
}

TEST(StandbyPlanTest, BackupsWithoutACommonCutAreAnError) {
  proto::StandbyJob job = make_demoted_job(2);
  set_baseline(job, {});
  EXPECT_THAT(get_failure(select_next_cut(job, {{make_header(1, 6)}, {make_header(1, 7)}})),
              HasSubstr("@6', because the repository has no backup of every other volume"));
}

TEST(StandbyPlanTest, RequestSelectsTheNewestSnapshotOfItsNameAndNoLaterOne) {
  proto::StandbyJob job;
  job.add_volumes();
  job.mutable_standby()->set_source_snapshot("final");
  job.mutable_standby()->set_source_epoch(5);
  job.set_requested_snapshot("final");
  const Candidates backups = {make_named_header(6, "final"), make_header(7, 7)};
  EXPECT_THAT(select_next_cut(job, {backups}).value(), ElementsAre(backups[0]));
  job.mutable_standby()->set_source_epoch(6);
  EXPECT_THAT(select_next_cut(job, {backups}).value(), IsEmpty());
}

TEST(StandbyPlanTest, DemotedVolumeWithBackupsFollowsOnlyARelatedOrNamedCluster) {
  proto::StandbyJob job = make_demoted_job();
  const SourceListing unrelated{{{"c", {{make_header(1, 6)}}}}, /*has_own_backups=*/true};
  EXPECT_THAT(get_failure(select_source(job, unrelated)), HasSubstr("--source-cluster c"));
  SourceListing both = unrelated;
  both.clusters["b"] = {{make_header(1, 7, "1")}};
  EXPECT_EQ(select_source(job, both).value(), both.clusters["b"]);
  job.mutable_standby()->set_source_cluster("c");
  EXPECT_EQ(select_source(job, unrelated).value(), unrelated.clusters.at("c"));
}

TEST(StandbyPlanTest, NameThatOneMemberUsesIsReplacedInAllMembers) {
  proto::StandbyJob job;
  job.add_volumes();
  add_snapshot(*job.add_volumes(), "used");
  EXPECT_EQ(select_local_name(job, Cut(2, make_named_header(6, "used"))), "used-6");
  EXPECT_EQ(select_local_name(job, Cut(2, make_named_header(6, "unused"))), "unused");
}

TEST(StandbyPlanTest, LaterFullBackupOfASnapshotEndsTheUseOfItsIncrement) {
  proto::StandbyJob::LocalVolume volume;
  add_snapshot(volume, "1");
  const Candidates backups = {make_header(7, 2, "1"), make_header(8, 2), make_header(9, 3, "2")};
  EXPECT_THAT(plan_import(volume, backups, backups[2], "3").job_numbers, IsEmpty());
}

TEST(StandbyPlanTest, FollowsIncrementsToALocalSnapshotOrRewritesEverything) {
  proto::StandbyJob::LocalVolume volume;
  volume.add_snapshots()->set_identity("1");
  volume.add_snapshots()->set_identity("diverged");
  const Candidates chain = {make_header(7, 2, "1"), make_header(8, 3, "2")};
  EXPECT_THAT(plan_import(volume, chain, chain[1], "3").job_numbers, ElementsAre(7, 8));
  const Candidates cycle = {make_header(7, 2, "3"), chain[1]};
  const ImportPlan plan = plan_import(volume, cycle, chain[1], "3");
  EXPECT_THAT(plan.job_numbers, IsEmpty());
  EXPECT_EQ(plan.base.value_or(proto::StandbyJob::LocalSnapshot()).identity(), "diverged");
}

}  // namespace
}  // namespace steadydisk::worker
