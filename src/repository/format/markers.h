#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/interval_set.h"
#include "base/result.h"
#include "repository/format/object_name.h"

// The objects that decide whether a manifest is visible. The decoders are safe on arbitrary input.
namespace steadydisk::repository {

inline constexpr uint64_t kMaxMarkerBytes = 4 << 20;

// The indexes of a prune's two tombstones. From its first number on, the cumulative one has every
// older job except the remaining backups.
inline constexpr uint32_t kRemovalTombstoneIndex = 0;
inline constexpr uint32_t kCumulativeTombstoneIndex = 1;

// A tombstone holds the numbers of a lineage's pruned jobs, which are all below its own.
std::string encode_tombstone(const ObjectName& name, const IntervalSet& pruned_jobs);
Result<IntervalSet> decode_tombstone(const ObjectName& name, std::string_view bytes);

// Makes the backups of a consistency group's snapshots visible together.
struct GroupCommit {
  std::string id;
  std::vector<JobId> members;  // At least one, and at most one for each lineage.

  STEADYDISK_FIELDS(id, members)
  bool operator==(const GroupCommit&) const = default;
  bool is_valid() const;
};

std::string encode_group_commit(const GroupCommit& commit);
Result<GroupCommit> decode_group_commit(const std::string& id, std::string_view bytes);

}  // namespace steadydisk::repository
