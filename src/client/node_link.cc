#include "client/node_link.h"

#include <algorithm>

#include "base/rare_path.h"
#include "client/backoff.h"

namespace steadydisk {
namespace {

constexpr Duration kUnmeasuredRoundTrip = 20ms;
constexpr Duration kSamplingInterval = 100ms;
// How often a node that requests avoid, because it is suspect or its device is slow, is pinged.
constexpr Duration kAvoidedPingInterval = 10ms;
constexpr Duration kSlowDeviceDelay = 1ms;
constexpr Duration kMaxProbeInterval = 100ms;
// A node that answers within this time of becoming suspect was only delayed.
constexpr Duration kFalseSuspicionWindow = 200ms;
constexpr Duration kMaxOverloadTimeout = 500ms;
constexpr Duration kConnectionTimeout = 2s;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

}  // namespace

NodeLink::NodeLink(NodePool& pool, NodeId node_id)
    : pool_(pool),
      node_id_(node_id),
      dialer_(pool.runtime_, Hello{.cluster_id = pool.cluster_id_},
              {.on_message = [this](Message&& message) { handle_message(std::move(message)); },
               .on_close = [this](const Error&) { handle_close(); }},
              &pool.tickets_),
      silence_deadline_(pool.deadlines_, [this] { check_silence(); }),
      round_trip_(kUnmeasuredRoundTrip) {}

void NodeLink::set_down(bool is_down) {
  if (is_down && !is_suspect_) {
    is_suspicion_unannounced_ = true;
    silence_deadline_.start(Duration::zero());
  }
  is_suspect_ = is_down;
  silence_suspicion_time_.reset();
}

NodeHealth NodeLink::poll_health() {
  const Instant now = pool_.get_time();
  const bool is_outdated = is_suspect_ || (device_delay_ > kSlowDeviceDelay &&
                                           now - device_delay_time_ > kAvoidedPingInterval);
  if (!last_ping_time_ || (is_outdated && now - *last_ping_time_ > kAvoidedPingInterval)) {
    if (exchange_count_ == 0) {
      reset_if_silent();
    }
    send_ping();
  }
  return {is_suspect_, device_delay_, round_trip_, exchange_count_, delay_window_.get_minimum()};
}

std::optional<Duration> NodeLink::poll_maximum_delay() {
  const Instant now = pool_.get_time();
  if (!is_suspect_ && now - device_delay_time_ < DelayWindow::kPeriod) {
    return delay_window_.get_maximum();
  }
  if (!last_ping_time_ || now - *last_ping_time_ > kAvoidedPingInterval) {
    send_ping();
  }
  return std::nullopt;
}

void NodeLink::send_ping() {
  last_ping_time_ = pool_.get_time();
  send_message(
      Ping{.token = static_cast<uint64_t>(last_ping_time_->time_since_epoch().count()),
           .has_sensitive_requests = pool_.contention_.has_sensitive_requests(*last_ping_time_)});
}

bool NodeLink::send_request(const Message& message) {
  if (!last_ping_time_ || pool_.get_time() - *last_ping_time_ > kSamplingInterval) {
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
  if (!silence_deadline_.is_pending() && (!is_suspect_ || exchange_count_ > 0)) {
    silence_deadline_.start(get_ping_delay());
  }
  return true;
}

void NodeLink::handle_message(Message&& message) {
  pool_.last_message_time_ = silence_start_time_ = pool_.get_time();
  is_reply_due_ = false;
  if (std::exchange(probe_step_, 0) != 0) {
    silence_deadline_.start(get_ping_delay());
  }
  if (const auto* commit_reply = std::get_if<CommitReply>(&message)) {
    record_device_delay(commit_reply->device_delay_us);
    pool_.dispatch_reply(node_id_, commit_reply->request_id, std::move(message));
  } else if (const auto* read_reply = std::get_if<ReadReply>(&message)) {
    record_device_delay(read_reply->device_delay_us);
    pool_.dispatch_reply(node_id_, read_reply->request_id, std::move(message));
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    pool_.dispatch_reply(node_id_, rejection->request_id, std::move(message));
  } else if (const auto* pong = std::get_if<Pong>(&message)) {
    handle_pong(*pong);
  }
}

void NodeLink::handle_pong(const Pong& pong) {
  record_device_delay(pong.device_delay_us);
  const Instant now = pool_.get_time();
  pool_.contention_.record_node_report(pong.is_contended, now);
  const Instant send_time{Duration(static_cast<int64_t>(pong.token))};
  // The pings that queued up during one pause count as one sample.
  if (send_time > now || (last_sample_time_ && send_time < *last_sample_time_)) {
    return;
  }
  const Duration sample = now - send_time;
  const bool is_prompt = sample <= get_pong_timeout();
  // The first sample includes the connection's handshake.
  const bool is_estimate_high = !last_sample_time_ || round_trip_ - sample > sample + 500us;
  if (!last_sample_time_) {
    round_trip_ = std::min(sample, kUnmeasuredRoundTrip);
  } else if (sample < round_trip_) {
    round_trip_ = (round_trip_ + sample) / 2;
  } else {
    round_trip_ += std::min(sample - round_trip_, round_trip_ + 100us) / 4;
  }
  // One late pong can be a pause. Two in a row show that the path has become slower, and the node
  // would otherwise stay suspect for dozens of its round trips.
  const Duration previous_late_sample = std::exchange(late_sample_, is_prompt ? 0ns : sample);
  if (is_suspect_) {
    round_trip_ = std::max(round_trip_, std::min(previous_late_sample, late_sample_) / 2);
  }
  confirmed_round_trip_ = last_sample_time_ ? std::min(round_trip_, sample) : Duration::zero();
  last_sample_time_ = now;

  if (is_suspect_ && is_prompt) {
    if (silence_suspicion_time_ && now - *silence_suspicion_time_ < kFalseSuspicionWindow) {
      count_rare_path<"client.false_suspicion">();
      pool_.record_false_suspicion();
    }
    set_down(false);
  }
  if (is_suspect_ || is_estimate_high) {
    send_ping();
  }
}

void NodeLink::handle_close() {
  is_suspect_ = true;
  silence_suspicion_time_.reset();
  is_reply_due_ = false;
  probe_step_ = 0;
  if (exchange_count_ > 0) {
    pool_.notify_exchanges(node_id_, true);
  }
}

void NodeLink::record_device_delay(uint32_t device_delay_us) {
  device_delay_ = std::chrono::microseconds(device_delay_us);
  device_delay_time_ = pool_.get_time();
  delay_window_.record_delay(device_delay_time_, device_delay_ + confirmed_round_trip_);
}

void NodeLink::check_silence() {
  if (std::exchange(is_suspicion_unannounced_, false) && is_suspect_ && exchange_count_ > 0) {
    pool_.notify_exchanges(node_id_, false);
  }
  if ((exchange_count_ == 0 && (is_suspect_ || !is_reply_due_)) || reset_if_silent()) {
    probe_step_ = 0;
    return;
  }
  const Instant now = pool_.get_time();
  const Duration step_duration = get_pong_timeout() / 3;
  if (is_suspect_) {
    probe_step_ = 0;
    silence_deadline_.start(kMaxProbeInterval);
    poll_health();
  } else if (probe_step_ == 0) {
    const Duration remaining_delay = silence_start_time_ + get_ping_delay() - now;
    if (remaining_delay > Duration::zero()) {
      silence_deadline_.start(remaining_delay);
      return;
    }
    probe_step_ = 1;
    probe_start_time_ = now;
    silence_deadline_.start(step_duration);
    send_ping();
  } else if (probe_step_ == 1) {
    probe_step_ = 2;
    silence_deadline_.start(2 * step_duration);
    if (pool_.last_message_time_ <= probe_start_time_) {
      pool_.ping_reference_node(*this);
    }
  } else if (pool_.last_message_time_ <= probe_start_time_) {
    count_rare_path<"client.all_nodes_silent">();
    // When the nodes are heard again, this one gets a whole new probe.
    silence_deadline_.start(compute_backoff(step_duration, probe_step_++ - 2, kMaxProbeInterval));
    pool_.ping_reference_node(*this);
  } else if (probe_step_ > 3) {
    probe_step_ = 0;
    silence_deadline_.start(Duration::zero());
  } else {
    count_rare_path<"client.silent_node">();
    probe_step_ = 0;
    is_suspect_ = true;
    silence_suspicion_time_ = now;
    silence_deadline_.start(kAvoidedPingInterval);
    pool_.notify_exchanges(node_id_, false);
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

Duration NodeLink::get_ping_delay() const { return pool_.options_.ping_delay + round_trip_ / 2; }

Duration NodeLink::get_pong_timeout() const {
  // A commit that does not queue takes two round trips and a durable write. Queueing also
  // lengthens the round trip, so only that of a long network counts.
  const Duration queueing_delay =
      pool_.get_commit_latency() - 2 * std::min<Duration>(round_trip_, 2ms) - 1ms;
  const Duration overload_timeout = std::min(8 * queueing_delay, kMaxOverloadTimeout);
  return std::max(
             {pool_.options_.ping_delay * 5 / 2, round_trip_ * 3 / 2 + 1ms, overload_timeout}) +
         pool_.get_timeout_penalty();
}

}  // namespace steadydisk
