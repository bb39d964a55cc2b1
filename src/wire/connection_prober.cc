#include "wire/connection_prober.h"

#include "base/backoff.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kHandshakeInterval = 25ms;
constexpr int kMaxHandshakeBurst = 16;

constexpr uint64_t kFirstProbeToken = uint64_t{1} << 62;
constexpr Duration kProbingDuration = 1s;
constexpr Duration kMaxStepDelay = 500ms;
// In intervals. The owner's takeover has then ended, and does not compete with the handshake.
constexpr int kDialIntervalCount = 6;
// Of a connection that has never answered. Its handshake may wait behind hundreds of others.
constexpr Duration kMinHandshakeTimeout = 250ms;
// Above most pauses of a peer, and well below TCP's retransmission timeout of 200 ms.
constexpr Duration kMinStandbyTimeout = 60ms;
constexpr Duration kStandbyIdleTimeout = 10min;
constexpr Duration kMaxBackoff = 4s;

}  // namespace

bool HandshakeBudget::take_handshake(Instant now, bool is_repeated) {
  const Instant refill_time = std::max(refill_time_, now) + kHandshakeInterval;
  if (refill_time - now > kMaxHandshakeBurst * kHandshakeInterval / (is_repeated ? 2 : 1)) {
    count_rare_path<"wire.handshake_limited">();
    return false;
  }
  refill_time_ = refill_time;
  return true;
}

ConnectionProber::ConnectionProber(EventLoop& loop, Dialer& dialer, HandshakeBudget& budget,
                                   Handlers handlers)
    : loop_(loop),
      dialer_(dialer),
      budget_(budget),
      handlers_(std::move(handlers)),
      standby_(dialer, {[this](Message&& message) { handle_standby_message(std::move(message)); },
                        [this](const Error&) { handle_standby_close(); }}) {}

bool ConnectionProber::is_probe_reply(const Message& message) {
  const auto* pong = std::get_if<Pong>(&message);
  return pong != nullptr && pong->token >> 32 == kFirstProbeToken >> 32;
}

void ConnectionProber::send_ping(Dialer& dialer) {
  dialer.send(Ping{.token = kFirstProbeToken + ping_count_++});
}

void ConnectionProber::start_probing(Duration interval) {
  interval_ = interval;
  end_time_ = loop_.get_time() + kProbingDuration + 2 * kDialIntervalCount * interval;
  if (!timer_.is_pending()) {
    first_ping_index_ = ping_count_;
    partial_frame_bytes_ = dialer_.get_partial_frame_bytes();
    schedule_step();
  }
}

void ConnectionProber::end_silence() {
  silence_duration_ = 0ns;
  is_switch_scheduled_ = false;
  timer_.cancel();
}

void ConnectionProber::close_standby() {
  end_silence();
  idle_timer_.cancel();
  drop_standby();
}

void ConnectionProber::drop_standby() {
  standby_.reset_connection();
  dial_count_ = 0;
  handle_standby_close();
}

void ConnectionProber::schedule_step() {
  const Duration delay = std::max(interval_, std::min(silence_duration_ / 2, kMaxStepDelay));
  silence_duration_ += delay;
  timer_.start(delay, [this] { run_step(); });
}

void ConnectionProber::run_step() {
  const bool is_switch_due = std::exchange(is_switch_scheduled_, false);
  const size_t partial_frame_bytes = dialer_.get_partial_frame_bytes();
  if (!dialer_.is_open() || loop_.get_time() > end_time_) {
    return;
  }
  if (std::exchange(partial_frame_bytes_, partial_frame_bytes) != partial_frame_bytes) {
    silence_duration_ = 0ns;  // A large frame is arriving.
  } else if (is_switch_due && standby_.is_open()) {
    switch_connections();
    return;
  } else {
    send_ping(dialer_);
    probe_standby();
  }
  schedule_step();
}

void ConnectionProber::probe_standby() {
  const Instant now = loop_.get_time();
  const Duration dial_delay = std::max(kDialIntervalCount * interval_,
                                       dialer_.has_received_message() ? 0ns : kMinHandshakeTimeout);
  const Duration standby_timeout = compute_backoff(std::max(kMinStandbyTimeout, 4 * dial_delay),
                                                   std::max(dial_count_, 1U) - 1, kMaxBackoff);
  const bool needs_dial = standby_silence_start_time_
                              ? now - *standby_silence_start_time_ >= standby_timeout
                              : !standby_.is_open() && silence_duration_ >= dial_delay;
  if (needs_dial && budget_.take_handshake(now, /*is_repeated=*/dial_count_ > 0)) {
    count_rare_path<"wire.standby_dialed">();
    standby_.reset_connection();
    handlers_.on_standby_close();
    standby_.set_address(dialer_.get_address());
    standby_.open_connection();
    standby_silence_start_time_ = now;
    ++dial_count_;
  }
  if (standby_.is_open()) {
    send_ping(standby_);
    idle_timer_.start(kStandbyIdleTimeout, [this] { drop_standby(); });
    standby_silence_start_time_ = standby_silence_start_time_.value_or(now);
  }
}

// A peer that resumes after a pause answers on both connections, so the switch waits for that.
void ConnectionProber::handle_standby_message(Message&& message) {
  standby_silence_start_time_.reset();
  dial_count_ = 0;
  if (!is_probe_reply(message)) {
    handlers_.on_standby_message(std::move(message));
    return;
  }
  const auto ping_index = static_cast<uint32_t>(std::get<Pong>(message).token);
  if (timer_.is_pending() && ping_index - first_ping_index_ < ping_count_ - first_ping_index_ &&
      !std::exchange(is_switch_scheduled_, true)) {
    timer_.start(compute_backoff(interval_ / 2, switch_count_, kProbingDuration),
                 [this] { run_step(); });
  }
}

// A refused attempt keeps its time, so that the next one waits for the timeout.
void ConnectionProber::handle_standby_close() {
  if (dial_count_ == 0) {
    standby_silence_start_time_.reset();
  }
  handlers_.on_standby_close();
}

void ConnectionProber::switch_connections() {
  count_rare_path<"wire.connection_switched">();
  dialer_.swap_connection(standby_);
  standby_silence_start_time_ = loop_.get_time() - silence_duration_;
  ++switch_count_;
  end_silence();
  // The owner repeats what is queued, and a dead connection would hold that memory.
  const bool has_backlog = standby_.get_queued_bytes() > 0;
  handlers_.on_switch();
  if (has_backlog) {
    drop_standby();
  }
}

}  // namespace steadydisk
