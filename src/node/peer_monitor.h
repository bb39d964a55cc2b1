#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/link_monitor.h"
#include "node/node_transport.h"

namespace steadydisk {

// Chooses the peers that a node pings: those that the manager assigns, those with a recent request,
// those that have stopped answering, and in turn those that share a group with it. So its traffic
// is independent of the size of the cluster. The report omits all other peers. See
// journal/ping-mesh.md.
class PeerMonitor {
 public:
  // A node with at most this many peers pings all of them.
  static constexpr size_t kMaxMeshPeerCount = 16;
  static constexpr Duration kRecentRequestAge = 10s;

  // `transport` must outlive the monitor.
  PeerMonitor(Runtime runtime, NodeTransport& transport);

  // Optional. The nodes of the voters of this node's groups. Each rotation calls it once.
  absl::AnyInvocable<std::set<NodeId>()> list_group_peers;

  // Takes effect at the next update_monitored_peers().
  void set_peer_present(NodeId node_id, bool is_present);
  void set_assigned_peers(std::set<NodeId> node_ids);
  // Call once a second.
  void update_monitored_peers();
  void record_reply(NodeId node_id) { links_.record_reply(node_id); }
  proto::LinkReport make_report() const;

 private:
  struct Peer {
    uint64_t request_count = 0;  // At the last update.
    Instant last_request_time = Instant::min();
    bool is_monitored = false;
  };

  // Returns the group peers whose turn it is, among those that are not monitored.
  std::set<NodeId> advance_rotation();

  Runtime runtime_;
  NodeTransport& transport_;
  LinkMonitor links_;
  std::map<NodeId, Peer> peers_;
  std::optional<std::set<NodeId>> assigned_ids_;  // None before the first assignment.
  std::vector<NodeId> unpinged_ids_;  // Reported as silent, because the manager expects pings.
  Instant next_link_time_ = Instant::min();
  std::set<NodeId> group_peer_ids_;  // At the start of the rotation.
  NodeId last_rotated_id_ = 0;
  Instant next_rotation_time_ = Instant::min();
};

}  // namespace steadydisk
