#include <absl/time/clock.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "backup/process_environment.h"
#include "backup/stream_file.h"
#include "backup/stream_import.h"
#include "bench/backup_repository.h"
#include "bench/harness/cpu_pinning.h"
#include "bench/scenarios.h"
#include "bench/standby_site.h"
#include "bench/storm.h"
#include "group/types.h"

namespace steadydisk::bench {
namespace {

constexpr Duration kBackupInterval = 60s;
constexpr int kIntervalCount = 5;
constexpr Duration kFirstBackupTimeout = 10min;
constexpr Duration kReclaimTimeout = 2min;
constexpr Duration kStatusInterval = 500ms;

// Without `volumes`, it covers all. Returns the time of its first run.
Instant set_backup_schedule(ClusterRun& run, const std::string& name, std::chrono::seconds interval,
                            uint32_t backup_count, const std::vector<std::string>& volumes = {}) {
  const absl::Time first_time = absl::FromUnixSeconds(absl::ToUnixSeconds(absl::Now()) + 2);
  proto::AdminRequest request;
  proto::Schedule& schedule = *request.mutable_change_schedules()->mutable_set_schedule();
  schedule.set_name(name);
  schedule.mutable_volumes()->Assign(volumes.begin(), volumes.end());
  schedule.set_interval_seconds(interval.count());
  schedule.set_offset_seconds(absl::ToUnixSeconds(first_time) % interval.count());
  schedule.set_keep_count(1);
  schedule.set_repository(BackupRepository::kName);
  schedule.set_backup_keep_count(backup_count);
  run.await_request(run.begin_request(request));
  return get_time() + absl::ToChronoNanoseconds(first_time - absl::Now());
}

// Samples the newest backups of all disks, and the recovery points of the standbys.
class BackupMonitor {
 public:
  BackupMonitor(ClusterRun& run, BackupRepository& repository, StandbySite& site)
      : run_(run), repository_(repository), site_(site) {}

  // Returns true if each disk has a backup.
  bool take_sample() {
    run_.sleep_until(get_time() + kStatusInterval);
    const proto::BackupStatus status = repository_.fetch_status();
    const auto oldest =
        std::ranges::min_element(status.volumes(), {}, &proto::VolumeBackup::snapshot_unix_seconds);
    if (status.volumes_size() < static_cast<int>(run_.get_shape().disk_count) ||
        oldest->snapshot().empty()) {
      return false;
    }
    max_age_seconds_ =
        std::fmax(max_age_seconds_, get_age_seconds(oldest->snapshot_unix_seconds()));
    max_lag_seconds_ = std::fmax(max_lag_seconds_, site_.measure_lag_seconds());
    return true;
  }

  void sample_until(Instant time) {
    while (!run_.is_aborted() && get_time() < time) {
      take_sample();
    }
  }

  double get_max_age_seconds() const { return max_age_seconds_; }
  double get_max_lag_seconds() const { return max_lag_seconds_; }

 private:
  ClusterRun& run_;
  BackupRepository& repository_;
  StandbySite& site_;
  double max_age_seconds_ = kNotMeasured;
  double max_lag_seconds_ = kNotMeasured;
};

// Has finish_run() verify restores of the sampled snapshots, instead of the snapshots.
std::vector<std::string> back_up_sample(ClusterRun& run, BackupRepository& repository,
                                        const std::string& snapshot) {
  std::vector<std::string> volumes =
      run.redirect_snapshots(snapshot, BackupRepository::kRestoredPrefix);
  repository.create_backups(snapshot, volumes);
  return volumes;
}

BatchSummary restore_sample(ClusterRun& run, BackupRepository& repository,
                            const std::string& snapshot) {
  return repository.restore_snapshots(snapshot, back_up_sample(run, repository, snapshot));
}

// Only the volumes' three copies may remain then. Anything else has leaked.
void delete_all_snapshots(ClusterRun& run) {
  proto::AdminRequest listing;
  listing.mutable_list_snapshots();
  const proto::AdminReply reply = send_checked_request(run, run.get_client_config(), listing);
  proto::AdminRequest deletion;
  deletion.mutable_delete_snapshots()->set_force(true);
  deletion.mutable_delete_snapshots()->set_if_exists(true);
  for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
    proto::SnapshotName& name = *deletion.mutable_delete_snapshots()->add_names();
    name.set_volume(snapshot.volume());
    name.set_snapshot(snapshot.name());
  }
  run.await_request(run.begin_request(deletion));
  const uint64_t data_bytes =
      run.get_shape().disk_count * run.get_shape().disk_bytes * kReplicaCount;
  const auto is_reclaimed = [&] {
    return run.get_latest_sample().used_bytes <= data_bytes + data_bytes / 100;
  };
  if (!run.wait_until(is_reclaimed, get_time() + kReclaimTimeout) && !run.is_aborted()) {
    run.abort_run(fmt::format("space has leaked: used_bytes={} without snapshots, expected {}",
                              run.get_latest_sample().used_bytes, data_bytes));
  }
}

// Returns the seconds that `action` takes in this process.
double time_transfer(ClusterRun& run,
                     absl::FunctionRef<Result<>(const backup::Environment&)> action) {
  const Instant start_time = get_time();
  const bool has_succeeded =
      !run.is_aborted() && run.check_result(backup::run_in_environment(
                               run.get_client_config(), [](auto&&...) {}, action));
  return has_succeeded ? to_seconds(get_time() - start_time) : kNotMeasured;
}

}  // namespace

void run_backup(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options, scale_shape(make_storm_shape(), options));
  const DaemonPinning pinning(report, options, run);
  BackupRepository repository(run);
  std::optional<StandbySite> site(std::in_place, report, options, run);
  BackupMonitor monitor(run, repository, *site);
  std::vector<std::string> followed_volumes;
  for (uint32_t index = 0; index < run.get_shape().disk_count; index += 10) {
    followed_volumes.push_back(fmt::format("disk-{}", index));
  }
  run.start_traffic(run.get_shape().get_default_traffic(), run.get_disks());
  run_idle_phase(run, options);
  run.await_request(run.begin_deleting_snapshots("older"));

  const auto interval = std::max(
      3s, std::chrono::ceil<std::chrono::seconds>(scale_duration(kBackupInterval, options)));
  set_backup_schedule(run, "frequent", interval / 3, /*backup_count=*/6, followed_volumes);
  run.sleep_until(set_backup_schedule(run, "periodic", interval, /*backup_count=*/1));
  run.begin_step("backups", kIntervalCount * interval);
  const Instant start_time = run.mark_event("backups begin");
  if (!run.wait_until([&] { return monitor.take_sample(); }, start_time + kFirstBackupTimeout)) {
    run.abort_run(fmt::format("a disk has no backup after {} s", kFirstBackupTimeout / 1s));
  }
  const Interval first_backup{start_time, run.mark_event("every disk has a backup")};
  run.add_phase("first_backup", first_backup, run.get_disks());
  site->create_standbys(followed_volumes, /*max_lag=*/interval);

  // The failure coincides with the snapshots of the fourth run.
  monitor.sample_until(start_time + 3 * interval);
  run.signal_node(kHealthyVictim, SIGSTOP);
  const Instant fault_time = run.mark_event(fmt::format("{} stopped", kHealthyVictim));
  monitor.sample_until(fault_time + (kIntervalCount - 3) * interval);
  run.add_phase("with_backups", {start_time, get_time()}, run.get_disks());
  report.add_measurement("worker_cores",
                         run.sum_cpu_seconds("worker") / to_seconds(get_time() - start_time));
  run.wait_for_redundancy(1);

  site.reset();
  for (const char* name : {"frequent", "periodic"}) {
    proto::AdminRequest deletion;
    deletion.mutable_change_schedules()->set_delete_name(name);
    run.await_request(run.begin_request(deletion));
  }
  run.snapshot_all_volumes("last");
  run.stop_traffic();
  const std::vector<std::string> sampled_volumes = back_up_sample(run, repository, "last");
  delete_all_snapshots(run);
  repository.restore_snapshots("last", sampled_volumes);
  run.finish_run();

  report_rebuild(report, run, fault_time);
  report.add_measurement("max_backup_age_seconds", monitor.get_max_age_seconds());
  report.add_target("max_standby_lag_seconds", monitor.get_max_lag_seconds(), Bound::kAtMost, 60);
  report.add_target("first_backup_seconds", first_backup.get_seconds(), Bound::kAtMost, 120);
  add_write_p99_target(report, "first_backup", "idle", 1.25);
  add_write_p99_target(report, "with_backups", "idle", 1.25);
}

void run_backup_speed(Report& report, const BenchOptions& options) {
  ClusterRun run(report, options,
                 scale_shape({.node_count = 6,
                              .capacity_bytes = 10 * kGiB,
                              .device_profile = "none",
                              .gateway_count = 1,
                              .disk_count = 1,
                              .disk_bytes = 4 * kGiB},
                             options));
  BackupRepository repository(run);
  run.snapshot_all_volumes("full");
  const std::string path = run.get_directory() / "stream";
  const double export_seconds = time_transfer(run, [&](const backup::Environment& environment) {
    return backup::SnapshotReader::open_snapshot(environment, "disk-0", "full", "")
        .and_then([&](const auto& reader) { return backup::export_to_path(*reader, path); })
        .map([](const auto&) {});
  });
  const BatchSummary creation = repository.create_backups("full");
  const double import_seconds = time_transfer(run, [&](const backup::Environment& environment) {
    const backup::File file(std::fopen(path.c_str(), "re"));
    return backup::import_stream(environment, file.get(), "imported").map([](const auto&) {});
  });
  const BatchSummary restore = restore_sample(run, repository, "full");
  run.finish_run();

  for (const auto& [name, seconds] : {std::pair{"export", export_seconds},
                                      {"backup", creation.seconds},
                                      {"import", import_seconds},
                                      {"restore", restore.seconds}}) {
    report.add_measurement(fmt::format("{}_mb_per_second", name), creation.megabytes / seconds);
  }
  report.add_target("backup_to_export_speed_ratio", export_seconds / creation.seconds,
                    Bound::kAtLeast, 1);
  report.add_target("restore_to_import_speed_ratio", import_seconds / restore.seconds,
                    Bound::kAtLeast, 1);
}

void run_backup_fleet(Report& report, const BenchOptions& options) {
  ClusterShape shape = scale_shape({.device_profile = "none",
                                    .gateway_count = 8,
                                    .disk_count = 12'000,
                                    .disk_bytes = kMiB / 4,
                                    .sparse_extent_count = 8,
                                    .iops = 20'000},
                                   options);
  shape.node_count = std::max(6U, scale_count(400, options));
  shape.capacity_bytes = 128 * kMiB;
  ClusterRun run(report, options, shape);
  BackupRepository repository(run);
  const auto report_batch = [&](const std::string& name, const BatchSummary& batch,
                                uint64_t backups_per_disk = 1) {
    report.add_measurement(name + "_seconds", batch.seconds);
    report.add_measurement(name + "_megabytes", batch.megabytes);
    if (!run.is_aborted() && batch.backup_count != backups_per_disk * shape.disk_count) {
      run.abort_run(fmt::format("{} has backup_count={}, expected {}", name, batch.backup_count,
                                backups_per_disk * shape.disk_count));
    }
  };
  run.snapshot_all_volumes("full");
  report_batch("full_backup", repository.create_backups("full"));
  run.snapshot_all_volumes("unchanged");
  report_batch("unchanged_backup", repository.create_backups("unchanged"));

  run.start_traffic(shape.get_default_traffic(), run.get_disks());
  run.warm_up(scale_duration(kWarmUpDuration, options));
  run.measure_phase("idle", scale_duration(kWarmUpDuration, options), run.get_disks());
  run.snapshot_all_volumes("nightly");
  const Instant start_time = run.mark_event("backups begin");
  report_batch("nightly_backup", repository.create_backups("nightly"));
  proto::StartJobs prune;
  prune.mutable_prunes()->add_selections();
  prune.mutable_prunes()->set_keep_count(1);
  report_batch("prune", repository.run_jobs(prune), /*backups_per_disk=*/2);
  run.add_phase("with_backups", {start_time, get_time()}, run.get_disks());
  run.stop_traffic();

  proto::StartJobs verification;
  verification.mutable_verifications()->add_selections();
  report_batch("verification", repository.run_jobs(verification));
  restore_sample(run, repository, "nightly");
  for (const std::string role : {"worker", "manager", "etcd"}) {
    report.add_measurement(role + "_cpu_seconds", run.sum_cpu_seconds(role));
  }
  run.finish_run();
  add_write_p99_target(report, "with_backups", "idle", 1.25);
}

}  // namespace steadydisk::bench
