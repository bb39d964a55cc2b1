#include "catalog/deleted_runs.h"

#include <algorithm>

namespace steadydisk {
namespace {

using DeletedRun = proto::VolumeRecord::DeletedRun;

// Bounds the entries of schedules that no longer exist.
constexpr int kMaxScheduleCount = 8;

}  // namespace

void record_deleted_run(proto::VolumeRecord& volume, const proto::SnapshotRecord& snapshot) {
  if (snapshot.schedule().empty() || !snapshot.is_ready()) {
    return;
  }
  auto& runs = *volume.mutable_deleted_runs();
  if (const auto known = std::ranges::find(runs, snapshot.schedule(), &DeletedRun::schedule);
      known != runs.end()) {
    if (known->snapshot_id() > snapshot.id()) {
      return;
    }
    runs.erase(known);
  } else if (runs.size() >= kMaxScheduleCount) {
    runs.erase(runs.begin());
  }
  DeletedRun& run = *runs.Add();
  run.set_schedule(snapshot.schedule());
  run.set_snapshot(snapshot.name());
  run.set_snapshot_id(snapshot.id());
}

bool is_run_deleted(const proto::VolumeRecord& volume, const proto::Schedule& schedule,
                    const std::string& snapshot_name) {
  return std::ranges::any_of(volume.deleted_runs(), [&](const DeletedRun& run) {
    return run.snapshot() == snapshot_name && run.snapshot_id() >= schedule.run_first_id();
  });
}

}  // namespace steadydisk
