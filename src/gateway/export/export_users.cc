#include "gateway/export/export_users.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// The reconnect-delay that docs/operations/qemu.md recommends.
constexpr Duration kReconnectionTimeout = 24h;
constexpr Duration kRefreshInterval = kClosedSocketLifetime / 4;

Instant get_connected_time(const proto::ExportUser& user) {
  return Instant(std::chrono::nanoseconds(user.connected_nanoseconds()));
}

void set_connected_time(proto::ExportUser& user, Instant time) {
  user.set_connected_nanoseconds(time.time_since_epoch() / 1ns);
}

bool has_same_host(const proto::ExportUser& awaited, const proto::ExportUser& user) {
  return awaited.token() == user.token() && awaited.is_remote() && user.is_remote() &&
         !awaited.is_replaced() && (awaited.host().empty() || awaited.host() == user.host());
}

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
  if (!client.socket_id.empty()) {
    user->set_socket_id(client.socket_id);
    set_connected_time(*user, get_time());
  }
  if (std::ranges::any_of(awaited_users_,
                          [&](const auto& awaited) { return has_same_host(awaited, *user); })) {
    candidates_.emplace(&*user, Candidate{client.socket_id.empty() ? Instant() : get_time()});
  }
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
            if (candidates_.contains(&*user)) {
              replace_reconnected_users();
              candidates_.erase(&*user);
            }
            connected_users_.erase(user);
            on_change();
          }};
}

void ExportUsers::record_first_mutation(const proto::ExportUser& user) {
  if (const auto candidate = candidates_.find(&user); candidate != candidates_.end()) {
    candidate->second.has_mutated = true;
    replace_reconnected_users();
  }
}

void ExportUsers::replace_reconnected_users() {
  if (std::erase_if(candidates_, [this](const auto& candidate) {
        return candidate.second.has_mutated && replace_user(*candidate.first);
      }) > 0) {
    on_change();
  }
}

bool ExportUsers::replace_user(const proto::ExportUser& user) {
  for (proto::ExportUser& awaited : awaited_users_) {
    if (has_same_host(awaited, user)) {
      detect_closed_socket(awaited);
    }
  }
  return replace_awaited_user(awaited_users_, user);
}

bool ExportUsers::replace_awaited_user(std::vector<proto::ExportUser>& awaited_users,
                                       const proto::ExportUser& user) const {
  // A client that reconnects does so with its close, or at one of its next attempts.
  const auto close_time = close_times_.find(user.token());
  const bool is_near_close =
      close_time != close_times_.end() &&
      std::chrono::abs(candidates_.at(&user).start_time - close_time->second) < kClientRetryTimeout;
  const auto replaced = std::ranges::find_if(awaited_users, [&](const proto::ExportUser& awaited) {
    // A user without a time has had no socket id, so its close cannot be found.
    return has_same_host(awaited, user) && awaited.socket_id().empty() &&
           (is_near_close || !awaited.has_connected_nanoseconds());
  });
  if (replaced == awaited_users.end()) {
    return false;
  }
  if (retry_deadlines_.contains(user.token())) {
    replaced->set_is_replaced(true);
  } else {
    awaited_users.erase(replaced);
  }
  return true;
}

// After kClosedSocketLifetime, a missing socket says nothing about its client.
void ExportUsers::detect_closed_socket(proto::ExportUser& awaited) {
  if (!awaited.socket_id().empty() &&
      get_time() < get_connected_time(awaited) + kClosedSocketLifetime &&
      !is_socket_open_at_peer(awaited.socket_id())) {
    awaited.clear_socket_id();
    start_retry_timeout(awaited);
    on_change();
  }
}

// A client connects as soon as it has closed its socket, and waits only after a failed attempt.
void ExportUsers::start_retry_timeout(const proto::ExportUser& awaited) {
  close_times_[awaited.token()] = get_time();
  if (std::ranges::none_of(candidates_, [&](const auto& candidate) {
        return has_same_host(awaited, *candidate.first);
      })) {
    retry_deadlines_[awaited.token()] = get_time() + kClientRetryTimeout;
  }
}

void ExportUsers::adopt_connections(absl::FunctionRef<void()> import_connections) {
  is_adopting_ = true;
  import_connections();
  is_adopting_ = false;
}

void ExportUsers::add_awaited_user(const proto::ExportUser& user, Instant now) {
  if (candidates_.contains(&user)) {
    replace_user(user);
    candidates_.erase(&user);
  }
  awaited_users_.push_back(user);
  reconnection_deadline_ = now + kReconnectionTimeout;
  on_change();
}

void ExportUsers::fill_state(proto::GatewayState& state) const {
  state.mutable_users()->Add(connected_users_.begin(), connected_users_.end());
  // A reader and the user that it would replace count once, because a successor's client replaces
  // only one.
  std::vector<proto::ExportUser> awaited_users = awaited_users_;
  for (const auto& [user, candidate] : candidates_) {
    replace_awaited_user(awaited_users, *user);
  }
  state.mutable_users()->Add(awaited_users.begin(), awaited_users.end());
}

void ExportUsers::load_state(const proto::GatewayState& state, bool is_present_boot, Instant now) {
  awaited_users_.assign(state.users().begin(), state.users().end());
  std::erase_if(awaited_users_, [&](const proto::ExportUser& user) {
    return !is_present_boot && !user.is_remote();
  });
  for (proto::ExportUser& user : awaited_users_) {
    if (!user.has_connected_nanoseconds()) {
      continue;
    }
    if (!is_present_boot) {
      set_connected_time(user, now - kClosedSocketLifetime);
    }
    // Before any client can connect, so that none passes for an immediate reconnection.
    user.socket_id().empty() ? start_retry_timeout(user) : detect_closed_socket(user);
  }
  reconnection_deadline_ = now + kReconnectionTimeout;
}

void ExportUsers::refresh_connected_times(Instant now) {
  if (now < refresh_time_ + kRefreshInterval) {
    return;
  }
  refresh_time_ = now;
  for (proto::ExportUser& user : connected_users_) {
    if (user.has_connected_nanoseconds()) {
      set_connected_time(user, now);
      on_change();
    }
  }
}

void ExportUsers::forget_absent_users(Instant now,
                                      const std::function<bool(uint32_t)>& is_process_running) {
  refresh_connected_times(now);
  std::erase_if(retry_deadlines_, [&](const auto& entry) { return now >= entry.second; });
  for (proto::ExportUser& awaited : awaited_users_) {
    detect_closed_socket(awaited);
  }
  replace_reconnected_users();
  const auto is_absent = [&](const proto::ExportUser& user) {
    if (user.is_replaced()) {
      return !retry_deadlines_.contains(user.token());
    }
    if (user.has_connected_nanoseconds()) {
      return now >= get_connected_time(user) + kClosedSocketLifetime + kReconnectionTimeout;
    }
    return user.process_id() == 0 ? now >= reconnection_deadline_
                                  : !is_process_running(user.process_id());
  };
  if (std::erase_if(awaited_users_, is_absent) > 0) {
    on_change();
  }
}

}  // namespace steadydisk
