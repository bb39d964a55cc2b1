#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// A change of a volume's attachment that has been accepted, and that its record does not show yet.
struct PendingChange {
  enum Kind : uint8_t { kAttach, kDetach, kMigration, kAbort };

  Kind kind = kAttach;
  std::string gateway_name;  // That would get a grant.
  uint64_t snapshot_id = 0;  // Zero for the volume itself.
  bool is_cancelled = false;

  Result<> check_not_cancelled(const std::string& export_name) const {
    constexpr std::array kNames{"attach", "detach", "migration", "abort of the migration"};
    if (is_cancelled) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a later request has cancelled the {} of {} '{}'", kNames[kind],
                        snapshot_id == 0 ? "volume" : "snapshot", export_name);
    }
    return {};
  }
};

// Those of one volume and its snapshots. A later request for the opposite cancels them, or they
// would undo it.
class PendingChanges {
 public:
  // The change is pending until the caller releases the result.
  std::shared_ptr<const PendingChange> add_change(PendingChange change) {
    std::erase_if(changes_, [](const auto& other) { return other.expired(); });
    const auto added = std::make_shared<PendingChange>(std::move(change));
    changes_.push_back(added);
    return added;
  }

  // A migration to `source_name` itself is bound to fail.
  bool has_migration_from(const std::string& source_name) const {
    return std::ranges::any_of(changes_, [&](const auto& reference) {
      const std::shared_ptr<PendingChange> change = reference.lock();
      return change && change->kind == PendingChange::kMigration &&
             change->gateway_name != source_name;
    });
  }

  void cancel_changes(PendingChange::Kind kind, uint64_t snapshot_id = 0) {
    cancel_selected([&](const PendingChange& change) {
      return change.kind == kind && change.snapshot_id == snapshot_id;
    });
  }
  void cancel_grants(const std::string& gateway_name) {
    cancel_selected(
        [&](const PendingChange& change) { return change.gateway_name == gateway_name; });
  }

 private:
  void cancel_selected(absl::FunctionRef<bool(const PendingChange&)> is_selected) {
    for (const std::weak_ptr<PendingChange>& reference : changes_) {
      if (const auto change = reference.lock(); change && is_selected(*change)) {
        change->is_cancelled = true;
      }
    }
  }

  std::vector<std::weak_ptr<PendingChange>> changes_;
};

}  // namespace steadydisk
