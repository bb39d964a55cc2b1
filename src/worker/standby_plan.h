#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/jobs.pb.h"
#include "repository/format/manifest.h"

// Decides what a standby imports next, without I/O.
namespace steadydisk::worker {

// The usable backups of one lineage that a member has not passed, by ascending job number.
using Candidates = std::vector<repository::BackupHeader>;

// `candidates` has an element for each member, and so has the result, which is one cut. It is empty
// unless a cut is newer than the standby's. A cut whose import is unfinished has precedence.
std::vector<repository::BackupHeader> select_next_cut(const proto::StandbyJob& job,
                                                      const std::vector<Candidates>& candidates);

struct ImportPlan {
  std::string snapshot;  // A local name that is unused, unless `is_imported`.
  bool is_imported = false;
  std::optional<proto::StandbyJob::LocalSnapshot> base;
  // The increments from `base` to the target, oldest first. Without any, every block is written.
  std::vector<uint64_t> job_numbers;
};

ImportPlan plan_import(const proto::StandbyJob::LocalVolume& volume, const Candidates& candidates,
                       const repository::BackupHeader& target);

}  // namespace steadydisk::worker
