#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <set>
#include <vector>

#include "base/result.h"

namespace steadydisk::proto::reload {
class Finish;
class Offer;
class Transfer;
}  // namespace steadydisk::proto::reload

// The parts of a gateway that a reload moves to another process. See journal/reload.md.
namespace steadydisk::reload {

struct DescriptorList;
using proto::reload::Finish;
using proto::reload::Offer;
using proto::reload::Transfer;

using VolumeIds = std::set<uint64_t>;
// The volume id of a connection whose export has ended, or that has none.
inline constexpr uint64_t kNoVolumeId = 0;

// The connections that a drain pauses, by their volumes.
struct DrainSelection {
  VolumeIds all_connection_ids;
  VolumeIds reader_ids;          // Only the connections that have never mutated.
  bool can_move_output = false;  // The successor sends the replies that a client has not accepted.
};

// The attachments and the control plane. A successor's starts suspended, and owns no volume.
class Core {
 public:
  virtual Result<> check_reload_possible() const = 0;
  // Leaves the manager, and starts the last save of the state file.
  virtual void suspend_control() = 0;
  // Also fences the volumes that this process does not own, so the peer must have ended.
  virtual void resume_control() = 0;
  virtual bool are_groups_loaded() const = 0;

  // For the predecessor.
  virtual Result<bool> poll_state_saved() const = 0;
  virtual void fill_offer(Offer& offer) const = 0;
  virtual std::vector<VolumeIds> list_consistency_groups() const = 0;
  // True if export_volumes() would spare the successor a fence.
  virtual bool is_volume_drained(uint64_t volume_id) const = 0;
  // Lets the requests that wait for an IOPS or bandwidth limit finish, until resume_control().
  virtual void suspend_limits(uint64_t volume_id) = 0;
  // Gives up whole consistency groups, which must have no connection any more.
  virtual void export_volumes(const VolumeIds& volume_ids, Transfer& transfer) = 0;
  virtual void fill_finish(Finish& finish) = 0;

  // For the successor.
  // True once each node of its groups has answered or is suspect.
  virtual bool poll_nodes_connected() = 0;
  // True once any node has answered, or if the cluster has none.
  virtual bool poll_any_node_reached() = 0;
  virtual void import_volumes(const Transfer& transfer,
                              absl::FunctionRef<void()> import_connections) = 0;
  virtual void apply_finish(const Finish& finish) = 0;

 protected:
  ~Core() = default;
};

// The listeners and connections of one protocol.
class FrontEnd {
 public:
  // A suspended front end accepts no client, and changes no socket file even when destroyed.
  virtual void set_suspended(bool is_suspended) = 0;

  // False while export_listeners() would harm a new client.
  virtual bool are_listeners_idle() const = 0;
  virtual Result<> export_listeners(Offer& offer, DescriptorList& descriptors) = 0;
  // The volumes with a connection that cannot move, and whose client waits for the reload's end.
  virtual VolumeIds list_remote_volumes() const { return {}; }
  // Pauses exactly the selected connections. Returns the volumes with one that cannot move yet.
  virtual VolumeIds drain_connections(const DrainSelection& selection) = 0;
  // Adds a part of the unsent replies of each connection that waits only for that. Returns their
  // volumes.
  virtual VolumeIds copy_output(Transfer& /*transfer*/) { return {}; }
  virtual void close_undrained_readers(const VolumeIds& /*volume_ids*/) {}
  // Removes every connection of these volumes. One that cannot move is closed.
  virtual void export_connections(const VolumeIds& volume_ids, Transfer& transfer,
                                  DescriptorList& descriptors) = 0;

  virtual void import_listeners(const Offer& offer, DescriptorList& descriptors) = 0;
  // Returns false if it has closed a connection instead.
  virtual bool import_connections(const Transfer& transfer, DescriptorList& descriptors) = 0;

 protected:
  ~FrontEnd() = default;
};

// The referents outlive the reload.
struct Participants {
  void set_front_ends_suspended(bool is_suspended) const {
    for (FrontEnd* front_end : front_ends) {
      front_end->set_suspended(is_suspended);
    }
  }

  Core* core = nullptr;  // Null until the gateway has joined a cluster.
  std::vector<FrontEnd*> front_ends;
};

}  // namespace steadydisk::reload
