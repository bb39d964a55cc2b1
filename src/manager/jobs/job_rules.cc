#include "manager/jobs/job_rules.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "control/job_description.h"
#include "manager/jobs/lineage_tracking.h"
#include "manager/jobs/prune_stages.h"

namespace steadydisk {
namespace {

// A job of a batch fails after this many attempts. A schedule's is repeated until it is replaced.
constexpr uint32_t kMaxAttemptCount = 10;
constexpr Duration kInitialRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 5min;
// A batch yields to more frequent schedules, and precedes a nightly one.
constexpr int64_t kBatchDeadlineSeconds = 3600;
// The repository is untrusted, and a job number must not overflow.
constexpr uint64_t kMaxJobNumberOffset = uint64_t{1} << 62;
constexpr int kMaxSampledLineageCount = 8;

const proto::Schedule* find_job_schedule(const JobContext& context, const proto::Job& job) {
  const proto::Schedule* schedule = context.find_schedule(job.schedule());
  return schedule != nullptr && schedule->repository() == job.repository() ? schedule : nullptr;
}

const proto::SnapshotRecord* find_snapshot(const JobContext& context, VolumeId volume_id,
                                           const std::string& name, const std::string& identity) {
  const VolumeState* volume = context.leader.state.find_volume(volume_id);
  if (volume == nullptr) {
    return nullptr;
  }
  const auto snapshot = volume->snapshots.find(name);
  return snapshot != volume->snapshots.end() && snapshot->second.identity() == identity
             ? &snapshot->second
             : nullptr;
}

bool is_replaced_by(const proto::JobRecord& older, const proto::Job& job) {
  return older.attempt_id() == 0 && older.job().schedule() == job.schedule() &&
         older.job().kind_case() == job.kind_case();
}

// True if a prune that was requested before the job `job_id` will remove the newest backup.
bool is_removal_pending(const JobContext& context, const std::string& repository, uint64_t job_id,
                        const proto::LineageRecord& lineage) {
  const proto::LineageRecord::Backup& newest = lineage.newest_backup();
  const auto names_newest = [&](const proto::BackupSelection& removal) {
    return removal.snapshot() == newest.snapshot() ||
           split_backup_id(removal.id()).second == newest.job_number();
  };
  return std::ranges::any_of(
      context.queue.list_volume_jobs(lineage.volume_id()), [&](const JobEntry* entry) {
        const proto::Job& job = entry->record.job();
        return entry->record.id() < job_id && job.repository() == repository &&
               ((job.prune().has_keep_count() && job.prune().keep_count() == 0) ||
                std::ranges::any_of(job.prune().removals(), names_newest));
      });
}

Result<> prepare_volume(JobContext& context, const proto::JobRecord& record, uint64_t attempt_id,
                        proto::JobVolume& volume) {
  const proto::Job& job = record.job();
  const VolumeId id = volume.lineage_volume_id();
  const proto::LineageRecord* lineage = context.repositories.find_lineage(job.repository(), id);
  const proto::SnapshotRecord* snapshot =
      find_snapshot(context, id, volume.snapshot(), volume.identity());
  if (lineage == nullptr || (job.has_backup() && snapshot == nullptr)) {
    return make_error(ErrorCode::kNotFound, "snapshot '{}@{}' has been deleted", volume.name(),
                      volume.snapshot());
  }
  if (lineage->first_tracked_attempt_id() == 0 || (lineage->is_empty() && job.has_backup())) {
    proto::LineageRecord changed = *lineage;
    changed.clear_is_empty();
    if (changed.first_tracked_attempt_id() == 0) {
      changed.set_first_tracked_attempt_id(attempt_id);
    }
    context.repositories.save_lineage(changed);
  }
  const proto::LineageRecord::Backup& newest = lineage->newest_backup();
  volume.set_lineage(lineage->name());
  volume.set_job_number(lineage->job_number_offset() + attempt_id);
  volume.set_base_job_number(newest.job_number());
  const proto::SnapshotRecord* base =
      find_snapshot(context, id, newest.snapshot(), newest.identity());
  // A repeated backup can return its base as its result, which must then outlast earlier prunes.
  const bool has_base =
      job.has_backup() && !job.backup().is_full() && !lineage->needs_full_backup() &&
      base != nullptr && snapshot != nullptr && base->epoch() <= snapshot->epoch() &&
      (base != snapshot || !is_removal_pending(context, job.repository(), record.id(), *lineage));
  volume.set_base_snapshot(has_base ? newest.snapshot() : "");
  volume.set_base_identity(has_base ? newest.identity() : "");
  return {};
}

// The schedule's keep count is read for each attempt, so that a rise stops a waiting prune.
Result<> prepare_prune(const proto::Repository& repository, const proto::Schedule* schedule,
                       proto::PruneJob& prune) {
  if (schedule != nullptr) {
    prune.set_keep_count(schedule->backup_keep_count());
  }
  if (repository.is_pruning_paused()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "pruning is paused since a catalog restore; check each schedule's "
                      "--keep-backups, then run `steadydisk repository resume-pruning {}`",
                      repository.name());
  }
  return {};
}

void prepare_verification(const RepositoryTable::Entry& repository, proto::VerifyJob& job,
                          proto::JobAssignment& assignment) {
  const proto::BackupSelection& selection = job.selection();
  const std::string prefix = make_id_prefix(selection, job.shard());
  job.clear_expected_ids();
  for (const auto& [volume_id, lineage] : repository.lineages) {
    const proto::LineageRecord::Backup& newest = lineage.newest_backup();
    if (lineage.name().starts_with(prefix) && lineage.has_newest_backup() &&
        (selection.snapshot().empty() || selection.snapshot() == newest.snapshot())) {
      job.add_expected_ids(fmt::format("{}/{}", lineage.name(), newest.job_number()));
    }
    if (lineage.name().starts_with(prefix)) {
      proto::LineageState& state = (*assignment.mutable_lineages())[lineage.name()];
      state.set_first_indexed_job_number(get_first_indexed_job(lineage));
      *state.mutable_failed_job_numbers() = lineage.failed_job_numbers();
    }
    if (lineage.name().starts_with(prefix) && selects_whole_lineages(selection)) {
      *(*assignment.mutable_lineages())[lineage.name()].mutable_backup_job_numbers() =
          lineage.backup_job_numbers();
    }
  }
}

// Adds the newest backup of each selected lineage, since release 0.3.0 indexes none.
void prepare_listing(const RepositoryTable::Entry& repository, const proto::ListBackups& request,
                     proto::JobAssignment& assignment) {
  const std::string prefix = make_id_prefix(request.selection(), request.first_shard());
  for (const auto& [volume_id, lineage] : repository.lineages) {
    if (lineage.has_newest_backup() &&
        (is_sharded(request.selection()) ? lineage.name() >= prefix
                                         : lineage.name().starts_with(prefix))) {
      (*assignment.mutable_lineages())[lineage.name()].add_backup_job_numbers(
          lineage.newest_backup().job_number());
    }
  }
}

void forget_damaged_backups(JobContext& context, const proto::Job& job,
                            const proto::JobResult& result) {
  std::map<std::string, std::set<uint64_t>> numbers;  // By lineage.
  for (const std::string& id : result.damaged_backup_ids()) {
    const auto [lineage, number] = split_backup_id(id);
    numbers[lineage].insert(number);
  }
  const auto forget_if_damaged = [&](const proto::LineageRecord& lineage) {
    const auto damaged = numbers.find(lineage.name());
    if (damaged == numbers.end()) {
      return;
    }
    proto::LineageRecord changed = lineage;
    for (const uint64_t number : damaged->second) {
      record_corrupt_backup(changed, number);
    }
    if (*damaged->second.rbegin() >= lineage.newest_backup().full_job_number()) {
      changed.clear_newest_backup();
    }
    context.repositories.save_lineage(changed);
  };
  const auto& lineages = context.repositories.get_entries().at(job.repository()).lineages;
  if (job.has_backup() || job.has_prune()) {
    for (const proto::JobVolume& volume : job.volumes()) {
      forget_if_damaged(lineages.at(volume.lineage_volume_id()));
    }
    return;
  }
  for (const auto& [volume_id, lineage] : lineages) {
    forget_if_damaged(lineage);
  }
}

void record_scheduled_epoch(const JobContext& context, const proto::Job& job,
                            const proto::JobVolume& volume, proto::LineageRecord& lineage) {
  auto& epochs = *lineage.mutable_scheduled_epochs();
  epochs[job.schedule()] = volume.snapshot_epoch();
  for (auto next = epochs.begin(); next != epochs.end();) {
    next = context.find_schedule(next->first) == nullptr ? epochs.erase(next) : std::next(next);
  }
}

// The waiting prunes need the former offset, to recognize the backups that followed their request.
void raise_job_number_offset(const JobContext& context, uint64_t offset,
                             proto::LineageRecord& lineage) {
  auto& end_ids = *lineage.mutable_former_offset_end_ids();
  const uint64_t oldest_job_id =
      context.queue.list_volume_jobs(lineage.volume_id()).front()->record.id();
  for (auto next = end_ids.begin(); next != end_ids.end();) {
    next = next->second <= oldest_job_id ? end_ids.erase(next) : std::next(next);
  }
  end_ids[lineage.job_number_offset()] = context.leader.state.get_next_id();
  lineage.set_job_number_offset(std::min(offset, kMaxJobNumberOffset));
}

void update_lineage(JobContext& context, const proto::Job& job, const proto::JobVolume& volume,
                    const proto::JobResult& result) {
  const VolumeId id = volume.lineage_volume_id();
  const proto::LineageRecord* current = context.repositories.find_lineage(job.repository(), id);
  if (current == nullptr || current->name() != volume.lineage()) {
    return;
  }
  proto::LineageRecord lineage = *current;
  if (result.error_code() != 0 && job.has_backup() && job.volumes_size() > 1) {
    record_failed_backup(lineage, volume.job_number());
    context.repositories.save_lineage(lineage);
  }
  // The attempt's own objects are no sign of another catalog.
  if (const auto highest = result.highest_job_numbers().find(volume.lineage());
      highest != result.highest_job_numbers().end() && highest->second > volume.job_number()) {
    raise_job_number_offset(context, highest->second, lineage);
    restart_tracking(lineage, context.leader.get_unix_seconds());
    context.repositories.save_lineage(lineage);
  }
  // A prune's selection has listed these, so its removal must not take them for garbage.
  if (job.has_prune() && !result.page().backups().empty()) {
    for (const proto::BackupInfo& listed : result.page().backups()) {
      if (const auto [name, number] = split_backup_id(listed.id()); name == volume.lineage()) {
        record_backup(lineage, number);
      }
    }
    context.repositories.save_lineage(lineage);
  }
  if (const auto pruned = result.pruned_lineages().find(volume.lineage());
      pruned != result.pruned_lineages().end()) {
    record_prune(lineage, volume.job_number(), pruned->second);
    context.repositories.save_lineage(lineage);
  }
  const auto number = result.backup_job_numbers().find(volume.lineage());
  if (result.error_code() != 0 || !job.has_backup() ||
      number == result.backup_job_numbers().end()) {
    return;
  }
  record_backup(lineage, number->second);
  record_scheduled_epoch(context, job, volume, lineage);
  const proto::SnapshotRecord* snapshot =
      find_snapshot(context, id, volume.snapshot(), volume.identity());
  if (snapshot != nullptr && snapshot->epoch() >= lineage.newest_backup().snapshot_epoch()) {
    proto::LineageRecord::Backup& newest = *lineage.mutable_newest_backup();
    if (volume.base_snapshot().empty()) {
      newest.set_full_job_number(number->second);
      lineage.clear_needs_full_backup();
    }
    newest.set_job_number(number->second);
    newest.set_snapshot(snapshot->name());
    newest.set_identity(snapshot->identity());
    newest.set_snapshot_epoch(snapshot->epoch());
    newest.set_snapshot_unix_seconds(snapshot->created_unix_seconds());
  }
  context.repositories.save_lineage(lineage);
}

// A verification or a restore has found damage while the backup ran.
bool has_lost_base(const JobContext& context, const proto::Job& job) {
  return std::ranges::any_of(job.volumes(), [&](const proto::JobVolume& volume) {
    const auto* lineage =
        context.repositories.find_lineage(job.repository(), volume.lineage_volume_id());
    return !volume.base_snapshot().empty() && lineage != nullptr && !lineage->has_newest_backup();
  });
}

proto::Job make_retention_job(const proto::Job& backup) {
  proto::Job prune;
  prune.set_repository(backup.repository());
  prune.set_schedule(backup.schedule());
  prune.mutable_prune();
  for (const proto::JobVolume& source : backup.volumes()) {
    proto::JobVolume& volume = *prune.add_volumes();
    volume.set_name(source.name());
    volume.set_lineage_volume_id(source.lineage_volume_id());
  }
  return prune;
}

// Returns the deadline of the new `job`. It precedes the waiting backups of newer snapshots, which
// could not be its base, and follows its lineages' other jobs.
int64_t order_waiting_jobs(JobContext& context, const proto::Job& job, int64_t deadline) {
  std::vector<JobEntry*> predecessors;
  for (const proto::JobVolume& volume : job.volumes()) {
    if (volume.lineage_volume_id() == 0) {
      continue;
    }
    for (JobEntry* other : context.queue.list_volume_jobs(volume.lineage_volume_id())) {
      const proto::Job& other_job = other->record.job();
      if (other_job.repository() != job.repository()) {
        continue;
      }
      if (job.has_backup() && other_job.has_backup() &&
          other_job.volumes(0).snapshot_epoch() > job.volumes(0).snapshot_epoch()) {
        deadline = std::min(deadline, other->record.deadline_unix_seconds());
      } else {
        predecessors.push_back(other);
      }
    }
  }
  for (JobEntry* predecessor : predecessors) {
    context.queue.advance_deadline(*predecessor, deadline);
  }
  return deadline;
}

// The next attempt then continues the import, even if the snapshot's name has been reused.
void store_restore_identity(const JobContext& context, proto::Job& job) {
  const VolumeState* volume =
      job.has_restore() ? context.leader.state.find_volume(job.volumes(0).name()) : nullptr;
  if (volume != nullptr && job.restore().identity().empty() &&
      job.restore().source().id().empty() &&
      volume->record.import_state().snapshot() == job.restore().source().snapshot()) {
    job.mutable_restore()->set_identity(volume->record.import_state().identity());
  }
}

bool should_retry(const proto::JobRecord& record, ErrorCode code) {
  const bool is_transient = code == ErrorCode::kUnavailable || code == ErrorCode::kFenced;
  return !record.job().schedule().empty() || (is_transient && is_durable(record.job()) &&
                                              record.failure_count() + 1 < kMaxAttemptCount);
}

}  // namespace

void submit_job(JobContext& context, proto::Job job, uint64_t batch_id) {
  const proto::Schedule* schedule = find_job_schedule(context, job);
  const int64_t remaining_seconds = schedule != nullptr
                                        ? static_cast<int64_t>(schedule->interval_seconds())
                                        : (job.has_restore() ? 0 : kBatchDeadlineSeconds);
  int64_t deadline = context.leader.get_unix_seconds() + remaining_seconds;
  std::string warning;
  std::string last_error;
  for (const proto::JobVolume& named : job.volumes()) {
    const VolumeState* volume = context.leader.state.find_volume(named.lineage_volume_id());
    if (volume != nullptr && job.has_backup()) {
      register_lineage(context, job.repository(), [&] {
        return context.repositories.add_lineage(job.repository(), volume->record);
      });
    }
    if (job.schedule().empty()) {
      continue;
    }
    for (JobEntry* older : context.queue.list_volume_jobs(named.lineage_volume_id())) {
      if (is_replaced_by(older->record, job)) {
        // With too few workers, the same volumes would otherwise always be last.
        deadline = std::min(deadline, older->record.deadline_unix_seconds());
        if (job.has_backup()) {
          warning = fmt::format(
              "schedule '{}' has skipped the backup of {}, which was still waiting at the next run",
              job.schedule(), format_job_subject(older->record.job()));
          spdlog::warn("{}", warning);
        }
        if (older->record.job().repository() == job.repository() && last_error.empty()) {
          last_error = older->record.last_error();
        }
        context.queue.finish_job(*older, {});
      }
    }
  }
  deadline = order_waiting_jobs(context, job, deadline);
  JobEntry& entry = context.queue.add_job(std::move(job), batch_id, deadline);
  entry.warning = std::move(warning);
  // Only a success ends a failure. The failure_count restarts, since it changes what attempts do.
  if (!last_error.empty()) {
    entry.record.set_last_error(std::move(last_error));
    context.leader.state.get_writer().put_record(entry.record);
  }
}

Result<> prepare_attempt(JobContext& context, proto::JobRecord& record,
                         proto::JobAssignment& assignment) {
  proto::Job& job = *record.mutable_job();
  const proto::Schedule* schedule = find_job_schedule(context, job);
  if (!job.schedule().empty() && schedule == nullptr) {
    return make_error(ErrorCode::kNotFound, "schedule '{}' no longer uses repository '{}'",
                      job.schedule(), job.repository());
  }
  return context.repositories.find_repository(job.repository())
      .and_then([&](const RepositoryTable::Entry* repository) {
        if (job.has_verify()) {
          prepare_verification(*repository, *job.mutable_verify(), assignment);
        }
        if (job.has_list()) {
          prepare_listing(*repository, job.list(), assignment);
        }
        Result<> result = job.has_prune()
                              ? prepare_prune(repository->record, schedule, *job.mutable_prune())
                              : Result<>();
        for (proto::JobVolume& volume : *job.mutable_volumes()) {
          if (result && volume.lineage_volume_id() != 0) {
            result = prepare_volume(context, record, assignment.attempt_id(), volume);
          }
          if (result && job.has_backup()) {
            (*assignment.mutable_lineages())[volume.lineage()].set_first_indexed_job_number(
                get_first_indexed_job(repository->lineages.at(volume.lineage_volume_id())));
          }
        }
        if (result && job.has_prune()) {
          prepare_prune_stage(context, record, assignment);
        }
        return result;
      });
}

void fail_unprepared_job(JobContext& context, JobEntry& entry, const Error& error) {
  const proto::Job& job = entry.record.job();
  if (job.has_backup() && find_job_schedule(context, job) != nullptr) {
    const std::string warning =
        fmt::format("schedule '{}' has skipped a backup: {}", job.schedule(), error.message);
    spdlog::warn("{}", warning);
    proto::Job remainder = job;
    remainder.clear_volumes();
    for (const proto::JobVolume& volume : job.volumes()) {
      if (find_snapshot(context, volume.lineage_volume_id(), volume.snapshot(),
                        volume.identity()) != nullptr) {
        *remainder.add_volumes() = volume;
      }
    }
    if (!remainder.volumes().empty() && remainder.volumes_size() < job.volumes_size()) {
      context.queue
          .add_job(std::move(remainder), /*batch_id=*/0, entry.record.deadline_unix_seconds())
          .warning = warning;
    }
  }
  context.queue.fail_job(entry, error);
}

void prepare_initialization(const JobContext& context, const proto::Job& job,
                            proto::JobAssignment& assignment) {
  const auto repository = context.repositories.find_repository(job.repository());
  if (!repository) {
    return;
  }
  std::multimap<uint64_t, const proto::LineageRecord*> lineages;  // By oldest expected job.
  for (const auto& [volume_id, lineage] : (*repository)->lineages) {
    if (const uint64_t number = get_oldest_expected_job(lineage); number != 0) {
      lineages.emplace(number, &lineage);
    }
  }
  for (const auto& [number, lineage] : lineages) {
    if (assignment.lineages_size() < kMaxSampledLineageCount) {
      (*assignment.mutable_lineages())[lineage->name()] =
          make_lineage_state(*lineage, context.leader.get_unix_seconds());
    }
  }
}

void cancel_job(JobContext& context, JobEntry& entry, const std::string& message) {
  const Error error{ErrorCode::kFailedPrecondition, message};
  if (entry.record.attempt_id() != 0) {
    proto::JobResult result;
    set_job_error(result, error);
    for (const proto::JobVolume& volume : entry.record.job().volumes()) {
      update_lineage(context, entry.record.job(), volume, result);
    }
  }
  context.queue.fail_job(entry, error);
}

void finish_attempt(JobContext& context, JobEntry& entry, proto::JobResult result) {
  const proto::Job& job = entry.record.job();
  if (result.has_prune_selection()) {
    result.clear_error_code();
    result.clear_error();
  }
  if (result.error_code() == 0 && has_lost_base(context, job)) {
    set_job_error(result,
                  {ErrorCode::kUnavailable, "the base is damaged, so the next attempt is full"});
  }
  if (is_durable(job) && !result.damaged_backup_ids().empty()) {
    forget_damaged_backups(context, job, result);
  }
  for (const proto::JobVolume& volume : job.volumes()) {
    update_lineage(context, job, volume, result);
  }
  const Result<> status = get_job_status(result);
  if (status && job.has_prune() && advance_prune_stage(context, entry.record, result)) {
    context.queue.continue_job(entry);
    return;
  }
  // After a failure, the prune deletes the attempt's packs.
  if (job.has_backup() && !job.schedule().empty() && !result.is_repository_inaccessible()) {
    submit_job(context, make_retention_job(job), /*batch_id=*/0);
  }
  if (!status) {
    spdlog::warn("the {} of {} failed on worker '{}': {}", get_job_kind(job),
                 format_job_subject(job), entry.record.worker(), status.error().message);
  }
  if (status || !should_retry(entry.record, status.error().code)) {
    context.queue.finish_job(entry, result);
    return;
  }
  store_restore_identity(context, *entry.record.mutable_job());
  // The first retry is immediate, so that it still precedes the backup of a newer snapshot.
  const uint32_t failure_count = entry.record.failure_count();
  context.queue.retry_job(
      entry, status.error().message,
      failure_count == 0 ? 0s
                         : compute_backoff(kInitialRetryDelay, failure_count - 1, kMaxRetryDelay));
}

bool is_backup_started(const JobContext& context, const std::string& repository,
                       const proto::SnapshotRecord& snapshot) {
  const proto::LineageRecord* lineage =
      context.repositories.find_lineage(repository, snapshot.volume_id());
  const auto has_succeeded = [&] {
    const auto scheduled = lineage->scheduled_epochs().find(snapshot.schedule());
    return lineage->newest_backup().identity() == snapshot.identity() ||
           (scheduled != lineage->scheduled_epochs().end() &&
            scheduled->second == snapshot.epoch());
  };
  return (lineage != nullptr && has_succeeded()) ||
         std::ranges::any_of(context.queue.list_volume_jobs(snapshot.volume_id()),
                             [&](const JobEntry* entry) {
                               const proto::Job& job = entry->record.job();
                               return job.repository() == repository &&
                                      std::ranges::count(job.volumes(), snapshot.identity(),
                                                         &proto::JobVolume::identity) > 0;
                             });
}

bool is_snapshot_in_use(const JobContext& context, const proto::SnapshotRecord& snapshot) {
  const auto uses_snapshot = [&](const proto::JobVolume& volume) {
    return volume.lineage_volume_id() == snapshot.volume_id() && !snapshot.identity().empty() &&
           (volume.identity() == snapshot.identity() ||
            volume.base_identity() == snapshot.identity());
  };
  return std::ranges::any_of(
      context.queue.list_volume_jobs(snapshot.volume_id()), [&](const JobEntry* entry) {
        return std::ranges::any_of(entry->record.job().volumes(), uses_snapshot);
      });
}

}  // namespace steadydisk
