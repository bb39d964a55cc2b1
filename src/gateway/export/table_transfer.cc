// The part of ExportTable that moves its volumes to another process.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "gateway/export/export_table.h"
#include "reload/reload.pb.h"

namespace steadydisk {

std::vector<reload::VolumeIds> ExportTable::list_consistency_groups() const {
  std::vector<reload::VolumeIds> groups;
  std::map<uint64_t, size_t> indexes;  // By consistency_group_id.
  for (const auto& [volume_id, entry] : entries_) {
    if (!entry.has_header()) {
      continue;  // The state file lacks it, and so does the successor.
    }
    const auto [index, is_new] =
        indexes.emplace(entry.get_header().consistency_group_id(), groups.size());
    (is_new ? groups.emplace_back() : groups[index->second]).insert(volume_id);
  }
  return groups;
}

bool ExportTable::is_volume_drained(uint64_t volume_id) const {
  const auto entry = entries_.find(volume_id);
  return entry == entries_.end() || !entry->second.session || entry->second.session->is_drained();
}

void ExportTable::suspend_limits(uint64_t volume_id) {
  if (const auto entry = entries_.find(volume_id);
      entry != entries_.end() && entry->second.session) {
    entry->second.session->suspend_limits();
  }
}

void ExportTable::export_volumes(const reload::VolumeIds& volume_ids, reload::Transfer& transfer) {
  for (const uint64_t volume_id : volume_ids) {
    if (volume_id == reload::kNoVolumeId) {
      continue;
    }
    Entry& entry = entries_.at(volume_id);
    entry.is_owned = false;
    starting_volume_ids_.erase(volume_id);
    proto::reload::Volume& state = *transfer.add_volumes();
    state.set_volume_id(volume_id);
    const std::shared_ptr<VolumeSession> session = std::exchange(entry.session, nullptr);
    if (!session) {
      continue;
    }
    state.set_token_handover_grant(entry.handover_grant);
    state.set_is_released(entry.is_released);
    if (const auto displaced = displaced_grants_.find(volume_id);
        displaced != displaced_grants_.end()) {
      state.set_displaced_grant(displaced->second);
    }
    session->export_state(state);
    session->end_session({ErrorCode::kFenced, "it has moved to the gateway's successor"});
  }
}

bool ExportTable::are_groups_loaded() const {
  return std::ranges::all_of(entries_, [](const auto& element) {
    return !element.second.session || element.second.session->get_groups().is_complete();
  });
}

void ExportTable::import_volumes(const reload::Transfer& transfer,
                                 absl::FunctionRef<void()> import_connections) {
  for (const proto::reload::Volume& state : transfer.volumes()) {
    const uint64_t volume_id = state.volume_id();
    Entry& entry = entries_.at(volume_id);
    STEADYDISK_CHECK(!entry.is_owned, "volume_id={}", volume_id);
    entry.is_owned = true;
    if (!entry.session) {
      continue;  // Only its snapshots are attached.
    }
    if (state.token_handover_grant() != entry.handover_grant) {
      entry.handover_grant = state.token_handover_grant();
      found_handover_volume_ids_.insert(volume_id);
      publish_attachment(entry);
    }
    if (state.displaced_grant() != 0) {
      displaced_grants_[volume_id] = state.displaced_grant();
    }
    entry.session->import_state(state);
    encode_header(entry);
    starting_volume_ids_.insert(volume_id);
  }
  users_.adopt_connections(import_connections);
  // Only now, because a released standby keeps its clients, and refuses to be opened.
  for (const proto::reload::Volume& state : transfer.volumes()) {
    entries_.at(state.volume_id()).is_released = state.is_released();
  }
  context_.on_change();
}

Callback<> ExportTable::import_ended_uses(const std::vector<ExportToken>& tokens) {
  return PlainNameTable::defer_removal(plain_names_.import_ended_uses(tokens),
                                       [this] { context_.on_change(); });
}

void ExportTable::disown_volumes() {
  for (auto& [volume_id, entry] : entries_) {
    entry.is_owned = false;
  }
  starting_volume_ids_.clear();
}

void ExportTable::acquire_volumes() {
  bool has_lost_clients = plain_names_.has_exported_uses();
  for (auto& [volume_id, entry] : entries_) {
    if (std::exchange(entry.is_owned, true)) {
      if (entry.session) {
        entry.session->apply_limits();
      }
      continue;
    }
    has_lost_clients = true;
    if (entry.get_header().grant() != 0) {
      starting_volume_ids_.insert(volume_id);
      start_session(entry);
    }
    if (promoted_volume_ids_.contains(volume_id)) {
      entry.session->promote_standby();
    }
  }
  if (has_lost_clients) {
    plain_names_.mark_all_unclean();
  }
  context_.on_change();
}

}  // namespace steadydisk
