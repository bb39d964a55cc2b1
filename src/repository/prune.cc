#include "repository/prune.h"

#include <absl/container/flat_hash_set.h>

#include "repository/format/markers.h"
#include "repository/lineage.h"

namespace steadydisk::repository {
namespace {

class Pruner {
 public:
  Pruner(ObjectStore& store, const JobId& job) : store_(store), job_(job) {}

  // This tombstone also fences the older jobs that are still running.
  Result<> remove_backups(const std::vector<uint64_t>& job_numbers, uint64_t now_unix_seconds) {
    const Result<Lineage> lineage = Lineage::load_for_new_job(store_, job_);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    IntervalSet removed_jobs;
    for (const uint64_t number : job_numbers) {
      const std::string id = format_job_id({job_.lineage, number});
      // A corrupt manifest must be removable, and a repeated prune must succeed.
      const Result<Manifest> manifest = lineage->read_manifest(number);
      if (!manifest && manifest.error().code != ErrorCode::kCorruption &&
          !lineage->get_pruned_jobs().contains(number)) {
        return tl::unexpected(manifest.error());
      }
      if (manifest && manifest->header.retain_until_unix_seconds > now_unix_seconds) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "backup={} is locked: retain_until_unix_seconds={}", id,
                          manifest->header.retain_until_unix_seconds);
      }
      removed_jobs.insert({number, number + 1});
    }
    return write_tombstone(kRemovalIndex, removed_jobs);
  }

  // The second tombstone covers every older job except the remaining backups. So it hides the late
  // manifest of an abandoned attempt, and replaces all older tombstones.
  Result<> mark_garbage() {
    const Result<Lineage> lineage = Lineage::load_for_running_job(store_, job_);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    pruned_jobs_ = {{0, job_.number}};
    for (const JobId& id : lineage->get_backup_ids()) {
      const Result<Manifest> manifest = lineage->read_manifest(id.number);
      if (!manifest) {
        return make_error(manifest.error().code,
                          "cannot determine the packs of the remaining backup={}: {}",
                          format_job_id(id), manifest.error().message);
      }
      pruned_jobs_.erase({id.number, id.number + 1});
      for (const Layer& layer : manifest->layers) {
        for (const PackReference& pack : layer) {
          needed_packs_.emplace(pack.job_number, pack.pack_index);
        }
      }
    }
    return write_tombstone(kCumulativeIndex, pruned_jobs_);
  }

  Result<PruneSummary> delete_garbage() {
    // A listing is not atomic, so that of mark_garbage() may have missed newer jobs. If this one
    // misses them too, a newer prune has deleted tombstones, and among the first this job's.
    const Result<Lineage> lineage = Lineage::load_for_running_job(store_, job_);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    const std::string key = format_object_key({job_, ObjectKind::kTombstone, kRemovalIndex});
    if (!lineage->get_objects().contains(key)) {
      return make_error(ErrorCode::kFenced, "job={} is superseded: {} has been deleted",
                        format_job_id(job_), key);
    }
    // Manifests come first, so that none lacks packs if the tombstones are lost.
    for (const auto kind : {ObjectKind::kManifest, ObjectKind::kPack, ObjectKind::kTombstone}) {
      for (const auto& [object_key, object] : lineage->get_objects()) {
        if (object.name.kind != kind || !is_garbage(object.name)) {
          continue;
        }
        if (const Result<> result = delete_versions(object); !result) {
          return tl::unexpected(result.error());
        }
      }
    }
    return summary_;
  }

 private:
  static constexpr uint32_t kRemovalIndex = 0;
  static constexpr uint32_t kCumulativeIndex = 1;

  Result<> write_tombstone(uint32_t index, const IntervalSet& jobs) {
    const ObjectName name{job_, ObjectKind::kTombstone, index};
    return store_.put_object(format_object_key(name), encode_tombstone(name, jobs), 0);
  }

  bool is_garbage(const ObjectName& name) const {
    if (name.is_partial) {
      return name.job.number < job_.number;
    }
    return pruned_jobs_.contains(name.job.number) &&
           (name.kind != ObjectKind::kPack ||
            !needed_packs_.contains({name.job.number, name.index}));
  }

  Result<> delete_versions(const LineageObject& object) {
    for (const ObjectInfo& version : object.versions) {
      Result<> result = store_.delete_object(version.id);
      if (result) {
        ++summary_.deleted_object_count;
        summary_.deleted_bytes += version.size_bytes;
      } else if (result.error().code != ErrorCode::kPermissionDenied) {
        return result;
      } else if (summary_.refused_object_count++ == 0) {
        summary_.first_refusal = result.error().message;
      }
    }
    return {};
  }

  ObjectStore& store_;
  const JobId& job_;
  IntervalSet pruned_jobs_;
  absl::flat_hash_set<std::pair<uint64_t, uint32_t>> needed_packs_;
  PruneSummary summary_;
};

}  // namespace

Result<PruneSummary> prune_lineage(ObjectStore& store, const JobId& job,
                                   const std::vector<uint64_t>& removed_job_numbers,
                                   uint64_t now_unix_seconds) {
  Pruner pruner(store, job);
  return pruner.remove_backups(removed_job_numbers, now_unix_seconds)
      .and_then([&] { return pruner.mark_garbage(); })
      .and_then([&] { return pruner.delete_garbage(); });
}

}  // namespace steadydisk::repository
