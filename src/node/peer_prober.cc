#include "node/peer_prober.h"

#include <algorithm>

#include "base/backoff.h"

namespace steadydisk {
namespace {

// Twelve packets each way. That takes 2.6 ms at 100 Mbit/s, and 0.26 ms at 1 Gbit/s.
constexpr size_t kPaddingBytes = 16 << 10;
constexpr Duration kProbeInterval = 2 * kSamplingInterval;
// Longer than two retransmission timeouts of TCP.
constexpr Duration kProbeTimeout = 500ms;
// A node whose ticks are this late lacks CPU time. It measures its own delay, and fast probes would
// add to the load that makes its estimates inconclusive. See journal/ping-mesh.md.
constexpr Duration kMaxTickLateness = 3 * kMinLateResponseDelay;
constexpr int kAveragedTickCount = 8;
// Its probe interval grows by this multiple of the lateness, to at most 1.4 s.
constexpr int kIntervalToLatenessRatio = 50;

}  // namespace

PeerProber::Target::Target(PeerProber& prober, NodeId node_id)
    : estimate(prober.estimator_.get_estimate(node_id)),
      dialer(prober.runtime_, Hello{.cluster_id = prober.identity_.cluster_id},
             {.on_message = [this,
                             &prober](Message&& message) { prober.handle_message(*this, message); },
              .on_close = [this, &prober](const Error&) { prober.handle_failure(*this); }}) {}

void PeerProber::apply_notice(const proto::HealthNotice& notice) {
  std::erase_if(targets_, [&](const auto& entry) {
    const bool is_removed = std::ranges::count(notice.probe_target_ids(), entry.first) == 0;
    if (is_removed) {
      estimator_.set_reachable(entry.first, false);
    }
    return is_removed;
  });
  for (const NodeId node_id : notice.probe_target_ids()) {
    Target& target = targets_.try_emplace(node_id, *this, node_id).first->second;
    if (std::ranges::count(notice.slow_node_ids(), node_id) > 0) {
      target.dispute_end_time = runtime_.loop.get_time() + kHealthReportLifetime;
    }
  }
  expiry_time_ = runtime_.loop.get_time() + kHealthNoticeLifetime;
  if (!timer_.is_pending()) {
    // A random phase, because all nodes get their first notice together.
    schedule_tick(runtime_.get_random("peer_prober").draw_duration(0ns, kProbeInterval));
  }
}

void PeerProber::schedule_tick(Duration delay) {
  timer_.start(delay, [this, due_time = runtime_.loop.get_time() + delay] {
    // The bound limits the effect of a single stall to one tick.
    const Duration lateness =
        std::min(runtime_.loop.get_time() - due_time, kAveragedTickCount * kMaxTickLateness);
    tick_lateness_ += (lateness - tick_lateness_) / kAveragedTickCount;
    run_tick();
  });
}

void PeerProber::run_tick() {
  const Instant now = runtime_.loop.get_time();
  if (targets_.empty() || now >= expiry_time_) {
    return;
  }
  if (tick_lateness_ > kMaxTickLateness) {
    // No probe times out, because each timeout costs a new handshake.
    start_next_probe();
    schedule_tick(kProbeInterval + kIntervalToLatenessRatio * tick_lateness_);
    return;
  }
  bool is_any_inconclusive = false;
  bool needs_all_references = false;
  for (auto& [node_id, target] : targets_) {
    check_timeout(target);
    const bool is_disputed = now < target.dispute_end_time && !target.estimate.is_slow();
    if ((target.estimate.signal.is_inconclusive() || is_disputed) &&
        target.unanswered_ping_count == 0) {
      is_any_inconclusive = true;
      if (target.step == Step::kIdle) {
        start_probe(target);
        next_probe_time_ = now;  // Its references must be as recent.
        needs_all_references |=
            target.estimate.signal.is_inconclusive() && !target.estimate.is_slow();
      }
    }
  }
  // At a lower rate the references' late shares would lag, also under a delay common to all nodes.
  for (auto& [node_id, target] : targets_) {
    if (needs_all_references && target.step == Step::kIdle && target.unanswered_ping_count == 0) {
      start_probe(target);
    }
  }
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    start_next_probe();
  }
  schedule_tick(is_any_inconclusive ? 2 * kFastSamplingInterval : kProbeInterval);
}

void PeerProber::start_next_probe() {
  const auto next = targets_.upper_bound(last_probed_id_);
  auto& [node_id, target] = next != targets_.end() ? *next : *targets_.begin();
  last_probed_id_ = node_id;
  if (target.step == Step::kIdle) {
    start_probe(target);
  }
}

// A Ping precedes the Echo on a new connection, and whenever a cause may have to be named.
void PeerProber::start_probe(Target& target) {
  const NodeId node_id = target.estimate.node_id;
  const auto peer = std::ranges::lower_bound(identity_.peers, node_id, {}, &PeerAddress::node_id);
  if (peer != identity_.peers.end() && peer->node_id == node_id) {
    target.dialer.set_address(peer->address);
  }
  const bool needs_ping = !target.echo_round_trip || target.estimate.is_slow() ||
                          target.estimate.signal.is_inconclusive();
  target.is_ping_sampled = needs_ping && target.echo_round_trip;
  send_request(target, needs_ping ? Step::kAwaitingPong : Step::kAwaitingEcho);
}

void PeerProber::send_request(Target& target, Step step) {
  target.step = step;
  target.send_time = runtime_.loop.get_time();
  if (!target.dialer.send(step == Step::kAwaitingPong
                              ? Message(Ping{})
                              : Echo{.padding = Buffer::allocate_zeroed(kPaddingBytes)})) {
    handle_failure(target);
  }
}

void PeerProber::check_timeout(Target& target) {
  const Instant now = runtime_.loop.get_time();
  const Duration timeout = compute_backoff(kProbeTimeout + 2 * target.ping_round_trip,
                                           target.unanswered_ping_count, 16 * kProbeTimeout);
  if (target.step == Step::kIdle || now - target.send_time < timeout) {
    return;
  }
  target.dialer.reset_connection();
  if (target.step == Step::kAwaitingPong) {
    handle_failure(target);
    return;
  }
  target.step = Step::kIdle;
  target.echo_round_trip.reset();
  estimator_.record_sample(target.estimate.node_id, now, now - target.send_time);
}

void PeerProber::handle_message(Target& target, const Message& message) {
  const Instant now = runtime_.loop.get_time();
  if (target.step == Step::kAwaitingPong && std::holds_alternative<Pong>(message)) {
    target.step = Step::kIdle;
    target.unanswered_ping_count = 0;
    target.ping_round_trip = now - target.send_time;
    estimator_.set_reachable(target.estimate.node_id, true);
    send_request(target, Step::kAwaitingEcho);
  } else if (target.step == Step::kAwaitingEcho && std::holds_alternative<Echo>(message)) {
    target.step = Step::kIdle;
    target.echo_round_trip = now - target.send_time;
    // The Ping absorbs a pause of the peer, which the Echo then no longer meets.
    const Duration delay =
        std::max(*target.echo_round_trip, target.is_ping_sampled ? target.ping_round_trip : 0ns);
    estimator_.record_sample(target.estimate.node_id, now, delay);
  }
}

// A peer that answers nothing is down rather than slow, so it yields no sample.
void PeerProber::handle_failure(Target& target) {
  target.step = Step::kIdle;
  target.echo_round_trip.reset();
  ++target.unanswered_ping_count;
  estimator_.set_reachable(target.estimate.node_id, false);
}

proto::HealthReport PeerProber::make_report() const {
  proto::HealthReport report = make_health_report(estimator_, runtime_.loop.get_time());
  for (proto::HealthReport::SlowNode& node : *report.mutable_slow_nodes()) {
    const auto entry = targets_.find(node.node_id());
    if (entry == targets_.end() || entry->second.unanswered_ping_count > 0 ||
        !entry->second.estimate.signal.is_constantly_late()) {
      continue;
    }
    if (const Target& target = entry->second; !target.echo_round_trip) {
      node.set_cause(static_cast<uint32_t>(SlowCause::kPacketSize));
    } else if (*target.echo_round_trip > target.ping_round_trip * 3 / 2 + kMinLateResponseDelay) {
      node.set_cause(static_cast<uint32_t>(SlowCause::kBandwidth));
    }
  }
  return report;
}

}  // namespace steadydisk
