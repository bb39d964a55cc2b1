#pragma once

#include <string>
#include <vector>

#include "control/control.pb.h"
#include "io/runtime.h"
#include "wire/channel.h"

namespace steadydisk {

// Keeps a connection to the leading manager. It moves to the next address when a connection fails,
// when a manager answers NotLeader, and when it hears nothing for a second. Handlers never run
// inside the constructor or send(), and must not destroy the link.
class ManagerLink {
 public:
  struct Handlers {
    // A new connection has begun: send the registration or repeat the request. Messages sent
    // before may have been lost.
    Callback<> on_connect;
    // Everything except NotLeader and KeepAlive.
    Callback<const proto::FromManager&> on_message;
  };

  ManagerLink(Runtime runtime, std::vector<std::string> addresses, Handlers handlers);
  ~ManagerLink();

  // Drops the message if there is no connection.
  void send(const proto::ToManager& message);

  // Why the latest connection ended, with its address. Empty if none has.
  const std::string& get_last_error() const { return last_error_; }
  // When a leading manager last sent anything, KeepAlive included. Instant::min() if none has.
  Instant get_last_leader_time() const { return last_leader_time_; }

 private:
  void open_channel();
  void handle_message(const Message& message);
  void restart_silence_timer();
  void advance_address(std::string_view reason);
  void warn_if_leaderless();

  Runtime runtime_;
  std::vector<std::string> addresses_;
  Handlers handlers_;
  size_t address_index_ = 0;
  std::string last_error_;
  std::string round_errors_;  // Of each address in the current round.
  Instant last_warning_time_ = runtime_.loop.get_time();
  Instant last_leader_time_ = Instant::min();
  Timer timer_;  // The silence timeout while there is a channel, otherwise the connect delay.
  std::unique_ptr<Channel> channel_;
};

}  // namespace steadydisk
