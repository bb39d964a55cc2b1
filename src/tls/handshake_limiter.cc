#include "tls/handshake_limiter.h"

#include <utility>

namespace steadydisk::tls {

void HandshakeLimiter::acquire_slot(const void* owner, Callback<> on_start) {
  waiting_.push_front({owner, std::move(on_start), Instant::max()});
  start_waiting_handshakes();
}

void HandshakeLimiter::release_slot(const void* owner) {
  const auto has_owner = [owner](const Handshake& handshake) { return handshake.owner == owner; };
  waiting_.remove_if(has_owner);
  if (running_.remove_if(has_owner) > 0) {
    start_waiting_handshakes();
  }
}

void HandshakeLimiter::start_waiting_handshakes() {
  const Instant now = loop_.get_time();
  running_.remove_if([now](const Handshake& handshake) { return handshake.slot_deadline <= now; });
  while (!waiting_.empty() && running_.size() < kSlotCount) {
    running_.splice(running_.end(), waiting_, waiting_.begin());
    running_.back().slot_deadline = now + kSlotTimeout;
    running_.back().on_start();
  }
  if (!waiting_.empty()) {
    timer_.start(running_.front().slot_deadline - now, [this] { start_waiting_handshakes(); });
  }
}

}  // namespace steadydisk::tls
