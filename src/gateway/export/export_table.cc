#include "gateway/export/export_table.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/export_name.h"
#include "base/rare_path.h"
#include "control/volume_availability.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

bool is_valid_assignment(const proto::VolumeAssignment& assignment) {
  return assignment.size_bytes() > 0 &&
         get_group_count(assignment.size_bytes()) ==
             static_cast<uint32_t>(assignment.groups_size()) &&
         std::ranges::all_of(assignment.snapshots(), [&](const proto::SnapshotExport& snapshot) {
           return snapshot.epoch() != 0 && snapshot.size_bytes() <= assignment.size_bytes();
         });
}

}  // namespace

void ExportTable::apply_update(const proto::AssignmentUpdate& update) {
  std::vector<uint64_t> removed_ids(update.removed_volume_ids().begin(),
                                    update.removed_volume_ids().end());
  if (update.is_full()) {
    absl::flat_hash_set<uint64_t> listed_ids;
    for (const proto::VolumeAssignment& assignment : update.volumes()) {
      listed_ids.insert(assignment.volume_id());
    }
    for (const auto& [volume_id, entry] : entries_) {
      if (!listed_ids.contains(volume_id)) {
        removed_ids.push_back(volume_id);
      }
    }
  }
  for (const uint64_t volume_id : removed_ids) {
    remove_volume(volume_id);
  }
  for (const proto::VolumeAssignment& assignment : update.volumes()) {
    assign_volume(assignment);
  }
  on_change_();
}

void ExportTable::assign_volume(const proto::VolumeAssignment& assignment) {
  if (!is_valid_assignment(assignment)) {
    spdlog::error("ignoring an invalid assignment: volume={} size_bytes={} group_count={}",
                  assignment.name(), assignment.size_bytes(), assignment.groups_size());
    refused_grants_[assignment.volume_id()] = assignment.grant();
    return;
  }
  refused_grants_.erase(assignment.volume_id());
  Entry& entry = entries_[assignment.volume_id()];
  if (assignment.grant() != 0 && assignment.grant() < entry.assignment.grant()) {
    return;  // From a former leader.
  }
  entry.assignment = assignment;
  update_sessions(entry);
  entry.is_released &= assignment.is_release_pending() && entry.session != nullptr;
  if (assignment.grant() != 0) {
    starting_volume_ids_.insert(assignment.volume_id());
    start_session(entry);
  }
  encode_assignment(entry);
}

// A promotion is saved, so that a restart does not return to standby.
void ExportTable::encode_assignment(Entry& entry) {
  proto::GatewayState state;
  proto::VolumeAssignment& saved = *state.add_volumes() = entry.assignment;
  if (saved.is_standby() && entry.session && !entry.session->is_standby()) {
    saved.set_is_standby(false);
    promoted_volume_ids_.insert(saved.volume_id());
  } else {
    promoted_volume_ids_.erase(saved.volume_id());
  }
  entry.encoded_assignment = state.SerializeAsString();
}

// Gives the entry a session, unless it has one, and the clock of its consistency group.
void ExportTable::start_session(Entry& entry) {
  const proto::VolumeAssignment& assignment = entry.assignment;
  if (!entry.session) {
    entry.session = std::make_shared<VolumeSession>(
        context_, assignment, get_snapshot_clock(assignment.consistency_group_id()),
        [this, volume_id = assignment.volume_id()] {
          starting_volume_ids_.insert(volume_id);
          on_change_();
        });
  } else if (entry.snapshot_clock_id != assignment.consistency_group_id()) {
    count_rare_path<"gateway.snapshot_clock_changed">();
    entry.session->set_snapshot_clock(get_snapshot_clock(assignment.consistency_group_id()));
  }
  entry.snapshot_clock_id = assignment.consistency_group_id();
  SnapshotEpoch& snapshot_clock = *entry.session->get_snapshot_clock();
  snapshot_clock = std::max(snapshot_clock, assignment.snapshot_epoch());
}

void ExportTable::remove_volume(uint64_t volume_id) {
  refused_grants_.erase(volume_id);
  promoted_volume_ids_.erase(volume_id);
  if (auto node = entries_.extract(volume_id)) {
    node.mapped().assignment.Clear();
    update_sessions(node.mapped());
  }
}

// Ends the sessions that the assignment no longer covers, and gives the others its placement.
void ExportTable::update_sessions(Entry& entry) {
  const proto::VolumeAssignment& assignment = entry.assignment;
  if (entry.session && entry.session->can_continue(assignment)) {
    entry.session->update_assignment(assignment);
  } else if (entry.session) {
    std::exchange(entry.session, nullptr)
        ->end_session({ErrorCode::kFenced, "the volume was detached from this gateway"});
  }
  std::erase_if(entry.snapshot_sessions, [&](const auto& element) {
    const std::shared_ptr<VolumeSession> session = element.second.lock();
    if (session && std::ranges::count(assignment.snapshots(), element.first,
                                      &proto::SnapshotExport::epoch) > 0) {
      session->update_assignment(assignment);
      return false;
    }
    if (session) {
      session->end_session({ErrorCode::kNotFound, "the snapshot was deleted or detached"});
    }
    return true;
  });
}

std::shared_ptr<SnapshotEpoch> ExportTable::get_snapshot_clock(
    uint64_t consistency_group_id) const {
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.session && entry.snapshot_clock_id == consistency_group_id) {
      return entry.session->get_snapshot_clock();
    }
  }
  return std::make_shared<SnapshotEpoch>();
}

// Concatenated protobuf messages parse as their merger.
void ExportTable::append_assignments(std::string& state) const {
  for (const auto& [volume_id, entry] : entries_) {
    state += entry.encoded_assignment;
  }
}

bool ExportTable::promote_standbys(uint64_t consistency_group_id) {
  std::vector<Entry*> standbys;
  for (auto& [volume_id, entry] : entries_) {
    if (entry.session && entry.session->is_standby() &&
        entry.snapshot_clock_id == consistency_group_id) {
      standbys.push_back(&entry);
    }
  }
  if (std::ranges::any_of(standbys, &Entry::is_released)) {
    return false;
  }
  for (Entry* entry : standbys) {
    entry->session->promote_standby();
    encode_assignment(*entry);
    starting_volume_ids_.insert(entry->assignment.volume_id());
  }
  return true;
}

proto::GatewayInventory ExportTable::collect_inventory() const {
  proto::GatewayInventory inventory;
  for (const auto& [volume_id, entry] : entries_) {
    *inventory.add_volumes() = entry.assignment;
  }
  return inventory;
}

uint64_t ExportTable::advance_attachments(uint64_t durable_restart_count) {
  uint64_t highest_required_count = 0;
  for (const uint64_t volume_id : starting_volume_ids_) {
    const auto element = entries_.find(volume_id);
    if (element == entries_.end() || !element->second.session) {
      continue;
    }
    Entry& entry = element->second;
    if (!entry.session->can_continue(entry.assignment)) {
      // Another writer has intervened, so the old clients must not continue under the new grant.
      count_rare_path<"gateway.renewal_refused">();
      entry.session.reset();
      start_session(entry);
    } else if (entry.session->needs_promotion() && promote_standbys(entry.snapshot_clock_id)) {
      // This makes the gateway save its state, for which the first write need not wait.
      highest_required_count = durable_restart_count + 1;
    }
  }
  // A volume whose fence was refused also blocks its consistency group, because its epochs are
  // unknown. The update that removes it brings the highest epoch.
  absl::flat_hash_set<uint64_t> blocked_consistency_group_ids;
  std::vector<Entry*> fenced_entries;
  for (const uint64_t volume_id : std::exchange(starting_volume_ids_, {})) {
    const auto element = entries_.find(volume_id);
    if (element == entries_.end() || !element->second.session) {
      continue;
    }
    Entry& entry = element->second;
    if (entry.session->is_fence_committed()) {
      fenced_entries.push_back(&entry);
      continue;
    }
    starting_volume_ids_.insert(volume_id);
    blocked_consistency_group_ids.insert(entry.assignment.consistency_group_id());
    const uint64_t required_count = entry.session->get_required_restart_count();
    if (required_count != 0 && required_count <= durable_restart_count) {
      entry.session->start_fence(durable_restart_count);
    }
    highest_required_count = std::max(highest_required_count, required_count);
  }
  for (const Entry* entry : fenced_entries) {
    if (!entry->session->has_served_writes() &&
        blocked_consistency_group_ids.contains(entry->assignment.consistency_group_id())) {
      starting_volume_ids_.insert(entry->assignment.volume_id());
    } else {
      entry->session->start_serving();
    }
  }
  return highest_required_count;
}

bool ExportTable::try_release(uint64_t volume_id, uint64_t grant) {
  const auto element = entries_.find(volume_id);
  if (element == entries_.end() || !element->second.session) {
    return true;
  }
  Entry& entry = element->second;
  // The request can overtake the update that renews the grant.
  if (entry.assignment.grant() != grant &&
      (entry.assignment.first_grant() == 0 || entry.assignment.first_grant() > grant)) {
    return true;
  }
  if (entry.assignment.is_standby()) {
    entry.is_released = entry.session->has_ended() || entry.session->is_standby();
  } else {
    entry.is_released = (entry.session->has_ended() || !entry.session->has_handles()) &&
                        !entry.has_dependent_snapshot_client();
  }
  return entry.is_released;
}

bool ExportTable::Entry::has_dependent_snapshot_client() const {
  return std::ranges::any_of(assignment.snapshots(), [&](const proto::SnapshotExport& snapshot) {
    const auto element = snapshot_sessions.find(snapshot.epoch());
    if (snapshot.is_attached() || element == snapshot_sessions.end()) {
      return false;
    }
    const std::shared_ptr<VolumeSession> snapshot_session = element->second.lock();
    return snapshot_session && snapshot_session->has_handles();
  });
}

std::vector<std::string> ExportTable::list_names() const {
  std::vector<std::string> names;
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.is_openable()) {
      names.push_back(entry.assignment.name());
    }
    for (const proto::SnapshotExport& snapshot : entry.assignment.snapshots()) {
      names.push_back(entry.assignment.name() + "@" + snapshot.name());
    }
  }
  return names;
}

Result<std::unique_ptr<Volume>> ExportTable::open_volume(const std::string& name) {
  const ExportName parts = split_export_name(name);
  for (auto& [volume_id, entry] : entries_) {
    if (entry.assignment.name() != parts.volume) {
      continue;
    }
    if (!parts.snapshot) {
      if (entry.is_openable()) {
        return VolumeSession::open_handle(entry.session);
      }
      continue;
    }
    const auto& snapshots = entry.assignment.snapshots();
    const auto snapshot =
        std::ranges::find(snapshots, *parts.snapshot, &proto::SnapshotExport::name);
    if (snapshot != snapshots.end() && (snapshot->is_attached() || !entry.is_released)) {
      std::shared_ptr<VolumeSession> session = entry.snapshot_sessions[snapshot->epoch()].lock();
      if (!session) {
        session = std::make_shared<VolumeSession>(context_, entry.assignment, *snapshot);
        entry.snapshot_sessions[snapshot->epoch()] = session;
      }
      return VolumeSession::open_handle(std::move(session));
    }
  }
  return make_error(ErrorCode::kNotFound, "{} is not attached to this gateway", name);
}

std::vector<uint64_t> ExportTable::list_fencing_volume_ids() const {
  std::vector<uint64_t> volume_ids;
  for (const uint64_t volume_id : starting_volume_ids_) {
    const auto entry = entries_.find(volume_id);
    if (entry != entries_.end() && entry->second.session &&
        !entry->second.session->is_fence_committed()) {
      volume_ids.push_back(volume_id);
    }
  }
  return volume_ids;
}

void ExportTable::add_promotions(proto::GatewayHeartbeat& heartbeat) const {
  for (const uint64_t volume_id : promoted_volume_ids_) {
    proto::VolumeGrant& promotion = *heartbeat.add_promotions();
    promotion.set_volume_id(volume_id);
    promotion.set_grant(entries_.at(volume_id).assignment.grant());
  }
}

bool ExportTable::has_stalled_volume() const {
  return std::ranges::any_of(entries_, [](const auto& entry) {
    return entry.second.session && entry.second.session->is_stalled();
  });
}

std::vector<proto::VolumeFault> ExportTable::list_faults() const {
  std::vector<proto::VolumeFault> faults;
  const auto add_fault = [&](uint64_t volume_id, uint64_t grant, const ExportFault& found) {
    proto::VolumeFault& fault = faults.emplace_back();
    fault.set_volume_id(volume_id);
    fault.set_grant(grant);
    fault.set_reason(found.reason);
    fault.set_cause(found.cause);
  };
  for (const auto& [volume_id, entry] : entries_) {
    if (const auto fault = entry.session ? entry.session->find_fault() : std::nullopt) {
      add_fault(volume_id, entry.assignment.grant(), *fault);
    }
  }
  for (const auto& [volume_id, grant] : refused_grants_) {
    add_fault(volume_id, grant, {unavailability::kExportMissing, "the assignment is invalid"});
  }
  return faults;
}

std::vector<std::string> ExportTable::list_alarms() const {
  std::vector<std::string> alarms;
  for (const auto& [volume_id, entry] : entries_) {
    if (entry.session) {
      entry.session->append_alarms(alarms);
    }
  }
  return alarms;
}

}  // namespace steadydisk
