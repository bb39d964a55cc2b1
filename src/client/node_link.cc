#include "client/node_link.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "control/control_frame.h"
#include "discovery/address_hash.h"
#include "discovery/discovery.pb.h"
#include "io/threaded_network.h"

namespace steadydisk {
namespace {

// For a node that is slow, or that requests consider but do not use.
constexpr Duration kUnusedSamplingInterval = 10 * kSamplingInterval;
constexpr Duration kConnectionTimeout = 2s;
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
constexpr uint64_t kUnsampledToken = Duration::max().count();  // Its reply is no latency sample.
constexpr size_t kPaddingBytes = 8 << 10;                      // A database page.

// Of a request and its reply.
size_t get_transfer_bytes(const Message& request) {
  if (const auto* read = std::get_if<ReadRequest>(&request)) {
    return read->kind == ReadRequest::Kind::kData ? size_t{read->blocks.count} * kBlockSize : 0;
  }
  const auto* commit = std::get_if<CommitRequest>(&request);
  const auto* mutation = commit != nullptr ? std::get_if<Mutation>(&commit->operation) : nullptr;
  return mutation != nullptr ? mutation->data.size() : 0;
}

// The last time at which a part of a frame was seen to have arrived. On a slow link, one frame can
// take longer than the connection's timeout.
Instant poll_frame_progress(NodeConnection& connection, Instant now) {
  const size_t bytes = connection.dialer.get_partial_frame_bytes();
  if (std::exchange(connection.partial_frame_bytes, bytes) != bytes && bytes != 0) {
    connection.frame_progress_time = now;
  }
  return connection.frame_progress_time;
}

}  // namespace

NodeLink::NodeLink(NodePool& pool, NodeId node_id)
    : pool_(pool),
      estimate_(pool.estimator_.get_estimate(node_id)),
      direct_(make_connection(pool.runtime_.network, direct_,
                              [this](const Error&) { handle_close(); })),
      threaded_(make_connection(pool.runtime_.threaded_network != nullptr
                                    ? *pool.runtime_.threaded_network
                                    : pool.runtime_.network,
                                threaded_, [this](const Error&) { handle_threaded_close(); })) {}

NodeConnection NodeLink::make_connection(Network& network, NodeConnection& connection,
                                         Callback<const Error&> on_close) {
  const Runtime& runtime = pool_.runtime_;
  return {Dialer(
      {runtime.loop, network, runtime.random, runtime.versions},
      Hello{.cluster_id = pool_.cluster_id_},
      {.on_message = [this, &connection](
                         Message&& message) { handle_message(connection, std::move(message)); },
       .on_close = std::move(on_close)},
      &pool_.tickets_)};
}

void NodeLink::set_address(const std::string& address) {
  direct_.dialer.set_address(address);
  threaded_.dialer.set_address(address);
  address_hash_ = hash_address(address);
  reset_directory_digest(direct_);
  reset_threaded_state();
}

// No request waits for the threaded connection to open or to recover.
NodeConnection& NodeLink::select_connection() {
  ThreadedNetwork* const network = pool_.runtime_.threaded_network;
  if (network == nullptr || !network->should_offload() || is_suspect()) {
    return direct_;
  }
  if (!is_threaded_usable_ && !threaded_silence_start_time_) {
    send_message(threaded_, Ping{.token = kUnsampledToken});
  }
  return is_threaded_usable_ ? threaded_ : direct_;
}

void NodeLink::reset_threaded_state() {
  reset_directory_digest(threaded_);
  is_threaded_usable_ = false;
  threaded_silence_start_time_.reset();
  threaded_timer_.cancel();
}

void NodeLink::handle_threaded_close() {
  reset_threaded_state();
  notify_exchanges(/*is_connection_lost=*/true, &threaded_);
}

// Silence first causes a ping. If the node is then heard only on the direct connection, the
// exchanges move to that.
void NodeLink::check_threaded_silence() {
  if (!threaded_silence_start_time_) {
    if (std::ranges::none_of(exchanges_, [&](const auto& entry) {
          return entry.second->connection_ == &threaded_;
        })) {
      return;
    }
    threaded_silence_start_time_ = pool_.get_time();
  }
  threaded_silence_start_time_ =
      std::max(*threaded_silence_start_time_, poll_frame_progress(threaded_, pool_.get_time()));
  const Duration silence = pool_.get_time() - *threaded_silence_start_time_;
  if (silence < get_probe_delay()) {
    schedule_threaded_check(get_probe_delay() - silence, /*is_pinged=*/false);
  } else if (!is_threaded_pinged_) {
    send_message(threaded_, Ping{.token = kUnsampledToken});
    schedule_threaded_check(get_probe_timeout(), /*is_pinged=*/true);
  } else if (silence >= get_connection_timeout()) {
    threaded_.dialer.reset_connection();
    handle_threaded_close();
  } else {
    schedule_threaded_check(std::min(silence, kSamplingInterval), /*is_pinged=*/true);
    if (silence_start_time_ > *threaded_silence_start_time_ &&
        std::exchange(is_threaded_usable_, false)) {
      count_rare_path<"client.network_thread_stalled">();
      notify_exchanges(/*is_connection_lost=*/true, &threaded_);
    }
  }
}

void NodeLink::schedule_threaded_check(Duration delay, bool is_pinged) {
  is_threaded_pinged_ = is_pinged;
  threaded_timer_.start(delay, [this] { check_threaded_silence(); });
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
    send_probe(now, is_stalled ? kFastSamplingInterval : kUnusedSamplingInterval);
  }
  return {is_suspect(), is_slow, device_delay_, estimate_.round_trip,
          static_cast<uint32_t>(exchanges_.size())};
}

void NodeLink::send_due_probe() {
  send_probe(pool_.get_time(), estimate_.is_slow() ? kUnusedSamplingInterval : kSamplingInterval);
}

void NodeLink::send_keepalive() {
  if (unanswered_keepalive_count_++ == 0) {
    direct_.dialer.send(Ping{.token = kUnsampledToken});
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
  const auto token = static_cast<uint64_t>(now.time_since_epoch().count());
  is_probe_pending_ =
      has_padding || needs_padding()
          ? send_message(direct_, Echo{token, Buffer::allocate_zeroed(kPaddingBytes)})
          : send_message(direct_, pool_.contention_.make_ping(token, now));
}

// Shows whether the client can hear any node.
void NodeLink::probe_reference_node() {
  if (const auto node_ids = pool_.estimator_.list_references(estimate_.node_id); node_ids.empty()) {
    pool_.ping_suspects();
  } else {
    pool_.get_link(node_ids[pool_.reference_index_++ % node_ids.size()])
        .send_probe(pool_.get_time());
  }
}

bool NodeLink::send_request(NodeConnection& connection, const Message& message) {
  if (ThreadedNetwork* const network = pool_.runtime_.threaded_network) {
    network->record_transfer(get_transfer_bytes(message));
  }
  send_due_probe();
  return send_message(connection, message);
}

bool NodeLink::send_message(NodeConnection& connection, const Message& message) {
  const bool is_threaded = &connection == &threaded_;
  if (connection.dialer.get_queued_bytes() > kMaxQueuedBytes || !connection.dialer.send(message)) {
    if (!is_threaded) {
      set_down(true);
    }
    return false;
  }
  if (!std::exchange(is_reply_due_, true)) {
    silence_start_time_ = pool_.get_time();
  }
  if (is_threaded && !threaded_silence_start_time_) {
    threaded_silence_start_time_ = pool_.get_time();
    if (!threaded_timer_.is_pending() || is_threaded_pinged_) {
      schedule_threaded_check(get_probe_delay(), /*is_pinged=*/false);
    }
  }
  if (!silence_timer_.is_pending() && (!is_suspect() || !exchanges_.empty())) {
    schedule_silence_check(get_probe_delay());
  }
  return true;
}

void NodeLink::handle_message(NodeConnection& connection, Message&& message) {
  if (&connection == &threaded_) {
    is_threaded_usable_ = true;
    threaded_silence_start_time_.reset();
  }
  const Instant now = pool_.last_message_time_ = silence_start_time_ = pool_.get_time();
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
      record_directory_digest(connection, message);
    } else if constexpr (requires { body.token; }) {
      handle_probe_reply(body.token);
    } else if constexpr (requires { body.request_id; }) {
      const uint64_t id = (body.request_id & ~kDeferrableRequestFlag) >> Exchange::kTagBits;
      if (const auto entry = exchanges_.find(id); entry != exchanges_.end()) {
        entry->second->observer_.handle_reply(static_cast<uint16_t>(body.request_id),
                                              std::move(message));
      }
    }
  };
  std::visit(handle_body, message);
}

void NodeLink::record_directory_digest(NodeConnection& connection, const Message& message) const {
  const auto parsed = parse_control_frame<proto::DiscoveryMessage>(message);
  if (parsed && parsed->has_directory_digest()) {
    const auto& hashes = parsed->directory_digest().address_hashes();
    connection.directory_digest = std::make_shared<DirectoryDigest>(
        DirectoryDigest{estimate_.node_id, {hashes.begin(), hashes.end()}});
  }
}

void NodeLink::reset_directory_digest(NodeConnection& connection) const {
  connection.directory_digest = std::make_shared<DirectoryDigest>(
      DirectoryDigest{.node_id = estimate_.node_id, .dialed_address_hash = address_hash_});
}

void NodeLink::handle_probe_reply(uint64_t token) {
  const Instant now = pool_.get_time();
  const Instant send_time{Duration(static_cast<int64_t>(token))};
  is_probe_pending_ &= send_time != probe_time_;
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
  if (send_time <= now && send_time >= estimate_.sample_time && !was_client_paused) {
    const bool is_prompt = now - send_time <= get_probe_timeout();
    pool_.estimator_.record_sample(estimate_.node_id, now, now - send_time);
    if (is_suspect() && is_prompt) {
      if (now - 2 * kSlowPeriod < suspicion_time_) {
        count_rare_path<"client.false_suspicion">();
        pool_.estimator_.record_false_timeout(estimate_.node_id, now);
      }
      set_down(false);
    }
  }
  if (is_suspect() || is_first_sample) {  // The first includes the connection's handshake.
    send_probe(now);
  }
}

void NodeLink::handle_close() {
  reset_directory_digest(direct_);
  threaded_.dialer.reset_connection();
  reset_threaded_state();
  pool_.estimator_.set_reachable(estimate_.node_id, false);
  is_reply_due_ = is_probe_pending_ = false;
  notify_exchanges(/*is_connection_lost=*/true);
}

// An observer may close and open any exchange.
void NodeLink::notify_exchanges(bool is_connection_lost, const NodeConnection* connection) {
  for (const auto& [id, exchange] : absl::btree_map(exchanges_)) {
    if (exchanges_.contains(id) && (connection == nullptr || exchange->connection_ == connection)) {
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
    send_probe(now);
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

bool NodeLink::reset_if_silent() {
  // The last probe must have had time to return, in case the client itself was paused.
  const bool is_probed = is_suspect() || probe_step_ > 2;
  const Instant now = pool_.get_time();
  if (!is_reply_due_ || !is_probed ||
      now - std::max(silence_start_time_, poll_frame_progress(direct_, now)) <
          get_connection_timeout()) {
    return false;
  }
  count_rare_path<"client.connection_timeout">();
  direct_.dialer.reset_connection();
  handle_close();
  return true;
}

// It grows with the timeout, or every write on a busy cluster's sparse links would cause a probe.
Duration NodeLink::get_probe_delay() const {
  return std::max(pool_.probe_delay_ + estimate_.round_trip / 2, get_probe_timeout() * 2 / 5);
}

Duration NodeLink::get_probe_timeout() const {
  return pool_.estimator_.get_timeout(estimate_, pool_.get_time(), pool_.probe_delay_ * 5 / 2);
}

// Under overload a reset discards the queued requests, and adds a handshake.
Duration NodeLink::get_connection_timeout() const {
  return kConnectionTimeout + 8 * get_probe_timeout();
}

}  // namespace steadydisk
