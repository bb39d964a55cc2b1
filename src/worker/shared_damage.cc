#include "worker/shared_damage.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>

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

// True for throttling and a proxy's errors, which say nothing about an object. MinIO also uses
// status 503 for an object that it cannot reconstruct, with the code SlowDownRead.
bool is_overload_error(const Error& error) {
  const auto contains = [&](const char* text) { return absl::StrContains(error.message, text); };
  return contains("status=429") || contains("status=502") || contains("status=504") ||
         contains("Operation too slow") ||
         (contains("status=503") && !contains("code='SlowDownRead'"));
}

// Returns the key of the pack whose read has failed with `error`. It is empty after other errors,
// throttling or an outage.
std::string find_unreadable_pack(repository::ObjectStore& store, const Error& error) {
  constexpr std::string_view kPackSuffix = ".pack";
  const size_t key_offset = error.message.rfind(repository::kLineagePrefix);
  const size_t suffix_offset = error.message.find(kPackSuffix, key_offset);
  if (error.code != ErrorCode::kUnavailable || suffix_offset == std::string::npos ||
      repository::is_omission_error(error) || is_overload_error(error) || !check_marker(store)) {
    return "";
  }
  return error.message.substr(key_offset, suffix_offset + kPackSuffix.size() - key_offset);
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

void record_standby_poll(Attempt& attempt, const Result<>& status) {
  const proto::Job& job = attempt.get_job();
  if (!job.has_standby() || attempt.pack_failures == nullptr) {
    return;
  }
  const std::string key = status ? "" : find_unreadable_pack(attempt.store, status.error());
  const std::optional<repository::ObjectName> name = repository::parse_object_key(key);
  if (attempt.pack_failures->record_poll(job.standby().standby().name(), key,
                                         attempt.start_unix_seconds) &&
      name) {
    report_shared_damage(attempt, {{name->job.lineage, key}});
  }
}

}  // namespace steadydisk::worker
