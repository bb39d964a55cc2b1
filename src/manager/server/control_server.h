#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>

#include "manager/server/request_auditor.h"
#include "manager/server/shard_connection.h"
#include "manager/state/cluster_model.h"
#include "wire/channel.h"

namespace steadydisk {

// The manager's listener and its connections. A connection gets NotLeader until there is an
// observer, and then KeepAlive, after which its peer may send. The observer gets only messages that
// their sender is permitted to send.
class ControlServer {
 public:
  class Observer {
   public:
    virtual void handle_message(ConnectionId id, const proto::ToManager& message) = 0;
    // Not called for close_connection(). It also ends the ids of the connection's other shards.
    virtual void handle_close(ConnectionId id) = 0;
    virtual bool is_snapshot_shared(const std::string& volume, const std::string& snapshot) = 0;
    // These two are as in RequestLedger.
    virtual bool is_answered(const PeerIdentity& /*caller*/,
                             const proto::AdminRequest& /*request*/) {
      return false;
    }
    virtual bool is_repeated_creation(const PeerIdentity& /*caller*/,
                                      const proto::AdminRequest& /*request*/) {
      return false;
    }

   protected:
    ~Observer() = default;
  };

  // `audit_log` may be null.
  ControlServer(Runtime runtime, AuditLog* audit_log)
      : runtime_(runtime), auditor_(audit_log), timer_(runtime.loop) {}

  Result<> listen_on(const std::string& address);
  // Rejects the connections of the former observer, so an observer sees whole connections only.
  void set_observer(Observer* observer);

  // These do nothing if the connection is closed. Here and below, `id` may be that of any shard.
  void send_frame(ConnectionId id, const ControlFrame& frame);
  void send_message(ConnectionId id, const proto::FromManager& message);
  void close_connection(ConnectionId id) { peers_.erase(get_process_connection_id(id)); }

  // Null if the connection is closed.
  const proto::SoftwareVersion* find_software(ConnectionId id) const;
  // The newest version that both ends support. kOldestVersion if the connection is closed.
  FormatVersion get_version(ConnectionId id) const;
  // Null if the connection is closed, or has no TLS.
  const PeerIdentity* find_identity(ConnectionId id) const;

  // These count nodes and gateways: those that have waited here for a leader since before
  // `threshold`, and those that have sent the observer a message after it.
  size_t count_waiting_daemons(Instant threshold) const;
  size_t count_served_daemons(Instant threshold) const;
  // The connected programs that are older than the previous release.
  size_t count_incompatible_peers() const;
  void add_client_certificates(proto::ClusterStatus& status) const;
  // Why the last change could not be audited. Empty if it could.
  const std::string& get_audit_error() const { return audit_error_; }
  // What a connection gets while there is no observer.
  void set_not_leader_message(proto::FromManager::NotLeader message) {
    not_leader_ = std::move(message);
  }

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    std::optional<Instant> rejection_time;
    const PeerIdentity* identity = nullptr;  // The channel owns it. Null without TLS.
    bool is_waiting = true;                  // For an observer.
    proto::SoftwareVersion software;
    // As announced, since a renewal keeps the session.
    int64_t certificate_expiry_unix_seconds = 0;
    Instant accept_time;
    Instant last_message_time = Instant::min();  // For the observer.
  };

  size_t count_daemons(absl::FunctionRef<bool(const Peer&)> is_selected) const;
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_message(ConnectionId id, const Message& message);
  void handle_shard_messages(ConnectionId id, const proto::ToManager::ShardMessages& batch);
  // Returns false after it has audited and answered a denial.
  bool authorize_message(ConnectionId id, const proto::ToManager& request);
  void handle_audit_result(ConnectionId id, const proto::ToManager& request,
                           const Result<>& result);
  void send_failure(ConnectionId id, const proto::ToManager& request, const Error& error);
  void drop_connection(ConnectionId id);
  void announce_role(Peer& peer);
  void send_keep_alives();

  Runtime runtime_;
  RequestAuditor auditor_;
  std::string audit_error_;
  Observer* observer_ = nullptr;
  std::unique_ptr<Listener> listener_;
  std::map<ConnectionId, Peer> peers_;
  proto::FromManager::NotLeader not_leader_;
  ConnectionId next_id_ = 1;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
