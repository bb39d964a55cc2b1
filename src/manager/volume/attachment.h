#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "base/result.h"
#include "catalog/catalog.pb.h"
#include "manager/volume/volume_edit.h"

// The state machine of a volume's attachment in the manager. It has no effects:
// ClusterState::apply_edit() performs them.
//
//                                        +------ CommitFence ------ kHandingOver
//                                        v                               ^ FinishMigration
//       kDetached ----- Attach ----> kAttached -- StartMigration --> kMigrating
//        |     ^                      |     ^                            |
//  StartFence  CommitFence   StartRenewal   CommitFence                  | AbortMigration
//        v     |                      v     |                            |
//       kFencing                     kRenewing <-------------------------+
//
// From the four states with a gateway, Detach leads to kFencing, and DetachMissing to kDetached.
// A CommitFence with a `next_grant` leads to kFencing or kRenewing.
//
// Each step also maintains the outcome of the attachment's latest migration:
//
//   PENDING ---> STARTED ---> ABORTING ---> ABORTED
//      |            |            |  +-----> ABORTED_LATE  the source reports another writer
//      v            v            v
//   CANCELLED   HANDED_OVER   UNKNOWN       the source is detached before it has reported
//
// A final outcome remains as `previous_outcome` until the next migration starts.
namespace steadydisk {

enum class AttachmentState : uint8_t {
  kDetached,
  kFencing,  // No gateway has the volume, and the manager fences its groups.
  kAttached,
  kRenewing,     // The gateway fences the groups with a higher grant, and keeps its clients.
  kMigrating,    // The destination holds the next grant, and takes over at its first write.
  kHandingOver,  // The destination has the volume, and the manager fences the source.
};

namespace attachment_event {

struct Attach {
  std::string gateway_name;
};
struct Detach {
  uint64_t min_grant = 0;  // Of the fence.
};
// No group remains that could commit a fence.
struct DetachMissing {};
struct StartFence {
  uint64_t min_grant = 0;
};
// Once it has committed, no earlier assignment can serve, not even from a state file. It aborts a
// migration.
struct StartRenewal {
  uint64_t min_grant = 0;
};
// Fences a gateway that may hold a grant which the record lacks.
struct ExcludeGateway {
  std::string gateway_name;
};
// The gateway keeps one snapshot clock for each consistency_group_id. Its renewal merges or splits
// the clocks for good.
struct ChangeSnapshotClock {
  std::string consistency_group;  // Empty to leave the present one.
  uint64_t consistency_group_id = 0;
};
// Every group has the pending fence or renewal.
struct CommitFence {
  uint64_t next_grant = 0;       // Nonzero to continue with another fence or renewal.
  uint64_t displaced_grant = 0;  // From GatewayHeartbeat.displaced_grants.
};
struct RequestMigration {
  uint64_t migration_id = 0;
  std::string gateway_name;
};
struct CancelMigration {
  bool is_abort = false;  // The cause is `migrate --abort`.
};
struct StartMigration {};
// Outside kMigrating, it aborts a migration that a catalog restore may have lost.
struct AbortMigration {
  bool is_released = false;  // The destination has not written, and refuses new clients.
};
struct FinishMigration {};
// The gateway has found the fence of another writer, as after a late abort. The token changes.
struct RecordHandover {
  uint64_t handover_grant = 0;
};

}  // namespace attachment_event

using AttachmentEvent =
    std::variant<attachment_event::Attach, attachment_event::Detach,
                 attachment_event::DetachMissing, attachment_event::StartFence,
                 attachment_event::StartRenewal, attachment_event::ExcludeGateway,
                 attachment_event::ChangeSnapshotClock, attachment_event::CommitFence,
                 attachment_event::RequestMigration, attachment_event::CancelMigration,
                 attachment_event::StartMigration, attachment_event::AbortMigration,
                 attachment_event::FinishMigration, attachment_event::RecordHandover>;

AttachmentState get_attachment_state(const proto::VolumeRecord& record);

// Fails with kFailedPrecondition if the state of `record` has no transition for `event`.
Result<VolumeEdit> step_attachment(const proto::VolumeRecord& record, const AttachmentEvent& event);

// True while some group may lack the manager's fence, or the gateway's renewal.
inline bool has_pending_fence(const proto::VolumeRecord& record) {
  return record.is_fence_pending() || record.is_renewal_pending();
}
// The grant of a migration's destination, also of one that a catalog restore has lost.
inline uint64_t get_standby_grant(const proto::VolumeRecord& record) { return record.grant() + 1; }
inline bool has_migration_outcome(const proto::VolumeRecord& record,
                                  proto::MigrationRecord::Outcome outcome) {
  return record.has_migration() && record.migration().outcome() == outcome;
}
// The outcome that answers an abort. A migration that has not started does not hide the previous
// one, which the abort's caller may mean.
proto::MigrationRecord::Outcome get_outcome_for_abort(const proto::MigrationRecord& migration);

// Zero for a detached volume. It changes whenever another gateway gets a grant, and never repeats.
uint64_t compute_attachment_id(const proto::VolumeRecord& record);

}  // namespace steadydisk
