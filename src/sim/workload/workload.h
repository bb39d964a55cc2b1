#pragma once

#include <deque>
#include <memory>

#include "sim/workload/io_client.h"
#include "sim/workload/request_delayer.h"
#include "sim/workload/volume_set_driver.h"

namespace steadydisk::sim {

// The clients and administrators of a run.
class Workload {
 public:
  static constexpr size_t kCloneDriverCount = 3;

  // Begins to create and attach volumes. Destroy the workload before `cluster`.
  Workload(Cluster& cluster, Recorder& recorder);

  void start_load();
  // Lets the requests in flight finish, and deletes the volume that fills the stores.
  void stop_load();
  void delete_volumes(bool keeps_filler);
  void create_filler() { filler_->set_mode(VolumeSetDriver::Mode::kSettle); }
  // Runs the world while it writes the next range of the filler, which must be attached.
  Result<> extend_filler();
  // Does nothing unless the load is running. Requests come in bursts, so that a fault meets
  // requests in flight although most of the virtual time is idle.
  void start_burst();
  void close_handles() { std::ranges::for_each(clients_, &IoClient::close_handle); }
  void set_clients_read_only(size_t gateway_index, bool is_read_only);
  // Detaches the gateway's volumes by force, and attaches them anew.
  void move_volumes(size_t gateway_index);
  // Runs `gateway fence` until it succeeds, unless one is running, and attaches the volumes anew.
  void fence_gateway(size_t gateway_index);

  // None if no request is in flight and every volume is attached, or deleted if it should be.
  Violation check_settled() const;
  // Runs the world while it reads every region of every volume and snapshot, then writes to each
  // region. None if all of it has succeeded.
  Violation check_volumes_usable();
  // Runs the world while it writes a whole block, and reads it back, in each group of each attached
  // volume.
  Violation check_groups_serving();

 private:
  void schedule_burst();
  void schedule_burst_after_request();
  void send_request(const proto::AdminRequest& request,
                    Callback<Result<proto::AdminReply>> on_done);
  // Null unless the volume's gateway exports `name`.
  std::unique_ptr<RecordedHandle> open_export(const VolumeModel& volume, const std::string& name);
  void await_gateway_fence(size_t gateway_index);
  void send_gateway_fence(size_t gateway_index);
  std::optional<VolumeSetDriver::CloneSource> draw_clone_source();
  Violation check_groups_serving(const VolumeModel& volume);
  Violation check_export_usable(const VolumeModel& volume, const std::string& name);

  Cluster& cluster_;
  Recorder& recorder_;
  Random& random_;
  bool is_running_ = false;
  bool is_fencing_gateway_ = false;
  std::optional<RequestDelayer> delayer_;
  std::deque<IoClient> clients_;
  std::deque<VolumeSetDriver> drivers_;
  VolumeSetDriver* filler_ = nullptr;
};

}  // namespace steadydisk::sim
