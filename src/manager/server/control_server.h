#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "manager/server/request_auditor.h"
#include "manager/state/cluster_model.h"
#include "wire/channel.h"

namespace steadydisk {

// The manager's listener and its connections. Without an observer it answers NotLeader. The
// observer gets only messages that their sender is permitted to send.
class ControlServer {
 public:
  class Observer {
   public:
    virtual void handle_message(ConnectionId id, const proto::ToManager& message) = 0;
    // Not called for close_connection().
    virtual void handle_close(ConnectionId id) = 0;

   protected:
    ~Observer() = default;
  };

  // `audit_log` may be null.
  ControlServer(Runtime runtime, AuditLog* audit_log)
      : runtime_(runtime), auditor_(audit_log), timer_(runtime.loop) {}

  Result<> listen_on(const std::string& address);
  // Every connection that is not deferred gets NotLeader, so an observer sees whole connections
  // only.
  void set_observer(Observer* observer);
  // Answers the connections that a standby has left waiting. Call it when a leader has appeared.
  void release_deferred_connections();

  // Both do nothing if the connection is closed.
  void send_message(ConnectionId id, const proto::FromManager& message);
  void close_connection(ConnectionId id) { peers_.erase(id); }

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    std::optional<Instant> rejection_time;
    const PeerIdentity* identity = nullptr;  // The channel owns it. Null without TLS.
    bool is_deferred = false;
    std::vector<Message> deferred_messages;
  };

  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_message(ConnectionId id, const Message& message);
  void handle_audit_result(ConnectionId id, const proto::ToManager& request,
                           const Result<>& result);
  void send_failure(ConnectionId id, const proto::ToManager& request, const Error& error);
  void drop_connection(ConnectionId id);
  void reject_connection(ConnectionId id);
  void send_keep_alives();

  Runtime runtime_;
  RequestAuditor auditor_;
  Observer* observer_ = nullptr;
  std::unique_ptr<Listener> listener_;
  std::map<ConnectionId, Peer> peers_;
  int rejection_count_ = 0;  // Since the last keep-alive.
  ConnectionId next_id_ = 1;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
