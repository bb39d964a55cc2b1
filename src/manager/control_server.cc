#include "manager/control_server.h"

#include <utility>
#include <vector>

#include "control/control_frame.h"

namespace steadydisk {
namespace {

constexpr Duration kKeepAliveInterval = 250ms;
// A rejected peer normally closes first. Closing earlier would discard the unsent NotLeader.
constexpr Duration kRejectionLinger = 1s;
constexpr size_t kMaxQueuedBytes = size_t{128} << 20;

}  // namespace

Result<> ControlServer::listen_on(const std::string& address) {
  return runtime_.network
      .listen(address, [this](auto connection) { accept_connection(std::move(connection)); })
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

void ControlServer::set_observer(Observer* observer) {
  observer_ = observer;
  for (const auto& [id, peer] : peers_) {
    reject_connection(id);
  }
}

void ControlServer::send_message(ConnectionId id, const proto::FromManager& message) {
  const auto peer = peers_.find(id);
  if (peer != peers_.end() && !peer->second.rejection_time) {
    peer->second.channel->send(make_control_frame(message));
  }
}

void ControlServer::accept_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = next_id_++;
  peers_[id].channel = std::make_unique<Channel>(
      std::move(connection),
      Channel::Handlers{
          .on_message = [this, id](Message&& message) { handle_message(id, message); },
          .on_close = [this, id](const Error&) { drop_connection(id); }});
  if (observer_ == nullptr) {
    reject_connection(id);
  }
  if (!timer_.is_pending()) {
    timer_.start(kKeepAliveInterval, [this] { send_keep_alives(); });
  }
}

void ControlServer::handle_message(ConnectionId id, const Message& message) {
  if (peers_.at(id).rejection_time) {
    return;
  }
  if (const auto request = parse_control_frame<proto::ToManager>(message)) {
    observer_->handle_message(id, *request);
  } else {
    drop_connection(id);
  }
}

void ControlServer::drop_connection(ConnectionId id) {
  const bool is_observed = !peers_.at(id).rejection_time;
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
    } else {
      send_message(id, message);
    }
  }
  for (const ConnectionId id : expired_ids) {
    drop_connection(id);
  }
  if (!peers_.empty()) {
    timer_.start(kKeepAliveInterval, [this] { send_keep_alives(); });
  }
}

}  // namespace steadydisk
