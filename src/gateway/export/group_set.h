#pragma once

#include <memory>
#include <vector>

#include "gateway/export/assignment_table.h"
#include "gateway/group/group_client.h"

namespace steadydisk {

// The group clients of one export. It creates, updates and destroys them in steps.
class GroupSet {
 public:
  using Clients = std::vector<std::unique_ptr<GroupClient>>;

  // `on_complete` reports that is_complete() has become true, possibly inside a call of this class.
  GroupSet(GatewayContext& context, StepQueue& steps, GroupClient::Owner& owner,
           std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_complete);
  ~GroupSet();

  // By group index.
  const Clients& get_clients() const { return clients_; }
  // True if every group of the last assignment has a client.
  bool is_complete() const { return clients_.size() >= group_count_; }

  void update_assignment(const Assignment& assignment);
  // Call when the placement at `index` has changed.
  void update_client(size_t index);
  // Does nothing unless the group at `index`, or its origin group, has `group_id`.
  void adopt_membership(size_t index, GroupId group_id, const Membership& membership);

  const std::shared_ptr<SnapshotEpoch>& get_snapshot_clock() const { return snapshot_clock_; }
  void set_snapshot_clock(std::shared_ptr<SnapshotEpoch> snapshot_clock);
  // Drops the pending operations without calling back.
  void cancel_operations();

 private:
  // Returns true while clients remain.
  bool update_next_clients();

  GatewayContext& context_;
  StepQueue& steps_;
  GroupClient::Owner& owner_;
  std::shared_ptr<SnapshotEpoch> snapshot_clock_;
  Callback<> on_complete_;
  std::shared_ptr<const PlacementList> placements_;
  std::shared_ptr<const PlacementList> origin_placements_;
  SnapshotEpoch origin_snapshot_epoch_ = 0;
  size_t group_count_ = 0;
  size_t updated_count_ = 0;  // The clients below this index reflect the last assignment.
  Clients clients_;
  Lifetime task_lifetime_;
};

}  // namespace steadydisk
