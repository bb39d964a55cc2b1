#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "gateway/export/attachment.h"
#include "gateway/export/fence_round.h"
#include "gateway/export/request_queue.h"
#include "volume/writer_order.h"

namespace steadydisk {
namespace proto::reload {
class Volume;
}  // namespace proto::reload

// Why an export cannot serve.
struct ExportFault {
  const char* reason;  // From control/volume_availability.h.
  std::string cause;
};

// One export: an attachment of a volume, or a snapshot. Its handles share ownership, so that they
// keep failing after it has ended.
class VolumeSession final : public GroupClient::Owner {
 public:
  // `snapshot` is null for the volume itself. `on_change` reports that the attachment has changed
  // its state, or may be able to; it must only schedule work.
  VolumeSession(GatewayContext& context, std::shared_ptr<const Assignment> assignment,
                const proto::SnapshotExport* snapshot, Callback<> on_change);

  // A handle of the session. Its methods must only schedule work.
  class Lease {
   public:
    virtual void handle_resize() = 0;
    virtual void handle_end() = 0;
    virtual const std::string& get_stall_cause() const = 0;

   protected:
    ~Lease() = default;
  };
  bool has_lease() const { return !leases_.empty(); }

  GroupSet& get_groups() { return groups_; }
  // Call when the header of the assignment has changed.
  void update_assignment();

  // These are for the volume itself, and follow the transitions of its Attachment.
  const Attachment& get_attachment() const { return *attachment_; }
  // True if a client of the standby has written, or a group already has the standby's grant.
  bool needs_promotion() const { return requests_.needs_promotion(); }
  void promote_standby();
  // For a standby: whether an earlier process of this gateway has used its grant. The first call
  // asks the first group, which every acknowledged write has fenced. `on_change` reports the
  // answer.
  std::optional<bool> poll_earlier_promotion();
  void start_fence(uint64_t min_restart_count);
  // From kFenced on: the last grant with which the volume's writer has changed.
  uint64_t get_handover_grant() const { return handover_grant_; }
  void start_serving();  // As the writer or as a standby.

  // Fails all present and future requests.
  void end_session(const Error& error);
  bool has_ended() const { return requests_.get_failure().has_value(); }

  // For a session that has ended: the highest snapshot epoch of its groups. The first call asks
  // them, and `on_change` reports the answer.
  std::optional<SnapshotEpoch> poll_highest_epoch();

  // True if its attachment has no transition to make, and no mutation is pending.
  bool is_drained() const;
  void suspend_limits() { requests_.set_limits(0, 0); }
  void apply_limits();
  // For a reload. The session must end after the first, and be new for the second.
  void export_state(proto::reload::Volume& state) const;
  void import_state(const proto::reload::Volume& state);

  using Wait = RequestQueue::Wait;
  std::optional<Wait> find_oldest_wait(bool includes_background = false) const;
  // For the volume itself. It also adds the export's alarm to `report`.
  std::optional<ExportFault> detect_fault(proto::GatewayHeartbeat& report);
  // For a snapshot, whose stall leaves its volume available.
  void add_stall_alarm(proto::GatewayHeartbeat& report) const;

 private:
  friend class ExportHandle;

  bool is_snapshot() const { return snapshot_epoch_ != 0; }
  GroupId get_group_id(size_t index) const;
  void handle_group_progress();
  void start_queue();
  void start_fence_round(uint64_t min_restart_count);
  void cancel_group_operations();
  void query_epochs(size_t group_index, SnapshotEpoch highest_epoch);
  void handle_fence_commit() override;
  void handle_newer_attachment(AttachmentEpoch attachment) override;
  bool is_opening() const override;

  GatewayContext& context_;
  std::shared_ptr<const Assignment> assignment_;
  SnapshotEpoch snapshot_epoch_;
  std::string name_;
  uint64_t size_;  // Of the last fence that has committed, or else of the first assignment.
  // Random for each session, not each process: a second session under one grant would restart the
  // sequence numbers, so the groups must refuse its fence.
  uint64_t session_id_ = context_.pool.get_runtime().get_random("volume_session").draw_bits() | 1;
  Callback<> on_change_;
  std::list<Lease*> leases_;
  WriterOrder writer_order_;
  std::optional<Attachment> attachment_;  // Empty for a snapshot.
  uint64_t handover_grant_ = 0;
  bool is_promotion_queried_ = false;
  std::optional<bool> has_earlier_promotion_;
  bool are_epochs_queried_ = false;
  std::optional<SnapshotEpoch> highest_epoch_;
  // Since when requests wait for the attachment. Instant::max() while they are served.
  Instant pause_time_ = context_.pool.get_time();
  std::optional<size_t> rolled_back_group_index_;  // Of the last that lacked committed writes.
  GroupSet groups_;
  RequestQueue requests_;
  // Exists in kOpening and kRenewing, once the requests in flight have ended.
  std::unique_ptr<FenceRound> fence_round_;
  Lifetime fence_lifetime_;
};

}  // namespace steadydisk
