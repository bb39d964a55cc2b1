#include "bench/store/store_host.h"

#include <unistd.h>

#include <fstream>

namespace steadydisk::store_bench {

StoreHost::StoreHost() : loop_(unwrap_result(UringEventLoop::create())), runtime_(*loop_) {}

void StoreHost::open_store(std::unique_ptr<Device> device, DeviceProfile profile,
                           PacingMode pacing_mode, std::optional<PagedMapOptions> paged_map) {
  device_.emplace(*loop_, get_random(), std::move(device), ProfiledDeviceOptions{profile});
  scheduler_.emplace(*loop_, PacedSchedulerOptions{.mode = pacing_mode});
  runtime_.get_runtime().versions.raise_cluster_version(kNewestVersion);
  const auto opening = open_block_store(
      runtime_.get_runtime(), *device_, *scheduler_,
      {.on_failure = [](const Error& error) { unwrap_result<void>(tl::unexpected(error)); },
       .paged_map = paged_map},
      [this](Result<std::unique_ptr<BlockStore>> store) {
        store_ = unwrap_result(std::move(store));
        loop_->stop();
      });
  loop_->run();
}

uint64_t read_resident_bytes() {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

}  // namespace steadydisk::store_bench
