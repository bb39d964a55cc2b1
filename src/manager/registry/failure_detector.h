#pragma once

#include <optional>
#include <set>
#include <vector>

#include "manager/registry/rack_monitor.h"
#include "manager/registry/replacement_queue.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

// Records a change of liveness, and has the node's groups reconciled.
void set_liveness(const LeaderContext& context, NodeState& node, NodeState::Liveness liveness);

// Also updates the node's record, without saving it.
void set_maintenance_end(const LeaderContext& context, NodeState& node, Instant end_time);
// Call when a heartbeat arrives, before its time is recorded.
void record_heartbeat_delay(const LeaderContext& context, NodeState& node);

// Periodically finds the nodes and gateways that are silent, and saves the nodes' marks. Its work
// depends on the number of processes, not of groups.
class FailureDetector {
 public:
  explicit FailureDetector(const LeaderContext& context);

  // Call once the catalog is loaded. Every node then has a grace period.
  void start_detection();

  // Call when a node's deadline has moved closer.
  void advance_tick();
  // Call after an admission. A new leader waits for its remaining nodes while others still arrive.
  void wait_for_registrations();
  // True before start_detection(), and while a new leader's nodes arrive in quick succession. A
  // group that is reconciled now would be reconciled again for each of its other nodes.
  bool is_gathering_reports() const { return context_.get_time() < gathering_end_time_; }

  // True while so many hosts are silent that a partition or a power loss is the likely cause, and
  // afterwards while they keep returning.
  bool is_mass_failure() const { return is_mass_failure_; }
  size_t get_working_rack_count() const { return rack_monitor_.get_working_rack_count(); }
  // True if the group must not get a new voter yet, unless the old one is lost.
  bool is_replacement_deferred(GroupId id) const {
    return is_mass_failure_ || replacement_queue_.contains_group(id);
  }
  // When the node is down if it stays silent. An overloaded cluster gets longer than the timeout.
  Instant get_down_time(const NodeState& node) const { return node.deadline + overload_allowance_; }

 private:
  void start_timer(Duration delay);
  void run_tick();
  Instant get_earliest_late_time(const NodeState& node) const;
  void extend_deadlines(Duration grace_period);
  void update_overload_allowance(Duration elapsed);
  void detect_silence();
  void detect_mass_failure();
  // Returns true if the mass failure has restarted over a third of the nodes, or timed them out.
  bool track_outage();
  void sample_statistics();
  void end_expired_maintenance();
  void save_marks();

  const LeaderContext& context_;
  ReplacementQueue replacement_queue_{context_};
  RackMonitor rack_monitor_{context_};
  Instant start_time_;
  Instant gathering_end_time_ = Instant::max();
  Instant last_tick_time_;
  Instant next_tick_time_;
  Instant last_sample_time_;
  uint64_t sample_count_ = 0;
  Duration overload_allowance_{};
  // The nodes that were silent at the peak of the mass failure, and have not returned since.
  std::set<NodeId> awaited_node_ids_;
  Instant last_return_time_;
  bool is_mass_failure_ = false;
  // Of each node when the mass failure began. None once it has restarted or timed out.
  std::vector<std::optional<uint64_t>> initial_start_counts_;
  Timer timer_;
};

}  // namespace steadydisk
