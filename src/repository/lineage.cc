#include "repository/lineage.h"

#include <absl/strings/escaping.h>

#include <string_view>

#include "repository/format/markers.h"

namespace steadydisk::repository {
namespace {

constexpr std::string_view kOmissionPrefix = "a listing has omitted ";
constexpr std::string_view kStaleListingPrefix = "a read has not found ";

}  // namespace

Error make_omission_error(const std::string& key) {
  return {ErrorCode::kUnavailable, fmt::format("{}{}, which exists", kOmissionPrefix, key)};
}

bool is_omission_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable && error.message.starts_with(kOmissionPrefix);
}

bool is_stale_listing_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable && error.message.starts_with(kStaleListingPrefix);
}

Result<std::string> read_object(ObjectStore& store, const ObjectInfo& object, uint64_t max_bytes) {
  if (object.size_bytes == 0 || object.size_bytes > max_bytes) {
    return make_error(ErrorCode::kCorruption,
                      "{} is truncated or foreign: size_bytes={} is not between 1 and {}",
                      object.id.key, object.size_bytes, max_bytes);
  }
  return store.get_object(object.id, {0, object.size_bytes});
}

Result<bool> has_object(ObjectStore& store, const std::string& key) {
  const Result<std::string> first_byte = store.get_object({key, ""}, {0, 1});
  if (first_byte || first_byte.error().code == ErrorCode::kCorruption) {  // It may be empty.
    return true;
  }
  return first_byte.error().code == ErrorCode::kNotFound ? Result<bool>(false)
                                                         : tl::unexpected(first_byte.error());
}

std::vector<Lineage> Lineage::group_objects(ObjectStore& store,
                                            const std::vector<ObjectInfo>& objects) {
  std::vector<Lineage> lineages;
  for (const ObjectInfo& object : objects) {
    if (const std::optional<ObjectName> name = parse_object_key(object.id.key)) {
      if (lineages.empty() || lineages.back().name_ != name->job.lineage) {
        lineages.push_back(Lineage(store, name->job.lineage));
      }
      LineageObject& entry = lineages.back().objects_[object.id.key];
      entry.name = *name;
      entry.versions.push_back(object);
    }
  }
  return lineages;
}

// Fails with kNotFound if a concurrent prune has replaced a listed tombstone.
Result<> Lineage::read_tombstones(const UnreadablePredicate& may_be_unreadable) {
  for (const auto& [key, object] : objects_) {
    const ObjectName& name = object.name;
    if (name.kind != ObjectKind::kTombstone || name.is_partial) {
      continue;
    }
    const Result<IntervalSet> jobs =
        read_object(*store_, object.versions.front(), kMaxMarkerBytes)
            .and_then([&](const std::string& bytes) { return decode_tombstone(name, bytes); });
    if (name.index == kCumulativeTombstoneIndex) {
      last_prune_number_ = name.job.number;
      if (jobs && !jobs->empty()) {
        examined_jobs_.insert({jobs->get_intervals().front().begin, name.job.number});
      }
    }
    if (jobs) {
      for (const Interval interval : jobs->get_intervals()) {
        pruned_jobs_.insert(interval);
      }
    } else if (jobs.error().code == ErrorCode::kCorruption ||
               (jobs.error().code == ErrorCode::kUnavailable && may_be_unreadable &&
                may_be_unreadable(name.job))) {
      tombstone_status_ = make_error(ErrorCode::kCorruption, "{}; a prune replaces this tombstone",
                                     jobs.error().message);
    } else {
      return tl::unexpected(jobs.error());
    }
  }
  return {};
}

Result<Lineage> Lineage::load_lineage(ObjectStore& store, const std::string& name,
                                      const UnreadablePredicate& may_be_unreadable) {
  if (!is_valid_identifier(name)) {
    return make_error(ErrorCode::kInvalidArgument, "lineage='{}' is invalid", absl::CEscape(name));
  }
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    auto lineages = store.list_objects(fmt::format("{}{}/", kLineagePrefix, name))
                        .map([&](const auto& objects) { return group_objects(store, objects); });
    if (!lineages) {
      return tl::unexpected(lineages.error());
    }
    Lineage lineage = lineages->empty() ? Lineage(store, name) : std::move(lineages->front());
    const Result<> result = lineage.read_tombstones(may_be_unreadable);
    if (result || result.error().code != ErrorCode::kNotFound) {
      return result.map([&] { return std::move(lineage); });
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "the tombstones of lineage={} changed during each of {} listings", name,
                    kMaxAttemptCount);
}

Result<std::vector<Lineage>> Lineage::load_lineages(ObjectStore& store,
                                                    const std::string& name_prefix,
                                                    const UnreadablePredicate& may_be_unreadable) {
  return store.list_objects(std::string(kLineagePrefix) + name_prefix)
      .and_then([&](const auto& objects) {
        return load_listed_lineages(store, objects, may_be_unreadable);
      });
}

Result<std::vector<Lineage>> Lineage::load_listed_lineages(
    ObjectStore& store, const std::vector<ObjectInfo>& objects,
    const UnreadablePredicate& may_be_unreadable) {
  std::vector<Lineage> lineages = group_objects(store, objects);
  for (Lineage& lineage : lineages) {
    if (!lineage.read_tombstones({})) {
      Result<Lineage> reloaded = load_lineage(store, lineage.name_, may_be_unreadable);
      if (!reloaded) {
        return tl::unexpected(reloaded.error());
      }
      lineage = std::move(*reloaded);
    }
  }
  return lineages;
}

Result<Lineage> Lineage::load_for_job(ObjectStore& store, const JobId& job, uint64_t max_number) {
  if (job.number == 0) {
    return make_error(ErrorCode::kInvalidArgument, "job_number=0 is invalid");
  }
  Result<Lineage> lineage = load_lineage(store, job.lineage);
  if (lineage && !lineage->objects_.empty()) {
    const auto& [key, object] = *lineage->objects_.rbegin();
    if (object.name.job.number > max_number) {
      return make_error(ErrorCode::kFenced, "job={} is superseded: the repository has {}",
                        format_job_id(job), key);
    }
  }
  return lineage;
}

Result<Lineage> Lineage::load_for_running_job(ObjectStore& store, const JobId& job) {
  return load_for_job(store, job, job.number);
}

Result<Lineage> Lineage::load_for_new_job(ObjectStore& store, const JobId& job) {
  return load_for_job(store, job, job.number - 1);
}

std::vector<BackupHeader> Lineage::reveal_locked_backups(uint64_t now_unix_seconds) {
  std::vector<BackupHeader> headers;
  for (const auto& [key, object] : objects_) {
    const JobId& id = object.name.job;
    if (object.name != ObjectName{id} || !pruned_jobs_.contains(id.number)) {
      continue;
    }
    const Result<Manifest> manifest =
        read_object(*store_, object.versions.front(), kMaxManifestBytes)
            .and_then([&](const std::string& bytes) { return decode_manifest(id, bytes); });
    if (manifest && manifest->header.retain_until_unix_seconds > now_unix_seconds) {
      pruned_jobs_.erase({id.number, id.number + 1});
      headers.push_back(manifest->header);
    }
  }
  return headers;
}

std::vector<JobId> Lineage::get_backup_ids() const {
  std::vector<JobId> ids;
  for (const auto& [key, object] : objects_) {
    if (object.name.kind == ObjectKind::kManifest && !object.name.is_partial &&
        !pruned_jobs_.contains(object.name.job.number)) {
      ids.push_back(object.name.job);
    }
  }
  return ids;
}

std::vector<uint64_t> Lineage::list_pack_job_numbers() const {
  std::vector<uint64_t> numbers;
  for (const auto& [key, object] : objects_) {
    if (const uint64_t number = object.name.job.number;
        object.name.kind == ObjectKind::kPack && (numbers.empty() || numbers.back() != number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

ExpectedJobs Lineage::get_listed_jobs() const {
  ExpectedJobs jobs{.prune_number = last_prune_number_};
  for (const JobId& id : get_backup_ids()) {
    jobs.backup_numbers.push_back(id.number);
  }
  return jobs;
}

IntervalSet Lineage::find_missing_jobs(const ExpectedJobs& expected) const {
  IntervalSet missing = examined_jobs_;
  for (const uint64_t number : expected.backup_numbers) {
    missing.insert({number, number + 1});
  }
  if (expected.prune_number > last_prune_number_) {
    missing.insert({expected.prune_number, expected.prune_number + 1});
  }
  IntervalSet accounted = pruned_jobs_;
  for (const JobId& id : get_backup_ids()) {
    accounted.insert({id.number, id.number + 1});
  }
  missing.erase_all(accounted);
  return missing;
}

Result<std::vector<uint64_t>> Lineage::find_unlisted_backups(
    std::span<const uint64_t> job_numbers) const {
  std::vector<uint64_t> unlisted_numbers;
  for (const uint64_t number : job_numbers) {
    const std::string key = format_object_key({{name_, number}});
    const Result<bool> is_unlisted =
        pruned_jobs_.contains(number) || objects_.contains(key) ? false : has_object(*store_, key);
    if (!is_unlisted) {
      return tl::unexpected(is_unlisted.error());
    }
    if (*is_unlisted) {
      unlisted_numbers.push_back(number);
    }
  }
  return unlisted_numbers;
}

Result<> Lineage::check_backups_listed(std::span<const uint64_t> job_numbers) const {
  return find_unlisted_backups(job_numbers).and_then([&](const std::vector<uint64_t>& numbers) {
    return numbers.empty()
               ? Result<>()
               : tl::unexpected(make_omission_error(format_object_key({{name_, numbers.front()}})));
  });
}

Result<> Lineage::confirm_pruned(ObjectStore& store, const JobId& id) {
  const Result<Lineage> lineage = load_lineage(store, id.lineage);
  if (!lineage) {
    return tl::unexpected(lineage.error());
  }
  if (lineage->pruned_jobs_.contains(id.number)) {
    return {};
  }
  const std::string key = format_object_key({id});
  const Result<std::string> first_byte = store.get_object({key, ""}, {0, 1});
  if (first_byte || lineage->objects_.contains(key)) {
    return tl::unexpected(make_omission_error(key));
  }
  if (first_byte.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(first_byte.error());
  }
  return make_error(ErrorCode::kCorruption, "its manifest is missing");
}

Result<> Lineage::check_not_pruned(uint64_t job_number) const {
  if (pruned_jobs_.contains(job_number)) {
    return make_error(ErrorCode::kNotFound, "backup={} has been pruned",
                      format_job_id({name_, job_number}));
  }
  return {};
}

Result<Manifest> Lineage::read_manifest(uint64_t job_number) const {
  const JobId id{name_, job_number};
  return check_not_pruned(job_number).and_then([&]() -> Result<Manifest> {
    const auto object = objects_.find(format_object_key({id}));
    if (object == objects_.end()) {
      return make_error(ErrorCode::kNotFound, "backup={} does not exist: {} is missing",
                        format_job_id(id), format_object_key({id}));
    }
    return read_object(*store_, object->second.versions.front(), kMaxManifestBytes)
        .map_error([&](const Error& error) {
          return diagnose_read_error(job_number, object->first, error);
        })
        .and_then([&](const std::string& bytes) { return decode_manifest(id, bytes); });
  });
}

Result<Manifest> Lineage::read_complete_manifest(uint64_t job_number) const {
  Result<Manifest> manifest = read_manifest(job_number);
  if (!manifest) {
    return manifest;
  }
  for (const Layer& layer : manifest->layers) {
    for (const PackReference& pack : layer) {
      const std::string key = pack.get_key(name_);
      const auto object = objects_.find(key);
      if (object == objects_.end()) {
        return tl::unexpected(diagnose_read_error(job_number, key, {ErrorCode::kNotFound, key}));
      }
      const uint64_t size_bytes = object->second.versions.front().size_bytes;
      if (size_bytes != pack.get_size_bytes()) {
        return make_error(ErrorCode::kCorruption,
                          "{} is truncated or foreign: size_bytes={}, expected {}", key, size_bytes,
                          pack.get_size_bytes());
      }
    }
  }
  return manifest;
}

Result<> Lineage::check_inheritable(const Manifest& manifest) const {
  std::vector<std::string> keys{format_object_key({manifest.header.id})};
  for (const Layer& layer : manifest.layers) {
    for (const PackReference& pack : layer) {
      keys.push_back(pack.get_key(name_));
    }
  }
  for (const std::string& key : keys) {
    const ObjectInfo& object = objects_.at(key).versions.front();
    if (object.is_archived) {
      return make_error(ErrorCode::kCorruption, "{} is in an archive storage class", key);
    }
    if (object.has_delete_marker) {
      return make_error(ErrorCode::kCorruption,
                        "{} has a delete marker, so a lifecycle rule can remove it", key);
    }
  }
  return {};
}

const ObjectId& Lineage::get_pack_id(const PackReference& pack) const {
  return objects_.at(pack.get_key(name_)).versions.front().id;
}

Error Lineage::diagnose_read_error(uint64_t job_number, const std::string& key, Error error) const {
  if (error.code != ErrorCode::kNotFound) {
    return error;
  }
  const auto may_be_listed = [&] {
    return load_lineage(*store_, name_).and_then([&](const Lineage& current) {
      // A server that has lost sight of the whole lineage gives no evidence about one object.
      return current.check_not_pruned(job_number).map([&] {
        return current.objects_.empty() || current.objects_.contains(key);
      });
    });
  };
  const Result<bool> may_exist = may_be_listed().and_then([&](bool is_listed) -> Result<bool> {
    if (is_listed) {
      return true;
    }
    // Retries would delay each listing of each backup that references the object.
    const Result<std::string> first_byte = store_->probe_object(key);
    if (first_byte || first_byte.error().code == ErrorCode::kNotFound) {
      return first_byte.has_value();
    }
    // MinIO omits an object with corrupt metadata from listings, and fails its reads with status
    // 500. An outage fails the next listing too.
    return may_be_listed();
  });
  if (!may_exist) {
    return may_exist.error();
  }
  if (*may_exist) {
    return objects_.contains(key)
               ? Error{ErrorCode::kUnavailable,
                       fmt::format("{}{}, which was listed", kStaleListingPrefix, key)}
               : make_omission_error(key);
  }
  return {ErrorCode::kCorruption, fmt::format("an object of backup={} is missing: {}",
                                              format_job_id({name_, job_number}), error.message)};
}

}  // namespace steadydisk::repository
