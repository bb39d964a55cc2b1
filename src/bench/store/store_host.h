#pragma once

#include <filesystem>

#include "base/check.h"
#include "io/profiled_device.h"
#include "sched/paced_scheduler.h"
#include "store/block_store.h"
#include "uring/process_runtime.h"

namespace steadydisk::store_bench {

// Ends the process if `result` is an error.
template <typename T>
T unwrap_result(Result<T> result) {
  STEADYDISK_CHECK(result, "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

// One block store on a production event loop, without the rest of a node.
class StoreHost {
 public:
  StoreHost();

  UringEventLoop& get_loop() { return *loop_; }
  Random& get_random() { return runtime_.get_runtime().get_random("store_host"); }
  BlockStore& get_store() { return *store_; }

  // Returns once the store is recovered or formatted.
  void open_store(std::unique_ptr<Device> device, DeviceProfile profile, PacingMode pacing_mode,
                  std::optional<PagedMapOptions> paged_map = std::nullopt);

 private:
  std::unique_ptr<UringEventLoop> loop_;
  ProcessRuntime runtime_;
  std::optional<ProfiledDevice> device_;
  std::optional<PacedScheduler> scheduler_;
  std::unique_ptr<BlockStore> store_;
};

uint64_t read_resident_bytes();

}  // namespace steadydisk::store_bench
