#include "client/node_link.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

// For a node that requests consider, but do not use.
constexpr Duration kUnusedSamplingInterval = 10 * kSamplingInterval;
constexpr Duration kConnectionTimeout = 2s;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

}  // namespace

NodeLink::NodeLink(NodePool& pool, NodeId node_id)
    : pool_(pool),
      estimate_(pool.estimator_.get_estimate(node_id)),
      dialer_(pool.runtime_, Hello{.cluster_id = pool.cluster_id_},
              {.on_message = [this](Message&& message) { handle_message(std::move(message)); },
               .on_close = [this](const Error&) { handle_close(); }},
              &pool.tickets_),
      silence_timer_(pool.runtime_.loop) {}

void NodeLink::set_down(bool is_down) {
  if (is_down && !is_suspect_) {
    is_suspicion_unannounced_ = true;
    schedule_silence_check(0ns);
  }
  set_suspect(is_down);
}

void NodeLink::set_suspect(bool is_suspect) {
  is_suspect_ = is_suspect;
  silence_suspicion_time_.reset();
  pool_.estimator_.set_reachable(get_node_id(), !is_suspect);
}

void NodeLink::remove_exchange() {
  STEADYDISK_CHECK(exchange_count_ > 0, "node_id={}", get_node_id());
  --exchange_count_;
}

NodeHealth NodeLink::poll_health() {
  const Instant now = pool_.get_time();
  // Requests avoid such a node, so only a ping shows its recovery.
  const bool is_stalled =
      is_suspect_ || (device_delay_ > kMinLateResponseDelay && !estimate_.is_slow() &&
                      now - device_delay_time_ > kFastSamplingInterval);
  const Duration interval = estimate_.is_slow() ? kSamplingInterval : kUnusedSamplingInterval;
  if (is_ping_due(now, is_stalled ? kFastSamplingInterval : interval)) {
    if (exchange_count_ == 0) {
      reset_if_silent();
    }
    send_ping();
  } else if (estimate_.is_inconclusive && !is_suspect_) {
    pool_.sample_inconclusive_node(*this, now);
  }
  const bool is_slow = estimate_.is_slow() || (now < pool_.slow_nodes_expiry_time_ &&
                                               pool_.slow_node_ids_.contains(get_node_id()));
  return {is_suspect_, is_slow, device_delay_, estimate_.round_trip, exchange_count_};
}

std::optional<Duration> NodeLink::poll_device_delay() {
  const Instant now = pool_.get_time();
  if (!is_suspect_ && now - device_delay_time_ < kSamplingInterval) {
    return device_delay_;
  }
  if (is_ping_due(now, kFastSamplingInterval)) {
    send_ping();
  }
  return std::nullopt;
}

bool NodeLink::is_ping_due(Instant now, Duration interval) const {
  return !last_ping_time_ || now - *last_ping_time_ > interval;
}

void NodeLink::send_ping() {
  last_ping_time_ = pool_.get_time();
  send_message(pool_.contention_.make_ping(
      static_cast<uint64_t>(last_ping_time_->time_since_epoch().count()), *last_ping_time_));
}

bool NodeLink::send_request(const Message& message) {
  if (is_ping_due(pool_.get_time(), kSamplingInterval)) {
    send_ping();
  }
  return send_message(message);
}

bool NodeLink::send_message(const Message& message) {
  if (dialer_.get_queued_bytes() > kMaxQueuedBytes || !dialer_.send(message)) {
    set_down(true);
    return false;
  }
  if (!is_reply_due_) {
    is_reply_due_ = true;
    silence_start_time_ = pool_.get_time();
  }
  if (!silence_timer_.is_pending() && (!is_suspect_ || exchange_count_ > 0)) {
    schedule_silence_check(get_ping_delay());
  }
  return true;
}

void NodeLink::handle_message(Message&& message) {
  pool_.last_message_time_ = silence_start_time_ = pool_.get_time();
  is_reply_due_ = false;
  if (std::exchange(probe_step_, 0) != 0) {
    schedule_silence_check(get_ping_delay());
  }
  if (const auto* commit_reply = std::get_if<CommitReply>(&message)) {
    record_device_delay(commit_reply->device_delay_us);
    pool_.dispatch_reply(get_node_id(), commit_reply->request_id, std::move(message));
  } else if (const auto* read_reply = std::get_if<ReadReply>(&message)) {
    record_device_delay(read_reply->device_delay_us);
    pool_.dispatch_reply(get_node_id(), read_reply->request_id, std::move(message));
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    pool_.dispatch_reply(get_node_id(), rejection->request_id, std::move(message));
  } else if (const auto* pong = std::get_if<Pong>(&message)) {
    handle_pong(*pong);
  }
}

void NodeLink::handle_pong(const Pong& pong) {
  record_device_delay(pong.device_delay_us);
  const Instant now = pool_.get_time();
  pool_.contention_.record_node_report(pong.sensitive_request_rate, now);
  const Instant send_time{Duration(static_cast<int64_t>(pong.token))};
  // The pings that queued up during one pause count as one sample.
  if (send_time > now || send_time < estimate_.sample_time) {
    return;
  }
  const Duration sample = now - send_time;
  const bool is_prompt = sample <= get_pong_timeout();
  // The first sample includes the connection's handshake.
  const bool is_estimate_high =
      !estimate_.sample_time || (estimate_.round_trip - sample > sample + 500us);
  pool_.estimator_.record_sample(get_node_id(), now, {sample, device_delay_});
  if (is_suspect_ && is_prompt) {
    if (silence_suspicion_time_ && now - *silence_suspicion_time_ < 2 * kSlowPeriod) {
      count_rare_path<"client.false_suspicion">();
      pool_.estimator_.record_false_timeout(get_node_id(), now);
    }
    set_suspect(false);
  }
  if (is_suspect_ || is_estimate_high) {
    send_ping();
  }
}

void NodeLink::handle_close() {
  set_suspect(true);
  is_reply_due_ = false;
  probe_step_ = 0;
  if (exchange_count_ > 0) {
    pool_.notify_exchanges(get_node_id(), true);
  }
}

void NodeLink::record_device_delay(uint32_t device_delay_us) {
  device_delay_ = std::chrono::microseconds(device_delay_us);
  device_delay_time_ = pool_.get_time();
}

void NodeLink::schedule_silence_check(Duration delay) {
  silence_timer_.start(delay, [this] { check_silence(); });
}

void NodeLink::check_silence() {
  if (std::exchange(is_suspicion_unannounced_, false) && is_suspect_ && exchange_count_ > 0) {
    pool_.notify_exchanges(get_node_id(), false);
  }
  if ((exchange_count_ == 0 && (is_suspect_ || !is_reply_due_)) || reset_if_silent()) {
    probe_step_ = 0;
    return;
  }
  const Instant now = pool_.get_time();
  const Duration step_duration = get_pong_timeout() / 3;
  if (is_suspect_) {
    probe_step_ = 0;
    schedule_silence_check(kSamplingInterval);
    poll_health();
  } else if (probe_step_ == 0) {
    const Duration remaining_delay = silence_start_time_ + get_ping_delay() - now;
    if (remaining_delay > Duration::zero()) {
      schedule_silence_check(remaining_delay);
      return;
    }
    probe_step_ = 1;
    probe_start_time_ = now;
    schedule_silence_check(step_duration);
    send_ping();
  } else if (probe_step_ == 1) {
    probe_step_ = 2;
    schedule_silence_check(2 * step_duration);
    if (pool_.last_message_time_ <= probe_start_time_) {
      pool_.ping_reference_node(*this);
    }
  } else if (pool_.last_message_time_ <= probe_start_time_) {
    count_rare_path<"client.all_nodes_silent">();
    // When the nodes are heard again, this one gets a whole new probe.
    schedule_silence_check(compute_backoff(step_duration, probe_step_++ - 2, kSamplingInterval));
    pool_.ping_reference_node(*this);
  } else if (probe_step_ > 3) {
    probe_step_ = 0;
    schedule_silence_check(Duration::zero());
  } else {
    count_rare_path<"client.silent_node">();
    probe_step_ = 0;
    set_suspect(true);
    silence_suspicion_time_ = now;
    schedule_silence_check(kFastSamplingInterval);
    pool_.notify_exchanges(get_node_id(), false);
  }
}

bool NodeLink::reset_if_silent() {
  // The last ping must have had time to return, in case the client itself was paused.
  const bool is_probed = is_suspect_ || probe_step_ > 3;
  // Under overload a reset discards the queued requests, and adds a handshake.
  if (!is_reply_due_ || !is_probed ||
      pool_.get_time() - silence_start_time_ < kConnectionTimeout + 8 * get_pong_timeout()) {
    return false;
  }
  count_rare_path<"client.connection_timeout">();
  dialer_.reset_connection();
  handle_close();
  return true;
}

Duration NodeLink::get_ping_delay() const {
  return pool_.options_.ping_delay + estimate_.round_trip / 2;
}

Duration NodeLink::get_pong_timeout() const {
  return pool_.estimator_.get_timeout(estimate_, pool_.get_time(),
                                      pool_.options_.ping_delay * 5 / 2);
}

}  // namespace steadydisk
