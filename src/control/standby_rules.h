#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "control/jobs.pb.h"

// What the manager, the workers and the command agree on about standbys.
namespace steadydisk {

inline constexpr std::string_view kDemotionSnapshotPrefix = "demoted-";
// The cut_unix_seconds of a job at a demotion.
inline constexpr int64_t kUnorderedCutUnixSeconds = INT64_MAX;

inline bool is_demotion_snapshot(std::string_view name) {
  return name.starts_with(kDemotionSnapshotPrefix);
}

// True from a demotion until the cut is a snapshot of the source, whose epochs then order the cuts.
inline bool is_at_demotion(const proto::Standby& standby) {
  return !standby.members().empty() && !standby.members(0).snapshot().empty() &&
         standby.members(0).backup_id().empty();
}

// The cut has a name at each site.
inline bool has_cut_name(const proto::Standby& standby, const std::string& name) {
  return standby.source_snapshot() == name ||
         (!standby.members().empty() && standby.members(0).snapshot() == name);
}

}  // namespace steadydisk
