#pragma once

#include "gateway/group/group_client.h"
#include "gateway/group/loop_link.h"

namespace steadydisk {

// The control loop's handle on one request loop's copy of a GroupClient. The client stays the
// authority: each operation carries its attachment and watermarks, and each result raises them
// before anyone sees it. See model/gateway_loops.pml.
class RemoteGroup {
 public:
  // `placement` must outlive this object. `on_commit` receives each commit that the loop returns.
  RemoteGroup(GroupClient& client, const std::vector<Member>& placement, LoopLink& link,
              Callback<const RemoteCommit&> on_commit);
  RemoteGroup(const RemoteGroup&) = delete;
  RemoteGroup& operator=(const RemoteGroup&) = delete;
  ~RemoteGroup() { link_.remove_group(id_); }

  // True once the loop has connections to the members.
  bool is_ready() const { return is_ready_; }
  bool is_available() { return is_ready_ && link_.is_available(); }

  // Sends the placement, the membership and the tickets.
  void send_update();
  LoopLink::Read& start_read(BlockRange blocks, SnapshotEpoch snapshot_epoch, bool is_deferrable,
                             ReadDestination destination);
  const RemoteCommit& start_commit(Mutation mutation, bool is_deferrable);
  // It also ends the barriers that reads have started. The loop resends them until it sees this.
  void cancel_operations() { link_.send_command(GroupCancellation{id_}); }
  // For a commit that has committed, and that was not cancelled.
  void import_result(const RemoteCommit& commit);

  // For the LoopLink.
  void mark_ready() { is_ready_ = true; }
  void import_result(const RemoteRead& read);
  void handle_commit(const RemoteCommit& commit) { on_commit_(commit); }
  void record_missing_watermark();

 private:
  uint64_t get_ticket_revision() const;
  void update_if_outdated();
  void export_positions(RemoteOperation& operation) const;
  void import_positions(const RemoteOperation& operation);
  void import_membership(const RemoteOperation& operation);

  GroupClient& client_;
  const std::vector<Member>& placement_;
  LoopLink& link_;
  Callback<const RemoteCommit&> on_commit_;
  RemoteGroupId id_ = link_.add_group(*this);
  bool is_ready_ = false;
  // Of the last GroupUpdate.
  uint64_t membership_version_ = 0;
  uint64_t ticket_revision_ = 0;
};

}  // namespace steadydisk
