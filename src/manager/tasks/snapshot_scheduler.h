#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// PREFIX-YYYYMMDD-HHMMSS, in UTC.
std::string make_snapshot_name(const std::string& prefix, int64_t unix_seconds);

// Omits standby volumes, and those that have been deleted since the schedule was set.
std::vector<VolumeState*> list_scheduled_volumes(const AdminContext& context,
                                                 const proto::Schedule& schedule);

// Takes the snapshots of the schedules, starts their backups, and deletes the snapshots beyond each
// one's keep_count.
//
// A snapshot is named after the time at which it was due, and a run is recorded only once it has
// succeeded for every volume. So any leader can repeat a run, which then does only what is missing.
class SnapshotScheduler {
 public:
  SnapshotScheduler(const AdminContext& context, RequestExecutor executor);

  void load_schedules(const std::vector<proto::Schedule>& schedules);
  // Recovers what the former leader's runs have kept as a base. Needs the lineages' records.
  void find_expired_bases();
  Result<> change_schedules(const proto::AdminRequest& admin_request, proto::AdminReply& reply);
  const proto::Schedule* find_schedule(const std::string& name) const;
  std::vector<const proto::Schedule*> list_schedules() const;
  // True if its schedule still exists and does not keep it. `snapshot` must be in `volume`.
  bool is_snapshot_expired(const VolumeState& volume, const proto::SnapshotRecord& snapshot) const;

 private:
  struct Entry {
    proto::Schedule record;
    Instant retry_time;
    // The snapshots that runs have kept only as the base of a backup.
    std::set<std::pair<VolumeId, std::string>> expired_bases;
    Instant base_check_time;
    bool is_running = false;
    Lifetime lifetime;
  };

  Result<> set_schedule(const proto::Schedule& schedule);
  void check_schedules();
  void update_status(const proto::Schedule& schedule);
  void start_run(Entry& entry, int64_t due_time);
  void finish_run(Entry& entry, int64_t due_time, const Result<>& result);
  void record_run_start(proto::Schedule& schedule, int64_t due_time);
  // Fails if it has to omit a volume that needs the snapshot, and still selects the others.
  Result<> select_missing_snapshots(const proto::Schedule& schedule, int64_t due_time,
                                    proto::SnapshotSelection& selection) const;
  proto::AdminRequest make_backup(const proto::Schedule& schedule, int64_t due_time) const;
  proto::AdminRequest make_deletion(Entry& entry, int64_t due_time) const;
  void delete_replaced_bases(Entry& entry);

  const AdminContext& context_;
  RequestExecutor executor_;
  std::map<std::string, Entry> entries_;
  Timer timer_;
};

}  // namespace steadydisk
