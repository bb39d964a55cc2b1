#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// A request to change a volume's attachment, contents or consistency group, which has been accepted
// and has no effect yet.
struct PendingChange {
  enum Kind : uint8_t { kAttach, kDetach, kMigration, kAbort, kRevert, kRegroup };

  Kind kind = kAttach;
  std::string gateway_name;  // Of the gateway that receives the grant.
  uint64_t snapshot_id = 0;  // Zero for the volume itself.
  std::string target_name;   // The snapshot of a kRevert, or the group of a kRegroup.
  bool is_cancelled = false;
  bool has_suspended_attach = false;
  // The later unforced detaches for whose outcome this attach waits.
  std::vector<std::weak_ptr<const PendingChange>> suspending_detaches;

  Result<> check_not_cancelled(const std::string& export_name) const;
  bool is_suspended() const;
};

// The pending changes of one volume and its snapshots. A later request for the opposite cancels
// them, or they would undo it.
class PendingChanges {
 public:
  // The change is pending until the caller releases the result.
  std::shared_ptr<const PendingChange> add_change(PendingChange change);

  // Also cancels the changes of this kind that have another target.
  std::shared_ptr<const PendingChange> replace_change(PendingChange::Kind kind,
                                                      const std::string& target_name);

  // The name of its snapshot, or empty if no revert is pending.
  std::string find_revert_target() const;
  bool has_migration_to(const std::string& gateway_name) const;

  void cancel_changes(PendingChange::Kind kind, uint64_t snapshot_id = 0);
  void cancel_grants(const std::string& gateway_name);

  // An unforced detach can still be refused. So the earlier attaches wait for the latest detach,
  // which calls cancel_suspended_attaches() once it is certain to succeed.
  void suspend_attaches(uint64_t snapshot_id);
  void cancel_suspended_attaches(const PendingChange& detach);

 private:
  // In the order of their addition.
  void visit_changes(absl::FunctionRef<void(const std::shared_ptr<PendingChange>&)> visit) const;

  std::vector<std::weak_ptr<PendingChange>> changes_;
};

}  // namespace steadydisk
