#pragma once

#include <deque>
#include <string>
#include <vector>

#include "control/control.pb.h"
#include "io/runtime.h"
#include "wire/channel.h"

namespace steadydisk {

// Keeps a connection to the leading manager. While it has none, it connects to every manager and
// waits for one to announce itself with KeepAlive, so that a failover needs no further connection.
// A connection ends when it is silent for a second. Handlers never run inside the constructor or
// send(), and must not destroy the link.
class ManagerLink {
 public:
  struct Handlers {
    // A connection to a leader has begun: send the registration or repeat the request. Messages
    // sent before may have been lost.
    Callback<> on_connect;
    // Everything except NotLeader, KeepAlive and the cluster version, which the link applies to
    // Runtime::versions.
    Callback<const proto::FromManager&> on_message;
  };

  ManagerLink(Runtime runtime, std::vector<std::string> addresses, Handlers handlers);
  ~ManagerLink();

  // Drops the message if there is no connection to a leader.
  void send(const proto::ToManager& message);

  // The newest version that this process and the leader support. Valid from on_connect on.
  FormatVersion get_version() const { return version_; }
  // True if no manager has announced itself since each was last tried.
  bool have_all_managers_failed() const;
  // The latest failure or NotLeader, with its address. Empty if there was none.
  const std::string& get_last_error() const { return last_error_; }
  // The etcd members with an alarm, as a connected standby reports them.
  std::vector<proto::EtcdMemberInfo> list_alarmed_etcd_members() const;
  // When a leading manager last sent anything, KeepAlive included. Instant::min() if none has.
  Instant get_last_leader_time() const { return last_leader_time_; }
  bool is_connected() const { return leader_ != nullptr; }

 private:
  struct Endpoint {
    Endpoint(EventLoop& loop, std::string endpoint_address)
        : address(std::move(endpoint_address)), timer(loop) {}

    std::string address;
    Timer timer;  // The silence timeout while there is a channel, otherwise the connect delay.
    std::unique_ptr<Channel> channel;
    uint32_t failure_count = 0;
    int64_t announced_certificate_expiry = 0;
    std::string last_error;
    proto::FromManager::NotLeader not_leader;  // The last one on `channel`.
  };

  void open_channel(Endpoint& endpoint);
  void send_greeting(Endpoint& endpoint);
  void handle_message(Endpoint& endpoint, const Message& message);
  void handle_leader_message(Endpoint& endpoint, const proto::FromManager& message);
  void select_leader(Endpoint& leader);
  void restart_silence_timer(Endpoint& endpoint, int extension_count = 0);
  void reopen_channel(Endpoint& endpoint, std::string_view reason);
  // Also extends the search to every endpoint.
  void record_error(Endpoint& endpoint, std::string_view reason);

  Runtime runtime_;
  Handlers handlers_;
  std::deque<Endpoint> endpoints_;
  Endpoint* leader_ = nullptr;  // If set, no other endpoint has a channel or a timer.
  FormatVersion version_ = kOldestVersion;
  std::string last_error_;
  Instant last_warning_time_ = runtime_.loop.get_time();
  Instant last_leader_time_ = Instant::min();
};

}  // namespace steadydisk
