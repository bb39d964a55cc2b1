#include "node/shard_threads.h"

#include <algorithm>

namespace steadydisk {

struct ShardThreadSet::Resources {
  Resources(EventLoop& loop, const PacedSchedulerOptions& options) : scheduler(loop, options) {}

  PacedScheduler scheduler;
  std::unique_ptr<Device> device;  // Null on the first thread.
};

ShardThreadSet::ShardThreadSet(Runtime runtime, Device& device,
                               std::span<LoopThread* const> other_threads, DeviceOpener open_device,
                               PacedSchedulerOptions options)
    : main_thread_(runtime), resources_(runtime.loop) {
  const size_t thread_count = other_threads.size() + 1;
  const auto divide_rate = [&](uint64_t& rate) {
    rate = std::max<uint64_t>(rate / thread_count, 1);
  };
  divide_rate(options.fixed_rate);
  std::ranges::for_each(options.floor_rates, divide_rate);
  for (size_t index = 0; index < thread_count; ++index) {
    LoopThread& thread = index == 0 ? main_thread_ : *other_threads[index - 1];
    resources_.add_instance(thread, [&](Runtime thread_runtime) {
      auto resources = std::make_unique<Resources>(thread_runtime.loop, options);
      resources->device = index == 0 ? nullptr : open_device(index - 1);
      threads_.push_back({thread, index == 0 ? device : *resources->device, resources->scheduler});
      return resources;
    });
  }
}

ShardThreadSet::~ShardThreadSet() = default;

}  // namespace steadydisk
