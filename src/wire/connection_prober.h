#pragma once

#include <optional>

#include "wire/dialer.h"

namespace steadydisk {

// Bounds the rate at which the ConnectionProbers of one event loop open connections.
class HandshakeBudget {
 public:
  // A repeated attempt leaves half of the budget, so that dead peers delay no other peer's first.
  bool take_handshake(Instant now, bool is_repeated);

 private:
  Instant refill_time_ = Instant::min();  // When the budget is whole again.
};

// Gets a silent connection to answer, or replaces it. See journal/failure-detection.md.
//
// It pings the connection, which also makes TCP retransmit a lost tail. It then pings a standby
// connection, which has another port and so another path and TCP state. If only the standby
// answers, the two are swapped. The first long silence opens the standby, which then stays open
// for minutes, so that later ones cost no handshake.
class ConnectionProber {
 public:
  // They must not destroy the prober.
  struct Handlers {
    // Also receives late replies to requests that preceded a switch.
    Callback<Message&&> on_standby_message;
    Callback<> on_standby_close;
    // The owner's dialer now has the former standby. Its earlier messages may be lost or late.
    Callback<> on_switch;
  };

  // The arguments outlive the prober. The standby has the hello and introduction of `dialer`.
  ConnectionProber(EventLoop& loop, Dialer& dialer, HandshakeBudget& budget, Handlers handlers);

  // Whether `message` answers one of a prober's pings. Their tokens are no past time.
  static bool is_probe_reply(const Message& message);

  void send_probe() { send_ping(dialer_); }
  // Call when a reply is overdue. A live peer answers a ping within about 3 times `interval`, after
  // which the first step follows. Probing ends a second after the last call.
  void start_probing(Duration interval);
  // Call when the owner's connection has delivered a message, or has closed.
  void stop_probing() {
    if (silence_duration_ > 0ns) {
      end_silence();
    }
  }
  // Call when a request has been answered. Otherwise each switch doubles the delay of the next,
  // since a link that is merely slow could never finish a large request.
  void record_progress() { switch_count_ = 0; }
  // Also stops probing. It calls on_standby_close.
  void close_standby();

 private:
  void send_ping(Dialer& dialer);
  void end_silence();
  void schedule_step();
  void run_step();
  void probe_standby();
  void drop_standby();
  void handle_standby_message(Message&& message);
  void handle_standby_close();
  void switch_connections();

  Duration silence_duration_{};  // The sum of the steps' delays, which omits this process's pauses.
  uint32_t switch_count_ = 0;
  EventLoop& loop_;
  Dialer& dialer_;
  HandshakeBudget& budget_;
  Handlers handlers_;
  Dialer standby_;
  Timer timer_{loop_};
  Timer idle_timer_{loop_};
  Duration interval_{};
  Instant end_time_;
  size_t partial_frame_bytes_ = 0;  // Of `dialer_`, at the previous step.
  uint32_t ping_count_ = 0;
  uint32_t first_ping_index_ = 0;  // Of this silence.
  uint32_t dial_count_ = 0;        // Since a standby has last answered.
  bool is_switch_scheduled_ = false;
  std::optional<Instant> standby_silence_start_time_;  // Set while it owes a reply.
};

}  // namespace steadydisk
