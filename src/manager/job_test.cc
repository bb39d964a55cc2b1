#include <gmock/gmock.h>

#include <map>
#include <set>

#include "control/job_description.h"
#include "manager/jobs/lineage_tracking.h"
#include "manager/manager_fixture.h"
#include "manager/worker_fake.h"
#include "simio/expected_failure.h"
#include "worker/retention.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class JobTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(4);
    for (const std::string name : {"a", "b"}) {
      ASSERT_EQ(get_failure("create_snapshots { snapshot: '" + name + "' }"), "");
    }
    start_request("change_repositories { add { name: 'r' url: 'file:///r' } }");
    worker_.finish_attempt(wait_for_attempt().first);
    ASSERT_FALSE(wait_for_reply().has_failure());
    world_.run_for(100ms);
  }

  uint64_t start_backups(const std::string& selections) {
    return run_request("start_jobs { repository: 'r' backups {" + selections + "} }")
        .job_listing()
        .batch()
        .id();
  }
  proto::BackupStatus get_backup_status() {
    return run_request("get_status { with_backups: true }").status().backups();
  }
  proto::JobBatch get_batch(uint64_t id) {
    return run_request(fmt::format("list_jobs {{ batch_id: {} }}", id)).job_listing().batch();
  }
  // Expects exactly one.
  std::pair<uint64_t, proto::Job> wait_for_attempt() {
    world_.run_for(100ms);
    EXPECT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }, 10min));
    EXPECT_THAT(worker_.jobs, SizeIs(1));
    return worker_.jobs.empty() ? std::pair<const uint64_t, proto::Job>() : *worker_.jobs.begin();
  }
  static proto::JobResult make_failed_result(ErrorCode code) {
    proto::JobResult result;
    result.set_error_code(static_cast<uint32_t>(code));
    return result;
  }
  // Returns its job number.
  uint64_t complete_backup(const std::string& snapshot) {
    start_backups("snapshots { volume: 'v0' snapshot: '" + snapshot + "' }");
    const auto [attempt_id, job] = wait_for_attempt();
    worker_.finish_attempt(attempt_id);
    world_.run_for(100ms);
    return job.volumes(0).job_number();
  }
  uint64_t start_prune(const std::string& body) {
    return run_request("start_jobs { repository: 'r' prunes {" + body + "} }")
        .job_listing()
        .batch()
        .id();
  }
  proto::JobAssignment wait_for_assignment() {
    return worker_.assignments[wait_for_attempt().first];
  }
  static proto::LineageState get_state(const proto::JobAssignment& assignment) {
    return assignment.lineages().at(assignment.job().volumes(0).lineage());
  }
  void finish_selection(const proto::JobAssignment& assignment, uint64_t job_number,
                        bool is_truncated = false) {
    ASSERT_EQ(assignment.prune_stage(), proto::JobAssignment::SELECT);
    proto::JobResult result;
    proto::PruneSelection& selection = *result.mutable_prune_selection();
    (*selection.mutable_lineages())[assignment.job().volumes(0).lineage()].add_numbers(job_number);
    selection.set_is_truncated(is_truncated);
    worker_.finish_attempt(assignment.attempt_id(), result);
  }
  void finish_removal(const proto::JobAssignment& assignment) {
    proto::JobResult result;
    result.mutable_totals()->set_backup_count(get_state(assignment).removed_job_numbers_size());
    (*result.mutable_pruned_lineages())[assignment.job().volumes(0).lineage()].set_first_job_number(
        get_state(assignment).first_tracked_job_number());
    worker_.finish_attempt(assignment.attempt_id(), result);
    world_.run_for(100ms);
  }
  // Has a backup for each of `count` former names of the first volume that was backed up.
  proto::JobResult make_lineage_page(const std::string& name_prefix, int count) {
    const std::string current = worker_.assignments.begin()->second.job().volumes(0).lineage();
    proto::JobResult result;
    for (int index = 0; index < count; ++index) {
      proto::BackupInfo& info = *result.mutable_page()->add_backups();
      info.set_volume(name_prefix + std::to_string(index));
      info.set_id(make_lineage_prefix(info.volume()) + current.substr(current.find('-') + 1) +
                  "/1");
    }
    return result;
  }
  void set_schedule(const std::string& name, int interval_seconds, int backup_keep_count) {
    ASSERT_EQ(
        get_failure(fmt::format(
            "change_schedules {{ set_schedule {{ name: '{}' volumes: 'v0' interval_seconds: {} "
            "keep_count: 1 repository: 'r' backup_keep_count: {} }} }}",
            name, interval_seconds, backup_keep_count)),
        "");
  }

  FakeWorker worker_{world_, "worker", addresses_};
};

TEST_F(JobTest, JobsOfALineageRunInOrderAndOnlyASuccessBecomesTheBase) {
  start_backups(
      "snapshots { volume: 'v0' snapshot: 'b' } snapshots { volume: 'v0' snapshot: 'a' }");
  const auto failed = wait_for_attempt();
  worker_.finish_attempt(failed.first, make_failed_result(ErrorCode::kUnavailable));
  const auto full = wait_for_attempt();
  EXPECT_EQ(full.second.volumes(0).snapshot(), "a");
  EXPECT_EQ(full.second.volumes(0).base_snapshot(), "");
  EXPECT_GT(full.second.volumes(0).job_number(), failed.second.volumes(0).job_number());
  worker_.finish_attempt(full.first);
  const proto::JobVolume increment = wait_for_attempt().second.volumes(0);
  EXPECT_EQ(increment.base_snapshot(), "a");
  EXPECT_EQ(increment.base_job_number(), full.second.volumes(0).job_number());
  EXPECT_THAT(get_failure("delete_snapshots { names { volume: 'v0' snapshot: 'a' } }"),
              HasSubstr("an unfinished backup"));
}

TEST_F(JobTest, AttemptsSpreadOverWorkersAndOutliveTheLeaderButNotTheirWorker) {
  FakeWorker other(world_, "other", addresses_);
  world_.run_for(1s);
  const uint64_t batch_id = start_backups("snapshots { snapshot: 'a' }");
  world_.run_for(1s);
  ASSERT_THAT(other.jobs, SizeIs(2));
  const uint64_t first_id = worker_.jobs.begin()->first;
  restart_manager();
  world_.run_for(1min);
  ASSERT_TRUE(worker_.jobs.contains(first_id));
  other.process.crash();
  for (int index = 0; index < 4; ++index) {
    world_.run_for(20s);
    ASSERT_FALSE(worker_.jobs.empty());
    worker_.finish_attempt(worker_.jobs.begin()->first);
  }
  world_.run_for(1s);
  restart_manager();
  EXPECT_EQ(get_batch(batch_id).succeeded_count(), 4);
  EXPECT_THAT(worker_.jobs, IsEmpty());
}

TEST_F(JobTest, IncrementIsRepeatedInFullIfItsBaseTurnsOutDamagedMeanwhile) {
  start_backups(
      "snapshots { volume: 'v0' snapshot: 'a' } snapshots { volume: 'v0' snapshot: 'b' }");
  worker_.finish_attempt(wait_for_attempt().first);
  const auto increment = wait_for_attempt();
  run_request("start_jobs { repository: 'r' verifications { selections { volume: 'v0' } } }");
  world_.run_for(1s);
  const auto verification = *worker_.jobs.rbegin();
  proto::JobResult result = make_failed_result(ErrorCode::kCorruption);
  *result.mutable_damaged_backup_ids() = verification.second.verify().expected_ids();
  worker_.finish_attempt(verification.first, result);
  worker_.finish_attempt(increment.first);
  EXPECT_EQ(wait_for_attempt().second.volumes().at(0).base_snapshot(), "");
}

TEST_F(JobTest, JobNumbersRiseAboveThoseInTheRepository) {
  constexpr uint64_t kHighestNumber = uint64_t{1} << 50;
  start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  const auto fenced = wait_for_attempt();
  proto::JobResult result = make_failed_result(ErrorCode::kFenced);
  (*result.mutable_highest_job_numbers())[fenced.second.volumes(0).lineage()] = kHighestNumber;
  worker_.finish_attempt(fenced.first, result);
  EXPECT_GT(wait_for_attempt().second.volumes(0).job_number(), kHighestNumber);
}

TEST_F(JobTest, AttemptPermitsOnlyReadsOfItsVolumesWhileItRuns) {
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  const std::string prefix = fmt::format("job_attempt_id: {} ", wait_for_attempt().first);
  EXPECT_EQ(get_failure(prefix + "access_snapshots { volume: 'v0' }"), "");
  for (const char* body : {"access_snapshots { volume: 'v1' }", "change_import { volume: 'v0' }",
                           "create_volumes { names: 'new' size_bytes: 4096 }"}) {
    EXPECT_THAT(get_failure(prefix + body), HasSubstr("permission denied"));
  }
  ASSERT_EQ(get_failure(fmt::format("cancel_jobs {{ batch_id: {} }}", batch_id)), "");
  EXPECT_THAT(get_failure(prefix + "access_snapshots { volume: 'v0' }"),
              HasSubstr("no running attempt"));
}

class ImportJobTest : public JobTest {
 protected:
  static constexpr const char* kStream = "snapshot: 's' identity: 'i' size_bytes: 1073741824";

  // Returns the first field of the attempt's requests.
  std::string wait_for_request_prefix() {
    return fmt::format("job_attempt_id: {} ", wait_for_attempt().first);
  }
  void demote_volume() {
    ASSERT_EQ(get_failure("change_standbys { action: DEMOTE volumes: 'v0' repository: 'r' "
                          "max_lag_seconds: 60 }"),
              "");
  }
  proto::Standby get_standby() { return run_request("change_standbys {}").standbys().at(0); }
  std::string get_volume_state(const std::string& name) {
    return run_request("list_volumes { name: '" + name + "' }").volumes().at(0).state();
  }
  // Returns the failure of START_WRITES.
  std::string start_standby_import(uint64_t data_bytes) {
    const std::string prefix = wait_for_request_prefix();
    const uint64_t grant =
        run_request(fmt::format("{}change_import {{ volume: 'v0' {} }}", prefix, kStream))
            .import_state()
            .grant();
    return get_failure(fmt::format(
        "{}change_import {{ action: START_WRITES volume: 'v0' grant: {} data_bytes: {} }}", prefix,
        grant, data_bytes));
  }
  void start_restore() {
    ASSERT_EQ(get_failure("start_jobs { repository: 'r' restores { restores { target: 'new' "
                          "job { source { volume: 'old' snapshot: 's' } } } } }"),
              "");
  }
  static std::string format_creation() {
    return fmt::format(
        "create_volumes {{ names: 'new' size_bytes: 1073741824 first_import {{ {} "
        "deletes_volume: true }} }}",
        kStream);
  }
};

TEST_F(ImportJobTest, VolumeOfARestoreIsUnattachableFromItsCreationAndBindsTheNextAttempt) {
  start_restore();
  ASSERT_EQ(get_failure(wait_for_request_prefix() + format_creation()), "");
  worker_.finish_attempt(wait_for_attempt().first, make_failed_result(ErrorCode::kUnavailable));
  EXPECT_EQ(wait_for_attempt().second.restore().identity(), "i");
  restart_manager();
  EXPECT_EQ(get_volume_state("new"), "importing");
  EXPECT_THAT(get_failure("attach_volumes { names: 'new' gateway: 'gateway' }"),
              HasSubstr("unfinished import"));
  EXPECT_EQ(get_failure("change_import { action: CANCEL volume: 'new' }"), "");
  EXPECT_THAT(get_failure("list_volumes { name: 'new' }"), HasSubstr("does not exist"));
}

TEST_F(ImportJobTest, RestoreDoesNotResumeAnImportOutsideItsConsistencyGroup) {
  ASSERT_EQ(get_failure(format_creation()), "");
  EXPECT_THAT(get_failure("start_jobs { repository: 'r' restores { restores { target: 'new' job { "
                          "source { volume: 'old' snapshot: 's' } consistency_group: 'db' } } } }"),
              HasSubstr("is not in consistency group 'db'"));
}

TEST_F(ImportJobTest, GroupSizeOfAnImportedSnapshotOmitsOnlyTheLaterVolumesWithoutAnImport) {
  ASSERT_EQ(get_failure("create_volumes { names: 'first' size_bytes: 1073741824 "
                        "consistency_group: 'g' }"),
            "");
  const uint64_t grant =
      run_request(fmt::format("change_import {{ volume: 'first' {} created_unix_seconds: 1 "
                              "cut_identity: 'cut' }}",
                              kStream))
          .import_state()
          .grant();
  for (const std::string& request :
       {fmt::format("change_import {{ action: START_WRITES volume: 'first' grant: {} }}", grant),
        fmt::format("create_snapshots {{ names {{ volume: 'first' snapshot: 's' }} "
                    "import_grant: {} }}",
                    grant),
        fmt::format("create_volumes {{ names: 'second' size_bytes: 1073741824 "
                    "consistency_group: 'g' first_import {{ {} }} }}",
                    kStream),
        std::string("create_volumes { names: 'third' size_bytes: 4096 consistency_group: 'g' }")}) {
    ASSERT_EQ(get_failure(request), "");
  }
  start_backups("snapshots { volume: 'first' snapshot: 's' }");
  EXPECT_EQ(wait_for_attempt().second.backup().group_volume_count(), 2);
}

TEST_F(ImportJobTest, ImportWaitsForTheCreationOfItsVolume) {
  groups_.is_commit_paused = true;
  start_request(format_creation());
  world_.run_for(1s);
  start_request(fmt::format("change_import {{ volume: 'new' {} }}", kStream));
  world_.run_for(1s);
  EXPECT_FALSE(reply_.has_value());
  EXPECT_EQ(get_volume_state("new"), "creating");
}

TEST_F(ImportJobTest, DemotionCancelsBackupsAndHasNoLagUntilAWorkerHasPolled) {
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  demote_volume();
  EXPECT_EQ(get_batch(batch_id).failed_count(), 1);
  world_.run_for(2s);
  EXPECT_TRUE(get_standby().is_lag_unknown());

  proto::JobResult result;
  result.mutable_standby_report()->mutable_baseline()->add_lineages()->set_highest_epoch(7);
  worker_.finish_attempt(wait_for_attempt().first, result);
  world_.run_for(100ms);
  EXPECT_FALSE(get_standby().is_lag_unknown());
  restart_manager();
  EXPECT_EQ(get_standby().baseline().lineages().at(0).highest_epoch(), 7);
}

TEST_F(ImportJobTest, PromotionAtADemotionNeedsARecentPollWithoutAConflict) {
  const std::string promotion = "change_standbys { action: PROMOTE volumes: 'v0' }";
  const auto finish_poll = [&](const proto::JobResult& result) {
    worker_.finish_attempt(wait_for_attempt().first, result);
    world_.run_for(100ms);
  };
  proto::JobResult current;
  current.mutable_standby_report()->set_conflicting_snapshot("");
  demote_volume();
  world_.run_for(2s);
  EXPECT_THAT(get_failure(promotion), HasSubstr("no recent poll"));
  finish_poll(current);
  finish_poll(make_failed_result(ErrorCode::kCorruption));
  EXPECT_THAT(get_failure(promotion), HasSubstr("--at demoted-"));
  finish_poll(current);
  world_.run_for(20s);
  EXPECT_THAT(get_failure(promotion), HasSubstr("no recent poll"));
  finish_poll(current);
  EXPECT_EQ(get_failure(promotion), "");
}

TEST_F(ImportJobTest, PromotionAtADemotionIsRefusedDuringTheFirstImport) {
  demote_volume();
  proto::JobResult current;
  current.mutable_standby_report()->set_conflicting_snapshot("");
  worker_.finish_attempt(wait_for_attempt().first, current);
  ASSERT_EQ(start_standby_import(/*data_bytes=*/0), "");
  EXPECT_THAT(get_failure("change_standbys { action: PROMOTE volumes: 'v0' }"),
              HasSubstr("--at demoted-"));
}

TEST_F(ImportJobTest, VolumeThatWasImportedAndAttachedHasATakeoverEpochWithoutThatSnapshot) {
  const uint64_t grant = run_request(fmt::format("change_import {{ volume: 'v0' {} }}", kStream))
                             .import_state()
                             .grant();
  const uint64_t epoch =
      run_request(fmt::format("create_snapshots {{ names {{ volume: 'v0' snapshot: 's' }} "
                              "import_grant: {} }}",
                              grant))
          .snapshots()
          .at(0)
          .epoch();
  for (const char* request :
       {"attach_volumes { names: 'v0' gateway: 'gateway' }", "detach_volumes { names: 'v0' }",
        "delete_snapshots { names { volume: 'v0' snapshot: 's' } }"}) {
    ASSERT_EQ(get_failure(request), "");
  }
  demote_volume();
  EXPECT_GT(epoch, 0);
  EXPECT_EQ(wait_for_attempt().second.standby().takeover_epoch(), epoch);
}

TEST_F(ImportJobTest, StandbyKeepsOnlyTheNewestSnapshotAfterItsCut) {
  demote_volume();
  const std::string prefix = wait_for_request_prefix();
  for (const char* name : {"superseded", "newest"}) {
    ASSERT_EQ(
        get_failure(fmt::format("{}create_snapshots {{ names {{ volume: 'v0' snapshot: '{}' }} }}",
                                prefix, name)),
        "");
  }
  world_.run_for(10s);
  std::set<std::string> names;
  const proto::AdminReply reply = run_request("list_snapshots { volume: 'v0' }");
  for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
    names.insert(snapshot.name());
  }
  EXPECT_EQ(names,
            (std::set<std::string>{"a", "b", get_standby().members(0).snapshot(), "newest"}));
}

TEST_F(ImportJobTest, StandbyImportStartsOnlyIfItFits) {
  for (int index = 0; index < 3; ++index) {
    hosts_[index].store.capacity_bytes = uint64_t{1} << 30;
    kill_node(index);
    start_node(index);
  }
  ASSERT_TRUE(wait_for_health("ok"));
  demote_volume();
  EXPECT_THAT(start_standby_import(uint64_t{1} << 30), HasSubstr("no space for an import"));
  EXPECT_EQ(start_standby_import(uint64_t{1} << 29), "");
}

TEST_F(ImportJobTest, PromotionOnFullNodesKeepsTheImportUntilItsRevertHasEnded) {
  demote_volume();
  ASSERT_EQ(start_standby_import(/*data_bytes=*/0), "");
  hosts_[0].store.is_full = true;
  world_.run_for(1s);
  ASSERT_EQ(
      get_failure(fmt::format(
          "change_standbys {{ action: PROMOTE volumes: 'v0' expected_source_snapshot: '{}' }}",
          get_standby().members(0).snapshot())),
      "");
  world_.run_for(10s);
  EXPECT_THAT(get_standby().last_error(), HasSubstr("no space to revert"));
  ASSERT_EQ(get_failure("change_standbys { action: REMOVE volumes: 'v0' }"), "");
  EXPECT_THAT(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"),
              HasSubstr("unfinished import"));
  EXPECT_THAT(get_failure(fmt::format("change_import {{ volume: 'v0' {} }}", kStream)),
              HasSubstr("is being reverted"));
}

TEST_F(JobTest, GroupSizeOfABackupOmitsTheVolumesThatJoinedAfterItsSnapshot) {
  ASSERT_EQ(get_failure("set_consistency_group { names: 'v0' names: 'v1' consistency_group: 'g' }"),
            "");
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v0' snapshot: 'c' } }"), "");
  ASSERT_EQ(get_failure("set_consistency_group { names: 'v2' consistency_group: 'g' }"), "");
  start_backups("snapshots { snapshot: 'c' }");
  EXPECT_EQ(wait_for_attempt().second.backup().group_volume_count(), 2);
}

TEST_F(JobTest, UnreachableRepositoryEndsABatch) {
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(get_batch(batch_id).failed_count(), 0);
    worker_.finish_attempt(wait_for_attempt().first, make_failed_result(ErrorCode::kUnavailable));
  }
  world_.run_for(1s);
  EXPECT_EQ(get_batch(batch_id).failed_count(), 1);
}

TEST_F(JobTest, TooFewWorkersStarveNoScheduledVolume) {
  ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 's' interval_seconds: 10 "
                        "keep_count: 1 repository: 'r' backup_keep_count: 1 } }"),
            "");
  std::set<std::string> names;
  for (int index = 0; index < 12; ++index) {
    world_.run_for(20s);
    const auto attempt = *worker_.jobs.rbegin();
    names.insert(attempt.second.volumes(0).name());
    worker_.finish_attempt(attempt.first);
  }
  EXPECT_THAT(names, SizeIs(3));  // The fourth volume's first job is still running.
}

TEST_F(JobTest, WaitingPruneFollowsARaisedKeepCount) {
  set_schedule("s", 60, 1);
  worker_.finish_attempt(wait_for_attempt().first);
  const auto prune = wait_for_attempt();
  EXPECT_EQ(prune.second.prune().keep_count(), 1);
  set_schedule("s", 60, 5);
  worker_.finish_attempt(prune.first, make_failed_result(ErrorCode::kNoSpace));
  EXPECT_EQ(wait_for_attempt().second.prune().keep_count(), 5);
}

TEST_F(JobTest, RetriedPruneRemovesItsStoredSelectionAndClearsTheBaseFirst) {
  const uint64_t number = complete_backup("a");
  const uint64_t batch_id = start_prune("selections { volume: 'v0' snapshot: 'a' }");
  const proto::JobAssignment selection = wait_for_assignment();
  EXPECT_GT(get_state(selection).job_number_limit(), number);
  finish_selection(selection, number);
  worker_.finish_attempt(wait_for_attempt().first, make_failed_result(ErrorCode::kUnavailable));
  restart_manager();
  world_.run_for(5s);
  const proto::JobAssignment removal = wait_for_assignment();
  EXPECT_EQ(removal.prune_stage(), proto::JobAssignment::REMOVE);
  EXPECT_THAT(get_state(removal).removed_job_numbers(), ElementsAre(number));
  EXPECT_EQ(removal.job().volumes(0).base_job_number(), 0);

  ASSERT_EQ(get_failure(fmt::format("cancel_jobs {{ batch_id: {} }}", batch_id)), "");
  EXPECT_THAT(get_batch(batch_id).warnings(), ElementsAre(HasSubstr("may still finish")));
}

TEST_F(JobTest, PruneThatIsCancelledDuringItsSelectionGetsNoRemoval) {
  const uint64_t number = complete_backup("a");
  const uint64_t batch_id = start_prune("selections { volume: 'v0' snapshot: 'a' }");
  const proto::JobAssignment selection = wait_for_assignment();
  ASSERT_EQ(get_failure(fmt::format("cancel_jobs {{ batch_id: {} }}", batch_id)), "");
  const size_t assignment_count = worker_.assignments.size();
  finish_selection(selection, number);
  world_.run_for(1min);
  EXPECT_THAT(worker_.assignments, SizeIs(assignment_count));
  EXPECT_THAT(get_batch(batch_id).warnings(), IsEmpty());
}

TEST_F(JobTest, RepeatedBackupDoesNotReuseABaseThatAnEarlierPruneNames) {
  complete_backup("a");
  worker_.supports_prune_stages = false;
  world_.run_for(2s);
  for (const std::string name : {"b", "a"}) {
    start_prune("selections { volume: 'v0' snapshot: '" + name + "' }");
    start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
    const auto [attempt_id, job] = wait_for_attempt();
    ASSERT_TRUE(job.has_backup());
    EXPECT_EQ(job.volumes(0).base_snapshot(), name == "a" ? "" : "a");
    worker_.finish_attempt(attempt_id);
    world_.run_for(100ms);
  }
}

TEST_F(JobTest, RemovalExpectsTheBackupsThatItsSelectionHasListed) {
  const uint64_t number = complete_backup("a");
  start_prune("selections { volume: 'v0' snapshot: 'a' }");
  const proto::JobAssignment selection = wait_for_assignment();
  const std::string lineage = selection.job().volumes(0).lineage();
  proto::JobResult result;
  (*result.mutable_prune_selection()->mutable_lineages())[lineage].add_numbers(number);
  result.mutable_page()->add_backups()->set_id(lineage + "/1");
  worker_.finish_attempt(selection.attempt_id(), result);
  EXPECT_THAT(get_state(wait_for_assignment()).backup_job_numbers(), ElementsAre(1, number));
}

TEST_F(JobTest, PruneKeepsALaterBackupAfterTheOffsetHasRisen) {
  const uint64_t older_number = complete_backup("a");
  worker_.supports_prune_stages = false;
  world_.run_for(2s);
  start_prune("selections { volume: 'v0' } keep_count: 0");
  const uint64_t newer_number = complete_backup("b");
  worker_.supports_prune_stages = true;
  for (const int bit : {50, 51}) {
    const auto [attempt_id, job] = wait_for_attempt();
    proto::JobResult result = make_failed_result(ErrorCode::kFenced);
    (*result.mutable_highest_job_numbers())[job.volumes(0).lineage()] = uint64_t{1} << bit;
    worker_.finish_attempt(attempt_id, result);
  }
  const proto::LineageState state = get_state(wait_for_assignment());
  repository::BackupListing listing;
  for (const uint64_t number : {older_number, newer_number, uint64_t{1} << 50}) {
    listing.backups.push_back({.id = {"lineage", number}});
  }
  listing = worker::omit_newer_backups(listing, state);
  ASSERT_THAT(listing.backups, SizeIs(2));
  EXPECT_EQ(listing.backups[0].id.number, older_number);
  EXPECT_EQ(listing.backups[1].id.number, uint64_t{1} << 50);
}

TEST_F(JobTest, PruneLearnsOfTheFailedAndCancelledAttemptsOfAManualGroupBackup) {
  ASSERT_EQ(get_failure("set_consistency_group { names: 'v0' names: 'v1' consistency_group: 'g' }"),
            "");
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 'c' }"), "");
  const uint64_t batch_id = start_backups("consistency_group: 'g' snapshots { snapshot: 'c' }");
  const uint64_t failed_id = wait_for_attempt().first;
  worker_.finish_attempt(failed_id, make_failed_result(ErrorCode::kUnavailable));
  const uint64_t cancelled_id = wait_for_attempt().first;
  ASSERT_EQ(get_failure(fmt::format("cancel_jobs {{ batch_id: {} }}", batch_id)), "");
  world_.run_for(2s);
  start_prune("selections { volume: 'v0' }");
  const proto::JobAssignment prune = wait_for_assignment();
  EXPECT_THAT(get_state(prune).failed_job_numbers(), ElementsAre(failed_id, cancelled_id));

  proto::JobResult result;
  (*result.mutable_pruned_lineages())[prune.job().volumes(0).lineage()]
      .add_remaining_failed_job_numbers(failed_id);
  worker_.finish_attempt(prune.attempt_id(), result);
  start_prune("selections { volume: 'v0' }");
  EXPECT_THAT(get_state(wait_for_assignment()).failed_job_numbers(), ElementsAre(failed_id));
}

TEST_F(JobTest, ScheduledGroupBackupContinuesWithoutADeletedSnapshot) {
  worker_.slot_count = 0;
  ASSERT_EQ(get_failure("set_consistency_group { names: 'v0' names: 'v1' consistency_group: 'g' }"),
            "");
  world_.run_for(2s);
  ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 's' consistency_group: 'g' "
                        "interval_seconds: 60 keep_count: 1 repository: 'r' "
                        "backup_keep_count: 1 } }"),
            "");
  proto::JobListing listing;
  for (int count = 0; count < 90 && listing.jobs().empty(); ++count) {
    world_.run_for(1s);
    listing = run_request("list_jobs {}").job_listing();
  }
  const std::string subject = listing.jobs().at(0).subject();
  const std::string snapshot = subject.substr(3, subject.find(' ') - 3);
  ASSERT_EQ(get_failure("delete_snapshots { names { volume: 'v0' snapshot: '" + snapshot +
                        "' } force: true }"),
            "");
  worker_.slot_count = 2;
  const proto::Job job = wait_for_attempt().second;
  EXPECT_EQ(format_job_subject(job), "v1@" + snapshot);
  EXPECT_EQ(job.backup().group_volume_count(), 2);
}

TEST_F(JobTest, LineageOfAFormerVolumeNameIsAdoptedOnceAndPruned) {
  start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  const auto [attempt_id, backup] = wait_for_attempt();
  worker_.finish_attempt(attempt_id);
  const std::string current = backup.volumes(0).lineage();
  const std::string former = make_lineage_prefix("old") + current.substr(current.find('-') + 1);
  proto::JobResult result;
  for (const char* number : {"/1", "/2"}) {
    proto::BackupInfo& info = *result.mutable_page()->add_backups();
    info.set_id(former + number);
    info.set_volume("old");
  }
  worker_.slot_count = 1;
  world_.run_for(2s);
  const uint64_t batch_id = start_prune("selections {} keep_count: 3");
  finish_removal(wait_for_assignment());
  const proto::JobAssignment discovery = wait_for_assignment();
  EXPECT_THAT(discovery.known_lineage_hashes(), ElementsAre(hash_lineage_name(current)));
  worker_.finish_attempt(discovery.attempt_id(), result);
  const proto::Job prune = wait_for_attempt().second;
  EXPECT_EQ(prune.volumes().at(0).lineage(), former);
  EXPECT_EQ(prune.prune().keep_count(), 3);
  EXPECT_EQ(get_batch(batch_id).job_count(), 3);
}

TEST_F(JobTest, WaitingPruneCoversALineageThatABackupAdds) {
  const uint64_t batch_id = start_prune("selections {} keep_count: 3");
  const uint64_t discovery_id = wait_for_attempt().first;
  restart_manager();
  start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  worker_.finish_attempt(discovery_id);
  const proto::JobAssignment prune = wait_for_assignment();
  ASSERT_EQ(prune.job().prune().keep_count(), 3);
  finish_removal(prune);
  EXPECT_GE(wait_for_attempt().second.volumes(0).job_number(), get_state(prune).job_number_limit());
  EXPECT_EQ(get_batch(batch_id).succeeded_count(), 2);
  // The prune is over.
  start_backups("snapshots { volume: 'v1' snapshot: 'a' }");
  EXPECT_EQ(get_batch(batch_id).job_count(), 2);
}

TEST_F(JobTest, WaitingPrunesCoverALineageThatAListingOrAnotherPruneAdopts) {
  complete_backup("a");
  const uint64_t first_id = start_prune("selections {} keep_count: 3");
  const uint64_t second_id = start_prune("selections {} keep_count: 2");
  start_request("list_backups { repository: 'r' }");
  world_.run_for(1s);
  worker_.finish_attempt(worker_.jobs.rbegin()->first, make_lineage_page("listed", 1));
  ASSERT_FALSE(wait_for_reply().has_failure());
  const auto discovery = std::ranges::find_if(worker_.jobs, [](const auto& item) {
    return item.second.has_prune() && item.second.volumes().empty();
  });
  ASSERT_NE(discovery, worker_.jobs.end());
  worker_.finish_attempt(discovery->first, make_lineage_page("found", 1));
  world_.run_for(1s);
  EXPECT_EQ(get_batch(first_id).job_count(), 4);
  EXPECT_EQ(get_batch(second_id).job_count(), 4);
}

TEST_F(JobTest, PruneCoversALineageThatIsAdoptedDuringItsSubmission) {
  constexpr int kLineageCount = 3000;
  complete_backup("a");
  start_prune("selections {} keep_count: 2");
  world_.run_for(1s);
  ASSERT_THAT(worker_.jobs, SizeIs(2));
  const uint64_t discovery_id = worker_.jobs.rbegin()->first;
  start_request("list_backups { repository: 'r' }");
  world_.run_for(1s);
  worker_.finish_attempt(worker_.jobs.rbegin()->first, make_lineage_page("old", kLineageCount));
  ASSERT_FALSE(wait_for_reply().has_failure());
  start_request("start_jobs { repository: 'r' prunes { selections {} keep_count: 3 } }");
  worker_.finish_attempt(discovery_id, make_lineage_page("late", 1));
  const uint64_t batch_id = wait_for_reply().job_listing().batch().id();
  world_.run_for(1s);
  // The others are for v0, for late0 and the discovery.
  EXPECT_EQ(get_batch(batch_id).job_count(), kLineageCount + 3);
}

TEST_F(JobTest, ListingExpectsTheNewestBackupOfEachSelectedLineage) {
  const uint64_t number = complete_backup("a");
  for (const std::string volume : {"", "v0", "v1"}) {
    start_request("list_backups { repository: 'r' selection { volume: '" + volume + "' } }");
    const proto::JobAssignment listing = wait_for_assignment();
    ASSERT_THAT(listing.lineages(), SizeIs(volume == "v1" ? 0 : 1));
    for (const auto& [name, state] : listing.lineages()) {
      EXPECT_THAT(state.backup_job_numbers(), ElementsAre(number));
    }
    worker_.finish_attempt(listing.attempt_id());
    ASSERT_FALSE(wait_for_reply().has_failure());
  }
}

TEST_F(JobTest, TruncatedSelectionIsContinued) {
  complete_backup("a");
  const uint64_t batch_id = start_prune("selections { volume: 'v0' } keep_count: 1");
  for (const bool is_truncated : {true, false}) {
    finish_selection(wait_for_assignment(), 1, is_truncated);
    finish_removal(wait_for_assignment());
  }
  EXPECT_EQ(get_batch(batch_id).succeeded_count(), 1);
  EXPECT_EQ(get_batch(batch_id).totals().backup_count(), 2);
}

TEST_F(JobTest, KeepCountSelectsAgainAfterARiseARestoreOrCorruption) {
  set_schedule("s", 300, 1);
  const auto backup = wait_for_attempt();
  worker_.finish_attempt(backup.first);
  proto::JobAssignment selection = wait_for_assignment();
  set_schedule("s", 300, 5);
  finish_selection(selection, 1);
  selection = wait_for_assignment();
  EXPECT_EQ(selection.job().prune().keep_count(), 5);

  run_request(
      "start_jobs { repository: 'r' restores { restores { target: 'copy' "
      "job { source { volume: 'v0' snapshot: 'x' } } } } }");
  world_.run_for(1s);
  const uint64_t restore_id = worker_.jobs.rbegin()->first;
  finish_selection(selection, 1);
  world_.run_for(1s);
  selection = worker_.assignments.at(worker_.jobs.rbegin()->first);
  EXPECT_THAT(get_state(selection).restore_sources(), SizeIs(1));

  proto::JobResult result = make_failed_result(ErrorCode::kCorruption);
  result.add_damaged_backup_ids(backup.second.volumes(0).lineage() + "/2");
  worker_.finish_attempt(restore_id, result);
  finish_selection(selection, 1);
  selection = wait_for_assignment();
  EXPECT_EQ(selection.prune_stage(), proto::JobAssignment::SELECT);
  EXPECT_THAT(get_state(selection).corrupt_job_numbers(), ElementsAre(2));
}

TEST_F(JobTest, PruneExpectsEachBackupUntilATombstoneNamesIt) {
  const uint64_t first_number = complete_backup("b");
  const uint64_t second_number = complete_backup("a");
  start_prune("selections { volume: 'v0' }");
  proto::JobResult failure = make_failed_result(ErrorCode::kUnavailable);
  const auto failed = wait_for_attempt();
  failure.add_damaged_backup_ids(
      fmt::format("{}/{}", failed.second.volumes(0).lineage(), first_number));
  worker_.finish_attempt(failed.first, failure);
  const proto::JobAssignment first = wait_for_assignment();
  EXPECT_THAT(get_state(first).backup_job_numbers(), ElementsAre(first_number, second_number));
  EXPECT_EQ(get_state(first).first_tracked_job_number(), first_number - 1);
  finish_removal(first);

  world_.run_for(1h);
  restart_manager();
  start_prune("selections { volume: 'v0' }");
  const proto::LineageState state = get_state(wait_for_assignment());
  EXPECT_THAT(state.backup_job_numbers(), IsEmpty());
  EXPECT_EQ(state.prune_job_number(), first.job().volumes(0).job_number());
  EXPECT_EQ(state.first_tracked_job_number(), 0);
}

TEST(LineageTrackingTest, EndsWithACatalogRestoreOrABackupOfAnOlderRelease) {
  proto::LineageRecord lineage;
  proto::ClusterRecord cluster;
  EXPECT_FALSE(is_tracking_current(lineage, cluster));
  lineage.set_first_tracked_attempt_id(10);
  EXPECT_TRUE(is_tracking_current(lineage, cluster));
  cluster.set_next_id_after_merge(11);
  EXPECT_FALSE(is_tracking_current(lineage, cluster));
  lineage.mutable_newest_backup()->set_job_number(12);
  EXPECT_FALSE(is_tracking_current(lineage, {}));
}

TEST(LineageTrackingTest, FailureIsRecordedUntilASuccessAPruneOrAnUntrackedPeriod) {
  proto::LineageRecord lineage;
  for (const uint64_t number : {3, 4}) {
    record_failed_backup(lineage, number);
  }
  record_backup(lineage, 3);
  EXPECT_THAT(make_lineage_state(lineage, 0).failed_job_numbers(), ElementsAre(4));
  record_prune(lineage, 5, {});
  EXPECT_THAT(lineage.failed_job_numbers(), IsEmpty());
  record_failed_backup(lineage, 6);
  restart_tracking(lineage, 0);
  EXPECT_THAT(lineage.failed_job_numbers(), IsEmpty());
}

TEST_F(JobTest, PruneWaitsForAWorkerThatSupportsItsStages) {
  worker_.supports_prune_stages = false;
  complete_backup("a");
  const uint64_t batch_id = start_prune("selections { volume: 'v0' }");
  complete_backup("b");
  world_.run_for(10s);
  EXPECT_THAT(worker_.jobs, IsEmpty());
  EXPECT_THAT(run_request(fmt::format("list_jobs {{ batch_id: {} }}", batch_id))
                  .job_listing()
                  .jobs(0)
                  .last_error(),
              HasSubstr("upgrade"));
  FakeWorker other(world_, "other", addresses_);
  world_.run_for(2s);
  EXPECT_THAT(other.jobs, SizeIs(1));
}

TEST_F(JobTest, BlockedAttemptsTakeOnlyTheSlotsOfTheirRepository) {
  start_request("change_repositories { add { name: 'other' url: 'file:///other' } }");
  worker_.finish_attempt(wait_for_attempt().first);
  ASSERT_FALSE(wait_for_reply().has_failure());
  start_backups("snapshots { snapshot: 'a' }");
  world_.run_for(1s);
  ASSERT_THAT(worker_.jobs, SizeIs(2));
  for (const auto& [id, job] : worker_.jobs) {
    worker_.blocking_times[id] = worker_.process.get_runtime().loop.get_time();
  }
  run_request("start_jobs { repository: 'other' verifications { selections { volume: 'v0' } } }");
  world_.run_for(10s);
  ASSERT_THAT(worker_.jobs, SizeIs(3));
  EXPECT_EQ(worker_.jobs.rbegin()->second.repository(), "other");
  worker_.finish_attempt(worker_.jobs.rbegin()->first);
  EXPECT_EQ(get_backup_status().failing_job_count(), 0);

  world_.run_for(30s);
  EXPECT_EQ(get_backup_status().failing_job_count(), 2);
  EXPECT_THAT(get_backup_status().last_error(), HasSubstr("not answered"));
  world_.run_for(10min);
  EXPECT_THAT(worker_.jobs, IsEmpty());
  FakeWorker other(world_, "other", addresses_);
  world_.run_for(2s);
  EXPECT_THAT(other.jobs, SizeIs(2));
}

TEST_F(JobTest, OneBlockedAttemptLeavesTheOtherSlotBusy) {
  std::string selections;
  for (int index = 0; index < 600; ++index) {
    selections += fmt::format("selections {{ volume: 'w{}' }} ", index);
  }
  run_request("start_jobs { repository: 'r' verifications {" + selections + "} }");
  world_.run_for(1s);
  worker_.blocking_times[worker_.jobs.begin()->first] =
      worker_.process.get_runtime().loop.get_time();
  world_.run_for(7s);
  for (int count = 0; count < 5; ++count) {
    ASSERT_THAT(worker_.jobs, SizeIs(2));
    worker_.finish_attempt(worker_.jobs.rbegin()->first);
    world_.run_for(500ms);
  }
}

TEST_F(JobTest, PruneLearnsOfTheDamageInAnotherLineageAlsoAfterAFailover) {
  complete_backup("a");
  start_backups("snapshots { volume: 'v1' snapshot: 'a' }");
  const auto [attempt_id, job] = wait_for_attempt();
  proto::JobResult result = make_failed_result(ErrorCode::kCorruption);
  result.add_damaged_backup_ids(fmt::format("{}/{}", job.volumes(0).lineage(), attempt_id));
  worker_.finish_attempt(attempt_id, result);
  world_.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    start_prune("selections { volume: 'v0' } keep_count: 1");
    const proto::JobAssignment assignment = wait_for_assignment();
    EXPECT_THAT(get_state(assignment).uncounted_job_numbers(), ElementsAre(attempt_id));
    finish_removal(assignment);
    restart_manager();
  }
}

TEST_F(JobTest, RestoresContinueTheirBatchAfterAFailover) {
  constexpr int kRestoreCount = 2000;
  std::string restores;
  for (int index = 0; index < kRestoreCount; ++index) {
    restores += fmt::format(
        "restores {{ target: 't{}' job {{ source {{ volume: 'v0' snapshot: 'a' }} }} }}", index);
  }
  start_request("start_jobs { repository: 'r' restores {" + restores + "} }");
  ASSERT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }, 1min));
  restart_manager();
  const proto::JobBatch batch = wait_for_reply().job_listing().batch();
  EXPECT_EQ(batch.job_count(), kRestoreCount);
  EXPECT_EQ(get_backup_status().unfinished_job_count(), kRestoreCount);
}

class UnfinalizedJobTest : public JobTest {
 protected:
  void SetUp() override {
    manager_process_.get_runtime().versions = VersionState(kRelease04Version);
    worker_.process.get_runtime().versions = VersionState(kRelease04Version);
    JobTest::SetUp();
    manager_process_.crash();
    manager_.reset();
    manager_process_.get_runtime().versions = VersionState(kNewestVersion);
    restart_manager();
    world_.run_for(10s);
  }
};

TEST_F(UnfinalizedJobTest, OutdatedWorkerPreventsTheRise) {
  EXPECT_THAT(get_failure("finalize_upgrade {}"), HasSubstr("workers run an older release"));
  worker_.process.crash();
  world_.run_for(10s);
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
}

TEST_F(UnfinalizedJobTest, OutdatedWorkerGetsNoJobAfterTheRise) {
  worker_.process.crash();
  world_.run_for(10s);
  ASSERT_EQ(get_failure("finalize_upgrade {}"), "");
  FakeWorker outdated(world_, "outdated", addresses_);
  outdated.process.get_runtime().versions = VersionState(kRelease04Version);
  world_.run_for(2s);
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  world_.run_for(10s);
  EXPECT_THAT(outdated.assignments, IsEmpty());
  EXPECT_THAT(run_request(fmt::format("list_jobs {{ batch_id: {} }}", batch_id))
                  .job_listing()
                  .jobs(0)
                  .last_error(),
              HasSubstr("no worker supports cluster_version=6"));
  FakeWorker current(world_, "current", addresses_);
  world_.run_for(10s);
  EXPECT_THAT(current.jobs, SizeIs(1));
}

TEST_F(JobTest, JobsLeaveAWorkerThatCannotAccessTheRepository) {
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  const uint64_t attempt_id = wait_for_attempt().first;
  FakeWorker other(world_, "other", addresses_);
  world_.run_for(2s);
  proto::JobResult result = make_failed_result(ErrorCode::kFailedPrecondition);
  result.set_is_repository_inaccessible(true);
  worker_.finish_attempt(attempt_id, result);
  world_.run_for(100ms);
  start_backups("snapshots { snapshot: 'b' }");
  for (int index = 0; index < 5; ++index) {
    world_.run_for(1s);
    ASSERT_THAT(worker_.jobs, IsEmpty());
    ASSERT_FALSE(other.jobs.empty());
    other.finish_attempt(other.jobs.begin()->first);
  }
  world_.run_for(1s);
  EXPECT_EQ(get_batch(batch_id).succeeded_count(), 1);
}

TEST_F(JobTest, FailedScheduledBackupIsFollowedByAPrune) {
  set_schedule("s", 300, 1);
  for (int index = 0; index < 2; ++index) {
    worker_.finish_attempt(wait_for_attempt().first, make_failed_result(ErrorCode::kNoSpace));
  }
  EXPECT_TRUE(wait_for_attempt().second.has_prune());
}

TEST_F(JobTest, ExpiredBaseIsDeletedOnceALaterBackupReplacesIt) {
  const auto list_scheduled_snapshots = [this] {
    const proto::AdminReply reply = run_request("list_snapshots { volume: 'v0' }");
    std::vector<std::string> names;
    for (const auto& snapshot : reply.snapshots()) {
      if (snapshot.name().starts_with("s-")) {
        names.push_back(snapshot.name());
      }
    }
    return names;
  };
  set_schedule("s", 300, 2);
  worker_.finish_attempt(wait_for_attempt().first);
  finish_removal(wait_for_assignment());
  const auto [attempt_id, increment] = wait_for_attempt();
  world_.run_for(1min);
  const proto::JobVolume& volume = increment.volumes(0);
  EXPECT_THAT(list_scheduled_snapshots(), ElementsAre(volume.base_snapshot(), volume.snapshot()));

  worker_.finish_attempt(attempt_id);
  world_.run_for(10s);

  EXPECT_THAT(list_scheduled_snapshots(), ElementsAre(volume.snapshot()));
}

TEST_F(JobTest, NewLeaderDeletesAnExpiredBaseOnceALaterBackupReplacesIt) {
  set_schedule("s", 300, 2);
  worker_.finish_attempt(wait_for_attempt().first);
  finish_removal(wait_for_assignment());
  const auto [attempt_id, increment] = wait_for_attempt();
  world_.run_for(5s);
  restart_manager();
  world_.run_for(5s);
  worker_.finish_attempt(attempt_id);
  world_.run_for(10s);

  const proto::AdminReply reply = run_request("list_snapshots { volume: 'v0' }");
  EXPECT_EQ(std::ranges::count(reply.snapshots(), increment.volumes(0).base_snapshot(),
                               &proto::SnapshotInfo::name),
            0);
}

TEST_F(JobTest, RepeatedRunDoesNotBackASnapshotUpAgain) {
  for (const char* request : {"change_tenant { name: 't' quota { snapshot_count: 1 } }",
                              "create_volumes { names: 't/full' size_bytes: 4096 }",
                              "create_snapshots { names { volume: 't/full' snapshot: 'a' } }",
                              "change_schedules { set_schedule { name: 's' volumes: ['v0', "
                              "'t/full'] interval_seconds: 300 "
                              "keep_count: 1 repository: 'r' backup_keep_count: 1 } }"}) {
    ASSERT_EQ(get_failure(request), "");
  }
  worker_.finish_attempt(wait_for_attempt().first);
  finish_removal(wait_for_assignment());
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v0' snapshot: 'newer' } }"), "");
  complete_backup("newer");
  world_.run_for(2min);
  EXPECT_THAT(worker_.jobs, IsEmpty());
}

TEST_F(JobTest, OversizedJobIsRefused) {
  complete_backup("a");
  std::string selections;
  for (int index = 0; index < 12'000; ++index) {
    selections += fmt::format("selections {{ volume: 'v0' snapshot: '{:0128}' }}", index);
  }
  EXPECT_THAT(get_failure("start_jobs { repository: 'r' prunes {" + selections + "} }"),
              HasSubstr("the limit is 262144"));
}

TEST_F(JobTest, FrequentScheduleNeitherPassesNorStarvesARareOne) {
  set_schedule("frequent", 10, 1);
  set_schedule("rare", 600, 1);
  int rare_backup_count = 0;
  uint64_t previous_epoch = 0;
  for (int index = 0; index < 100; ++index) {
    const auto [attempt_id, job] = wait_for_attempt();
    if (job.has_backup()) {
      EXPECT_GT(job.volumes(0).snapshot_epoch(), previous_epoch) << job.schedule();
      previous_epoch = job.volumes(0).snapshot_epoch();
      rare_backup_count += job.schedule() == "rare" ? 1 : 0;
    }
    world_.run_for(20s);
    worker_.finish_attempt(attempt_id);
  }
  EXPECT_GE(rare_backup_count, 3);
}

TEST_F(JobTest, RetriedBackupOfARareScheduleIsIncremental) {
  set_schedule("frequent", 10, 1);
  set_schedule("rare", 600, 1);
  for (int failure_count = 0;;) {
    const auto [attempt_id, job] = wait_for_attempt();
    const bool is_rare = job.has_backup() && job.schedule() == "rare";
    if (is_rare && ++failure_count == 6) {
      run_expected_failure([volume = job.volumes(0)] { EXPECT_NE(volume.base_snapshot(), ""); });
      return;
    }
    worker_.finish_attempt(
        attempt_id, is_rare ? make_failed_result(ErrorCode::kUnavailable) : proto::JobResult());
  }
}

TEST_F(JobTest, SkippedScheduledBackupIsReported) {
  set_schedule("s", 10, 1);
  world_.run_for(1min);
  EXPECT_THAT(run_request("list_jobs {}").job_listing().DebugString(),
              HasSubstr("has skipped the backup of v0@s-"));
}

TEST_F(JobTest, StandbyPollsLeaveSlotsToABatch) {
  ASSERT_EQ(get_failure("change_standbys { action: CREATE repository: 'r' max_lag_seconds: 60 "
                        "volumes: ['s0', 's1', 's2', 's3', 's4', 's5', 's6', 's7'] }"),
            "");
  const uint64_t batch_id = start_backups("snapshots { volume: 'v0' snapshot: 'a' }");
  world_.run_for(5s);
  const uint64_t later_batch_id = start_backups("snapshots { volume: 'v1' snapshot: 'a' }");
  for (int index = 0; index < 10; ++index) {
    world_.run_for(5s);
    worker_.finish_attempt(worker_.jobs.begin()->first);
  }
  EXPECT_EQ(get_batch(batch_id).succeeded_count(), 1);
  EXPECT_EQ(get_batch(later_batch_id).succeeded_count(), 1);
}

}  // namespace
}  // namespace steadydisk
