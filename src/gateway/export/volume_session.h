#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/control.pb.h"
#include "gateway/export/change_queue.h"
#include "gateway/export/request_queue.h"
#include "gateway/export/standby_gate.h"
#include "gateway/group/group_client.h"
#include "volume/volume.h"

namespace steadydisk {

// Why an export cannot serve.
struct ExportFault {
  const char* reason;  // From control/volume_availability.h.
  std::string cause;
};

// One export: an attachment of a volume, or a snapshot. Its handles share ownership, so that they
// keep failing after it has ended. A higher grant of the same attachment renews the session: it
// fences the groups again, and its handles notice only a pause.
class VolumeSession final : private GroupClient::Owner {
 public:
  // The volume itself. It waits for start_fence() and then start_serving(). `on_change` reports
  // that the fence has committed or needs a higher restart count, or that the session has ended;
  // it must only schedule work.
  VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change);
  // A snapshot, which is served at once.
  VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                const proto::SnapshotExport& snapshot);

  static std::unique_ptr<Volume> open_handle(std::shared_ptr<VolumeSession> session);
  bool has_handles() const { return handle_count_ > 0; }

  uint64_t get_grant() const { return grant_; }
  const std::shared_ptr<SnapshotEpoch>& get_snapshot_clock() const { return snapshot_clock_; }
  void set_snapshot_clock(std::shared_ptr<SnapshotEpoch> snapshot_clock);
  // False if the volume's session must end, and another one begin, for this assignment.
  bool can_continue(const proto::VolumeAssignment& assignment) const;
  void update_assignment(const proto::VolumeAssignment& assignment);

  // A migration's destination serves reads without a fence, until promote_standby() asks for one.
  bool is_standby() const { return standby_gate_ != nullptr; }
  bool needs_promotion() const;
  void promote_standby();

  // The lowest restart count that start_fence() may use, or zero if no fence is waiting to start.
  uint64_t get_required_restart_count() const { return required_restart_count_; }
  // `restart_count` must be durable.
  void start_fence(uint64_t restart_count);
  // Also true for a standby.
  bool is_fence_committed() const { return is_fence_committed_; }
  void start_serving();
  bool has_served_writes() const { return has_served_writes_; }

  // Fails all present and future requests.
  void end_session(const Error& error);
  bool has_ended() const { return requests_.get_failure().has_value(); }
  // True if a group has lost committed writes.
  bool is_stalled() const;
  void append_alarms(std::vector<std::string>& alarms) const;
  std::optional<ExportFault> find_fault() const;

 private:
  class Handle;
  struct Grant {
    uint64_t number = 0;
    uint64_t size_bytes = 0;
  };

  VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                std::string name, uint64_t size, SnapshotEpoch snapshot_epoch,
                std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change);

  void handle_fence_commit() override;
  void handle_newer_attachment(AttachmentEpoch attachment) override;
  void set_limits(const proto::VolumeLimits& limits);
  void cancel_group_operations();
  void update_groups(const proto::VolumeAssignment& assignment);
  void request_renewal_if_due();
  void send_fences();

  GatewayContext& context_;
  OpenSnapshots& open_snapshots_;
  uint64_t volume_id_;
  SnapshotEpoch snapshot_epoch_;
  std::string name_;
  uint64_t size_;
  bool is_snapshot_;
  uint64_t grant_;        // The first, or that of the last renewal that has committed.
  Grant fence_grant_;     // Of the last fence that was requested.
  Grant assigned_grant_;  // The newest.
  // Random for each session, not each process: a second session under one grant would restart the
  // sequence numbers, so the groups must refuse its fence.
  uint64_t session_id_;
  std::shared_ptr<SnapshotEpoch> snapshot_clock_;
  Callback<> on_change_;
  uint64_t required_restart_count_ = 1;
  uint64_t restart_count_ = 0;
  size_t unfenced_group_count_ = 0;
  bool is_fence_committed_ = false;
  bool is_owner_ = false;  // A fence has committed in all groups, so the next one is a renewal.
  bool is_assigned_as_owner_;
  bool has_served_writes_ = false;
  size_t handle_count_ = 0;
  // Since when requests wait for a fence. Instant::max() while they are served.
  Instant pause_time_ = context_.pool.get_time();
  std::vector<std::unique_ptr<GroupClient>> groups_;
  RequestQueue requests_;
  ChangeQueue change_queries_;
  std::unique_ptr<StandbyGate> standby_gate_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
