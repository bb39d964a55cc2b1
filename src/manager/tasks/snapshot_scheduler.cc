#include "manager/tasks/snapshot_scheduler.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "base/utf8.h"
#include "catalog/deleted_runs.h"
#include "manager/jobs/job_rules.h"
#include "manager/state/names.h"
#include "manager/state/rollback_evidence.h"
#include "manager/state/snapshot_cuts.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/request_ledger.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/snapshot_protection.h"

namespace steadydisk {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRetryDelay = 30s;
constexpr Duration kBaseCheckInterval = 2s;
constexpr size_t kMaxScheduleCount = 1000;
constexpr int kMaxListedVolumes = 1000;
constexpr uint64_t kMaxIntervalSeconds = uint64_t{366} * 24 * 3600;
constexpr uint32_t kMaxKeepCount = 1000;
constexpr size_t kMaxErrorLength = 1000;

// The latest time at or before `now` at which the schedule was due.
int64_t find_due_time(const proto::Schedule& schedule, int64_t now) {
  const auto interval = static_cast<int64_t>(schedule.interval_seconds());
  const int64_t phase = (now - static_cast<int64_t>(schedule.offset_seconds())) % interval;
  return now - (phase + interval) % interval;
}

Result<> validate_backup_settings(const JobContext& jobs, const proto::Schedule& schedule) {
  if (schedule.repository().empty() && schedule.backup_keep_count() == 0) {
    return {};
  }
  if (schedule.backup_keep_count() == 0 || schedule.backup_keep_count() > kMaxKeepCount) {
    return make_error(ErrorCode::kInvalidArgument, "backup_keep_count={} must be from 1 to {}",
                      schedule.backup_keep_count(), kMaxKeepCount);
  }
  return jobs.repositories.find_repository(schedule.repository()).map([](const auto*) {});
}

Result<> validate_schedule(ClusterState& state, const proto::Schedule& schedule) {
  if (schedule.interval_seconds() == 0 || schedule.interval_seconds() > kMaxIntervalSeconds ||
      schedule.offset_seconds() >= schedule.interval_seconds()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "interval_seconds={} must be from 1 to {}, and above offset_seconds={}",
                      schedule.interval_seconds(), kMaxIntervalSeconds, schedule.offset_seconds());
  }
  if (schedule.keep_count() == 0 || schedule.keep_count() > kMaxKeepCount) {
    return make_error(ErrorCode::kInvalidArgument, "keep_count={} must be from 1 to {}",
                      schedule.keep_count(), kMaxKeepCount);
  }
  if (schedule.volumes_size() > kMaxListedVolumes) {
    return make_error(ErrorCode::kInvalidArgument, "a schedule names at most {} volumes, found {}",
                      kMaxListedVolumes, schedule.volumes_size());
  }
  if (const std::string& group = schedule.consistency_group();
      !group.empty() && state.list_consistency_group(group).empty()) {
    return make_error(ErrorCode::kNotFound, "consistency group '{}' does not exist", group);
  }
  for (const std::string& name : schedule.volumes()) {
    if (const Result<VolumeState*> volume = find_ready_volume(state, name); !volume) {
      return tl::unexpected(volume.error());
    }
  }
  return validate_name("schedule", schedule.name()).and_then([&] {
    return validate_name("snapshot", make_snapshot_name(schedule.name(), 0));
  });
}

std::vector<VolumeState*> list_selected_volumes(ClusterState& state,
                                                const proto::Schedule& schedule) {
  if (!schedule.consistency_group().empty()) {
    return state.list_consistency_group(schedule.consistency_group());
  }
  const absl::btree_set<std::string> names(schedule.volumes().begin(), schedule.volumes().end());
  std::vector<VolumeState*> volumes;
  if (names.empty()) {
    for (const auto& [name, volume] : state.get_volumes()) {
      volumes.push_back(volume);
    }
  }
  for (const std::string& name : names) {
    if (VolumeState* volume = state.find_volume(name)) {
      volumes.push_back(volume);
    }
  }
  return volumes;
}

const proto::SnapshotRecord* find_snapshot_if_ready(const VolumeState& volume,
                                                    const std::string& name) {
  const auto found = volume.snapshots.find(name);
  return found != volume.snapshots.end() && found->second.is_ready() ? &found->second : nullptr;
}

// A manual snapshot, or one of a run under a clock that was ahead, can have the run's name too.
bool is_from_latest_run(const proto::Schedule& schedule, const proto::SnapshotRecord* snapshot) {
  return snapshot != nullptr &&
         (is_recovered_snapshot(*snapshot) ||
          (snapshot->schedule() == schedule.name() && snapshot->id() >= schedule.run_first_id()));
}

// True if the run may have happened under a catalog that a restore has lost. A merge names a
// snapshot "recovered-EPOCH" unless a gateway reports its name. That of release 0.3.0 records its
// own time only as the snapshot's creation time.
bool may_have_lost_run(const VolumeState& volume, int64_t due_time) {
  return volume.record.lost_snapshot_unix_seconds() >= due_time ||
         std::ranges::any_of(volume.snapshots, [&](const auto& entry) {
           return is_recovered_snapshot(entry.second) && entry.first.starts_with("recovered-") &&
                  entry.second.created_unix_seconds() >= due_time;
         });
}

// The schedule's snapshots of `volume` beyond the newest keep_count.
std::vector<const proto::SnapshotRecord*> list_expired_snapshots(const proto::Schedule& schedule,
                                                                 const VolumeState& volume) {
  std::vector<const proto::SnapshotRecord*> snapshots;
  for (const auto& [name, snapshot] : volume.snapshots) {
    if (snapshot.is_ready() && snapshot.schedule() == schedule.name()) {
      snapshots.push_back(&snapshot);
    }
  }
  std::ranges::sort(snapshots, std::greater(), &proto::SnapshotRecord::epoch);
  snapshots.erase(snapshots.begin(),
                  std::ranges::next(snapshots.begin(), schedule.keep_count(), snapshots.end()));
  return snapshots;
}

void add_name(const VolumeState& volume, const std::string& snapshot,
              proto::SnapshotSelection& selection) {
  proto::SnapshotName& name = *selection.add_names();
  name.set_volume(volume.record.name());
  name.set_snapshot(snapshot);
}

}  // namespace

std::string make_snapshot_name(const std::string& prefix, int64_t unix_seconds) {
  return prefix + absl::FormatTime("-%Y%m%d-%H%M%S", absl::FromUnixSeconds(unix_seconds),
                                   absl::UTCTimeZone());
}

std::vector<VolumeState*> list_scheduled_volumes(const AdminContext& context,
                                                 const proto::Schedule& schedule) {
  std::vector<VolumeState*> volumes = list_selected_volumes(context.state, schedule);
  std::erase_if(volumes, [&](const VolumeState* volume) {
    return context.jobs->standbys.is_standby_or_lost(volume->record.name());
  });
  return volumes;
}

SnapshotScheduler::SnapshotScheduler(const AdminContext& context, RequestExecutor executor)
    : context_(context), executor_(std::move(executor)), timer_(context.runtime.loop) {}

void SnapshotScheduler::load_schedules(const std::vector<proto::Schedule>& schedules) {
  for (const proto::Schedule& schedule : schedules) {
    entries_[schedule.name()].record = schedule;
    update_status(schedule);
  }
  timer_.start(kCheckInterval, [this] { check_schedules(); });
}

void SnapshotScheduler::find_expired_bases() {
  for (auto& [name, entry] : entries_) {
    if (entry.record.repository().empty() || entry.record.is_retention_paused()) {
      continue;
    }
    for (const VolumeState* volume : list_scheduled_volumes(context_, entry.record)) {
      for (const proto::SnapshotRecord* snapshot : list_expired_snapshots(entry.record, *volume)) {
        if (context_.jobs->repositories.is_base_snapshot(*snapshot)) {
          entry.expired_bases.emplace(volume->record.id(), snapshot->name());
        }
      }
    }
  }
}

Result<> SnapshotScheduler::change_schedules(const proto::AdminRequest& admin_request,
                                             proto::AdminReply& reply) {
  const proto::ChangeSchedules& request = admin_request.change_schedules();
  const auto known = entries_.find(request.has_set_schedule() ? request.set_schedule().name()
                                                              : request.delete_name());
  const proto::RequestStamp stamp =
      known != entries_.end() ? known->second.record.stamp() : proto::RequestStamp();
  if (known != entries_.end()) {
    if (Result<> ordered = check_stamp(admin_request, stamp, "schedule", known->first); !ordered) {
      return ordered;
    }
  }
  if (request.has_set_schedule()) {
    proto::Schedule schedule = request.set_schedule();
    *schedule.mutable_stamp() = make_stamp(context_.state, admin_request);
    if (Result<> result = set_schedule(schedule); !result) {
      return result;
    }
  } else if (known != entries_.end()) {
    context_.state.add_deletion(admin_request.request_id());
    context_.state.get_writer().erase_record(known->second.record);
    context_.state.get_failed_schedules().erase(known->first);
    entries_.erase(known);
  } else if (!request.delete_name().empty() &&
             context_.state.find_deletion(admin_request.request_id()) == nullptr) {
    return make_error(ErrorCode::kNotFound, "schedule '{}' does not exist", request.delete_name());
  }
  // The stamp would refuse a repetition of the previous request only until the schedule is deleted.
  if (stamp.request_id() != admin_request.request_id()) {
    context_.ledger->record_undone_creation(stamp.request_id());
  }
  for (const auto& [name, entry] : entries_) {
    proto::Schedule& schedule = *reply.add_schedules() = entry.record;
    if (schedule.is_retention_paused() && schedule.last_error().empty()) {
      schedule.set_last_error(
          "it deletes nothing since a catalog restore; check its keep count and the protected "
          "snapshots, then set it again");
    }
  }
  return {};
}

Result<> SnapshotScheduler::set_schedule(const proto::Schedule& schedule) {
  if (entries_.size() >= kMaxScheduleCount && !entries_.contains(schedule.name())) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster already has {} schedules",
                      entries_.size());
  }
  const Result<> valid = validate_schedule(context_.state, schedule).and_then([&] {
    return validate_backup_settings(*context_.jobs, schedule);
  });
  return valid.map([&] {
    Entry& entry = entries_[schedule.name()];
    const proto::Schedule previous = std::exchange(entry.record, schedule);
    // Setting the same times again must not skip a run that is due.
    const bool has_same_times = previous.interval_seconds() == schedule.interval_seconds() &&
                                previous.offset_seconds() == schedule.offset_seconds();
    entry.record.set_next_run_unix_seconds(
        has_same_times ? previous.next_run_unix_seconds()
                       : find_due_time(schedule, context_.get_unix_seconds()) +
                             static_cast<int64_t>(schedule.interval_seconds()));
    entry.record.set_last_run_unix_seconds(previous.last_run_unix_seconds());
    entry.record.set_last_error(previous.last_error());
    entry.record.set_unfinished_run_unix_seconds(previous.unfinished_run_unix_seconds());
    entry.record.set_run_first_id(has_same_times ? previous.run_first_id()
                                                 : context_.state.get_next_id());
    entry.record.clear_is_retention_paused();
    update_status(entry.record);
    entry.retry_time = {};
    context_.state.get_writer().put_record(entry.record);
    timer_.start(kCheckInterval, [this] { check_schedules(); });
  });
}

const proto::Schedule* SnapshotScheduler::find_schedule(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : &entry->second.record;
}

std::vector<const proto::Schedule*> SnapshotScheduler::list_schedules() const {
  std::vector<const proto::Schedule*> schedules;
  schedules.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) {
    schedules.push_back(&entry.record);
  }
  return schedules;
}

void SnapshotScheduler::check_schedules() {
  const int64_t now = context_.get_unix_seconds();
  for (auto& [name, entry] : entries_) {
    const int64_t remaining_seconds = entry.record.next_run_unix_seconds() - now;
    // The second case follows a run under a clock that was far ahead.
    const bool is_due =
        remaining_seconds <= 0 ||
        remaining_seconds > 2 * static_cast<int64_t>(entry.record.interval_seconds());
    if (is_due && !entry.is_running && context_.get_time() >= entry.retry_time) {
      start_run(entry, find_due_time(entry.record, now));
    } else if (!entry.is_running && context_.get_time() >= entry.base_check_time) {
      delete_replaced_bases(entry);
    }
  }
  if (!entries_.empty()) {
    timer_.start(kCheckInterval, [this] { check_schedules(); });
  }
}

// Retention also follows a failed creation, for the volumes that have got their snapshot.
void SnapshotScheduler::start_run(Entry& entry, int64_t due_time) {
  const proto::Schedule& record = entry.record;
  if ((!record.consistency_group().empty() || !record.volumes().empty()) &&
      list_selected_volumes(context_.state, record).empty()) {
    finish_run(entry, due_time,
               make_error(ErrorCode::kNotFound,
                          "none of its volumes exists, or its consistency group is empty"));
    return;
  }
  entry.is_running = true;
  const auto execute_request = [this, &entry](const proto::AdminRequest& request, auto on_done) {
    if (request.create_snapshots().names().empty() && request.delete_snapshots().names().empty() &&
        !request.has_start_jobs()) {
      on_done(Result<>());
    } else {
      executor_(request, entry.lifetime.bind(std::move(on_done)));
    }
  };
  record_run_start(entry.record, due_time);
  proto::AdminRequest creation;
  const Result<> selected =
      select_missing_snapshots(record, due_time, *creation.mutable_create_snapshots());
  execute_request(creation, [=, this, &entry](const Result<>& created) {
    execute_request(make_backup(entry.record, due_time), [=, this,
                                                          &entry](const Result<>& started) {
      const Result<> added = !created ? created : started;
      execute_request(make_deletion(entry, due_time), [=, this, &entry](const Result<>& deleted) {
        finish_run(entry, due_time, !added ? added : !deleted ? deleted : selected);
      });
    });
  });
}

void SnapshotScheduler::record_run_start(proto::Schedule& schedule, int64_t due_time) {
  if (schedule.unfinished_run_unix_seconds() == due_time) {
    return;
  }
  // Names repeat only after a step back. Otherwise the schedule's snapshots of this name are from
  // this run, which a manager before release 0.2.1 may have begun without recording it.
  if (due_time <
      std::max(schedule.next_run_unix_seconds(), schedule.unfinished_run_unix_seconds())) {
    schedule.set_run_first_id(context_.state.get_next_id());
  }
  schedule.set_unfinished_run_unix_seconds(due_time);
  context_.state.get_writer().put_record(schedule);
}

void SnapshotScheduler::finish_run(Entry& entry, int64_t due_time, const Result<>& result) {
  proto::Schedule& record = entry.record;
  entry.is_running = false;
  if (result) {
    record.set_last_run_unix_seconds(due_time);
    record.set_next_run_unix_seconds(find_due_time(record, due_time) +
                                     static_cast<int64_t>(record.interval_seconds()));
    record.clear_last_error();
    record.clear_unfinished_run_unix_seconds();
  } else {
    record.set_last_error(truncate_utf8(result.error().message, kMaxErrorLength));
    spdlog::warn("schedule '{}' failed: {}", record.name(), record.last_error());
    entry.retry_time =
        context_.get_time() +
        std::min<Duration>(kRetryDelay, std::chrono::seconds(record.interval_seconds()));
  }
  update_status(record);
  context_.state.get_writer().put_record(record);
}

void SnapshotScheduler::update_status(const proto::Schedule& schedule) {
  if (schedule.last_error().empty() && !schedule.is_retention_paused()) {
    context_.state.get_failed_schedules().erase(schedule.name());
  } else {
    context_.state.get_failed_schedules().insert(schedule.name());
  }
}

// Completing a consistency group would give one name to two cuts.
Result<> SnapshotScheduler::select_missing_snapshots(const proto::Schedule& schedule,
                                                     int64_t due_time,
                                                     proto::SnapshotSelection& selection) const {
  selection.set_schedule(schedule.name());
  const std::string name = make_snapshot_name(schedule.name(), due_time);
  const std::vector<VolumeState*> volumes = list_scheduled_volumes(context_, schedule);
  absl::btree_map<uint64_t, uint64_t> snapshot_ids;  // By consistency group.
  std::vector<std::string> foreign_names;
  absl::btree_set<uint64_t> recovered_group_ids;
  for (const VolumeState* volume : volumes) {
    if (may_have_lost_run(*volume, due_time)) {
      recovered_group_ids.insert(volume->record.consistency_group_id());
    }
    if (const proto::SnapshotRecord* snapshot = find_snapshot_if_ready(*volume, name)) {
      snapshot_ids[volume->record.consistency_group_id()] = snapshot->id();
      if (!is_from_latest_run(schedule, snapshot)) {
        foreign_names.push_back(volume->record.name() + "@" + name);
      }
    }
  }
  std::vector<std::string> omitted_names;
  std::vector<std::string> recovered_names;
  for (const VolumeState* volume : volumes) {
    const proto::VolumeRecord& record = volume->record;
    if (!record.is_ready() || find_snapshot_if_ready(*volume, name) != nullptr ||
        is_run_deleted(record, schedule, name)) {
      continue;
    }
    if (const auto taken = snapshot_ids.find(record.consistency_group_id());
        taken == snapshot_ids.end()) {
      if (recovered_group_ids.contains(record.consistency_group_id())) {
        recovered_names.push_back(record.name());
      } else {
        add_name(*volume, name, selection);
      }
    } else if (record.id() < taken->second) {  // A newer volume waits for the next run.
      omitted_names.push_back(record.name());
    }
  }
  if (!foreign_names.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a snapshot that this run has not taken already exists: {}",
                      format_name_list(foreign_names));
  }
  if (!omitted_names.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "snapshot '{}' was taken in a consistency group without these volumes: {}",
                      name, format_name_list(omitted_names));
  }
  if (!recovered_names.empty()) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "snapshot '{}' was not taken, because it may have existed before a catalog "
        "restore, and been deleted or renamed to 'recovered-EPOCH', in these volumes: {}",
        name, format_name_list(recovered_names));
  }
  return {};
}

bool SnapshotScheduler::is_snapshot_expired(const VolumeState& volume,
                                            const proto::SnapshotRecord& snapshot) const {
  const auto entry = entries_.find(snapshot.schedule());
  return entry != entries_.end() && !context_.jobs->repositories.is_base_snapshot(snapshot) &&
         std::ranges::count(list_expired_snapshots(entry->second.record, volume), &snapshot) > 0;
}

// A repeated run omits the snapshots that have a job, or whose backup exists.
proto::AdminRequest SnapshotScheduler::make_backup(const proto::Schedule& schedule,
                                                   int64_t due_time) const {
  proto::AdminRequest request;
  if (schedule.repository().empty()) {
    return request;
  }
  const std::string name = make_snapshot_name(schedule.name(), due_time);
  for (const VolumeState* volume : list_scheduled_volumes(context_, schedule)) {
    const proto::SnapshotRecord* snapshot = find_snapshot_if_ready(*volume, name);
    if (snapshot != nullptr && is_from_latest_run(schedule, snapshot) &&
        !is_backup_started(*context_.jobs, schedule.repository(), *snapshot)) {
      proto::StartJobs& start = *request.mutable_start_jobs();
      start.set_repository(schedule.repository());
      start.set_schedule(schedule.name());
      proto::BackupSelection& selection = *start.mutable_backups()->add_snapshots();
      selection.set_volume(volume->record.name());
      selection.set_snapshot(name);
    }
  }
  return request;
}

// A snapshot that cannot be deleted now is left for a later run.
proto::AdminRequest SnapshotScheduler::make_deletion(Entry& entry, int64_t due_time) const {
  const proto::Schedule& schedule = entry.record;
  proto::AdminRequest request;
  if (schedule.is_retention_paused()) {
    return request;
  }
  const std::string new_name = make_snapshot_name(schedule.name(), due_time);
  request.mutable_delete_snapshots()->set_schedule(schedule.name());
  for (const VolumeState* volume : list_scheduled_volumes(context_, schedule)) {
    // Its groups may yet reveal that a snapshot has been protected since a backup of the catalog.
    if (!is_from_latest_run(schedule, find_snapshot_if_ready(*volume, new_name)) ||
        !is_record_confirmed(*volume)) {
      continue;
    }
    for (const proto::SnapshotRecord* snapshot : list_expired_snapshots(schedule, *volume)) {
      if (context_.jobs->repositories.is_base_snapshot(*snapshot)) {
        entry.expired_bases.emplace(volume->record.id(), snapshot->name());
      } else if (check_snapshot_deletable(context_, *volume, *snapshot,
                                          /*ignores_readers=*/false)) {
        add_name(*volume, snapshot->name(), *request.mutable_delete_snapshots());
      }
    }
  }
  return request;
}

// Each run's backup replaces the base only after that run. The next run would be too late: the base
// retains a second interval's changes, and a full cluster refuses the run's snapshot.
void SnapshotScheduler::delete_replaced_bases(Entry& entry) {
  entry.base_check_time = context_.get_time() + kBaseCheckInterval;
  proto::AdminRequest request;
  proto::SnapshotSelection& selection = *request.mutable_delete_snapshots();
  selection.set_schedule(entry.record.name());
  std::erase_if(entry.expired_bases, [&](const auto& base) {
    const VolumeState* volume = context_.state.find_volume(base.first);
    const proto::SnapshotRecord* snapshot =
        volume != nullptr ? find_snapshot_if_ready(*volume, base.second) : nullptr;
    if (snapshot == nullptr || snapshot->is_protected()) {
      return true;
    }
    const bool is_released =
        is_record_confirmed(*volume) && !context_.jobs->repositories.is_base_snapshot(*snapshot) &&
        check_snapshot_deletable(context_, *volume, *snapshot, /*ignores_readers=*/false);
    if (is_released && is_snapshot_expired(*volume, *snapshot)) {
      add_name(*volume, snapshot->name(), selection);
    }
    return is_released;
  });
  if (!selection.names().empty()) {
    entry.is_running = true;
    // After a failure, the next run repeats the deletion, and reports its error.
    executor_(request,
              entry.lifetime.bind([&entry](const Result<>&) { entry.is_running = false; }));
  }
}

}  // namespace steadydisk
