#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "bench/store/history_generator.h"
#include "bench/store/scenarios.h"
#include "bench/store/store_host.h"

namespace steadydisk::store_bench {
namespace {

constexpr uint64_t kSmallCapacityBytes = uint64_t{6} << 30;
constexpr int kRestartCount = 3;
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

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void print_memory(std::string_view name, const StoreStatistics& statistics,
                  uint64_t capacity_bytes) {
  const auto resident_bytes = static_cast<double>(read_resident_bytes());
  fmt::print(
      "{}: used_percent={:.1f} retained_percent={:.1f} resident_gib={:.2f} gib_per_tib={:.2f}\n",
      name, 100.0 * statistics.used_bytes / statistics.capacity_bytes,
      100.0 * statistics.retained_bytes / statistics.capacity_bytes, resident_bytes / (1 << 30),
      resident_bytes * 1024 / capacity_bytes);
}

// Overwrites units until `is_finished` returns true for the current superblock.
void write_until(StoreLoad& load, const MetadataVolume& volume, std::string_view name,
                 absl::FunctionRef<bool(const Superblock&)> is_finished) {
  Superblock superblock = volume.read_superblock();
  const uint64_t start_count = load.get_write_count();
  const LoadResult result = load.run_closed_loop(1, [&] {
    if (load.get_write_count() % kWritesPerProgressCheck != 0) {
      return true;
    }
    volume.discard_released_log(superblock);
    superblock = volume.read_superblock();
    return !is_finished(superblock);
  });
  fmt::print("{}: write_count={} seconds={:.1f}\n", name, load.get_write_count() - start_count,
             to_seconds(result.duration));
}

// Writes until the store's own checkpoints have replaced the generated log. A paged store first
// converts under that load, and fills its buffers.
void age_store(StoreHost& host, const MetadataVolume& volume, const StoreShape& shape,
               const StoreBenchmarkOptions& options) {
  uint64_t generated_end = volume.read_superblock().log_end;
  host.open_store(volume.open_device(host.get_loop()), DeviceProfile::kNone, PacingMode::kUnpaced,
                  options.paged_map);
  const BlockStore& store = host.get_store();
  StoreTarget target(host.get_loop(), host.get_store());
  StoreLoad load(host.get_loop(), target, shape);
  if (options.paged_map) {
    const uint64_t extent_count =
        uint64_t{shape.replica_count} * shape.unit_count * kBlocksPerUnit / kBlocksPerExtent;
    write_until(load, volume, "conversion", [&](const Superblock& /*superblock*/) {
      const PagingStatistics paging = store.get_statistics().paging;
      return paging.flush_count > (options.has_generated_pages ? 0 : extent_count / 4 * 5);
    });
    generated_end = volume.read_superblock().log_end;
  }
  write_until(load, volume, "aging",
              [&](const Superblock& superblock) { return superblock.log_start >= generated_end; });
  print_memory("aging", store.get_statistics(), volume.get_block_count() * kBlockSize);
}

void open_measured_store(StoreHost& host, const MetadataVolume& volume,
                         const StoreBenchmarkOptions& options) {
  const Instant start_time = host.get_loop().get_time();
  host.open_store(volume.open_device(host.get_loop()), options.profile, PacingMode::kFeedback,
                  options.paged_map);
  BlockStore& store = host.get_store();
  fmt::print("restart: seconds={:.2f} cpu_seconds={:.2f} read_gb={:.2f}\n",
             to_seconds(host.get_loop().get_time() - start_time), get_cpu_seconds(),
             store.get_statistics().device_read_bytes / 1e9);
  print_memory("restart", store.get_statistics(), volume.get_block_count() * kBlockSize);
}

void measure_store(StoreHost& host, const MetadataVolume& volume, const StoreShape& shape,
                   const StoreBenchmarkOptions& options) {
  const Instant start_time = host.get_loop().get_time();
  open_measured_store(host, volume, options);
  BlockStore& store = host.get_store();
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
    if (options.paged_map) {
      const PagingStatistics& paging = after.paging;
      fmt::print(
          "{}: page_count={} page_gb={:.2f} cache_gb={:.2f} buffered_version_count={} "
          "load_count={} flush_count={}\n",
          name, paging.page_count, paging.page_bytes / 1e9, paging.cache_bytes / 1e9,
          paging.buffered_version_count, paging.load_count - before.paging.load_count,
          paging.flush_count - before.paging.flush_count);
    }
  };
  if (options.paged_map) {
    measure_phase("cold");
    if (options.has_generated_pages) {
      return;
    }
    while (store.get_statistics().paging.is_scanning) {
      load.run_open_loop(options.requests_per_second, 1s);
    }
    fmt::print("warm: seconds_since_restart={:.0f}\n",
               to_seconds(host.get_loop().get_time() - start_time));
  }
  load.run_open_loop(options.requests_per_second, options.phase_duration / 5);
  measure_phase("steady");
  print_memory("steady", store.get_statistics(), volume.get_block_count() * kBlockSize);
  for (size_t replica_index = 0; replica_index < shape.replica_count; ++replica_index) {
    target.commit_operation(replica_index, SnapshotUpdate{kNightCount + 1, {{2, kNightCount + 2}}},
                            [] {});
  }
  measure_phase("deletion");
}

void measure_capacity(const StoreBenchmarkOptions& options, uint64_t capacity_bytes) {
  MetadataVolume volume(options.kept_file_prefix
                            ? fmt::format("{}-{}", *options.kept_file_prefix, capacity_bytes)
                            : options.directory.string(),
                        capacity_bytes);
  const StoreShape shape = make_history_shape(capacity_bytes);
  if (options.has_generated_pages) {
    volume.set_hole_reader(
        std::bind_front(read_generated_page, Geometry(volume.get_block_count()), shape));
  }
  fmt::print("\ncapacity_bytes={} replica_count={}\n", capacity_bytes, shape.replica_count);
  if (!volume.is_formatted()) {
    run_stage("formatting", [&](StoreHost& host) {
      host.open_store(volume.open_device(host.get_loop()), DeviceProfile::kNone,
                      PacingMode::kUnpaced);
    });
    run_stage("generation", [&](StoreHost& /*host*/) {
      generate_history(volume, shape, options.has_generated_pages);
    });
    run_stage("aging", [&](StoreHost& host) { age_store(host, volume, shape, options); });
  }
  for (int count = 0; count < kRestartCount - 1; ++count) {
    run_stage("restart", [&](StoreHost& host) {
      open_measured_store(host, volume, options);
      StoreTarget target(host.get_loop(), host.get_store());
      // The next restart has a journal to replay.
      StoreLoad(host.get_loop(), target, shape)
          .run_open_loop(options.requests_per_second, options.phase_duration / 5);
    });
  }
  run_stage("measurement", [&](StoreHost& host) { measure_store(host, volume, shape, options); });
}

}  // namespace

void run_metadata_scenario(const StoreBenchmarkOptions& options) {
  if (!options.kept_file_prefix) {
    measure_capacity(options, kSmallCapacityBytes);
  }
  measure_capacity(options, options.capacity_bytes);
}

}  // namespace steadydisk::store_bench
