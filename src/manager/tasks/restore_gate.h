#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "manager/state/cluster_state.h"
#include "manager/tasks/task_outcome.h"

namespace steadydisk {

// What a task is about to do with a volume.
enum class VolumeAction : uint8_t {
  kChange,  // Issues a snapshot epoch, a size, an import mark or a fence.
  kRevert,
  kDelete,  // Deletes the volume or one of its snapshots, or aborts its revert.
  kAcknowledgeClone,
  kExcludeLostGrants,  // The volume must have no migration, revert or import.
  kAttach,
  kMigrate,
};

// Delays an action until it is safe both on a catalog that was restored from a backup, and if a
// later restore loses it. It does not depend on the restore marker, which etcd's own tools do not
// write. Each task has its own gate.
class RestoreGate {
 public:
  explicit RestoreGate(ClusterState& state) : state_(state) {}

  // Call it in each poll until it succeeds, and act in that poll. It starts the commits that it
  // waits for. `gateway_name` receives the grant of kAttach or kMigrate.
  TaskOutcome check_volume_ready(VolumeState& volume, VolumeAction action, bool is_expired,
                                 const std::string& gateway_name = "");

 private:
  struct PendingGrant {
    uint64_t grant = 0;
    uint64_t revision = 0;
  };

  TaskOutcome wait_for_quorum_reports(const VolumeState& volume, bool is_expired) const;
  TaskOutcome wait_for_current_record(const VolumeState& volume, bool is_expired) const;
  TaskOutcome wait_for_lost_grant_fence(VolumeState& volume, bool is_expired) const;
  TaskOutcome wait_for_origin_commit(VolumeState& volume, bool is_expired);
  TaskOutcome wait_for_pending_grant_commit(VolumeState& volume, const std::string& gateway_name,
                                            bool is_expired);
  TaskOutcome prepare_attachment(VolumeState& volume, bool is_expired);

  ClusterState& state_;
  absl::btree_map<VolumeId, PendingGrant> pending_grants_;
  uint64_t origin_revision_ = 0;
};

}  // namespace steadydisk
