#include "manager/server/control_server.h"

#include <utility>
#include <vector>

#include "access/manager_policy.h"
#include "base/rare_path.h"
#include "control/control_frame.h"
#include "manager/server/leader_context.h"

namespace steadydisk {
namespace {

constexpr Duration kKeepAliveInterval = 250ms;
// A rejected peer normally closes first. Closing earlier would discard the unsent NotLeader.
constexpr Duration kRejectionLinger = 1s;
// Without a leader, prompt rejections would make a fleet reconnect tens of thousands of times a
// second, to the managers that are trying to take over. Beyond this rate a connection gets no
// answer until there is a leader, and its peer gives up after a second.
constexpr int kMaxRejectionsPerInterval = 64;
constexpr size_t kMaxDeferredMessages = 4;
constexpr size_t kMaxQueuedBytes = size_t{128} << 20;

}  // namespace

Result<> ControlServer::listen_on(const std::string& address) {
  return runtime_.network
      .listen(address, [this](auto connection) { accept_connection(std::move(connection)); })
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

void ControlServer::set_observer(Observer* observer) {
  observer_ = observer;
  auditor_.discard_requests();
  for (const auto& [id, peer] : peers_) {
    if (!peer.is_deferred) {
      reject_connection(id);
    }
  }
  release_deferred_connections();
}

void ControlServer::release_deferred_connections() {
  std::vector<ConnectionId> ids;
  for (const auto& [id, peer] : peers_) {
    if (peer.is_deferred) {
      ids.push_back(id);
    }
  }
  for (const ConnectionId id : ids) {
    if (observer_ == nullptr) {
      reject_connection(id);
      continue;
    }
    peers_.at(id).is_deferred = false;
    for (const Message& message : std::exchange(peers_.at(id).deferred_messages, {})) {
      if (peers_.contains(id)) {
        handle_message(id, message);
      }
    }
  }
}

void ControlServer::send_message(ConnectionId id, const proto::FromManager& message) {
  if (message.has_admin_reply()) {
    auditor_.record_reply(message.admin_reply());
  }
  const auto peer = peers_.find(id);
  if (peer != peers_.end() && !peer->second.rejection_time) {
    peer->second.channel->send(make_control_frame(message));
  }
}

void ControlServer::accept_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = next_id_++;
  peers_[id].identity = connection->get_peer_identity();
  peers_[id].channel = std::make_unique<Channel>(
      std::move(connection),
      Channel::Handlers{
          .on_message = [this, id](Message&& message) { handle_message(id, message); },
          .on_close = [this, id](const Error&) { drop_connection(id); }});
  if (observer_ == nullptr && ++rejection_count_ > kMaxRejectionsPerInterval) {
    peers_[id].is_deferred = true;
  } else if (observer_ == nullptr) {
    reject_connection(id);
  }
  if (!timer_.is_pending()) {
    timer_.start(kKeepAliveInterval, [this] { send_keep_alives(); });
  }
}

void ControlServer::handle_message(ConnectionId id, const Message& message) {
  Peer& peer = peers_.at(id);
  if (peer.rejection_time) {
    return;
  }
  if (peer.is_deferred) {
    peer.deferred_messages.push_back(message);
    if (peer.deferred_messages.size() > kMaxDeferredMessages) {
      reject_connection(id);
    }
    return;
  }
  const auto request = parse_control_frame<proto::ToManager>(message);
  if (!request) {
    drop_connection(id);
    return;
  }
  const Result<> permission =
      peer.identity != nullptr ? authorize_control_message(*peer.identity, *request) : Result<>();
  if (!permission) {
    count_rare_path<"manager.permission_denied">();
    auditor_.record_denial(*peer.identity, *request, permission.error());
    send_failure(id, *request, permission.error());
    peer.rejection_time = runtime_.loop.get_time();
    observer_->handle_close(id);
  } else if (auditor_.needs_record(*request)) {
    auditor_.record_request(peer.identity, *request,
                            lifetime_.bind([this, id, request = *request](const Result<>& result) {
                              handle_audit_result(id, request, result);
                            }));
  } else {
    observer_->handle_message(id, *request);
  }
}

void ControlServer::handle_audit_result(ConnectionId id, const proto::ToManager& request,
                                        const Result<>& result) {
  if (const auto peer = peers_.find(id); peer == peers_.end() || peer->second.rejection_time) {
    auditor_.discard_request(request.admin_request().request_id());
  } else if (result) {
    observer_->handle_message(id, request);
  } else {
    send_failure(
        id, request,
        {result.error().code, "the request was not run, because the manager cannot audit it: " +
                                  result.error().message});
  }
}

void ControlServer::send_failure(ConnectionId id, const proto::ToManager& request,
                                 const Error& error) {
  proto::FromManager message;
  if (request.has_admin_request()) {
    message.mutable_admin_reply()->set_request_id(request.admin_request().request_id());
    *message.mutable_admin_reply()->mutable_failure() = make_failure(error);
  } else {
    *message.mutable_registration_failure() = make_failure(error);
  }
  send_message(id, message);
}

void ControlServer::drop_connection(ConnectionId id) {
  const bool is_observed = !peers_.at(id).rejection_time && !peers_.at(id).is_deferred;
  peers_.erase(id);
  if (is_observed) {
    observer_->handle_close(id);
  }
}

void ControlServer::reject_connection(ConnectionId id) {
  proto::FromManager message;
  message.mutable_not_leader();
  send_message(id, message);
  Peer& peer = peers_.at(id);
  peer.is_deferred = false;
  peer.deferred_messages.clear();
  peer.rejection_time = peer.rejection_time.value_or(runtime_.loop.get_time());
}

void ControlServer::send_keep_alives() {
  proto::FromManager message;
  message.mutable_keep_alive();
  std::vector<ConnectionId> expired_ids;
  for (const auto& [id, peer] : peers_) {
    if (peer.rejection_time ? runtime_.loop.get_time() - *peer.rejection_time > kRejectionLinger
                            : peer.channel->get_queued_bytes() > kMaxQueuedBytes) {
      expired_ids.push_back(id);
    } else if (!peer.is_deferred) {
      send_message(id, message);
    }
  }
  for (const ConnectionId id : expired_ids) {
    drop_connection(id);
  }
  rejection_count_ = 0;
  if (!peers_.empty()) {
    timer_.start(kKeepAliveInterval, [this] { send_keep_alives(); });
  }
}

}  // namespace steadydisk
