#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"

// The keys of a repository:
//   lineages/LINEAGE/JOB_NUMBER-INDEX.{pack,manifest,tombstone}
//   groups/GROUP_COMMIT_ID
//   confirmations/GROUP_COMMIT_ID
namespace steadydisk::repository {

inline constexpr std::string_view kLineagePrefix = "lineages/";
inline constexpr std::string_view kGroupCommitPrefix = "groups/";
inline constexpr std::string_view kConfirmationPrefix = "confirmations/";

// A lineage or a group commit id has 1 to 64 characters from [a-z0-9_-].
bool is_valid_identifier(std::string_view identifier);

// One attempt of a backup or a prune. The lineage's owner assigns ascending numbers from 1, and
// never reuses one, not even for a retry. A backup has the id of the job that wrote it.
struct JobId {
  std::string lineage;
  uint64_t number = 0;

  STEADYDISK_FIELDS(lineage, number)
  bool operator==(const JobId&) const = default;
  bool is_valid() const { return is_valid_identifier(lineage) && number != 0; }
};

// "LINEAGE/NUMBER"
std::string format_job_id(const JobId& id);

enum class ObjectKind : uint8_t { kManifest, kPack, kTombstone };

struct ObjectName {
  JobId job;
  ObjectKind kind = ObjectKind::kManifest;
  uint32_t index = 0;       // Zero for a manifest.
  bool is_partial = false;  // The remains of an interrupted write to a directory.

  bool operator==(const ObjectName&) const = default;
};

std::string format_object_key(const ObjectName& name);
// None for a key that format_object_key() does not produce.
std::optional<ObjectName> parse_object_key(std::string_view key);
std::string format_group_commit_key(std::string_view commit_id);

}  // namespace steadydisk::repository
