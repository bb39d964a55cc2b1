#include "manager/server/control_server.h"

#include <set>
#include <utility>
#include <vector>

#include "access/manager_policy.h"
#include "base/rare_path.h"
#include "base/shard_limits.h"
#include "control/control_frame.h"
#include "manager/server/leader_context.h"

namespace steadydisk {
namespace {

constexpr Duration kKeepAliveInterval = 250ms;
// A rejected peer normally closes first. Closing earlier would discard the unsent NotLeader.
constexpr Duration kRejectionLinger = 1s;
constexpr size_t kMaxQueuedBytes = size_t{128} << 20;

// Concatenated protobuf messages are parsed as their merge.
ControlFrame add_shard_index(const ControlFrame& frame, uint32_t shard_index) {
  proto::FromManager suffix;
  suffix.set_shard_index(shard_index);
  const Buffer bytes = Buffer::allocate(frame.bytes.size() + suffix.ByteSizeLong());
  std::byte* const end = std::ranges::copy(frame.bytes.get_bytes(), bytes.data()).out;
  suffix.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(end));
  return {bytes};
}

}  // namespace

Result<> ControlServer::listen_on(const std::string& address) {
  return runtime_.network
      .listen(address, [this](auto connection) { accept_connection(std::move(connection)); })
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

void ControlServer::set_observer(Observer* observer) {
  observer_ = observer;
  auditor_.discard_requests();
  for (auto& [id, peer] : peers_) {
    if (!peer.is_waiting && !peer.rejection_time) {
      peer.rejection_time = runtime_.loop.get_time();
    }
    announce_role(peer);
  }
}

void ControlServer::announce_role(Peer& peer) {
  if (observer_ != nullptr && !peer.rejection_time) {
    peer.is_waiting = false;
    peer.channel->send(make_keep_alive_frame(runtime_.versions));
    return;
  }
  proto::FromManager message;
  *message.mutable_not_leader() = not_leader_;
  peer.channel->send(make_control_frame(message));
}

void ControlServer::send_message(ConnectionId id, const proto::FromManager& message) {
  if (message.has_admin_reply()) {
    auditor_.record_reply(message.admin_reply());
  }
  send_frame(id, make_control_frame(message));
}

void ControlServer::send_frame(ConnectionId id, const ControlFrame& frame) {
  const auto peer = peers_.find(get_process_connection_id(id));
  if (peer != peers_.end() && !peer->second.rejection_time) {
    const uint32_t shard_index = get_shard_index(id);
    peer->second.channel->send(shard_index == 0 ? frame : add_shard_index(frame, shard_index));
  }
}

const proto::SoftwareVersion* ControlServer::find_software(ConnectionId id) const {
  const auto peer = peers_.find(get_process_connection_id(id));
  return peer != peers_.end() ? &peer->second.software : nullptr;
}

FormatVersion ControlServer::get_version(ConnectionId id) const {
  const proto::SoftwareVersion* software = find_software(id);
  return software != nullptr ? negotiate_version(runtime_.versions, *software) : kOldestVersion;
}

const PeerIdentity* ControlServer::find_identity(ConnectionId id) const {
  const auto peer = peers_.find(get_process_connection_id(id));
  return peer != peers_.end() ? peer->second.identity : nullptr;
}

size_t ControlServer::count_waiting_daemons(Instant threshold) const {
  return count_daemons(
      [&](const Peer& peer) { return peer.is_waiting && peer.accept_time < threshold; });
}

size_t ControlServer::count_served_daemons(Instant threshold) const {
  return count_daemons([&](const Peer& peer) { return peer.last_message_time >= threshold; });
}

// A credential counts once, so that no client can outweigh the daemons with many connections.
size_t ControlServer::count_daemons(absl::FunctionRef<bool(const Peer&)> is_selected) const {
  size_t anonymous_count = 0;
  std::set<std::pair<PeerRole, std::string_view>> identities;
  for (const auto& [id, peer] : peers_) {
    if (peer.rejection_time || !is_selected(peer)) {
      continue;
    }
    if (peer.identity == nullptr) {
      ++anonymous_count;
    } else if (peer.identity->role == PeerRole::kNode ||
               peer.identity->role == PeerRole::kGateway) {
      identities.emplace(peer.identity->role, peer.identity->name);
    }
  }
  return anonymous_count + identities.size();
}

size_t ControlServer::count_incompatible_peers() const {
  return std::ranges::count_if(peers_, [](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.last_message_time != Instant::min() && !is_compatible_release(peer.software);
  });
}

void ControlServer::add_client_certificates(proto::ClusterStatus& status) const {
  std::map<std::pair<PeerRole, std::string_view>, int64_t> expiry_times;
  for (const auto& [id, peer] : peers_) {
    if (const int64_t expiry = peer.certificate_expiry_unix_seconds;
        peer.identity != nullptr && !peer.rejection_time && expiry != 0 &&
        (peer.identity->role == PeerRole::kWorker || peer.identity->role == PeerRole::kApi)) {
      int64_t& first_expiry =
          expiry_times.try_emplace({peer.identity->role, peer.identity->name}, expiry)
              .first->second;
      first_expiry = std::min(first_expiry, expiry);
    }
  }
  for (const auto& [identity, expiry] : expiry_times) {
    proto::ClientCertificate& certificate = *status.add_client_certificates();
    certificate.set_role(std::string(get_role_name(identity.first)));
    certificate.set_name(std::string(identity.second));
    certificate.set_certificate_expiry_unix_seconds(expiry);
  }
}

void ControlServer::accept_connection(std::unique_ptr<Connection> connection) {
  const ConnectionId id = next_id_++;
  peers_[id].identity = connection->get_peer_identity();
  peers_[id].software = describe_first_release();
  peers_[id].accept_time = runtime_.loop.get_time();
  peers_[id].channel = std::make_unique<Channel>(
      std::move(connection),
      Channel::Handlers{
          .on_message = [this, id](Message&& message) { handle_message(id, message); },
          .on_close = [this, id](const Error&) { drop_connection(id); }});
  announce_role(peers_[id]);
  if (!timer_.is_pending()) {
    timer_.start(kKeepAliveInterval, [this] { send_keep_alives(); });
  }
}

void ControlServer::handle_message(ConnectionId id, const Message& message) {
  Peer& peer = peers_.at(id);
  if (peer.rejection_time) {
    return;
  }
  const auto request = parse_control_frame<proto::ToManager>(message);
  if (request && request->body_case() == proto::ToManager::BODY_NOT_SET) {
    peer.software = get_announced_software(*request);
    peer.certificate_expiry_unix_seconds = request->certificate_expiry_unix_seconds();
    return;  // ManagerLink opens each connection with it.
  }
  if (!request || peer.is_waiting) {
    drop_connection(id);
    return;
  }
  peer.last_message_time = runtime_.loop.get_time();
  if (request->has_shard_messages()) {
    handle_shard_messages(id, request->shard_messages());
    return;
  }
  if (!authorize_message(id, *request)) {
    return;
  }
  if (auditor_.needs_record(*request)) {
    const PeerIdentity caller = peer.identity != nullptr
                                    ? identify_caller(*peer.identity, request->admin_request())
                                    : PeerIdentity();
    auditor_.record_request(peer.identity != nullptr ? &caller : nullptr, *request,
                            lifetime_.bind([this, id, request = *request](const Result<>& result) {
                              handle_audit_result(id, request, result);
                            }));
  } else {
    observer_->handle_message(id, *request);
  }
}

void ControlServer::handle_shard_messages(ConnectionId id,
                                          const proto::ToManager::ShardMessages& batch) {
  for (const proto::ToManager& message : batch.messages()) {
    // The observer may have closed the connection, or been replaced.
    if (const auto peer = peers_.find(id); peer == peers_.end() || peer->second.rejection_time) {
      return;
    }
    if (message.shard_index() >= kMaxShardCount ||
        !(message.has_node_heartbeat() || message.has_node_inventory())) {
      drop_connection(id);
    } else if (authorize_message(id, message)) {
      observer_->handle_message(get_shard_connection_id(id, message.shard_index()), message);
    }
  }
}

bool ControlServer::authorize_message(ConnectionId id, const proto::ToManager& request) {
  Peer& peer = peers_.at(id);
  if (peer.identity == nullptr) {
    return true;
  }
  const PeerIdentity caller = identify_caller(*peer.identity, request.admin_request());
  // A repetition keeps the permission of its first attempt, since it clones nothing more.
  const auto is_shared = [&](const std::string& volume, const std::string& snapshot) {
    return observer_->is_snapshot_shared(volume, snapshot) ||
           observer_->is_repeated_creation(caller, request.admin_request());
  };
  const Result<> permission = authorize_control_message(caller, request, is_shared);
  if (!permission) {
    count_rare_path<"manager.permission_denied">();
    auditor_.record_denial(caller, request, permission.error());
    send_failure(id, request, permission.error());
    if (peer.identity->role != PeerRole::kApi) {  // Its connection also serves other callers.
      peer.rejection_time = runtime_.loop.get_time();
      observer_->handle_close(id);
    }
  }
  return permission.has_value();
}

void ControlServer::handle_audit_result(ConnectionId id, const proto::ToManager& request,
                                        const Result<>& result) {
  audit_error_ = result ? "" : result.error().message;
  const proto::AdminRequest& admin_request = request.admin_request();
  const auto peer = peers_.find(id);
  if (peer == peers_.end() || peer->second.rejection_time) {
    auditor_.discard_request(admin_request.request_id());
    return;
  }
  // The permission depends on the catalog, so it must hold in the step that plans the request.
  if (!authorize_message(id, request)) {
    return;
  }
  const PeerIdentity* identity = peer->second.identity;
  if (result ||
      observer_->is_answered(identity != nullptr ? identify_caller(*identity, admin_request)
                                                 : PeerIdentity{PeerRole::kAdmin},
                             admin_request)) {
    observer_->handle_message(id, request);
  } else if (!admin_request.retry_key().empty() || admin_request.issue_clock().is_resent() ||
             admin_request.has_access_snapshots() || admin_request.has_change_import()) {
    // Any other code would be final, although another attempt of the request can take effect. It
    // would also end a running export or import, whose renewals repeat its first request.
    send_failure(
        id, request,
        {ErrorCode::kUnavailable,
         "this attempt was not run, because the manager cannot audit it: " + audit_error_});
  } else {
    send_failure(id, request,
                 {result.error().code,
                  "the request was not run, because the manager cannot audit it: " + audit_error_});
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
  const bool is_observed = !peers_.at(id).rejection_time && !peers_.at(id).is_waiting;
  peers_.erase(id);
  if (is_observed) {
    observer_->handle_close(id);
  }
}

void ControlServer::send_keep_alives() {
  std::vector<ConnectionId> expired_ids;
  for (auto& [id, peer] : peers_) {
    if (peer.rejection_time ? runtime_.loop.get_time() - *peer.rejection_time > kRejectionLinger
                            : peer.channel->get_queued_bytes() > kMaxQueuedBytes) {
      expired_ids.push_back(id);
    } else if (!peer.rejection_time) {
      announce_role(peer);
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
