#pragma once

#include <deque>
#include <memory>

#include "sim/workload/io_client.h"
#include "sim/workload/volume_set_driver.h"

namespace steadydisk::sim {

// The clients and administrators of a run.
class Workload {
 public:
  // Begins to create and attach volumes. Destroy the workload before `cluster`.
  Workload(Cluster& cluster, Recorder& recorder);

  void start_load();
  // Lets the requests in flight finish, and deletes the volume that fills the stores.
  void stop_load();
  void delete_volumes();
  // Does nothing unless the load is running. Requests come in bursts, so that a fault meets
  // requests in flight although most of the virtual time is idle.
  void start_burst();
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

 private:
  void schedule_burst();
  void await_gateway_fence(size_t gateway_index);
  void send_gateway_fence(size_t gateway_index);
  std::optional<VolumeSetDriver::CloneSource> draw_clone_source();
  Violation check_export_usable(const VolumeModel& volume, const std::string& name);

  Cluster& cluster_;
  Recorder& recorder_;
  Random& random_;
  bool is_running_ = false;
  bool is_fencing_gateway_ = false;
  std::deque<IoClient> clients_;
  std::deque<VolumeSetDriver> drivers_;
  VolumeSetDriver* filler_ = nullptr;
};

}  // namespace steadydisk::sim
