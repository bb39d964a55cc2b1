#pragma once

#include <map>
#include <set>
#include <string>

#include "manager/server/leader_context.h"

namespace steadydisk {

// A ChangeStandbys.requested_snapshot. It ends when its commands stop repeating it.
struct SnapshotRequest {
  std::string snapshot;
  std::set<uint64_t> requester_ids;
  Instant expiry_time;
  uint64_t number = 0;            // Rises with each new requester.
  uint64_t confirmed_number = 0;  // At the start of the last poll that has ended at the snapshot.
  uint64_t passed_number = 0;     // At the start of the last poll that has found the cut past it.
};

// The progress of the poll that must start after a promotion's command, or after an election.
enum class ConflictCheck : uint8_t { kRequested, kRunning, kFinished };

struct StandbyEntry {
  proto::Standby record;
  SnapshotRequest request;
  // The remaining fields are StandbyDriver's.
  std::string last_error;
  uint32_t failure_count = 0;
  Instant next_step_time;
  // Until then, the latest poll counts as evidence that the demotion's contents are the newest.
  Instant conflict_check_expiry_time;
  ConflictCheck conflict_check = ConflictCheck::kRequested;
  uint64_t job_id = 0;
  bool is_step_running = false;
  bool has_poll_succeeded = false;   // The latest.
  bool ignores_partial_cut = false;  // As in StandbyJob.
  bool has_revert_started = false;
  Lifetime lifetime;  // Of the running step.
};

// For a standby at its demotion, as in StandbyJob.
uint64_t get_takeover_epoch(ClusterState& state, const proto::Standby& standby);

// Fails, and names the operator's choices, if the other site may have taken over.
Result<> check_no_conflict(const proto::Standby& standby);

// The catalog's standbys. A member's name is reserved even while its volume does not exist.
class StandbyTable {
 public:
  explicit StandbyTable(const LeaderContext& context) : context_(context) {}

  void load_records(const std::vector<proto::Standby>& records);

  std::map<uint64_t, StandbyEntry>& get_entries() { return entries_; }
  const std::map<uint64_t, StandbyEntry>& get_entries() const { return entries_; }
  StandbyEntry* find_by_volume(const std::string& name) const;
  // Fails if a catalog restore has lost the standby of this volume or of its consistency group.
  Result<> check_not_lost(const std::string& volume_name) const;
  // Such a volume is omitted where a request or a schedule selects several.
  bool is_standby_or_lost(const std::string& volume_name) const {
    return find_by_volume(volume_name) != nullptr || !check_not_lost(volume_name);
  }
  StandbyEntry* find_by_consistency_group(const std::string& name) const;
  // With the fields of a listing.
  proto::Standby describe_standby(const StandbyEntry& entry) const;
  // Like describe_standby(), but without a cut of which a snapshot no longer exists. A job needs
  // that cut to order the source's backups.
  proto::Standby make_listing(const StandbyEntry& entry) const;
  // Empty if there is none.
  std::string get_requested_snapshot(const StandbyEntry& entry) const;
  bool is_being_promoted(const std::string& volume_name) const;

  void add_standby(const proto::Standby& record);
  void save_standby(const StandbyEntry& entry) const;
  // The members' next snapshots follow a takeover by this site.
  void erase_standby(const StandbyEntry& entry);

  Result<> check_not_standby(const std::string& volume_name) const;
  bool is_in_cut(const VolumeState& volume, const proto::SnapshotRecord& snapshot) const;
  // Null unless the member's snapshot exists and is ready.
  const proto::SnapshotRecord* find_cut_snapshot(const proto::Standby::Member& member) const;

 private:
  void insert_standby(const proto::Standby& record);

  const LeaderContext& context_;
  std::map<uint64_t, StandbyEntry> entries_;
  std::map<std::string, StandbyEntry*> entries_by_volume_;
  std::map<std::string, StandbyEntry*> entries_by_group_;
};

}  // namespace steadydisk
