#pragma once

#include <list>

#include "io/event_loop.h"

namespace steadydisk::tls {

// Limits the outgoing handshakes in flight. The newest waiting handshake starts first, because its
// caller is the furthest from a timeout. See journal/ping-mesh.md.
class HandshakeLimiter {
 public:
  static constexpr size_t kSlotCount = 32;
  // A paused server never answers, so its handshake continues without a slot after this time.
  static constexpr Duration kSlotTimeout = 250ms;

  explicit HandshakeLimiter(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Calls `on_start`, possibly inside this call, once a slot is free. `owner` identifies the
  // handshake. `on_start` must not call the limiter.
  void acquire_slot(const void* owner, Callback<> on_start);
  // Frees the slot of `owner`, or ends its wait. Does nothing for any other owner.
  void release_slot(const void* owner);

 private:
  struct Handshake {
    const void* owner;
    Callback<> on_start;
    Instant slot_deadline;
  };

  void start_waiting_handshakes();

  EventLoop& loop_;
  Timer timer_;
  std::list<Handshake> running_;  // Ascending by slot_deadline.
  std::list<Handshake> waiting_;  // The newest first.
};

}  // namespace steadydisk::tls
