#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "gateway/export/gateway_state.pb.h"
#include "gateway/export/volume_session.h"

namespace steadydisk {

// The volumes and snapshots that are assigned to a gateway, and their sessions.
class ExportTable {
 public:
  // `on_change` asks for a later call of advance_attachments().
  ExportTable(GatewayContext& context, Callback<> on_change)
      : context_(context), on_change_(std::move(on_change)) {}

  void apply_update(const proto::AssignmentUpdate& update);
  // Appends the field `volumes` to a serialized GatewayState.
  void append_assignments(std::string& state) const;
  proto::GatewayInventory collect_inventory() const;
  size_t get_volume_count() const { return entries_.size(); }

  // Starts the fences that `durable_restart_count` allows, and serves each consistency group whose
  // fences have all committed. Returns the restart count that the remaining fences need.
  uint64_t advance_attachments(uint64_t durable_restart_count);
  // Refuses new clients of the grant, unless it has one. For a standby, it refuses the promotion,
  // unless that has begun. An assignment without is_release_pending undoes both.
  bool try_release(uint64_t volume_id, uint64_t grant);

  std::vector<std::string> list_names() const;
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name);
  std::vector<uint64_t> list_fencing_volume_ids() const;
  // Lists the volumes that have been promoted, and are still assigned as standby.
  void add_promotions(proto::GatewayHeartbeat& heartbeat) const;
  std::vector<std::string> list_alarms() const;
  bool has_stalled_volume() const;
  // The attached volumes that cannot serve.
  std::vector<proto::VolumeFault> list_faults() const;

 private:
  struct Entry {
    bool is_openable() const { return session && !session->has_ended() && !is_released; }
    // True if a client reads a snapshot that is exported only because the volume is attached.
    bool has_dependent_snapshot_client() const;

    proto::VolumeAssignment assignment;
    std::string encoded_assignment;          // A GatewayState that holds nothing else.
    std::shared_ptr<VolumeSession> session;  // Null without a grant.
    bool is_released = false;
    uint64_t snapshot_clock_id = 0;  // The consistency_group_id of the session's clock.
    std::map<SnapshotEpoch, std::weak_ptr<VolumeSession>> snapshot_sessions;
  };

  void assign_volume(const proto::VolumeAssignment& assignment);
  void remove_volume(uint64_t volume_id);
  void start_session(Entry& entry);
  void encode_assignment(Entry& entry);
  // Promotes the standbys of a consistency group together, because they must share one writer.
  // Returns false if the manager has released one of them.
  bool promote_standbys(uint64_t consistency_group_id);
  static void update_sessions(Entry& entry);
  std::shared_ptr<SnapshotEpoch> get_snapshot_clock(uint64_t consistency_group_id) const;

  GatewayContext& context_;
  Callback<> on_change_;
  std::map<uint64_t, Entry> entries_;  // By volume_id.
  // Includes every volume whose session is not fenced or not serving, so that the work of an
  // update does not depend on the number of volumes.
  std::set<uint64_t> starting_volume_ids_;
  std::set<uint64_t> promoted_volume_ids_;
  std::map<uint64_t, uint64_t> refused_grants_;  // Of the invalid assignments, by volume_id.
};

}  // namespace steadydisk
