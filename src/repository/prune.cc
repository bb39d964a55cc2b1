#include "repository/prune.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <vector>

#include "repository/format/markers.h"

namespace steadydisk::repository {
namespace {

using PackSet = absl::flat_hash_set<std::pair<uint64_t, uint32_t>>;  // Job numbers and indexes.

void insert_packs(const Manifest& manifest, PackSet& packs) {
  for (const Layer& layer : manifest.layers) {
    for (const PackReference& pack : layer) {
      packs.emplace(pack.job_number, pack.pack_index);
    }
  }
}

// Release 0.3.0 has indexed none of its backups. So the job of one of `packs`, or of `job_numbers`,
// is garbage only if a read finds no manifest. A prune keeps the jobs below `first_job_number`.
std::vector<uint64_t> list_possible_backups(const PackSet& packs, uint64_t first_job_number,
                                            const std::vector<uint64_t>& job_numbers = {}) {
  std::set<uint64_t> numbers(job_numbers.begin(), job_numbers.end());
  for (const auto& [number, index] : packs) {
    numbers.insert(number);
  }
  return {numbers.lower_bound(first_job_number), numbers.end()};
}

Result<> delete_versions(ObjectStore& store, const LineageObject& object, PruneSummary& summary) {
  for (const ObjectInfo& version : object.versions) {
    Result<> result = store.delete_object(version.id);
    if (result) {
      ++summary.deleted_object_count;
      summary.deleted_bytes += version.size_bytes;
    } else if (result.error().code != ErrorCode::kPermissionDenied) {
      return result;
    } else if (summary.refused_object_count++ == 0) {
      summary.first_refusal = result.error().message;
    }
  }
  return {};
}

// What a prune would delete, and all tombstones.
Result<std::vector<const LineageObject*>> list_garbage(
    const Lineage& lineage, uint64_t first_job_number,
    const std::vector<uint64_t>& removed_job_numbers) {
  IntervalSet pruned_jobs = lineage.get_pruned_jobs();
  for (const uint64_t number : removed_job_numbers) {
    pruned_jobs.insert({number, number + 1});
  }
  PackSet needed_packs;
  for (const JobId& id : lineage.get_backup_ids()) {
    if (pruned_jobs.contains(id.number)) {
      continue;
    }
    const Result<Manifest> manifest = lineage.read_manifest(id.number);
    if (!manifest) {
      return tl::unexpected(manifest.error());
    }
    insert_packs(*manifest, needed_packs);
  }
  if (const Result<> complete = lineage.check_backups_listed(
          list_possible_backups(needed_packs, first_job_number, lineage.list_pack_job_numbers()));
      !complete) {
    return tl::unexpected(complete.error());
  }
  std::vector<const LineageObject*> objects;
  for (const auto& [key, object] : lineage.get_objects()) {
    const ObjectName& name = object.name;
    if (name.is_partial || name.kind == ObjectKind::kTombstone ||
        (name.kind == ObjectKind::kManifest && pruned_jobs.contains(name.job.number)) ||
        (name.kind == ObjectKind::kPack && name.job.number >= first_job_number &&
         !needed_packs.contains({name.job.number, name.index}))) {
      objects.push_back(&object);
    }
  }
  return objects;
}

class Pruner {
 public:
  Pruner(ObjectStore& store, const JobId& job, const PruneOptions& options)
      : store_(store), job_(job), options_(options), expected_(options.expected) {}

  // This tombstone also fences the older jobs that are still running.
  Result<> remove_backups(const std::vector<uint64_t>& job_numbers, uint64_t now_unix_seconds) {
    const Result<Lineage> lineage = Lineage::load_for_new_job(store_, job_);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    const IntervalSet missing_jobs = lineage->find_missing_jobs(expected_);
    // The cumulative tombstone omits these numbers, and the older tombstones may be deleted.
    pruned_jobs_ = lineage->get_pruned_jobs().get_intersection({{0, options_.first_job_number}});
    PackSet removed_packs;
    for (const uint64_t number : job_numbers) {
      // A corrupt or lost manifest must be removable, and a repeated prune must succeed.
      const Result<Manifest> manifest = lineage->read_manifest(number);
      if (!manifest && manifest.error().code != ErrorCode::kCorruption &&
          !lineage->get_pruned_jobs().contains(number) && !missing_jobs.contains(number) &&
          !is_removable_unread(number, manifest.error(), now_unix_seconds)) {
        return tl::unexpected(manifest.error());
      }
      if (manifest) {
        if (Result<> unlocked = check_not_locked(manifest->header, now_unix_seconds); !unlocked) {
          return unlocked;
        }
        summary_.group_commit_ids.insert(manifest->header.group_commit_id);
        insert_packs(*manifest, removed_packs);
      }
      pruned_jobs_.insert({number, number + 1});
    }
    summary_.group_commit_ids.erase("");
    expect_listed_jobs(*lineage);
    // After the tombstone, no job reads the references of the removed backups.
    return lineage
        ->check_backups_listed(list_possible_backups(removed_packs, options_.first_job_number))
        .and_then(options_.confirm_removal)
        .and_then([&] { return write_tombstone(kRemovalTombstoneIndex, pruned_jobs_); });
  }

  // The second tombstone covers every older job except the remaining backups. So it hides the late
  // manifest of an abandoned attempt, and replaces the older tombstones.
  Result<> mark_garbage() {
    const Result<Lineage> lineage = load_after_removal();
    if (Result<> complete = lineage.and_then(
            [&](const Lineage& loaded) { return check_listing(loaded, job_, expected_); });
        !complete) {
      return complete;
    }
    IntervalSet garbage_jobs = {{options_.first_job_number, job_.number}};
    for (const JobId& id : lineage->get_backup_ids()) {
      const Result<Manifest> manifest = lineage->read_manifest(id.number);
      if (!manifest) {
        return make_error(manifest.error().code,
                          "cannot determine the packs of the remaining backup={}: {}",
                          format_job_id(id), manifest.error().message);
      }
      summary_.remaining_commit_ids[id.number] = manifest->header.group_commit_id;
      garbage_jobs.erase({id.number, id.number + 1});
      insert_packs(*manifest, needed_packs_);
    }
    const Result<std::vector<uint64_t>> unlisted_numbers =
        lineage->find_unlisted_backups(list_possible_backups(
            needed_packs_, options_.first_job_number, lineage->list_pack_job_numbers()));
    if (!unlisted_numbers) {
      return tl::unexpected(unlisted_numbers.error());
    }
    // A manifest may have arrived after the listing. The next listing must have it.
    if (!unlisted_numbers->empty()) {
      std::ranges::copy(*unlisted_numbers, std::back_inserter(expected_.backup_numbers));
      expect_listed_jobs(*lineage);
      return mark_garbage();
    }
    for (const Interval interval : garbage_jobs.get_intervals()) {
      pruned_jobs_.insert(interval);
    }
    return write_tombstone(kCumulativeTombstoneIndex, garbage_jobs);
  }

  Result<PruneSummary> delete_garbage() {
    // A listing is not atomic, so that of mark_garbage() may have missed newer jobs. If this one
    // misses them too, a newer prune has deleted tombstones, and among the first this job's.
    const Result<Lineage> lineage = load_after_removal();
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    // If an earlier listing has omitted a tombstone, this job's do not replace the older ones.
    IntervalSet uncovered_jobs = lineage->get_pruned_jobs();
    uncovered_jobs.erase_all(pruned_jobs_);
    // Manifests come first, so that none lacks packs if the tombstones are lost.
    for (const auto kind : {ObjectKind::kManifest, ObjectKind::kPack, ObjectKind::kTombstone}) {
      for (const auto& [object_key, object] : lineage->get_objects()) {
        if (object.name.kind != kind || !is_garbage(object.name) ||
            (kind == ObjectKind::kTombstone && !uncovered_jobs.empty())) {
          continue;
        }
        if (kind == ObjectKind::kPack && !object.name.is_partial &&
            object.name.job.number < options_.first_job_number) {
          ++summary_.deferred_object_count;
        } else if (const Result<> result = delete_versions(store_, object, summary_); !result) {
          return tl::unexpected(result.error());
        }
      }
    }
    summary_.pruned_jobs = pruned_jobs_;
    return summary_;
  }

 private:
  void expect_listed_jobs(const Lineage& lineage) {
    const ExpectedJobs listed = lineage.get_listed_jobs();
    std::ranges::copy(listed.backup_numbers, std::back_inserter(expected_.backup_numbers));
    expected_.prune_number = std::max(expected_.prune_number, listed.prune_number);
  }

  bool is_removable_unread(uint64_t number, const Error& error, uint64_t now_unix_seconds) const {
    if (!options_.removes_unreadable_backups || error.code != ErrorCode::kUnavailable) {
      return false;
    }
    // A bucket without object lock refuses the request.
    const Result<uint64_t> lock_end =
        store_.read_lock_end({format_object_key({{job_.lineage, number}}), ""});
    return lock_end ? *lock_end <= now_unix_seconds
                    : lock_end.error().code != ErrorCode::kUnavailable;
  }

  Result<Lineage> load_after_removal() const {
    Result<Lineage> lineage = Lineage::load_for_running_job(store_, job_);
    const std::string key =
        format_object_key({job_, ObjectKind::kTombstone, kRemovalTombstoneIndex});
    if (lineage && !lineage->get_objects().contains(key)) {
      return make_error(ErrorCode::kFenced,
                        "job={} is superseded, or the listing is incomplete: it lacks {}",
                        format_job_id(job_), key);
    }
    return lineage;
  }

  Result<> write_tombstone(uint32_t index, const IntervalSet& jobs) {
    const ObjectName name{job_, ObjectKind::kTombstone, index};
    return store_.put_object(format_object_key(name), encode_tombstone(name, jobs), 0);
  }

  bool is_garbage(const ObjectName& name) const {
    if (name.is_partial ||
        (name.kind == ObjectKind::kTombstone && name.index == kRemovalTombstoneIndex)) {
      return name.job.number < job_.number;
    }
    return pruned_jobs_.contains(name.job.number) &&
           (name.kind != ObjectKind::kPack ||
            !needed_packs_.contains({name.job.number, name.index}));
  }

  ObjectStore& store_;
  const JobId& job_;
  const PruneOptions& options_;
  ExpectedJobs expected_;  // With the jobs of the earlier listings.
  IntervalSet pruned_jobs_;
  PackSet needed_packs_;
  PruneSummary summary_;
};

}  // namespace

Result<> check_listing(const Lineage& lineage, const JobId& job, const ExpectedJobs& expected) {
  const IntervalSet missing = lineage.find_missing_jobs(expected);
  if (missing.empty()) {
    return lineage.check_backups_listed(expected.possible_backup_numbers);
  }
  ObjectStore& store = lineage.get_store();
  const Result<Lineage> reloaded = Lineage::load_for_running_job(store, job);
  if (!reloaded) {
    return tl::unexpected(reloaded.error());
  }
  const JobId id{job.lineage, missing.get_intervals().front().begin};
  const std::string key =
      format_object_key(id.number == expected.prune_number
                            ? ObjectName{id, ObjectKind::kTombstone, kCumulativeTombstoneIndex}
                            : ObjectName{id});
  const Result<std::string> first_byte = store.get_object({key, ""}, {0, 1});
  if (first_byte || !reloaded->find_missing_jobs(expected).contains(id.number)) {
    return make_error(ErrorCode::kUnavailable, "a listing has omitted {}", key);
  }
  if (first_byte.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(first_byte.error());
  }
  return make_error(
      ErrorCode::kCorruption,
      "{} is missing, so the unused objects are unknown. Check that no worker's mount "
      "caches listings. If it is lost, run `steadydisk backup prune --id {}`",
      key, format_job_id(id));
}

Result<> check_not_locked(const BackupHeader& header, uint64_t now_unix_seconds) {
  if (header.retain_until_unix_seconds > now_unix_seconds) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "backup={} is locked: retain_until_unix_seconds={}", format_job_id(header.id),
                      header.retain_until_unix_seconds);
  }
  return {};
}

Result<GarbageCount> count_garbage(const Lineage& lineage, uint64_t first_job_number,
                                   const std::vector<uint64_t>& removed_job_numbers) {
  return list_garbage(lineage, first_job_number, removed_job_numbers).map([](const auto& objects) {
    GarbageCount count;
    for (const LineageObject* object : objects) {
      const bool is_tombstone =
          object->name.kind == ObjectKind::kTombstone && !object->name.is_partial;
      ++(is_tombstone ? count.tombstone_count : count.object_count);
    }
    return count;
  });
}

Result<uint64_t> delete_unused_packs(ObjectStore& store, const JobId& job,
                                     const std::vector<uint64_t>& removed_job_numbers,
                                     const PruneOptions& options) {
  const Result<Lineage> lineage = Lineage::load_for_running_job(store, job);
  if (!lineage) {
    return tl::unexpected(lineage.error());
  }
  const auto garbage =
      check_listing(*lineage, job, options.expected)
          .and_then(
              [&] { return list_garbage(*lineage, options.first_job_number, removed_job_numbers); })
          .and_then([&](auto objects) {
            return options.confirm_removal().map([&] { return std::move(objects); });
          });
  if (!garbage) {
    return tl::unexpected(garbage.error());
  }
  PruneSummary summary;
  for (const LineageObject* object : *garbage) {
    if (object->name.kind != ObjectKind::kPack) {
      continue;
    }
    if (const Result<> deleted = delete_versions(store, *object, summary); !deleted) {
      return tl::unexpected(deleted.error());
    }
  }
  return summary.deleted_bytes;
}

Result<PruneSummary> prune_lineage(ObjectStore& store, const JobId& job,
                                   const std::vector<uint64_t>& removed_job_numbers,
                                   uint64_t now_unix_seconds, const PruneOptions& options) {
  Pruner pruner(store, job, options);
  return pruner.remove_backups(removed_job_numbers, now_unix_seconds)
      .and_then([&] { return pruner.mark_garbage(); })
      .and_then([&] { return pruner.delete_garbage(); });
}

}  // namespace steadydisk::repository
