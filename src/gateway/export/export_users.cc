#include "gateway/export/export_users.h"

#include <utility>

namespace steadydisk {
namespace {

// The reconnect-delay that docs/operations/qemu.md recommends.
constexpr Duration kReconnectionTimeout = 24h;

}  // namespace

std::shared_ptr<void> ExportUsers::add_connection(const ExportUse& use, uint32_t process_id) {
  // The exit of an unknown process is invisible, so any client counts as its reconnection.
  std::erase_if(awaited_users_, [&](const proto::ExportUser& user) {
    return user.token() == use.token && (user.process_id() == process_id || user.process_id() == 0);
  });
  const auto user = connected_users_.emplace(connected_users_.end());
  user->set_token(use.token);
  user->set_volume_id(use.volume_id);
  user->set_snapshot_epoch(use.snapshot_epoch);
  user->set_process_id(process_id);
  on_change();
  return {nullptr, [this, user](void*) {
            connected_users_.erase(user);
            on_change();
          }};
}

void ExportUsers::fill_state(proto::GatewayState& state) const {
  state.mutable_users()->Add(connected_users_.begin(), connected_users_.end());
  state.mutable_users()->Add(awaited_users_.begin(), awaited_users_.end());
}

void ExportUsers::load_state(const proto::GatewayState& state, Instant now) {
  awaited_users_.assign(state.users().begin(), state.users().end());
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
