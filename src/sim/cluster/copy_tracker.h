#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "catalog/catalog.pb.h"
#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// Records which copies really exist and work, from the hosts, their stores and etcd. It uses none
// of the manager's code or reports.
class CopyTracker {
 public:
  // The manager must know of a failure that has lasted this long.
  static constexpr Duration kDetectionTimeout = 8s;

  // All times are the world's elapsed time.
  struct Copy {
    size_t node_index = 0;  // In Cluster::get_nodes().
    Duration last_working_time = Duration::min();
    Duration last_gapless_time = Duration::min();

    Duration get_last_complete_time() const {
      return std::min(last_working_time, last_gapless_time);
    }
  };
  struct Group {
    proto::GroupRecord record;
    bool is_ready = false;
    Membership membership;            // The newest that a member has applied.
    std::map<MemberId, Copy> copies;  // Also those that no longer exist.
  };

  // `cluster` must outlive the tracker. `on_update` runs after each periodic update.
  explicit CopyTracker(Cluster& cluster, Callback<> on_update = nullptr);

  void update_copies();
  const std::map<GroupId, Group>& get_groups() const { return groups_; }
  // Of the last update.
  Duration get_time() const { return time_; }
  // Both are false if the tracker started after `start_time`.
  bool has_worked_since(NodeId node_id, Duration start_time) const;
  bool has_failed_since(NodeId node_id, Duration start_time) const;
  // Both include the copies whose failure is younger than kDetectionTimeout.
  int64_t count_working_voters(const Group& group) const;
  int64_t count_complete_copies(const Group& group, MemberId ignored_id = 0) const;

 private:
  // With kStalledThread, some shards may work, so the node has neither worked nor failed.
  enum class Failure : uint8_t { kNone, kStopped, kHungDevice, kBlockedPort, kStalledThread };
  struct NodeHistory {
    Failure failure = Failure::kNone;
    Duration start_time;   // Of that value.
    std::string location;  // Of the process at the last update.
  };

  void run_update();
  // Until the next update, reads the nodes more often whose new voters have not been complete yet.
  void schedule_fill_samples();
  void read_catalog();
  void read_node(size_t node_index);
  // A fill can end between the last update and the crash of its node.
  void assume_voters_complete(size_t node_index, bool is_only_unseen);
  Failure find_failure(NodeHost& node) const;
  const NodeHistory* find_history(NodeId node_id) const;

  Cluster& cluster_;
  Callback<> on_update_;
  Duration time_;
  std::vector<NodeHistory> histories_;  // In the order of Cluster::get_nodes().
  std::map<NodeId, size_t> node_indexes_;
  SimulatedEtcd::Revision revision_ = 0;
  std::map<GroupId, Group> groups_;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
