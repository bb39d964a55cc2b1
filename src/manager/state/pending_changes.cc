#include "manager/state/pending_changes.h"

#include <algorithm>
#include <array>
#include <utility>

namespace steadydisk {

Result<> PendingChange::check_not_cancelled(const std::string& export_name) const {
  constexpr std::array kNames{"attach",    "detach",
                              "migration", "abort of the migration",
                              "revert",    "change of the consistency group"};
  if (is_cancelled) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a later request has cancelled the {} of {} '{}'", kNames[kind],
                      snapshot_id == 0 ? "volume" : "snapshot", export_name);
  }
  return {};
}

bool PendingChange::is_suspended() const {
  return std::ranges::any_of(suspending_detaches, [](const auto& reference) {
    const std::shared_ptr<const PendingChange> detach = reference.lock();
    return detach && !detach->is_cancelled;
  });
}

std::shared_ptr<const PendingChange> PendingChanges::add_change(PendingChange change) {
  std::erase_if(changes_, [](const auto& other) { return other.expired(); });
  const auto added = std::make_shared<PendingChange>(std::move(change));
  changes_.push_back(added);
  return added;
}

std::shared_ptr<const PendingChange> PendingChanges::replace_change(
    PendingChange::Kind kind, const std::string& target_name) {
  visit_changes([&](const auto& change) {
    change->is_cancelled |= change->kind == kind && change->target_name != target_name;
  });
  return add_change({.kind = kind, .target_name = target_name});
}

std::string PendingChanges::find_revert_target() const {
  std::string name;
  visit_changes([&](const auto& change) {
    if (change->kind == PendingChange::kRevert && !change->is_cancelled) {
      name = change->target_name;
    }
  });
  return name;
}

bool PendingChanges::has_migration_to(const std::string& gateway_name) const {
  bool is_found = false;
  visit_changes([&](const auto& change) {
    is_found |= change->kind == PendingChange::kMigration && !change->is_cancelled &&
                change->gateway_name == gateway_name;
  });
  return is_found;
}

void PendingChanges::cancel_changes(PendingChange::Kind kind, uint64_t snapshot_id) {
  visit_changes([&](const auto& change) {
    change->is_cancelled |= change->kind == kind && change->snapshot_id == snapshot_id;
  });
}

void PendingChanges::cancel_grants(const std::string& gateway_name) {
  visit_changes(
      [&](const auto& change) { change->is_cancelled |= change->gateway_name == gateway_name; });
}

void PendingChanges::suspend_attaches(uint64_t snapshot_id) {
  std::shared_ptr<PendingChange> detach;
  visit_changes([&](const auto& change) {
    if (change->kind == PendingChange::kDetach && change->snapshot_id == snapshot_id) {
      detach = change;
    }
  });
  visit_changes([&](const auto& change) {
    if (detach && change->kind == PendingChange::kAttach && change->snapshot_id == snapshot_id) {
      change->suspending_detaches.push_back(detach);
      detach->has_suspended_attach = true;
    }
  });
}

void PendingChanges::cancel_suspended_attaches(const PendingChange& detach) {
  visit_changes([&](const auto& change) {
    for (const std::weak_ptr<const PendingChange>& reference : change->suspending_detaches) {
      change->is_cancelled |= reference.lock().get() == &detach;
    }
  });
}

void PendingChanges::visit_changes(
    absl::FunctionRef<void(const std::shared_ptr<PendingChange>&)> visit) const {
  for (const std::weak_ptr<PendingChange>& reference : changes_) {
    if (const std::shared_ptr<PendingChange> change = reference.lock()) {
      visit(change);
    }
  }
}

}  // namespace steadydisk
