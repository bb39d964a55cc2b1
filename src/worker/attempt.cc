#include "worker/attempt.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "control/job_description.h"
#include "repository/format/markers.h"
#include "repository/lineage.h"
#include "worker/damage_marks.h"
#include "worker/lineage_index.h"
#include "worker/repository_access.h"
#include "worker/shared_damage.h"
#include "worker/tombstone_damage_store.h"

namespace steadydisk::worker {
namespace {

// Longer than the clock skew that an S3 server tolerates.
constexpr uint64_t kMarkerLockSeconds = 1800;

// True if the oldest object that `state` expects is lost, and so is each object before it.
bool is_lineage_erased(repository::ObjectStore& store, const std::string& name,
                       const proto::LineageState& state) {
  repository::ObjectName oldest{{name, get_oldest_expected_job(state)}};
  if (state.prune_job_number() != 0) {
    oldest = {oldest.job, repository::ObjectKind::kTombstone,
              repository::kCumulativeTombstoneIndex};
  }
  const Result<std::string> first_byte =
      store.get_object({repository::format_object_key(oldest), ""}, {0, 1});
  if (first_byte || first_byte.error().code != ErrorCode::kNotFound) {
    return false;
  }
  const auto lineage = repository::Lineage::load_lineage(store, name);
  return lineage && !lineage->get_pruned_jobs().contains(oldest.job.number) &&
         (lineage->get_objects().empty() ||
          lineage->get_objects().begin()->second.name.job.number > oldest.job.number);
}

bool are_lineages_erased(const Attempt& attempt) {
  const auto& lineages = attempt.assignment.lineages();
  return !lineages.empty() && std::all_of(lineages.begin(), lineages.end(), [&](const auto& entry) {
    return is_lineage_erased(attempt.store, entry.first, entry.second);
  });
}

// The marker does not show it if another cluster, or an interrupted request, has written a new one.
// Backups may have followed, but an emptying erases the oldest expected object and the index too.
bool is_emptied(const Attempt& attempt) {
  const auto& lineages = attempt.assignment.lineages();
  const auto oldest = std::ranges::min_element(
      lineages, {}, [](const auto& entry) { return get_oldest_expected_job(entry.second); });
  if (oldest == lineages.end() ||
      !is_lineage_erased(attempt.store, oldest->first, oldest->second)) {
    return false;
  }
  const auto lineage = repository::Lineage::load_lineage(attempt.store, oldest->first);
  return (lineage && !lineage->get_objects().empty()) ||
         !is_lineage_indexed(attempt.store, oldest->first).value_or(true) ||
         are_lineages_erased(attempt);
}

// The manager keeps the records of the lineages that remain.
Result<> report_erasure(Attempt& attempt) {
  return repository::Lineage::load_lineages(attempt.store, "").map([&](const auto& lineages) {
    attempt.result.set_has_created_marker(true);
    for (const repository::Lineage& lineage : lineages) {
      if (!lineage.get_objects().empty()) {
        (*attempt.result.mutable_lowest_job_numbers())[lineage.get_name()] =
            lineage.get_objects().begin()->second.name.job.number;
      }
    }
  });
}

// Without this check, a worker that lacks its mount would back up to its own disk from then on.
Result<> check_mounted(const Attempt& attempt) {
  const Result<> marker =
      attempt.get_job().initialize().expects_marker() ? check_marker(attempt.store) : Result<>();
  const bool has_lineage =
      !marker && !attempt.assignment.lineages().empty() && !are_lineages_erased(attempt);
  return has_lineage ? Result<>() : marker;
}

Result<> run_kind(Attempt& attempt) {
  switch (attempt.get_job().kind_case()) {
    case proto::Job::kBackup:
      return reserve_prune_space(attempt.assignment.repository(), attempt.store).and_then([&] {
        return run_backup(attempt);
      });
    case proto::Job::kRestore:
      return run_restore(attempt);
    case proto::Job::kVerify:
      return run_verification(attempt);
    case proto::Job::kPrune:
      return run_prune(attempt);
    case proto::Job::kStandby:
      return run_standby_update(attempt);
    case proto::Job::kList:
      return run_listing(attempt);
    case proto::Job::kInitialize:
      return initialize_repository(attempt.store,
                                   attempt.assignment.repository().lock_seconds() == 0
                                       ? 0
                                       : attempt.start_unix_seconds + kMarkerLockSeconds)
          .and_then([&](bool was_missing) {
            return was_missing || is_emptied(attempt) ? report_erasure(attempt) : Result<>();
          })
          .and_then([&] { return save_lock_duration(attempt.store, attempt.assignment); });
    case proto::Job::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kUnsupportedVersion, "this worker does not know the kind of job");
}

void report_unreadable_pack(Attempt& attempt, const Error& error) {
  const proto::Job& job = attempt.get_job();
  const size_t key_offset = error.message.rfind(repository::kLineagePrefix);
  if (key_offset == std::string::npos || job.has_prune() || !is_durable(job)) {
    return;
  }
  if (error.code == ErrorCode::kUnavailable && attempt.suspects_unreadable_object()
          ? is_pack_unreadable(attempt, error)
          : !job.has_verify() && !attempt.result.damaged_backup_ids().empty()) {
    const std::string key = error.message.substr(key_offset + repository::kLineagePrefix.size());
    report_shared_damage(attempt, {{key.substr(0, key.find('/')), error.message}});
  }
}

// A catalog that a restore has lost may have issued higher numbers than the present one.
void report_highest_job_numbers(Attempt& attempt) {
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    if (const auto lineage = repository::Lineage::load_lineage(attempt.store, volume.lineage());
        lineage && !lineage->get_objects().empty()) {
      (*attempt.result.mutable_highest_job_numbers())[volume.lineage()] =
          lineage->get_objects().rbegin()->second.name.job.number;
    }
  }
}

// A prune's damage is evident from a listing, or has a mark. Only a mark shows the damage to the
// lineage's owner if another cluster has found it.
void mark_damage(Attempt& attempt) {
  if (attempt.get_job().has_prune()) {
    return;
  }
  std::map<std::string, std::set<uint64_t>> numbers;  // By lineage.
  for (const std::string& id : attempt.result.damaged_backup_ids()) {
    const auto [name, number] = split_backup_id(id);
    numbers[name].insert(number);
  }
  for (const auto& [name, damaged_numbers] : numbers) {
    if (const Result<> marked = mark_damaged_backups(attempt.store, name, damaged_numbers);
        !marked) {
      const uint64_t cluster_id = attempt.assignment.cluster_id();
      const bool is_owner = cluster_id == 0 || std::ranges::all_of(numbers, [&](const auto& entry) {
                              return is_cluster_lineage(entry.first, cluster_id);
                            });
      attempt.add_warning(fmt::format("{}: {}",
                                      is_owner ? "only the catalog records the damage"
                                               : "cannot record the damage, so run `backup verify` "
                                                 "on the cluster that wrote the backup",
                                      marked.error().message));
      return;
    }
  }
}

Result<> run_checked_job(Attempt& attempt) {
  Result<> result =
      attempt.get_job().has_initialize() ? check_mounted(attempt) : check_marker(attempt.store);
  attempt.result.set_is_repository_inaccessible(!result);
  if (result && attempt.get_job().has_backup()) {
    result = check_lock_duration(attempt.store, attempt.assignment);
  }
  result = result.and_then([&] { return run_kind(attempt); });
  // A file server can replace its export with an empty directory, which has no backup to check.
  if (result && (attempt.get_job().has_backup() || attempt.get_job().has_verify())) {
    result = check_marker(attempt.store);
  }
  if (!result && result.error().code == ErrorCode::kFenced) {
    report_highest_job_numbers(attempt);
  } else if (!result) {
    report_unreadable_pack(attempt, result.error());
  }
  record_standby_poll(attempt, result);
  mark_damage(attempt);
  // The manager keeps only the error of a standby's poll.
  if (!result && attempt.get_job().has_standby() && !attempt.result.warnings().empty()) {
    result.error().message += "; " + *attempt.result.warnings().rbegin();
  }
  return result;
}

}  // namespace

void Attempt::add_warning(const std::string& message) {
  spdlog::warn("the {} of {}: {}", get_job_kind(get_job()), format_job_subject(get_job()), message);
  if (result.warnings_size() < kMaxWarningCount) {
    result.add_warnings(format_job_error({ErrorCode::kIoError, message}));
  }
}

Result<> run_job(Attempt& attempt) {
  if (!attempt.suspects_unreadable_object()) {
    return run_checked_job(attempt);
  }
  TombstoneDamageStore store(attempt.store);
  Attempt tolerant_attempt{attempt.assignment,         store,
                           attempt.progress,           attempt.access_cluster,
                           attempt.start_unix_seconds, attempt.pack_failures};
  Result<> result = run_checked_job(tolerant_attempt);
  attempt.result.MergeFrom(tolerant_attempt.result);
  return result;
}

}  // namespace steadydisk::worker
