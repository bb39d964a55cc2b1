#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "discovery/group_search.h"
#include "gateway/export/export_handle.h"
#include "gateway/export/key_table.h"
#include "reload/participants.h"

namespace steadydisk {

// The volumes and snapshots that are assigned to a gateway, and their sessions.
class ExportTable {
 public:
  struct Grants {
    std::map<uint64_t, uint64_t> numbers;        // By volume_id.
    std::map<std::string, uint64_t> volume_ids;  // By name.
  };

  // `context.on_change` must lead to a call of advance_attachments().
  explicit ExportTable(GatewayContext& context) : context_(context) {}

  // As AttachmentPublisher::set_attachment().
  std::function<void(uint64_t volume_id, const std::optional<NamedExport>&,
                     const std::shared_ptr<void>& reference)>
      on_attachment = [](const auto&...) {};

  const proto::ExportMarks& get_marks() const { return plain_names_.get_marks(); }
  PlainNameTable& get_plain_names() { return plain_names_; }
  ExportUsers& get_users() { return users_; }
  Callback<> import_ended_uses(const std::vector<ExportToken>& tokens);

  KeyTable& get_keys() { return keys_; }
  void accept_key(const proto::KeyDelivery& delivery);

  // Returns false if only groups have changed.
  bool apply_update(const proto::AssignmentUpdate& update);
  // Appends the field `volumes` to a serialized GatewayState, and returns the grants in it.
  Grants append_assignments(StateFile::Parts& state) const;
  // Call with the grants that the state file holds.
  void set_saved_grants(Grants grants) { saved_grants_ = std::move(grants); }
  // It omits the groups.
  proto::GatewayInventory collect_inventory(bool with_groups) const;
  size_t get_volume_count() const { return entries_.size(); }

  // Makes every transition of an attachment that is due. No fence is sent without this call.
  // Returns true if a standby was promoted, which the state file must record.
  bool advance_attachments(uint64_t min_restart_count);
  // Refuses new clients of the grant, unless it has one. For a standby, it refuses the promotion,
  // unless that has begun. An assignment without is_release_pending undoes both. If it returns
  // nothing, repeat the call after `context.on_change`.
  std::optional<bool> try_release(uint64_t volume_id, uint64_t grant);

  std::vector<std::string> list_names() const;
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name);
  // Adds `fencing_volume_ids`, `promotions`, `displaced_grants`, `found_handovers`,
  // `clean_mark_ids` and `open_snapshots`.
  void describe_attachments(proto::GatewayHeartbeat& heartbeat) const;
  // Returns `volume_faults`, `typed_alarms` and `has_stalled_volume`. It visits every volume.
  proto::GatewayHeartbeat detect_faults();

  // Includes the group ids of every export that has waited for a group since `threshold`.
  IntervalSet list_awaited_group_ids(Instant threshold) const;
  // Tells the exports of the group where it has moved.
  void adopt_location(const GroupLocation& location);

  // As in reload::Core.
  std::vector<reload::VolumeIds> list_consistency_groups() const;
  bool is_volume_drained(uint64_t volume_id) const;
  void suspend_limits(uint64_t volume_id);
  void export_volumes(const reload::VolumeIds& volume_ids, reload::Transfer& transfer);
  bool are_groups_loaded() const;
  void import_volumes(const reload::Transfer& transfer,
                      absl::FunctionRef<void()> import_connections);
  // No attachment opens between these two calls, unless it is imported.
  void disown_volumes();
  void acquire_volumes();

 private:
  struct Entry {
    explicit Entry(GatewayContext& context) : assignment(std::make_shared<Assignment>(context)) {}

    const proto::VolumeAssignment& get_header() const { return assignment->header; }
    bool has_header() const { return assignment->encoded_header != nullptr; }
    bool is_openable() const { return session && !session->has_ended() && !is_released; }
    void visit_sessions(absl::FunctionRef<void(VolumeSession&)> visit) const;

    std::shared_ptr<Assignment> assignment;
    std::optional<uint64_t> refused_grant;   // Of the last header, if that was invalid.
    std::shared_ptr<VolumeSession> session;  // Null without a grant. Handles are its other owners.
    // Determines the token. Every client of `session` was admitted with this value.
    uint64_t handover_grant = 0;
    bool is_released = false;
    // False while the other process of a reload may serve it. A predecessor then has no session.
    bool is_owned = true;
    uint64_t snapshot_clock_id = 0;  // The consistency_group_id of the session's clock.
    std::map<SnapshotEpoch, std::weak_ptr<VolumeSession>> snapshot_sessions;
  };

  Entry& get_entry(uint64_t id) { return entries_.try_emplace(id, context_).first->second; }
  void set_group(Entry& entry, bool is_origin, size_t index, const proto::GroupPlacement& placement,
                 const std::string& access_ticket);
  // These two return true if the header in the state file is outdated.
  bool assign_volume(const proto::VolumeAssignment& received);
  bool encode_header(Entry& entry);
  ExportToken compute_token(const Entry& entry) const {
    return compute_attachment_token(
        {context_.pool.get_cluster_id(), entry.get_header().volume_id()}, entry.handover_grant);
  }
  void start_session(Entry& entry);
  void publish_attachment(const Entry& entry);
  void update_sessions(uint64_t volume_id, Entry& entry);
  void drop_session(uint64_t volume_id, Entry& entry);
  // Returns true if the session's fence round has found a handover that its clients precede.
  bool adopt_found_handover(uint64_t volume_id, Entry& entry);
  Result<std::unique_ptr<Volume>> open_session(std::shared_ptr<VolumeSession> session,
                                               const std::string& name, ExportToken token);
  // True if a client uses the volume, or a snapshot that is exported only because that is attached.
  bool has_dependent_client(const Entry& entry) const;
  // Includes those of the clients that will reconnect.
  GatewayContext::OpenSnapshots list_open_snapshots() const;
  void join_snapshot_clock(Entry& entry);
  // Promotes the standbys of a consistency group together, because they must share one writer.
  // Returns false if the manager has released one of them.
  bool promote_standbys(uint64_t consistency_group_id);
  void use_grant_if_ready(Entry& entry, uint64_t min_restart_count);

  GatewayContext& context_;
  PlainNameTable plain_names_{context_.pool.get_cluster_id()};
  ExportUsers users_;
  KeyTable keys_;
  std::map<uint64_t, Entry> entries_;  // By volume_id.
  // Includes every volume whose attachment has a transition to make, so that the work of an update
  // does not depend on the number of volumes. Each has a session.
  std::set<uint64_t> starting_volume_ids_;
  std::set<uint64_t> promoted_volume_ids_;
  std::set<uint64_t> found_handover_volume_ids_;  // Their handover_grant is above the header's.
  Grants saved_grants_;
  // By volume_id: the grant after that of a writer which the manager may not know to have begun.
  std::map<uint64_t, uint64_t> displaced_grants_;
  std::multiset<uint64_t> publishing_volume_ids_;  // A front end is still creating their sockets.
  Lifetime lifetime_;
};

}  // namespace steadydisk
