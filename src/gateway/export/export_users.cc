#include "gateway/export/export_users.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// The reconnect-delay that docs/operations/qemu.md recommends.
constexpr Duration kReconnectionTimeout = 24h;

}  // namespace

std::shared_ptr<const proto::ExportUser> ExportUsers::add_connection(const ExportUse& use,
                                                                     const ClientAddress& client) {
  const auto user = connected_users_.emplace(connected_users_.end());
  user->set_token(use.token);
  user->set_volume_id(use.volume_id);
  user->set_snapshot_epoch(use.snapshot_epoch);
  user->set_process_id(client.process_id);
  user->set_is_remote(!client.host.empty());
  user->set_host(client.host);
  const auto is_same_user = [&](const proto::ExportUser& awaited) {
    return awaited.token() == use.token && awaited.process_id() == client.process_id &&
           !awaited.is_remote() && !user->is_remote();
  };
  if (!is_adopting_) {
    // The exit of an unknown local process is invisible, so any client counts as its reconnection.
    std::erase_if(awaited_users_, [&](const proto::ExportUser& awaited) {
      return is_same_user(awaited) ||
             (awaited.token() == use.token && awaited.process_id() == 0 && !awaited.is_remote());
    });
  } else if (const auto saved = std::ranges::find_if(awaited_users_, is_same_user);
             saved != awaited_users_.end()) {
    awaited_users_.erase(saved);
  }
  on_change();
  return {&*user, [this, user](const proto::ExportUser*) {
            connected_users_.erase(user);
            on_change();
          }};
}

void ExportUsers::record_first_mutation(const proto::ExportUser& user) {
  const auto replaced = std::ranges::find_if(awaited_users_, [&](const proto::ExportUser& awaited) {
    return awaited.token() == user.token() && awaited.is_remote() && user.is_remote() &&
           (awaited.host().empty() || awaited.host() == user.host());
  });
  if (replaced != awaited_users_.end()) {
    awaited_users_.erase(replaced);
    on_change();
  }
}

void ExportUsers::adopt_connections(absl::FunctionRef<void()> import_connections) {
  is_adopting_ = true;
  import_connections();
  is_adopting_ = false;
}

void ExportUsers::add_awaited_user(const proto::ExportUser& user, Instant now) {
  awaited_users_.push_back(user);
  reconnection_deadline_ = now + kReconnectionTimeout;
  on_change();
}

void ExportUsers::fill_state(proto::GatewayState& state) const {
  state.mutable_users()->Add(connected_users_.begin(), connected_users_.end());
  state.mutable_users()->Add(awaited_users_.begin(), awaited_users_.end());
}

void ExportUsers::load_state(const proto::GatewayState& state, bool is_present_boot, Instant now) {
  awaited_users_.assign(state.users().begin(), state.users().end());
  std::erase_if(awaited_users_, [&](const proto::ExportUser& user) {
    return !is_present_boot && !user.is_remote();
  });
  reconnection_deadline_ = now + kReconnectionTimeout;
}

void ExportUsers::forget_absent_users(Instant now,
                                      const std::function<bool(uint32_t)>& is_process_running) {
  const auto is_absent = [&](const proto::ExportUser& user) {
    return user.process_id() == 0 ? now >= reconnection_deadline_
                                  : !is_process_running(user.process_id());
  };
  if (std::erase_if(awaited_users_, is_absent) > 0) {
    on_change();
  }
}

}  // namespace steadydisk
