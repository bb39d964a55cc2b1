#pragma once

#include <memory>
#include <vector>

#include "gateway/export/assignment.h"
#include "gateway/group/group_client.h"

namespace steadydisk {

// The group clients of one export. It creates, updates and destroys them in steps.
class GroupSet {
 public:
  using Clients = std::vector<std::unique_ptr<GroupClient>>;

  // `on_progress` reports that has_all_clients() or is_complete() has become true, possibly inside
  // a call of this class.
  GroupSet(GatewayContext& context, const Assignment& assignment, GroupClient::Owner& owner,
           Callback<> on_progress)
      : context_(context),
        assignment_(assignment),
        owner_(owner),
        on_progress_(std::move(on_progress)) {}
  ~GroupSet();

  // By group index.
  const Clients& get_clients() const { return clients_; }
  bool has_all_clients() const { return clients_.size() >= group_count_; }
  bool is_key_missing() const { return is_key_missing_; }
  bool is_complete() const { return has_all_clients() && !is_key_missing_; }

  // Call these when the assignment's header or cipher, or its placement at `index`, has changed.
  void update_clients();
  void update_client(size_t index);
  // Does nothing unless the group at `index`, or its origin group, has `group_id`.
  void adopt_membership(size_t index, GroupId group_id, const Membership& membership);
  // Drops the pending operations without calling back.
  void cancel_operations();

 private:
  void update_next_clients();

  GatewayContext& context_;
  const Assignment& assignment_;
  VolumeLayout cipher_layout_ =
      context_.transfers_ciphertext ? VolumeLayout{} : get_layout(assignment_.header);
  GroupClient::Owner& owner_;
  Callback<> on_progress_;
  SnapshotEpoch origin_snapshot_epoch_ = 0;
  size_t group_count_ = 0;
  bool is_key_missing_ = false;
  size_t updated_count_ = 0;  // The clients below this index reflect the header.
  Clients clients_;
};

}  // namespace steadydisk
