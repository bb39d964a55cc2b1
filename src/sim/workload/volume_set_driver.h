#pragma once

#include <set>
#include <string>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/workload/recorder.h"

namespace steadydisk::sim {

// Administers one volume, or the volumes of one consistency group: creates and attaches them,
// moves them between gateways, takes and deletes snapshots, and deletes them. It has at most one
// request in flight each for the volumes, their limits and their snapshots, and repeats those that
// fail.
class VolumeSetDriver {
 public:
  enum class Mode : uint8_t {
    kSettle,  // Finish what was begun, and end with the volumes attached.
    kChurn,   // Keep making random changes.
    kDelete,  // Delete the volumes and their snapshots.
  };

  struct CloneSource {
    const VolumeModel* volume;
    std::string snapshot;
  };
  using CloneSourceFinder = absl::AnyInvocable<std::optional<CloneSource>()>;
  using RequestSender = Callback<const proto::AdminRequest&, Callback<Result<proto::AdminReply>>>;

  // A filler's volume is larger than the cluster's capacity. `on_export` runs after a gateway
  // has begun to export the volumes.
  // With `find_clone_source`, the volume is a clone, which exists only once a source was found.
  VolumeSetDriver(Cluster& cluster, Recorder& recorder, bool is_filler, RequestSender send_request,
                  Callback<> on_export, CloneSourceFinder find_clone_source = nullptr);

  void set_mode(Mode mode) { mode_ = mode; }
  // Does nothing unless the volumes are attached to that gateway.
  void force_move(size_t gateway_index);
  // Sends no more volume requests, once those that involve the gateway have reached a stable state.
  void prepare_gateway_fence(size_t gateway_index) { fenced_gateway_index_ = gateway_index; }
  bool is_ready_for_gateway_fence() const;
  void cancel_gateway_fence() { fenced_gateway_index_.reset(); }
  // Call directly before the first request of the fence, and after its success.
  void begin_gateway_fence();
  void finish_gateway_fence();
  // True if the mode's goal has been reached and no request is in flight.
  bool is_settled() const;
  bool is_attached() const { return state_ == State::kAttached; }
  std::string describe_state() const;

  const std::vector<VolumeModel*>& get_volumes() const { return volumes_; }
  // The snapshots that were acknowledged, and whose deletion was never requested.
  const std::set<std::string>& get_live_snapshots() const { return live_snapshots_; }
  std::optional<CloneSource> draw_clone_source();

 private:
  enum class State : uint8_t {
    kCreating,
    kAttaching,
    kAttached,
    kStartingMigration,
    kMigrating,
    kEndingMigration,
    kResizing,
    kJoining,
    kLeaving,
    kDetaching,
    kReverting,
    kDeleting,
    kDeleted,
  };
  using ReplyHandler = Callback<const Result<proto::AdminReply>&>;

  void schedule_step();
  void advance_volumes();
  void choose_change();
  void change_limits();
  void define_volumes();
  void create_volumes();
  void attach_volumes();
  void detach_volumes(bool is_forced);
  void delete_volumes();
  void abandon_creation();
  void advance_snapshots();
  void create_snapshot();
  void export_snapshot(const std::string& name);
  void delete_snapshot(const std::string& name);
  void send_request(const proto::AdminRequest& request, bool& is_busy, ReplyHandler on_reply);
  void add_volume_names(google::protobuf::RepeatedPtrField<std::string>& names) const;
  void add_snapshot_names(const std::string& name, proto::SnapshotSelection& selection) const;

  // In volume_set_operations.cc.
  void define_clone();
  void choose_operation();
  void start_migration();
  void end_migration();
  void check_migration_aborted(const Error& refusal);
  void plan_resize();
  void resize_volume();
  void regroup_volumes();
  void revert_volumes();
  void abort_revert();

  Cluster& cluster_;
  Recorder& recorder_;
  const Scenario& scenario_;
  Random& random_;
  bool is_filler_;
  RequestSender send_request_;
  Callback<> on_export_;
  CloneSourceFinder find_clone_source_;
  Mode mode_ = Mode::kSettle;
  State state_ = State::kCreating;
  bool is_deletion_planned_ = false;
  bool is_volume_request_pending_ = false;
  bool is_limit_request_pending_ = false;
  bool is_snapshot_request_pending_ = false;
  std::string last_error_;

  std::vector<VolumeModel*> volumes_;
  std::string consistency_group_;
  std::set<std::string> live_snapshots_;
  std::set<std::string> obsolete_snapshots_;  // They may exist, and are to be deleted.
  std::set<std::string> exported_snapshots_;  // They may be attached to a gateway of their own.
  uint64_t snapshot_count_ = 0;

  std::optional<CloneSource> clone_source_;
  bool is_abort_possible_ = false;
  bool is_abort_sent_ = false;  // In the current migration.
  VolumeModel* resized_volume_ = nullptr;
  bool is_grouped_ = false;       // The volumes are known to be in one consistency group.
  uint64_t grouping_number_ = 0;  // Raised before each join and each leave.
  std::optional<size_t> fenced_gateway_index_;
  bool is_revert_planned_ = false;
  std::string revert_snapshot_;  // Set from the first request of a revert until its success.
  std::string started_revert_snapshot_;  // Of a revert that may be unfinished.
};

}  // namespace steadydisk::sim
