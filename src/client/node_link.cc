#include "client/node_link.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "control/control_frame.h"
#include "discovery/address_hash.h"
#include "discovery/discovery.pb.h"

namespace steadydisk {
namespace {

// For a node that is slow, or that requests consider but do not use.
constexpr Duration kUnusedSamplingInterval = 10 * kSamplingInterval;
constexpr Duration kFastSamplingDuration = 2s;
constexpr Duration kConnectionTimeout = 2s;
// Further pings repair a lost probe in 2 ms. It counts as this much, or a node that alone loses
// packets would never be slow, and would keep its share of the requests.
constexpr Duration kRepairedLossDelay = 10ms;
constexpr Duration kMaxTailTimeout = 1s;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
constexpr uint64_t kUnsampledToken = Duration::max().count();  // Its reply is no latency sample.
constexpr uint64_t kPeriodicTokenFlag = uint64_t{1} << 63;     // The other bits are the send time.
constexpr size_t kPaddingBytes = 8 << 10;                      // A database page.

Instant get_send_time(uint64_t token) {
  return Instant(Duration(static_cast<int64_t>(token & ~kPeriodicTokenFlag)));
}

}  // namespace

NodeLink::NodeLink(NodePool& pool, NodeId node_id)
    : pool_(pool),
      estimate_(pool.estimator_.get_estimate(node_id)),
      dialer_(pool.runtime_, Hello{.cluster_id = pool.cluster_id_},
              {.on_message = [this](Message&& message) { handle_message(std::move(message)); },
               .on_close = [this](const Error&) { handle_close(); }},
              &pool.tickets_),
      prober_(pool.runtime_.loop, dialer_, *pool.handshake_budget_,
              {[this](Message&& message) { handle_standby_message(message); },
               [this] { standby_digest_ = make_initial_digest(); }, [this] { handle_switch(); }}) {}

void NodeLink::set_address(const std::string& address) {
  dialer_.set_address(address);
  address_hash_ = hash_address(address);
  directory_digest_ = make_initial_digest();
  prober_.close_standby();
}

void NodeLink::set_down(bool is_down) {
  if (is_down != is_suspect()) {
    schedule_silence_check(0ns);  // It notifies the exchanges, or watches the node again.
  }
  pool_.estimator_.set_reachable(estimate_.node_id, !is_down);
}

NodeHealth NodeLink::poll_health() {
  const Instant now = pool_.get_time();
  // The manager's verdict on a hung device would come after the node's backlog is full.
  const bool is_slow =
      estimate_.is_slow() ||
      device_delay_ >
          compute_late_threshold(kSlowPeriod, pool_.estimator_.get_commit_latency(now)) ||
      (now < pool_.slow_nodes_expiry_time_ && pool_.slow_node_ids_.contains(estimate_.node_id));
  if (is_suspect()) {
    if (exchanges_.empty()) {
      reset_if_silent();
    }
    send_probe(now, kFastSamplingInterval);
  } else if (estimate_.signal.is_inconclusive() && now >= pool_.next_comparison_time_) {
    pool_.next_comparison_time_ = now + kFastSamplingInterval;
    send_probe(now);
    for (const NodeId node_id : pool_.estimator_.list_references(estimate_.node_id)) {
      pool_.get_link(node_id).send_probe(now, 0ns, needs_padding());
    }
  } else {
    // Reads avoid a stalled device, so only a probe shows its recovery.
    const bool is_stalled = !is_slow && device_delay_ > kMinLateResponseDelay &&
                            now - device_delay_time_ > kFastSamplingInterval;
    is_stalled ? send_probe(now, kFastSamplingInterval)
               : sample_round_trip(now, kUnusedSamplingInterval);
  }
  const bool is_heard_since_suspicion =
      suspicion_time_ != Instant::min() && heard_time_ > suspicion_time_;
  return {.is_suspect = is_suspect(),
          .is_slow = is_slow,
          .device_delay = device_delay_,
          .round_trip = estimate_.round_trip,
          .exchange_count = static_cast<uint32_t>(exchanges_.size()),
          .is_silent = is_suspect() ? !is_heard_since_suspicion : probe_step_ > 1,
          .suspicion_time = suspicion_time_};
}

void NodeLink::send_due_probe() {
  sample_round_trip(pool_.get_time(),
                    estimate_.is_slow() ? kUnusedSamplingInterval : kSamplingInterval);
}

void NodeLink::send_keepalive() {
  if (unanswered_keepalive_count_++ == 0) {
    dialer_.send(Ping{.token = kUnsampledToken});
  } else {
    send_probe(pool_.get_time());  // The failure detector replaces a connection that stays silent.
  }
}

// A Ping is prompt on a link that lacks bandwidth or drops large packets, so it clears no doubt.
bool NodeLink::needs_padding() const {
  return is_suspect() || estimate_.signal.is_latest_sample_late() ||
         estimate_.signal.is_constantly_late();
}

void NodeLink::send_probe(Instant now, Duration min_interval, bool has_padding) {
  if (now - std::max(min_interval, is_probe_pending_ ? kSamplingInterval : 0ns) < probe_time_) {
    return;
  }
  probe_time_ = now;
  const uint64_t token = static_cast<uint64_t>(now.time_since_epoch().count()) |
                         (now == periodic_probe_time_ ? kPeriodicTokenFlag : 0);
  is_probe_pending_ = has_padding || needs_padding()
                          ? send_message(Echo{token, Buffer::allocate_zeroed(kPaddingBytes)})
                          : send_message(pool_.contention_.make_ping(token, now));
}

void NodeLink::start_probing() { prober_.start_probing(get_typical_timeout() / 3); }

// Shows whether the client can hear any node.
void NodeLink::probe_reference_node() {
  if (const auto node_ids = pool_.estimator_.list_references(estimate_.node_id); node_ids.empty()) {
    pool_.ping_suspects();
  } else {
    pool_.get_link(node_ids[pool_.reference_index_++ % node_ids.size()])
        .send_probe(pool_.get_time());
  }
}

bool NodeLink::send_request(const Message& message) {
  send_due_probe();
  return send_message(message);
}

// After a suspicion, more samples soon show whether it was a pause or the link has jitter.
void NodeLink::sample_round_trip(Instant now, Duration interval) {
  if (now - kFastSamplingDuration < suspicion_time_ && !estimate_.is_slow()) {
    interval = std::min(interval, kFastSamplingInterval);
  }
  if (now - interval >= periodic_probe_time_ &&
      (!is_probe_pending_ || now - probe_time_ >= kSamplingInterval)) {
    periodic_probe_time_ = now;
    send_probe(now);
  }
}

bool NodeLink::send_message(const Message& message) {
  if (dialer_.get_queued_bytes() > kMaxQueuedBytes || !dialer_.send(message)) {
    set_down(true);
    return false;
  }
  if (!std::exchange(is_reply_due_, true)) {
    silence_start_time_ = pool_.get_time();
  }
  if (is_suspect()) {
    start_probing();
  }
  if (!silence_timer_.is_pending() && (!is_suspect() || !exchanges_.empty())) {
    schedule_silence_check(get_probe_delay());
  }
  return true;
}

void NodeLink::handle_message(Message&& message) {
  prober_.stop_probing();
  const Instant now = pool_.last_message_time_ = heard_time_ = silence_start_time_ =
      pool_.get_time();
  is_reply_due_ = false;
  if (probe_step_ != 0) {
    schedule_silence_check(get_probe_delay());
  }
  if (std::exchange(unanswered_keepalive_count_, 0) > 0) {
    pool_.on_keepalive_reply(estimate_.node_id);
  }
  const auto handle_body = [&]<typename Body>(const Body& body) {
    if constexpr (requires { body.device_delay_us; }) {
      device_delay_ = std::chrono::microseconds(body.device_delay_us);
      device_delay_time_ = now;
    }
    if constexpr (std::same_as<Body, Pong>) {
      pool_.contention_.record_node_report(estimate_.node_id, body.sensitive_request_rate, now);
    }
    if constexpr (std::same_as<Body, Echo>) {
      if (pool_.on_echo) {
        pool_.on_echo(body.token);
      }
    }
    if constexpr (std::same_as<Body, ControlFrame>) {
      record_directory_digest(directory_digest_, message);
    } else if constexpr (requires { body.token; }) {
      handle_probe_reply(body.token);
    } else if constexpr (requires { body.request_id; }) {
      prober_.record_progress();
      const uint64_t id = (body.request_id & ~kDeferrableRequestFlag) >> Exchange::kTagBits;
      if (const auto entry = exchanges_.find(id); entry != exchanges_.end()) {
        entry->second->observer_.handle_reply(static_cast<uint16_t>(body.request_id),
                                              std::move(message));
      }
    }
  };
  std::visit(handle_body, message);
}

void NodeLink::record_directory_digest(SharedDigest& digest, const Message& message) const {
  const auto parsed = parse_control_frame<proto::DiscoveryMessage>(message);
  if (parsed && parsed->has_directory_digest()) {
    const auto& hashes = parsed->directory_digest().address_hashes();
    digest = std::make_shared<DirectoryDigest>(
        DirectoryDigest{estimate_.node_id, {hashes.begin(), hashes.end()}});
  }
}

SharedDigest NodeLink::make_initial_digest() const {
  return std::make_shared<DirectoryDigest>(
      DirectoryDigest{.node_id = estimate_.node_id, .dialed_address_hash = address_hash_});
}

void NodeLink::handle_probe_reply(uint64_t token) {
  const Instant now = pool_.get_time();
  const Instant send_time = get_send_time(token);
  if (send_time <= now) {
    answered_probe_time_ = std::max(answered_probe_time_, send_time);
  }
  // The probes that queued up during one pause count as one sample.
  const bool is_first_sample = !estimate_.sample_time;
  // A reply that has waited for this process says nothing about the node.
  const bool was_client_paused =
      now - std::max(send_time,
                     pool_.runtime_.loop.get_stall_detector().get_earliest_arrival_time(now)) >
      kSlowPeriod;
  is_probe_pending_ &= send_time != probe_time_;
  record_round_trip(token);
  if (send_time <= now && send_time >= estimate_.sample_time && !was_client_paused) {
    const bool is_prompt = now - send_time <= get_probe_timeout();
    const Duration delay = now - send_time;
    const bool has_needed_pings = !is_suspect() && delay > get_typical_timeout() * 2 / 3 &&
                                  delay > kOutlierRatio * estimate_.round_trip;
    pool_.estimator_.record_sample(estimate_.node_id, now,
                                   std::max(delay, has_needed_pings ? kRepairedLossDelay : 0ns));
    if (is_suspect() && is_prompt) {
      set_down(false);
    }
  }
  if (is_suspect() || is_first_sample) {  // The first includes the connection's handshake.
    send_probe(now);
  }
}

// A pause is one sample among the periodic ones, so only several in a second lengthen the timeout.
// A delay that the load explains must not outlast the load.
void NodeLink::record_round_trip(uint64_t token) {
  const Instant now = pool_.get_time();
  const bool has_caused_suspicion = get_send_time(token) < suspicion_time_;
  if (((token & kPeriodicTokenFlag) == 0 && !has_caused_suspicion) || get_send_time(token) > now) {
    return;
  }
  const Duration round_trip =
      pool_.runtime_.loop.get_stall_detector().get_earliest_arrival_time(now) -
      get_send_time(token);
  round_trip_tail_.record_sample(now, 2 * round_trip > get_typical_timeout() ? round_trip : 0ns);
}

// A probe that a switch has left behind still counts, or a lossy node would never be slow.
void NodeLink::handle_standby_message(const Message& message) {
  const auto* pong = std::get_if<Pong>(&message);
  const auto* echo = std::get_if<Echo>(&message);
  if (pong != nullptr || echo != nullptr) {
    const uint64_t token = pong != nullptr ? pong->token : echo->token;
    record_round_trip(token);
    if (const Instant now = pool_.get_time(); get_send_time(token) <= now) {
      pool_.estimator_.record_sample(estimate_.node_id, now, now - get_send_time(token));
    }
  } else if (std::holds_alternative<ControlFrame>(message)) {
    record_directory_digest(standby_digest_, message);
  }
}

void NodeLink::handle_switch() {
  const Instant now = pool_.get_time();
  std::swap(directory_digest_, standby_digest_);
  is_reply_due_ = is_probe_pending_ = false;
  pool_.last_message_time_ = heard_time_ = silence_start_time_ = now;
  schedule_silence_check(get_probe_delay());
  if (is_suspect()) {
    send_probe(now);
  }
  notify_exchanges(/*is_connection_lost=*/true);
}

void NodeLink::handle_close() {
  directory_digest_ = make_initial_digest();
  suspicion_time_ = Instant::min();
  prober_.stop_probing();
  pool_.estimator_.set_reachable(estimate_.node_id, false);
  is_reply_due_ = is_probe_pending_ = false;
  notify_exchanges(/*is_connection_lost=*/true);
}

// An observer may close and open any exchange.
void NodeLink::notify_exchanges(bool is_connection_lost) {
  for (const auto& [id, exchange] : absl::btree_map(exchanges_)) {
    if (exchanges_.contains(id)) {
      exchange->observer_.handle_suspicion(is_connection_lost);
    }
  }
}

void NodeLink::schedule_silence_check(Duration delay, uint32_t probe_step) {
  probe_step_ = probe_step;
  silence_timer_.start(delay, [this] { check_silence(); });
}

void NodeLink::check_silence() {
  if ((exchanges_.empty() && (is_suspect() || !is_reply_due_)) || reset_if_silent()) {
    probe_step_ = 0;
    return;
  }
  const Instant now = pool_.get_time();
  const Duration step_duration = get_probe_timeout() / 3;
  const bool is_any_node_heard = pool_.last_message_time_ > first_step_time_;
  if (is_suspect()) {
    schedule_silence_check(kSamplingInterval);
    send_probe(now);
    notify_exchanges(/*is_connection_lost=*/false);
  } else if (probe_step_ == 0 && now < silence_start_time_ + get_probe_delay()) {
    schedule_silence_check(silence_start_time_ + get_probe_delay() - now);
  } else if (probe_step_ == 0) {
    first_step_time_ = now;
    schedule_silence_check(step_duration, 1);
    is_probe_pending_ ? prober_.send_probe() : send_probe(now);
    start_probing();
  } else if (probe_step_ == 1 || !is_any_node_heard) {
    schedule_silence_check(compute_backoff(2 * step_duration, probe_step_ - 1,
                                           std::max(2 * step_duration, kSamplingInterval)),
                           probe_step_ + 1);
    if (!is_any_node_heard) {
      probe_reference_node();
    }
  } else if (probe_step_ > 2) {
    count_rare_path<"client.all_nodes_silent">();
    schedule_silence_check(0ns);  // The nodes are heard again, and this one gets a whole timeout.
  } else {
    count_rare_path<"client.silent_node">();
    suspicion_time_ = now;
    pool_.estimator_.set_reachable(estimate_.node_id, false);
    schedule_silence_check(kSamplingInterval);
    notify_exchanges(/*is_connection_lost=*/false);
  }
}

// The last time at which a part of a frame was seen to have arrived. On a slow link, one frame can
// take longer than the connection's timeout.
Instant NodeLink::poll_frame_progress(Instant now) {
  const size_t bytes = dialer_.get_partial_frame_bytes();
  if (std::exchange(partial_frame_bytes_, bytes) != bytes && bytes != 0) {
    frame_progress_time_ = now;
  }
  return frame_progress_time_;
}

bool NodeLink::reset_if_silent() {
  // The last probe must have had time to return, in case the client itself was paused.
  const bool is_probed = is_suspect() || probe_step_ > 2;
  const Instant now = pool_.get_time();
  if (!is_reply_due_ || !is_probed ||
      now - std::max(silence_start_time_, poll_frame_progress(now)) < get_connection_timeout()) {
    return false;
  }
  count_rare_path<"client.connection_timeout">();
  dialer_.reset_connection();
  handle_close();
  return true;
}

// It grows with the load, or every write on a busy cluster's sparse links would cause a probe. It
// does not grow with faults, because the probe is what repairs the loss of a packet.
Duration NodeLink::get_probe_delay() const {
  return std::max(pool_.probe_delay_ + estimate_.round_trip / 2, get_typical_timeout() * 2 / 5);
}

Duration NodeLink::get_typical_timeout() const {
  return pool_.estimator_.get_timeout(estimate_, pool_.get_time(), 2 * pool_.probe_delay_);
}

Duration NodeLink::get_probe_timeout() const {
  const Duration jitter = round_trip_tail_.get_delay(pool_.get_time()) - estimate_.round_trip;
  return std::max(get_typical_timeout(),
                  std::min(estimate_.round_trip + 3 * jitter, kMaxTailTimeout));
}

// Under overload a reset discards the queued requests, and adds a handshake.
Duration NodeLink::get_connection_timeout() const {
  return kConnectionTimeout + 8 * get_probe_timeout();
}

}  // namespace steadydisk
