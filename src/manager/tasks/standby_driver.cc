#include "manager/tasks/standby_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/backoff.h"
#include "control/job_description.h"
#include "control/standby_rules.h"
#include "manager/jobs/job_dispatcher.h"
#include "manager/tasks/revert_tasks.h"
#include "manager/tasks/snapshot_protection.h"

namespace steadydisk {
namespace {

using StandbyMember = proto::Standby::Member;

constexpr Duration kStepInterval = 100ms;
constexpr Duration kMaxRetryDelay = 30s;
constexpr Duration kDeletionInterval = 5s;
// Polling adds at most this share of max_lag_seconds to the lag.
constexpr int kPollsPerMaxLag = 20;
constexpr Duration kMaxPollInterval = 1min;
constexpr Duration kRequestedPollInterval = 1s;  // While a command waits for a snapshot.
constexpr Duration kMaxPollDelay = 10s;          // After it, the previous poll is outdated.
constexpr size_t kMaxRunningRequestCount = 256;

void add_name(const std::string& volume, const std::string& snapshot,
              proto::SnapshotSelection& selection) {
  proto::SnapshotName& name = *selection.add_names();
  name.set_volume(volume);
  name.set_snapshot(snapshot);
}

// Of the snapshots that jobs have taken, a member needs the cut, and the newest as the next base.
// A promotion that waits for space needs only the cut.
bool is_expired(const StandbyTable& table, const StandbyEntry& entry, const StandbyMember& member,
                const VolumeState& volume, const proto::SnapshotRecord& snapshot) {
  if (snapshot.epoch() <= member.demotion_epoch() || !snapshot.is_ready() ||
      &snapshot == table.find_cut_snapshot(member) || entry.record.is_paused() ||
      !entry.record.resume_snapshot().empty() || entry.record.state() == proto::Standby::DEMOTING) {
    return false;
  }
  return (entry.has_revert_started && !entry.last_error.empty()) ||
         std::ranges::any_of(volume.snapshots, [&](const auto& other) {
           return other.second.is_ready() && other.second.epoch() > snapshot.epoch();
         });
}

proto::StandbyJob::LocalVolume describe_volume(const StandbyTable& table, const StandbyEntry& entry,
                                               const StandbyMember& member,
                                               const VolumeState& volume) {
  proto::StandbyJob::LocalVolume local;
  local.set_id(volume.record.id());
  local.set_size_bytes(volume.record.size_bytes());
  local.set_has_unfinished_import(volume.record.has_import_state());
  local.set_import_identity(volume.record.import_state().identity());
  local.set_import_base_snapshot(volume.record.import_state().base_snapshot());
  std::vector<const proto::SnapshotRecord*> snapshots;
  for (const auto& [name, snapshot] : volume.snapshots) {
    if (snapshot.is_ready()) {
      snapshots.push_back(&snapshot);
    }
  }
  std::ranges::sort(snapshots, {}, &proto::SnapshotRecord::epoch);
  const proto::SnapshotRecord* cut = table.find_cut_snapshot(member);
  for (const proto::SnapshotRecord* snapshot : snapshots) {
    proto::StandbyJob::LocalSnapshot& description = *local.add_snapshots();
    description.set_name(snapshot->name());
    description.set_identity(snapshot->identity());
    description.set_epoch(snapshot->epoch());
    description.set_is_after_cut(snapshot->epoch() >
                                 (cut != nullptr ? cut->epoch() : member.demotion_epoch()));
    description.set_is_imported(!snapshot->imported_cut_identity().empty());
    description.set_is_expired(is_expired(table, entry, member, volume, *snapshot));
  }
  return local;
}

// A former leader has left them, and they would block each import and revert.
proto::AdminRequest make_pending_snapshot_deletion(ClusterState& state,
                                                   const proto::Standby& standby) {
  proto::AdminRequest request;
  for (const StandbyMember& member : standby.members()) {
    const VolumeState* volume = state.find_volume(member.volume());
    if (volume == nullptr) {
      continue;
    }
    for (const auto& [name, snapshot] : volume->snapshots) {
      if (!snapshot.is_ready()) {
        add_name(member.volume(), name, *request.mutable_delete_snapshots());
      }
    }
  }
  return request;
}

Duration get_poll_interval(const proto::Standby& standby) {
  return std::min(kMaxPollInterval,
                  Duration(std::chrono::seconds(standby.max_lag_seconds())) / kPollsPerMaxLag);
}

}  // namespace

void StandbyDriver::schedule_step() {
  if (!timer_.is_pending() && !context_.jobs->standbys.get_entries().empty()) {
    timer_.start(kStepInterval, [this] { start_due_steps(); });
  }
}

void StandbyDriver::start_due_steps() {
  const Instant now = context_.get_time();
  auto& entries = context_.jobs->standbys.get_entries();
  for (auto next = entries.begin();
       next != entries.end() && running_request_count_ < kMaxRunningRequestCount;) {
    StandbyEntry& entry = (next++)->second;  // A promotion's last step erases it.
    if (entry.is_step_running || now < entry.next_step_time || entry.record.is_paused()) {
      continue;
    }
    if (const auto deletion = make_pending_snapshot_deletion(context_.state, entry.record);
        deletion.has_delete_snapshots()) {
      run_request(entry, deletion);
    } else if (!entry.record.resume_snapshot().empty()) {
      advance_resumption(entry);
    } else if (entry.record.state() == proto::Standby::DEMOTING) {
      advance_demotion(entry);
    } else if (entry.record.state() == proto::Standby::PROMOTING) {
      advance_promotion(entry);
    } else {
      start_update(entry);
    }
  }
  if (now >= next_deletion_time_) {
    delete_expired_snapshots();
  }
  schedule_step();
}

void StandbyDriver::start_update(StandbyEntry& entry) {
  const proto::Standby& standby = entry.record;
  proto::Job job;
  job.set_repository(standby.repository());
  const StandbyTable& table = context_.jobs->standbys;
  proto::Standby& description = *job.mutable_standby()->mutable_standby();
  description = table.describe_standby(entry);
  if (is_at_demotion(standby)) {
    description.set_cut_unix_seconds(kUnorderedCutUnixSeconds);
    job.mutable_standby()->set_takeover_epoch(get_takeover_epoch(context_.state, standby));
  }
  if (entry.conflict_check == ConflictCheck::kRequested) {
    entry.conflict_check = ConflictCheck::kRunning;
  }
  job.mutable_standby()->set_requested_snapshot(table.get_requested_snapshot(entry));
  job.mutable_standby()->set_ignores_partial_cut(entry.ignores_partial_cut);
  const uint64_t request_number =
      job.standby().requested_snapshot().empty() ? 0 : entry.request.number;
  job.mutable_standby()->set_own_cluster(format_lineage_cluster(context_.state.get_cluster_id()));
  for (const StandbyMember& member : standby.members()) {
    job.add_volumes()->set_name(member.volume());
    proto::StandbyJob::LocalVolume& local = *job.mutable_standby()->add_volumes();
    if (const VolumeState* volume = context_.state.find_volume(member.volume())) {
      local = describe_volume(table, entry, member, *volume);
    }
  }
  JobEntry& added =
      context_.jobs->queue.add_job(std::move(job), /*batch_id=*/0,
                                   context_.get_unix_seconds() + get_poll_interval(standby) / 1s);
  added.on_result =
      entry.lifetime.bind([this, &entry, request_number](const proto::JobResult& result) {
        finish_update(entry, result, request_number);
      });
  entry.job_id = added.record.id();
  entry.is_step_running = true;
  context_.dispatcher->schedule_dispatch();
}

void StandbyDriver::finish_update(StandbyEntry& entry, const proto::JobResult& result,
                                  uint64_t request_number) {
  StandbyTable& table = context_.jobs->standbys;
  const proto::StandbyReport& report = result.standby_report();
  if (report.has_baseline()) {
    *entry.record.mutable_baseline() = report.baseline();
    table.save_standby(entry);
  }
  if (report.has_conflicting_snapshot() &&
      report.conflicting_snapshot() != entry.record.conflicting_snapshot()) {
    entry.record.set_conflicting_snapshot(report.conflicting_snapshot());
    table.save_standby(entry);
  }
  Result<> status = get_job_status(result).and_then([&] {
    return result.has_advanced_standby() ? record_cut(entry, result.advanced_standby())
                                         : Result<>();
  });
  // The standby reports no recovery point that a promotion would refuse.
  status = status.and_then([&] { return check_no_conflict(entry.record); });
  entry.has_poll_succeeded = status.has_value();
  entry.ignores_partial_cut = !status && (status.error().code == ErrorCode::kCorruption ||
                                          status.error().code == ErrorCode::kNoSpace);
  entry.request.confirmed_number = status ? request_number : 0;
  entry.request.passed_number = report.is_request_passed() ? request_number : 0;
  finish_step(entry, status);

  const Instant now = context_.get_time();
  const bool is_outdated = entry.conflict_check == ConflictCheck::kRequested;
  entry.conflict_check = is_outdated ? ConflictCheck::kRequested : ConflictCheck::kFinished;
  entry.conflict_check_expiry_time =
      !is_outdated && report.has_conflicting_snapshot() && report.conflicting_snapshot().empty()
          ? now + get_poll_interval(entry.record) + kMaxPollDelay
          : Instant();
  // The error about an ignored backup must not delay the import of the next.
  if (status ||
      (is_at_demotion(entry.record) && status.error().code == ErrorCode::kFailedPrecondition)) {
    entry.next_step_time = now + get_poll_interval(entry.record);
  }
  if (!table.get_requested_snapshot(entry).empty()) {
    entry.next_step_time = std::min(entry.next_step_time, now + kRequestedPollInterval);
  }
  if (is_outdated) {
    entry.next_step_time = now;
  }
}

Result<> StandbyDriver::record_cut(StandbyEntry& entry, const proto::Standby& advanced) const {
  proto::Standby record = entry.record;
  record.clear_baseline();
  record.clear_conflicting_snapshot();
  record.set_source_snapshot(advanced.source_snapshot());
  record.set_source_epoch(advanced.source_epoch());
  for (int index = 0; index < record.members_size(); ++index) {
    const StandbyMember reported =
        index < advanced.members_size() ? advanced.members(index) : StandbyMember();
    StandbyMember& member = *record.mutable_members(index);
    member.set_snapshot(reported.snapshot());
    member.set_identity(reported.identity());
    member.set_backup_id(reported.backup_id());
    const proto::SnapshotRecord* snapshot = context_.jobs->standbys.find_cut_snapshot(member);
    if (snapshot == nullptr) {
      return make_error(ErrorCode::kNotFound, "snapshot '{}@{}' has been deleted", member.volume(),
                        member.snapshot());
    }
    record.set_cut_unix_seconds(snapshot->created_unix_seconds());
  }
  entry.record = std::move(record);
  context_.jobs->standbys.save_standby(entry);
  return {};
}

bool StandbyDriver::save_contents(StandbyEntry& entry, const std::vector<std::string>& volumes,
                                  const std::string& snapshot) {
  proto::AdminRequest creation;
  proto::AdminRequest protection;
  for (const std::string& name : volumes) {
    const VolumeState* volume = context_.state.find_volume(name);
    if (volume == nullptr || !volume->snapshots.contains(snapshot)) {
      add_name(name, snapshot, *creation.mutable_create_snapshots());
    } else if (!volume->snapshots.at(snapshot).is_protected()) {
      protection.mutable_protect_snapshots()->add_names(fmt::format("{}@{}", name, snapshot));
      protection.mutable_protect_snapshots()->set_is_protected(true);
    }
  }
  if (!creation.has_create_snapshots() && !protection.has_protect_snapshots()) {
    return true;
  }
  run_request(entry, creation.has_create_snapshots() ? creation : protection);
  return false;
}

// The volumes may have been promoted, written and snapshotted under a catalog that has been lost.
void StandbyDriver::advance_resumption(StandbyEntry& entry) {
  std::vector<std::string> volumes;
  for (StandbyMember& member : *entry.record.mutable_members()) {
    if (const VolumeState* volume = context_.state.find_volume(member.volume())) {
      member.set_demotion_epoch(volume->record.snapshot_epoch());
      // An unfinished import or revert has replaced the contents already.
      if (!volume->record.has_import_state() && !volume->record.has_revert()) {
        volumes.push_back(member.volume());
      }
    }
  }
  if (save_contents(entry, volumes, entry.record.resume_snapshot())) {
    entry.record.clear_resume_snapshot();
    context_.jobs->standbys.save_standby(entry);
  }
}

void StandbyDriver::advance_demotion(StandbyEntry& entry) {
  proto::Standby& record = entry.record;
  std::vector<std::string> volumes;
  for (const StandbyMember& member : record.members()) {
    volumes.push_back(member.volume());
  }
  if (!save_contents(entry, volumes, record.members(0).snapshot())) {
    return;
  }
  for (StandbyMember& member : *record.mutable_members()) {
    const VolumeState& volume = *context_.state.find_volume(member.volume());
    const proto::SnapshotRecord& snapshot = volume.snapshots.at(member.snapshot());
    member.set_identity(snapshot.identity());
    member.set_demotion_epoch(volume.record.snapshot_epoch());
    record.set_cut_unix_seconds(snapshot.created_unix_seconds());
  }
  record.set_state(proto::Standby::FOLLOWING);
  context_.jobs->standbys.save_standby(entry);
  start_update(entry);
}

// It needs neither a worker nor the repository, which may have been lost with the first site. An
// unfinished import keeps its volume unattachable until the revert has ended.
void StandbyDriver::advance_promotion(StandbyEntry& entry) {
  if (!entry.has_revert_started) {
    proto::AdminRequest revert;
    for (const StandbyMember& member : entry.record.members()) {
      add_name(member.volume(), member.snapshot(), *revert.mutable_revert_volumes());
    }
    run_request(entry, revert);
    return;
  }
  for (const StandbyMember& member : entry.record.members()) {
    const VolumeState* volume = context_.state.find_volume(member.volume());
    if (volume != nullptr && volume->record.has_revert()) {
      const Result<> space = check_revert_space(context_.state, *volume, /*is_started=*/true);
      entry.last_error = space ? "" : format_job_error(space.error());
      return;
    }
    if (volume != nullptr && volume->record.has_import_state()) {
      proto::AdminRequest cancellation;
      proto::ChangeImport& change = *cancellation.mutable_change_import();
      change.set_action(proto::ChangeImport::CANCEL);
      change.set_volume(member.volume());
      change.set_grant(volume->record.import_state().grant());
      run_request(entry, cancellation);
      return;
    }
  }
  context_.jobs->standbys.erase_standby(entry);
}

void StandbyDriver::run_request(StandbyEntry& entry, const proto::AdminRequest& request) {
  entry.is_step_running = true;
  ++running_request_count_;
  auto on_done = entry.lifetime.bind(
      [this, &entry, is_revert = request.has_revert_volumes()](const Result<>& result) {
        entry.has_revert_started |= is_revert && result;
        finish_step(entry, result);
      });
  executor_(request, [this, on_done = std::move(on_done)](const Result<>& result) mutable {
    --running_request_count_;
    on_done(result);
  });
}

void StandbyDriver::finish_step(StandbyEntry& entry, const Result<>& result) {
  entry.is_step_running = false;
  entry.last_error = result ? "" : format_job_error(result.error());
  if (result) {
    entry.failure_count = 0;
  } else {
    entry.next_step_time =
        context_.get_time() + compute_backoff(1s, entry.failure_count++, kMaxRetryDelay);
  }
}

// One request for all standbys, since the catalog remembers only the latest deletion requests.
void StandbyDriver::delete_expired_snapshots() {
  const StandbyTable& table = context_.jobs->standbys;
  proto::AdminRequest request;
  for (const auto& [id, entry] : table.get_entries()) {
    for (const StandbyMember& member : entry.record.members()) {
      const VolumeState* volume = context_.state.find_volume(member.volume());
      if (volume == nullptr) {
        continue;
      }
      for (const auto& [name, snapshot] : volume->snapshots) {
        if (is_expired(table, entry, member, *volume, snapshot) &&
            check_snapshot_deletable(context_, *volume, snapshot, /*ignores_readers=*/false)) {
          add_name(member.volume(), name, *request.mutable_delete_snapshots());
        }
      }
    }
  }
  next_deletion_time_ = context_.get_time() + kDeletionInterval;
  if (request.has_delete_snapshots()) {
    next_deletion_time_ = Instant::max();
    executor_(request, [this](const Result<>& result) {
      if (!result) {
        spdlog::warn("cannot delete the expired snapshots of standbys: {}", result.error().message);
      }
      next_deletion_time_ = context_.get_time() + kDeletionInterval;
    });
  }
}

}  // namespace steadydisk
