#include "worker/shared_damage.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "repository/lineage.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

bool references_pack(const repository::Manifest& manifest, const std::set<std::string>& keys) {
  return std::ranges::any_of(manifest.layers, [&](const repository::Layer& layer) {
    return std::ranges::any_of(layer, [&](const repository::PackReference& pack) {
      return keys.contains(pack.get_key(manifest.header.id.lineage));
    });
  });
}

Result<> report_lineage(Attempt& attempt, const repository::Lineage& lineage,
                        const std::string& messages) {
  std::set<std::string> corrupt_keys;
  for (const auto& [key, object] : lineage.get_objects()) {
    if (absl::StrContains(messages, key)) {
      corrupt_keys.insert(key);
    }
  }
  Result<> result;
  for (const repository::JobId& id : lineage.get_backup_ids()) {
    const std::string formatted_id = repository::format_job_id(id);
    if (std::ranges::count(attempt.result.damaged_backup_ids(), formatted_id) > 0) {
      continue;
    }
    const Result<repository::Manifest> manifest = lineage.read_manifest(id.number);
    if (!manifest) {
      result = tl::unexpected(manifest.error());
    } else if (references_pack(*manifest, corrupt_keys)) {
      attempt.result.add_damaged_backup_ids(formatted_id);
    }
  }
  return result;
}

}  // namespace

bool is_pack_unreadable(const Attempt& attempt, const Error& error) {
  return error.code == ErrorCode::kUnavailable && attempt.suspects_unreadable_object() &&
         !repository::is_omission_error(error) &&
         error.message.find(repository::kLineagePrefix) != std::string::npos &&
         check_marker(attempt.store).has_value();
}

void report_shared_damage(Attempt& attempt, const std::map<std::string, std::string>& messages) {
  for (const auto& [name, lineage_messages] : messages) {
    const auto lineage = repository::Lineage::load_lineage(attempt.store, name);
    const Result<> result = lineage ? report_lineage(attempt, *lineage, lineage_messages)
                                    : tl::unexpected(lineage.error());
    if (!result) {
      attempt.add_warning(fmt::format("other backups of lineage={} may share the damage: {}", name,
                                      result.error().message));
    }
  }
}

}  // namespace steadydisk::worker
