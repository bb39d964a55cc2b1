#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/control.pb.h"
#include "gateway/change_queue.h"
#include "gateway/group_client.h"
#include "gateway/request_queue.h"
#include "volume/volume.h"

namespace steadydisk {

// One export: a volume under one grant, or a snapshot. Its handles share ownership, so that they
// keep failing after it has ended.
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
  void update_placement(const proto::VolumeAssignment& assignment);

  // The lowest restart count that start_fence() may use, or zero if no fence is waiting to start.
  uint64_t get_required_restart_count() const { return required_restart_count_; }
  // `restart_count` must be durable.
  void start_fence(uint64_t restart_count);
  bool is_fence_committed() const { return fenced_group_count_ == groups_.size(); }
  void start_serving();

  // Fails all present and future requests.
  void end_session(const Error& error);
  bool has_ended() const { return requests_.get_failure().has_value(); }
  void append_alarms(std::vector<std::string>& alarms) const;

 private:
  class Handle;

  VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                std::string name, uint64_t size, SnapshotEpoch snapshot_epoch,
                std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change);

  void handle_fence_commit() override;
  void handle_newer_attachment(AttachmentEpoch attachment) override;
  void set_limits(const proto::VolumeLimits& limits);
  void cancel_group_operations();

  OpenSnapshots& open_snapshots_;
  uint64_t volume_id_;
  SnapshotEpoch snapshot_epoch_;
  std::string name_;
  uint64_t size_;
  bool is_snapshot_;
  uint64_t grant_;
  // Random for each session, not each process: a second session under one grant would restart the
  // sequence numbers, so the groups must refuse its fence.
  uint64_t session_id_;
  std::shared_ptr<SnapshotEpoch> snapshot_clock_;
  Callback<> on_change_;
  uint64_t required_restart_count_ = 1;
  size_t fenced_group_count_ = 0;
  size_t handle_count_ = 0;
  std::vector<std::unique_ptr<GroupClient>> groups_;
  RequestQueue requests_;
  ChangeQueue change_queries_;
};

}  // namespace steadydisk
