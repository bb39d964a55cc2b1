#include "manager/jobs/repository_table.h"

#include <algorithm>
#include <string_view>

#include "control/job_description.h"
#include "manager/jobs/lineage_tracking.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxRepositoryCount = 16;
constexpr size_t kMaxRepositoryBytes = 4096;
// A lock cannot be shortened, so a mistyped one must not last for ever.
constexpr uint64_t kMaxLockSeconds = uint64_t{11} * 366 * 24 * 3600;

// The offset has risen to at least every older job number, and is zero at first.
uint64_t get_attempt_id(const proto::LineageRecord& lineage, uint64_t job_number) {
  return job_number - (job_number > lineage.job_number_offset() ? lineage.job_number_offset() : 0);
}

proto::LineageRecord& replace_lineage(RepositoryTable::Entry& entry,
                                      const proto::LineageRecord& lineage) {
  proto::LineageRecord& stored = entry.lineages[lineage.volume_id()];
  for (const uint64_t number : stored.corrupt_job_numbers()) {
    entry.corrupt_attempt_ids.erase(entry.corrupt_attempt_ids.find(get_attempt_id(stored, number)));
  }
  for (const uint64_t number : lineage.corrupt_job_numbers()) {
    entry.corrupt_attempt_ids.insert(get_attempt_id(lineage, number));
  }
  return stored = lineage;
}

bool is_same_location(const proto::Repository& first, const proto::Repository& second) {
  const auto strip_slashes = [](std::string_view url) {
    return url.substr(0, url.find_last_not_of('/') + 1);
  };
  return strip_slashes(first.url()) == strip_slashes(second.url()) &&
         strip_slashes(first.endpoint()) == strip_slashes(second.endpoint());
}

}  // namespace

void RepositoryTable::load_records(const CatalogContents& contents) {
  for (const proto::Repository& repository : contents.repositories) {
    entries_[repository.name()].record = repository;
  }
  for (const proto::LineageRecord& lineage : contents.lineages) {
    if (const auto entry = entries_.find(lineage.repository()); entry != entries_.end()) {
      proto::LineageRecord& loaded = replace_lineage(entry->second, lineage);
      // The lineage's next attempt saves this.
      if (!is_tracking_current(loaded, context_.state.get_cluster_record())) {
        restart_tracking(loaded, context_.get_unix_seconds());
      }
    }
  }
}

Result<const RepositoryTable::Entry*> RepositoryTable::find_repository(
    const std::string& name) const {
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) {
    return make_error(ErrorCode::kNotFound, "repository '{}' does not exist", name);
  }
  return &entry->second;
}

Result<> RepositoryTable::check_addition(const proto::Repository& repository) const {
  if (repository.ByteSizeLong() > kMaxRepositoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the repository's settings exceed {} bytes",
                      kMaxRepositoryBytes);
  }
  if (repository.lock_seconds() > kMaxLockSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "lock_seconds={} exceeds {}",
                      repository.lock_seconds(), kMaxLockSeconds);
  }
  for (const auto& [name, entry] : entries_) {
    const proto::Repository& existing = entry.record;
    // Release 0.3.0 may have given one location two names, whose settings must stay changeable.
    if (name == repository.name()
            ? existing.url() != repository.url() || existing.endpoint() != repository.endpoint()
            : !entries_.contains(repository.name()) && is_same_location(existing, repository)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "repository '{}' already exists, with url={} and endpoint='{}'", name,
                        existing.url(), existing.endpoint());
    }
    if (name == repository.name() && existing.lock_seconds() != 0 &&
        repository.lock_seconds() == 0) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "repository '{}' has lock_seconds={}; pass --lock, or remove it first to end object lock",
          name, existing.lock_seconds());
    }
  }
  if (entries_.size() >= kMaxRepositoryCount && !entries_.contains(repository.name())) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster already has {} repositories",
                      entries_.size());
  }
  return validate_name("repository", repository.name());
}

Result<> RepositoryTable::add_repository(proto::Repository repository) {
  return check_addition(repository).map([&] {
    proto::Repository& record = entries_[repository.name()].record;
    repository.set_id(context_.state.allocate_id());
    repository.set_is_pruning_paused(record.is_pruning_paused());
    record = std::move(repository);
    context_.state.get_writer().put_record(record);
  });
}

void RepositoryTable::remove_repository(const std::string& name) {
  const auto entry = entries_.extract(name);
  for (const auto& [volume_id, lineage] : entry.mapped().lineages) {
    context_.state.get_writer().erase_record(lineage);
  }
  context_.state.get_writer().erase_record(entry.mapped().record);
}

void RepositoryTable::resume_pruning(const std::string& name) {
  proto::Repository& record = entries_.at(name).record;
  record.clear_is_pruning_paused();
  context_.state.get_writer().put_record(record);
}

VolumeId RepositoryTable::add_lineage(const std::string& repository,
                                      const proto::VolumeRecord& volume) {
  const proto::LineageRecord* existing = find_lineage(repository, volume.id());
  if (existing != nullptr && existing->volume() == volume.name()) {
    return 0;
  }
  VolumeId added_id = volume.id();
  proto::LineageRecord lineage = make_lineage(repository, volume.name(), volume.id());
  // Readers find a lineage by its volume's name, which a catalog restore can change. The former
  // lineage remains prunable under an id that no volume has.
  if (existing != nullptr) {
    proto::LineageRecord former = *existing;
    const proto::LineageRecord* same_name = find_named_lineage(repository, lineage.name());
    former.set_volume_id(same_name != nullptr ? same_name->volume_id()
                                              : context_.state.allocate_id());
    added_id = same_name != nullptr ? 0 : former.volume_id();
    context_.state.get_writer().reserve_changes(2);
    save_lineage(former);
  }
  save_lineage(lineage);
  return added_id;
}

VolumeId RepositoryTable::adopt_lineage(const std::string& repository,
                                        const proto::BackupInfo& backup) {
  const std::string name = split_backup_id(backup.id()).first;
  const VolumeId volume_id = get_lineage_volume_id(name);
  const proto::LineageRecord* existing = find_lineage(repository, volume_id);
  if (!entries_.contains(repository) || volume_id == 0 ||
      name != make_lineage_name(backup.volume(), context_.state.get_cluster_id(), volume_id) ||
      (existing != nullptr &&
       (existing->name() == name || find_named_lineage(repository, name) != nullptr))) {
    return 0;
  }
  proto::LineageRecord lineage = make_lineage(repository, backup.volume(), volume_id);
  if (existing != nullptr) {
    lineage.set_volume_id(context_.state.allocate_id());
  }
  save_lineage(lineage);
  return lineage.volume_id();
}

const proto::LineageRecord* RepositoryTable::find_named_lineage(const std::string& repository,
                                                                const std::string& name) const {
  for (const auto& [volume_id, lineage] : entries_.at(repository).lineages) {
    if (lineage.name() == name) {
      return &lineage;
    }
  }
  return nullptr;
}

proto::LineageRecord RepositoryTable::make_lineage(const std::string& repository,
                                                   const std::string& volume_name,
                                                   VolumeId volume_id) const {
  proto::LineageRecord lineage;
  lineage.set_repository(repository);
  lineage.set_volume_id(volume_id);
  lineage.set_volume(volume_name);
  // The name is derived, so a lineage whose record was lost gets its owner back.
  lineage.set_name(make_lineage_name(volume_name, context_.state.get_cluster_id(), volume_id));
  lineage.set_created_unix_seconds(context_.get_unix_seconds());
  restart_tracking(lineage, context_.get_unix_seconds());
  return lineage;
}

void RepositoryTable::save_lineage(const proto::LineageRecord& lineage) {
  proto::LineageRecord& saved = replace_lineage(entries_.at(lineage.repository()), lineage);
  saved.set_tracked_newest_job_number(saved.newest_backup().job_number());
  context_.state.get_writer().put_record(saved);
}

void RepositoryTable::forget_erased_lineages(const std::string& repository,
                                             const proto::JobResult& result) {
  for (auto& [volume_id, lineage] : entries_.at(repository).lineages) {
    if (const auto lowest = result.lowest_job_numbers().find(lineage.name());
        lowest != result.lowest_job_numbers().end() &&
        lowest->second <= get_oldest_expected_job(lineage)) {
      continue;
    }
    lineage.clear_prune_job_number();
    lineage.clear_backup_job_numbers();
    lineage.clear_newest_backup();
    restart_tracking(lineage, context_.get_unix_seconds());
    save_lineage(lineage);
  }
}

const proto::LineageRecord* RepositoryTable::find_lineage(const std::string& repository,
                                                          VolumeId volume_id) const {
  const auto entry = entries_.find(repository);
  if (entry == entries_.end()) {
    return nullptr;
  }
  const auto lineage = entry->second.lineages.find(volume_id);
  return lineage == entry->second.lineages.end() ? nullptr : &lineage->second;
}

bool RepositoryTable::is_base_snapshot(const proto::SnapshotRecord& snapshot) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    const proto::LineageRecord* lineage = find_lineage(entry.first, snapshot.volume_id());
    return lineage != nullptr && lineage->has_newest_backup() &&
           lineage->newest_backup().identity() == snapshot.identity();
  });
}

}  // namespace steadydisk
