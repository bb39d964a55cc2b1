#include "worker/standby_source.h"

#include <set>
#include <string>
#include <utility>

#include "control/job_description.h"
#include "repository/backup_reader.h"

namespace steadydisk::worker {
namespace {

using repository::Lineage;

Result<Candidates> read_headers(const Lineage& lineage, uint64_t applied_job_number) {
  Candidates candidates;
  Result<> newest_status;
  for (const repository::JobId& id : lineage.get_backup_ids()) {
    if (id.number <= applied_job_number) {
      continue;
    }
    const Result<repository::Manifest> manifest = repository::read_visible_manifest(lineage, id);
    if (manifest) {
      candidates.push_back(manifest->header);
      newest_status = {};
    } else if (manifest.error().code == ErrorCode::kCorruption) {
      newest_status = tl::unexpected(manifest.error());
    } else if (manifest.error().code != ErrorCode::kNotFound &&            // Pruned.
               manifest.error().code != ErrorCode::kFailedPrecondition) {  // Uncommitted.
      return tl::unexpected(manifest.error());
    }
  }
  return newest_status.map([&] { return std::move(candidates); });
}

// A cluster that has reused the name has several lineages, of which only the newest continues.
Result<Candidates> select_lineage(const std::vector<Lineage>& lineages,
                                  const proto::StandbyJob& job, const std::string& volume) {
  const std::string& source = job.standby().source_cluster();
  std::set<std::string> clusters;
  Candidates newest;
  for (const Lineage& lineage : lineages) {
    const std::string cluster = get_lineage_cluster(lineage.get_name());
    if (cluster == job.own_cluster() || (!source.empty() && cluster != source)) {
      continue;
    }
    Result<Candidates> candidates = read_headers(lineage, /*applied_job_number=*/0);
    if (!candidates) {
      return candidates;
    }
    if (candidates->empty() || candidates->back().snapshot.volume != volume) {
      continue;
    }
    clusters.insert(cluster);
    if (newest.empty() || candidates->back().snapshot.created_unix_seconds >=
                              newest.back().snapshot.created_unix_seconds) {
      newest = std::move(*candidates);
    }
  }
  if (clusters.size() > 1) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the clusters {} each have backups of '{}'; the standby needs --source-cluster",
        fmt::join(clusters, " and "), volume);
  }
  return newest;
}

}  // namespace

Result<Candidates> list_candidates(repository::ObjectStore& store, const proto::StandbyJob& job,
                                   const proto::Standby::Member& member) {
  if (member.backup_id().empty()) {
    return Lineage::load_lineages(store, make_lineage_prefix(member.volume()))
        .and_then(
            [&](const auto& lineages) { return select_lineage(lineages, job, member.volume()); });
  }
  const std::pair<std::string, uint64_t> applied = split_backup_id(member.backup_id());
  return Lineage::load_lineage(store, applied.first).and_then([&](const Lineage& lineage) {
    return read_headers(lineage, applied.second);
  });
}

}  // namespace steadydisk::worker
