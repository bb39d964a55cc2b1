#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "bench/store/history_generator.h"
#include "bench/store/scenarios.h"
#include "bench/store/store_host.h"

namespace steadydisk::store_bench {
namespace {

constexpr uint64_t kSmallCapacityBytes = uint64_t{6} << 30;
constexpr uint64_t kWritesPerProgressCheck = 1024;

// Runs `stage` in a child process that ends like a crash, so that the next stage inherits no heap.
void run_stage(std::string_view name, absl::FunctionRef<void(StoreHost&)> stage) {
  std::fflush(stdout);
  const auto start_time = std::chrono::steady_clock::now();
  const pid_t pid = fork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    StoreHost host;
    stage(host);
    fmt::print("{}: stage_seconds={:.1f}\n", name,
               to_seconds(host.get_loop().get_time() - start_time));
    std::fflush(stdout);
    _exit(0);
  }
  int status = 0;
  STEADYDISK_CHECK(waitpid(pid, &status, 0) == pid && status == 0, "stage={} status={}", name,
                   status);
}

void print_memory(std::string_view name, const StoreStatistics& statistics,
                  uint64_t capacity_bytes) {
  const auto resident_bytes = static_cast<double>(read_resident_bytes());
  fmt::print(
      "{}: used_percent={:.1f} retained_percent={:.1f} resident_gib={:.2f} gib_per_tib={:.2f}\n",
      name, 100.0 * statistics.used_bytes / statistics.capacity_bytes,
      100.0 * statistics.retained_bytes / statistics.capacity_bytes, resident_bytes / (1 << 30),
      resident_bytes * 1024 / capacity_bytes);
}

// Writes until the store's own checkpoints have replaced the generated log.
void age_store(StoreHost& host, const MetadataVolume& volume, const StoreShape& shape) {
  const uint64_t generated_end = volume.read_superblock().log_end;
  host.open_store(volume.open_device(host.get_loop()), DeviceProfile::kNone, PacingMode::kUnpaced);
  StoreTarget target(host.get_loop(), host.get_store());
  StoreLoad load(host.get_loop(), target, shape);
  const LoadResult result = load.run_closed_loop(1, [&] {
    return load.get_write_count() % kWritesPerProgressCheck != 0 ||
           volume.read_superblock().log_start < generated_end;
  });
  fmt::print("aging: write_count={} seconds={:.1f}\n", load.get_write_count(),
             to_seconds(result.duration));
  print_memory("aging", host.get_store().get_statistics(), volume.get_block_count() * kBlockSize);
}

void measure_store(StoreHost& host, const MetadataVolume& volume, const StoreShape& shape,
                   const StoreBenchmarkOptions& options) {
  const Instant start_time = host.get_loop().get_time();
  host.open_store(volume.open_device(host.get_loop()), options.profile, PacingMode::kFeedback);
  BlockStore& store = host.get_store();
  fmt::print("restart: seconds={:.1f} read_gb={:.2f}\n",
             to_seconds(host.get_loop().get_time() - start_time),
             store.get_statistics().device_read_bytes / 1e9);
  print_memory("restart", store.get_statistics(), volume.get_block_count() * kBlockSize);

  StoreTarget target(host.get_loop(), store);
  StoreLoad load(host.get_loop(), target, shape);
  const auto measure_phase = [&](std::string_view name) {
    const StoreStatistics before = store.get_statistics();
    const LoadResult result =
        load.run_open_loop(options.requests_per_second, options.phase_duration);
    const StoreStatistics after = store.get_statistics();
    fmt::print(
        "{}{}: checkpoint_count={} written_bytes_per_client_byte={:.3f} retained_change_gb={:.1f} "
        "backlog_gb={:.0f}\n",
        result.format_latencies(name), name, after.checkpoint_count - before.checkpoint_count,
        static_cast<double>(after.device_written_bytes - before.device_written_bytes) / kUnitBytes /
            result.writes.get_count(),
        static_cast<int64_t>(after.retained_bytes - before.retained_bytes) / 1e9,
        after.reclaim_backlog_bytes / 1e9);
  };
  load.run_open_loop(options.requests_per_second, options.phase_duration / 5);
  measure_phase("steady");
  for (size_t replica_index = 0; replica_index < shape.replica_count; ++replica_index) {
    target.commit_operation(replica_index, SnapshotUpdate{kNightCount + 1, {{2, kNightCount + 2}}},
                            [] {});
  }
  measure_phase("deletion");
}

void measure_capacity(const StoreBenchmarkOptions& options, uint64_t capacity_bytes) {
  const MetadataVolume volume(options.directory, capacity_bytes);
  const StoreShape shape = make_history_shape(capacity_bytes);
  fmt::print("\ncapacity_bytes={} replica_count={}\n", capacity_bytes, shape.replica_count);
  run_stage("formatting", [&](StoreHost& host) {
    host.open_store(volume.open_device(host.get_loop()), DeviceProfile::kNone,
                    PacingMode::kUnpaced);
  });
  run_stage("generation", [&](StoreHost& /*host*/) { generate_history(volume, shape); });
  run_stage("aging", [&](StoreHost& host) { age_store(host, volume, shape); });
  run_stage("measurement", [&](StoreHost& host) { measure_store(host, volume, shape, options); });
}

}  // namespace

void run_metadata_scenario(const StoreBenchmarkOptions& options) {
  measure_capacity(options, kSmallCapacityBytes);
  measure_capacity(options, options.capacity_bytes);
}

}  // namespace steadydisk::store_bench
