#include "node/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// Between the first pings of two assigned peers. Each needs a handshake, and most assignments last
// only briefly while many nodes register.
constexpr Duration kNewLinkInterval = 1s;
// In each kNewLinkInterval, the whole cluster pings this many idle links, but each node at least
// one.
constexpr size_t kClusterRotationLinkCount = 64;

}  // namespace

PeerMonitor::PeerMonitor(Runtime runtime, NodeTransport& transport)
    : runtime_(runtime),
      transport_(transport),
      links_(runtime.loop, [&transport](NodeId node_id) { transport.send_ping(node_id); }) {
  links_.get_last_answer_time = [&transport](NodeId node_id) {
    return transport.get_last_acknowledgement_time(node_id);
  };
}

void PeerMonitor::set_peer_present(NodeId node_id, bool is_present) {
  if (is_present) {
    peers_.try_emplace(node_id);
  } else {
    peers_.erase(node_id);
    links_.set_monitored(node_id, false);
  }
}

void PeerMonitor::set_assigned_peers(std::set<NodeId> node_ids) {
  assigned_ids_ = std::move(node_ids);
  update_monitored_peers();
}

std::set<NodeId> PeerMonitor::advance_rotation() {
  std::set<NodeId> node_ids;
  if (!list_group_peers || !assigned_ids_ || runtime_.loop.get_time() < next_rotation_time_) {
    return node_ids;
  }
  next_rotation_time_ = runtime_.loop.get_time() + kNewLinkInterval;
  if (group_peer_ids_.upper_bound(last_rotated_id_) == group_peer_ids_.end()) {
    group_peer_ids_ = list_group_peers();
    last_rotated_id_ = 0;
  }
  const size_t link_count = std::max<size_t>(1, kClusterRotationLinkCount / peers_.size());
  for (auto next = group_peer_ids_.upper_bound(last_rotated_id_);
       next != group_peer_ids_.end() && node_ids.size() < link_count; ++next) {
    last_rotated_id_ = *next;
    if (const auto peer = peers_.find(*next); peer != peers_.end() && !peer->second.is_monitored) {
      node_ids.insert(*next);
    }
  }
  return node_ids;
}

void PeerMonitor::update_monitored_peers() {
  const Instant now = runtime_.loop.get_time();
  const bool needs_mesh = peers_.size() <= kMaxMeshPeerCount;
  const proto::LinkReport report = links_.make_report();
  const std::set<NodeId> rotated_ids = needs_mesh ? std::set<NodeId>() : advance_rotation();
  unpinged_ids_.clear();
  for (auto& [node_id, peer] : peers_) {
    const uint64_t request_count = transport_.get_request_count(node_id);
    if (std::exchange(peer.request_count, request_count) != request_count) {
      peer.last_request_time = now;
    }
    const bool is_observed = assigned_ids_ && assigned_ids_->contains(node_id) &&
                             (peer.is_monitored || now >= next_link_time_);
    if (is_observed && !peer.is_monitored) {
      next_link_time_ = now + kNewLinkInterval;
    }
    // A broken link stays in the report after its groups have become idle.
    const bool is_monitored = needs_mesh || is_observed ||
                              peer.last_request_time > now - kRecentRequestAge ||
                              rotated_ids.contains(node_id) ||
                              ((request_count > 0 || group_peer_ids_.contains(node_id)) &&
                               std::ranges::binary_search(report.silent_node_ids(), node_id));
    // Until the first assignment, the manager may rely on that of the node's previous process.
    if (!is_monitored && (!assigned_ids_ || assigned_ids_->contains(node_id))) {
      unpinged_ids_.push_back(node_id);
    }
    if (std::exchange(peer.is_monitored, is_monitored) != is_monitored) {
      links_.set_monitored(node_id, is_monitored);
      if (!is_monitored) {
        transport_.close_unused_link(node_id);
      }
    }
  }
}

proto::LinkReport PeerMonitor::make_report() const {
  proto::LinkReport report = links_.make_report();
  report.mutable_silent_node_ids()->Add(unpinged_ids_.begin(), unpinged_ids_.end());
  std::ranges::sort(*report.mutable_silent_node_ids());
  return report;
}

}  // namespace steadydisk
