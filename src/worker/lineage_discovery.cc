#include "worker/lineage_discovery.h"

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/job_description.h"
#include "repository/lineage.h"

namespace steadydisk::worker {
namespace {

// Only a manifest has the volume's name.
Result<> report_lineage(Attempt& attempt, const repository::Lineage& lineage) {
  Result<> status;
  for (const repository::JobId& id : lineage.get_backup_ids()) {
    status = lineage.read_manifest(id.number).map([&](const repository::Manifest& manifest) {
      proto::BackupInfo& info = *attempt.result.mutable_page()->add_backups();
      info.set_id(repository::format_job_id(id));
      info.set_volume(manifest.header.snapshot.volume);
    });
    if (status) {
      break;
    }
  }
  if (status ||
      (status.error().code == ErrorCode::kUnavailable && !attempt.suspects_unreadable_object())) {
    return status;
  }
  attempt.add_warning(fmt::format("skipped lineage={}, which has no readable manifest: {}",
                                  lineage.get_name(), status.error().message));
  return {};
}

}  // namespace

Result<> report_unknown_lineages(Attempt& attempt) {
  const proto::JobAssignment& assignment = attempt.assignment;
  const std::set<uint64_t> known_hashes(assignment.known_lineage_hashes().begin(),
                                        assignment.known_lineage_hashes().end());
  const auto is_unknown_manifest = [&](const repository::ObjectInfo& object) {
    const std::optional<repository::ObjectName> name = repository::parse_object_key(object.id.key);
    return name && name->kind == repository::ObjectKind::kManifest &&
           is_cluster_lineage(name->job.lineage, assignment.cluster_id()) &&
           !known_hashes.contains(hash_lineage_name(name->job.lineage));
  };
  for (uint32_t shard = 0; assignment.cluster_id() != 0 && shard < kShardCount; ++shard) {
    const auto objects = attempt.report_progress(shard, kShardCount, 0, 1).and_then([&] {
      return attempt.store.list_objects(std::string(repository::kLineagePrefix) +
                                        make_id_prefix({}, shard));
    });
    if (!objects) {
      return tl::unexpected(objects.error());
    }
    std::set<std::string> names;
    for (const repository::ObjectInfo& object : *objects) {
      if (is_unknown_manifest(object)) {
        names.insert(repository::parse_object_key(object.id.key)->job.lineage);
      }
    }
    for (const std::string& name : names) {
      Result<> reported =
          repository::Lineage::load_lineage(attempt.store, name).and_then([&](const auto& lineage) {
            return report_lineage(attempt, lineage);
          });
      if (!reported || attempt.result.page().backups_size() == kMaxReportedLineageCount) {
        return reported;
      }
    }
  }
  return {};
}

}  // namespace steadydisk::worker
