#include "manager/jobs/standby_table.h"

#include <algorithm>

#include "catalog/revert_intent.h"
#include "control/standby_rules.h"
#include "manager/state/volume_guards.h"

namespace steadydisk {

uint64_t get_takeover_epoch(ClusterState& state, const proto::Standby& standby) {
  uint64_t epoch = 0;
  bool may_have_writes = false;
  for (const proto::Standby::Member& member : standby.members()) {
    const VolumeState* volume = state.find_volume(member.volume());
    if (volume == nullptr) {
      continue;
    }
    const proto::VolumeRecord& record = volume->record;
    // A catalog restore can have lost an attachment.
    may_have_writes |=
        record.first_grant() != 0 || record.id() < state.get_cluster_record().next_id_after_merge();
    // Release 0.3.0 and a restored catalog lack the field, but each promotion is a revert.
    epoch = std::max({epoch, record.takeover_epoch(), get_latest_revert(record).snapshot_epoch()});
    for (const auto& [name, snapshot] : volume->snapshots) {
      if (!snapshot.imported_cut_identity().empty() &&
          snapshot.epoch() <= member.demotion_epoch()) {
        epoch = std::max(epoch, snapshot.epoch());
      }
    }
  }
  return may_have_writes ? epoch : 0;
}

Result<> check_no_conflict(const proto::Standby& standby) {
  if (!is_at_demotion(standby) || standby.conflicting_snapshot().empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "another site has backed up snapshot '{1}' of '{0}', so it may have taken over "
                    "and have newer contents; promote the standby with --at {1} to use that "
                    "snapshot, or with --at {2} to keep the demoted contents",
                    standby.name(), standby.conflicting_snapshot(), standby.members(0).snapshot());
}

void StandbyTable::load_records(const std::vector<proto::Standby>& records) {
  for (const proto::Standby& record : records) {
    insert_standby(record);
  }
}

StandbyEntry* StandbyTable::find_by_volume(const std::string& name) const {
  const auto entry = entries_by_volume_.find(name);
  return entry == entries_by_volume_.end() ? nullptr : entry->second;
}

StandbyEntry* StandbyTable::find_by_consistency_group(const std::string& name) const {
  const auto entry = entries_by_group_.find(name);
  return entry == entries_by_group_.end() ? nullptr : entry->second;
}

proto::Standby StandbyTable::describe_standby(const StandbyEntry& entry) const {
  proto::Standby standby = entry.record;
  standby.set_last_error(
      !standby.is_paused()
          ? entry.last_error
          : "it is paused since a catalog restore; run `steadydisk standby remove` if it was "
            "promoted after that catalog's backup, and otherwise `steadydisk standby resume`");
  const int64_t start_time =
      standby.cut_unix_seconds() != 0 ? standby.cut_unix_seconds() : standby.created_unix_seconds();
  standby.set_is_lag_unknown(is_at_demotion(standby) && !entry.has_poll_succeeded);
  standby.set_is_overdue(context_.get_unix_seconds() - start_time >
                             static_cast<int64_t>(standby.max_lag_seconds()) ||
                         (standby.is_lag_unknown() && !entry.last_error.empty()));
  // The source can reuse a name, except that of a demotion or one that only this site has.
  const std::string requested = get_requested_snapshot(entry);
  const bool needs_poll =
      requested == standby.source_snapshot() && !is_demotion_snapshot(requested);
  standby.set_is_request_pending(!requested.empty() &&
                                 (!has_cut_name(standby, requested) ||
                                  standby.state() == proto::Standby::DEMOTING ||
                                  (needs_poll && standby.state() == proto::Standby::FOLLOWING &&
                                   entry.request.confirmed_number != entry.request.number)));
  if (requested.empty() && is_at_demotion(standby) && !standby.is_paused() &&
      standby.state() != proto::Standby::PROMOTING) {
    standby.set_is_request_pending(entry.conflict_check != ConflictCheck::kFinished);
  }
  for (proto::Standby::Member& member : *standby.mutable_members()) {
    if (const proto::SnapshotRecord* snapshot = find_cut_snapshot(member)) {
      member.set_snapshot_epoch(snapshot->epoch());
    }
  }
  return standby;
}

proto::Standby StandbyTable::make_listing(const StandbyEntry& entry) const {
  proto::Standby standby = describe_standby(entry);
  if (standby.cut_unix_seconds() == 0 ||
      std::ranges::all_of(standby.members(), &proto::Standby::Member::snapshot_epoch)) {
    return standby;
  }
  if (standby.last_error().empty()) {
    standby.set_last_error(fmt::format(
        "it has no recovery point until its next import, because a catalog restore has lost the "
        "successor of snapshot '{}'; `steadydisk standby remove` keeps the present contents",
        standby.members(0).snapshot()));
  }
  standby.clear_cut_unix_seconds();
  standby.clear_source_snapshot();
  standby.set_is_overdue(true);
  for (proto::Standby::Member& member : *standby.mutable_members()) {
    member.clear_snapshot();
    member.clear_identity();
    member.clear_snapshot_epoch();
  }
  return standby;
}

std::string StandbyTable::get_requested_snapshot(const StandbyEntry& entry) const {
  return context_.get_time() < entry.request.expiry_time ? entry.request.snapshot : "";
}

bool StandbyTable::is_being_promoted(const std::string& volume_name) const {
  const StandbyEntry* entry = find_by_volume(volume_name);
  return entry != nullptr && entry->record.state() == proto::Standby::PROMOTING;
}

void StandbyTable::insert_standby(const proto::Standby& record) {
  StandbyEntry& entry = entries_[record.id()];
  entry.record = record;
  for (const proto::Standby::Member& member : record.members()) {
    entries_by_volume_[member.volume()] = &entry;
  }
  if (!record.consistency_group().empty()) {
    entries_by_group_[record.consistency_group()] = &entry;
  }
}

void StandbyTable::add_standby(const proto::Standby& record) {
  insert_standby(record);
  context_.state.get_writer().put_record(record);
}

void StandbyTable::save_standby(const StandbyEntry& entry) const {
  context_.state.get_writer().put_record(entry.record);
}

void StandbyTable::erase_standby(const StandbyEntry& entry) {
  context_.state.get_writer().reserve_changes(entry.record.members().size() + 1);
  for (const proto::Standby::Member& member : entry.record.members()) {
    entries_by_volume_.erase(member.volume());
    if (VolumeState* volume = context_.state.find_volume(member.volume())) {
      volume->record.set_takeover_epoch(volume->record.snapshot_epoch());
      context_.state.save_volume(*volume);
    }
  }
  entries_by_group_.erase(entry.record.consistency_group());
  context_.state.get_writer().erase_record(entry.record);
  entries_.erase(entry.record.id());
}

Result<> StandbyTable::check_not_standby(const std::string& volume_name) const {
  if (find_by_volume(volume_name) == nullptr) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is a standby; promote it first, or clone its snapshot",
                    volume_name);
}

Result<> StandbyTable::check_not_lost(const std::string& volume_name) const {
  Result<> result;
  if (VolumeState* volume = context_.state.find_volume(volume_name);
      volume != nullptr && volume->record.gateway().empty()) {
    for (const VolumeState* peer : context_.state.list_epoch_peers(*volume)) {
      result = result.and_then([&] { return check_standby_not_lost(peer->record); });
    }
  }
  return result;
}

bool StandbyTable::is_in_cut(const VolumeState& volume,
                             const proto::SnapshotRecord& snapshot) const {
  const StandbyEntry* entry = find_by_volume(volume.record.name());
  return entry != nullptr && std::ranges::any_of(entry->record.members(), [&](const auto& member) {
           return find_cut_snapshot(member) == &snapshot;
         });
}

const proto::SnapshotRecord* StandbyTable::find_cut_snapshot(
    const proto::Standby::Member& member) const {
  const VolumeState* volume = context_.state.find_volume(member.volume());
  if (volume == nullptr || !volume->snapshots.contains(member.snapshot())) {
    return nullptr;
  }
  const proto::SnapshotRecord& snapshot = volume->snapshots.at(member.snapshot());
  return snapshot.is_ready() && snapshot.identity() == member.identity() ? &snapshot : nullptr;
}

}  // namespace steadydisk
