#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/device_range.h"
#include "io/runtime.h"
#include "sched/background_scheduler.h"

// The division of a device into shards. See docs/internals/store-format.md.
namespace steadydisk {

struct DeviceLayout {
  std::vector<DeviceSpan> shards;  // By index. Each is a store for open_block_store().
  FormatVersion format_version = kOldestVersion;  // The highest of the shards.
};

struct LayoutOptions {
  // A blank device is formatted with this many shards. Without it, it is refused with kNotFound.
  std::optional<uint32_t> format_shard_count;
  // A blank shard 0 beside a used shard is formatted too, instead of being refused.
  bool may_destroy_shards = false;
};

// The smallest count with which no shard exceeds 8 TiB, and at least 2 from 1 TiB on.
uint32_t get_default_shard_count(uint64_t size_bytes);
// Divides `space` into equal shards, which leave a remainder only if they have the largest size.
Result<std::vector<DeviceSpan>> plan_shards(DeviceSpan space, uint32_t shard_count);

// In both, the arguments must outlive the returned handle. Destroying it cancels the operation, and
// is as safe as a crash. `on_done` may do that.
//
// Checks that every shard is present, and in its own range. It writes only to a blank device. It
// leaves the formatting of a single shard to open_block_store().
[[nodiscard]] std::shared_ptr<void> load_device_layout(Runtime runtime, Device& device,
                                                       BackgroundScheduler& scheduler,
                                                       LayoutOptions options,
                                                       Callback<Result<DeviceLayout>> on_done);
// Formats `shard_count` further shards in the device's unused space, by default as many as a device
// of that size gets. If the table lacks shards that have been used, it only lists those again.
// `on_done` also gets the former number of shards. No store of the device may be open.
[[nodiscard]] std::shared_ptr<void> extend_device_layout(
    Runtime runtime, Device& device, BackgroundScheduler& scheduler,
    std::optional<uint32_t> shard_count, Callback<Result<DeviceLayout>, size_t> on_done);

}  // namespace steadydisk
