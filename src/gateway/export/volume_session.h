#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/export/attachment.h"
#include "gateway/export/change_queue.h"
#include "gateway/export/fence_round.h"
#include "gateway/export/request_queue.h"
#include "gateway/export/standby_gate.h"
#include "volume/volume.h"

namespace steadydisk {

// Why an export cannot serve.
struct ExportFault {
  const char* reason;  // From control/volume_availability.h.
  std::string cause;
};

// One export: an attachment of a volume, or a snapshot. Its handles share ownership, so that they
// keep failing after it has ended.
class VolumeSession final : private GroupClient::Owner {
 public:
  // The volume itself. `on_change` reports that the attachment has changed its state, or may be
  // able to; it must only schedule work.
  VolumeSession(GatewayContext& context, StepQueue& steps, const Assignment& assignment,
                std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change);
  // A snapshot, which needs no attachment.
  VolumeSession(GatewayContext& context, StepQueue& steps, const Assignment& assignment,
                const proto::SnapshotExport& snapshot);

  static std::unique_ptr<Volume> open_handle(std::shared_ptr<VolumeSession> session);
  bool has_handles() const { return handle_count_ > 0; }

  GroupSet& get_groups() { return groups_; }
  void update_assignment(const Assignment& assignment);

  // These are for the volume itself, and follow the transitions of its Attachment.
  const Attachment& get_attachment() const { return *attachment_; }
  void start_standby();
  // True if a client of the standby has written, or a group already has the standby's grant.
  bool needs_promotion() const;
  void promote_standby();
  void start_fence(uint64_t min_restart_count);
  void start_serving();

  // Fails all present and future requests.
  void end_session(const Error& error);
  bool has_ended() const { return requests_.get_failure().has_value(); }

  // A request or a fence that waits for a group.
  struct Wait {
    Instant start_time;
    size_t group_index = 0;
  };
  std::optional<Wait> find_oldest_wait() const;
  // For the volume itself. Call it periodically, because it also finds the alarms.
  std::optional<ExportFault> detect_fault();
  // True if a group has lost committed writes.
  bool is_stalled() const { return !has_ended() && !rolled_back_group_indexes_.empty(); }
  void append_alarms(std::vector<std::string>& alarms) const;

 private:
  class Handle;

  VolumeSession(GatewayContext& context, StepQueue& steps, uint64_t volume_id, std::string name,
                uint64_t size, SnapshotEpoch snapshot_epoch,
                std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change);

  bool is_snapshot() const { return snapshot_epoch_ != 0; }
  GroupId get_group_id(size_t index) const;
  void start_queues();
  void start_fence_round(uint64_t min_restart_count);
  void cancel_group_operations();
  void handle_fence_commit() override;
  void handle_newer_attachment(AttachmentEpoch attachment) override;

  GatewayContext& context_;
  OpenSnapshots& open_snapshots_;
  uint64_t volume_id_;
  SnapshotEpoch snapshot_epoch_;
  std::string name_;
  uint64_t size_;  // Of the last fence that has committed, or else of the first assignment.
  // Random for each session, not each process: a second session under one grant would restart the
  // sequence numbers, so the groups must refuse its fence.
  uint64_t session_id_;
  Callback<> on_change_;
  std::unique_ptr<Attachment> attachment_;  // Null for a snapshot.
  size_t handle_count_ = 0;
  // Since when requests wait for the attachment. Instant::max() while they are served.
  Instant pause_time_ = context_.pool.get_time();
  std::set<size_t> rolled_back_group_indexes_;
  GroupSet groups_;
  RequestQueue requests_;
  ChangeQueue change_queries_;
  std::unique_ptr<StandbyGate> standby_gate_;  // Exists while the attachment is a standby.
  // Exists in kOpening and kRenewing, once the requests in flight have ended.
  std::unique_ptr<FenceRound> fence_round_;
  Lifetime fence_lifetime_;
};

}  // namespace steadydisk
