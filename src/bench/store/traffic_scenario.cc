#include <unistd.h>

#include "bench/store/scenarios.h"
#include "bench/store/store_host.h"
#include "uring/file_device.h"

namespace steadydisk::store_bench {
namespace {

// The volumes that have copies on one node of the storm.
constexpr uint32_t kReplicaCount = 90;

struct DeviceCounters {
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
};

class CountingDevice final : public Device {
 public:
  CountingDevice(std::unique_ptr<Device> device, DeviceCounters& counters)
      : device_(std::move(device)), counters_(counters) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    counters_.read_bytes += destination.size();
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    ++counters_.write_count;
    for (const Buffer& buffer : buffers) {
      counters_.written_bytes += buffer.size();
    }
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
  DeviceCounters& counters_;
};

std::string format_device_traffic(const DeviceCounters& counters, const LoadResult& result) {
  const auto write_count = static_cast<double>(result.writes.get_count());
  return fmt::format(
      "device: writes_per_client_write={:.2f} written_bytes_per_client_byte={:.3f} "
      "extra_read_bytes_per_client_byte={:.3f}\n",
      counters.write_count / write_count, counters.written_bytes / write_count / kUnitBytes,
      (static_cast<double>(counters.read_bytes) / kUnitBytes - result.reads.get_count()) /
          write_count);
}

}  // namespace

void run_traffic_scenario(const StoreBenchmarkOptions& options, const AgingOptions& aging) {
  DeviceCounters counters;
  StoreHost host;
  UringEventLoop& loop = host.get_loop();
  const auto path = options.directory / fmt::format("steadydisk-store-{}", getpid());
  unwrap_result(FileDevice::create_file(path, options.capacity_bytes));
  auto device =
      std::make_unique<CountingDevice>(unwrap_result(FileDevice::open(loop, path)), counters);
  std::filesystem::remove(path);

  host.open_store(std::move(device), options.profile, PacingMode::kFeedback);
  const double unit_capacity =
      static_cast<double>(host.get_store().get_statistics().capacity_bytes) / kUnitBytes;
  const StoreShape shape{kReplicaCount,
                         static_cast<uint32_t>(unit_capacity * aging.fullness / kReplicaCount)};
  for (MemberId member_id = 1; member_id <= kReplicaCount; ++member_id) {
    unwrap_result(host.get_store().create_replica(member_id, member_id, {}));
  }
  StoreTarget target(host.get_loop(), host.get_store());
  StoreLoad load(loop, target, shape);
  load.fill_replicas();
  const double aged_write_count = load.get_write_count() + unit_capacity * aging.overwrite_count;
  load.run_closed_loop(1, [&] { return load.get_write_count() < aged_write_count; });

  load.run_open_loop(options.requests_per_second, options.phase_duration / 5);
  counters = {};
  const LoadResult paced = load.run_open_loop(options.requests_per_second, options.phase_duration);
  fmt::print("{}{}", paced.format_latencies("open loop"), format_device_traffic(counters, paced));

  counters = {};
  const Instant end_time = loop.get_time() + options.phase_duration / 5;
  const LoadResult peak =
      load.run_closed_loop(kNodeWriteFraction, [&] { return loop.get_time() < end_time; });
  fmt::print("closed loop: iops={:.0f} resident_mib={}\n{}",
             (peak.writes.get_count() + peak.reads.get_count()) / to_seconds(peak.duration),
             read_resident_bytes() >> 20, format_device_traffic(counters, peak));

  // The first replicas get the long free runs, and the others mostly what those have freed.
  constexpr uint32_t kFirstReplicaCount = 2;
  for (const auto& [name, first_index, count] :
       {std::tuple{"first replicas", 0U, kFirstReplicaCount},
        {"other replicas", kFirstReplicaCount, kReplicaCount - kFirstReplicaCount},
        {"all replicas again", 0U, kReplicaCount}}) {
    counters = {};
    const LoadResult result = load.overwrite_replicas(first_index, count);
    fmt::print("large writes, {}: mb_per_second={:.0f} kib_per_device_write={}\n", name,
               1e-6 * count * shape.unit_count * kUnitBytes / to_seconds(result.duration),
               counters.written_bytes / counters.write_count >> 10);
  }
}

}  // namespace steadydisk::store_bench
