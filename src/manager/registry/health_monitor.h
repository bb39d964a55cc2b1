#pragma once

#include <map>
#include <string>
#include <vector>

#include "manager/registry/health_quorum.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

// Decides which nodes are slow and why, and is the only writer of those fields of NodeState. A
// node's heartbeats show its device and CPU. Its network is judged by the peers that probe it and
// by the gateways that use it. The monitor assigns those peers, and tells the gateways its
// verdicts. Its work depends on the number of processes, not of groups.
class HealthMonitor {
 public:
  explicit HealthMonitor(const LeaderContext& context);

  void record_heartbeat(const NodeState& node, const proto::NodeHeartbeat& heartbeat);
  // It counts only while a node or gateway is registered on connection `id`.
  void record_report(ConnectionId id, const proto::HealthReport& report);
  // True if that gateway would hand off a primary on the node, whatever the others have measured.
  bool is_slow_for_gateway(const std::string& gateway_name, NodeId node_id) const;

 private:
  // The dialogue with one node or gateway.
  struct Observer {
    proto::HealthReport report;
    Instant report_time;
    std::string encoded_notice;  // The last one sent.
    Instant renewal_time;
  };
  struct NodeHistory {
    std::vector<NodeId> probe_target_ids;
    std::vector<NodeId> previous_probe_target_ids;  // Of the last tick.
    // When the node may get primaries and copies again after it was last slow.
    std::optional<Instant> probation_end_time;
    uint32_t relapse_count = 0;
    Instant healthy_time;       // Of the last tick at which no quorum found the node slow.
    uint64_t device_bytes = 0;  // Read and written until the last sample.
  };
  using Verdicts = std::map<NodeId, HealthVerdict>;

  // Returns true if the sample has made the device slow.
  bool record_samples(NodeId node_id, const proto::NodeHeartbeat& heartbeat);
  void run_tick();
  const proto::HealthReport* find_report(const ProcessPresence& presence) const;
  HealthVerdict add_own_measurements(const NodeState& node, HealthVerdict observed);
  void apply_verdict(NodeState& node, HealthVerdict verdict);
  void assign_probe_targets();
  void assign_probe_target(NodeState& observer, NodeState& target);
  void add_missing_probe_targets(const std::vector<NodeState*>& ring, size_t index,
                                 size_t end_offset);
  void send_notices(const Verdicts& verdicts);
  void send_notice(const ProcessPresence& presence, const proto::HealthNotice& notice);

  const LeaderContext& context_;
  HealthEstimator loop_estimator_;
  HealthEstimator device_estimator_;
  absl::flat_hash_map<ConnectionId, Observer> observers_;
  std::vector<NodeHistory> histories_;  // By node id - 1.
  Timer timer_;
};

}  // namespace steadydisk
