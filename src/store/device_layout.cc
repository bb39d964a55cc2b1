#include "store/device_layout.h"

#include <algorithm>

#include "base/shard_limits.h"
#include "store/persistence/journal_format.h"
#include "store/persistence/shard_scan.h"
#include "store/store_size.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMinDefaultShardedBytes = uint64_t{1} << 40;
constexpr uint64_t kMaxDefaultShardBytes = uint64_t{8} << 40;

DeviceLayout make_layout(const ScannedShards& shards) {
  return {list_shard_ranges(shards.table), shards.format_version};
}

// The steps that formatting and extending share. All writes pass one StoreDevice, which starts at
// shard 0, so that shard's lease covers them.
class LayoutOperation {
 protected:
  LayoutOperation(Runtime runtime, Device& device, BackgroundScheduler& scheduler,
                  Callback<Result<DeviceLayout>> on_done)
      : runtime_(runtime),
        device_(runtime.loop, device, scheduler),
        scan_(runtime, device, scheduler),
        on_done_(std::move(on_done)) {
    device_.set_failure_handler([this](const Error& error) { finish(tl::unexpected(error)); });
  }

  // Returns false after it has ended the operation with the error of `result`.
  template <typename T>
  bool check_result(const Result<T>& result) {
    if (!result) {
      finish(tl::unexpected(result.error()));
    }
    return result.has_value();
  }

  // Formats a store in each of `ranges`, and appends it to the table in `shards_`.
  void format_shards(std::vector<DeviceSpan> ranges, Callback<> on_done) {
    if (ranges.empty()) {
      on_done();
      return;
    }
    const DeviceSpan range = ranges.front();
    ranges.erase(ranges.begin());
    Superblock superblock = make_empty_superblock(get_random(), range.size);
    superblock.format_version = shards_.format_version;
    superblock.shard = {.device_id = shards_.first_shard.superblock.store_id,
                        .index = static_cast<uint16_t>(shards_.table.size())};
    shards_.table.push_back(make_table_entry(superblock));
    format_store(device_, range.offset / kBlockSize, superblock,
                 [this, ranges = std::move(ranges), on_done = std::move(on_done)]() mutable {
                   format_shards(std::move(ranges), std::move(on_done));
                 });
  }

  // The superblock of shard 0 with the table in `shards_`. Writing it commits the new shards.
  Superblock make_first_superblock() const {
    Superblock superblock = shards_.first_shard.superblock;
    superblock.shard = {.device_id = superblock.store_id, .table = shards_.table};
    return superblock;
  }

  // Deferred, because `on_done_` may destroy this object.
  void finish(Result<DeviceLayout> result) {
    finish_timer_.start(
        0ns, [this, result = std::move(result)] { std::exchange(on_done_, nullptr)(result); });
  }

  Random& get_random() const { return runtime_.get_random("recovery"); }

  Runtime runtime_;
  StoreDevice device_;
  ShardScan scan_;
  ScannedShards shards_;

 private:
  Callback<Result<DeviceLayout>> on_done_;
  Timer finish_timer_{runtime_.loop};
};

class LayoutLoader final : LayoutOperation {
 public:
  LayoutLoader(Runtime runtime, Device& device, BackgroundScheduler& scheduler,
               LayoutOptions options, Callback<Result<DeviceLayout>> on_done)
      : LayoutOperation(runtime, device, scheduler, std::move(on_done)), options_(options) {
    scan_.read_shards([this](const Result<ScannedShards>& shards) {
      if (!shards && shards.error().code == ErrorCode::kNotFound) {
        handle_blank_device(shards.error());
      } else {
        finish(shards.and_then([this](const auto& scanned) { return check_shards(scanned); }));
      }
    });
  }

 private:
  Result<DeviceLayout> check_shards(const ScannedShards& shards) const {
    const FormatVersion supported_version = runtime_.versions.get_supported_version();
    if (const FormatVersion version = std::max(
            shards.format_version, shards.listed_count > 1 ? kShardVersion : kOldestVersion);
        version > supported_version) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "the store has format_version={}, and this program supports {}", version,
                        supported_version);
    }
    if (shards.listed_count < shards.table.size()) {
      return make_error(ErrorCode::kCorruption,
                        "shard 0 is stale: it lists {} shards, but {} have been used; nothing was "
                        "written, so restore its range, or list them again with `steadydisk format "
                        "--extend`",
                        shards.listed_count, shards.table.size());
    }
    return make_layout(shards);
  }

  // Without the table, shard 1 can be at the offset that any shard count gives it.
  void handle_blank_device(const Error& blank_error) {
    std::vector<uint64_t> offsets;
    for (uint32_t count = 2; count <= kMaxShardCount && !options_.may_destroy_shards; ++count) {
      if (const auto ranges = plan_shards({0, device_.get_size()}, count)) {
        offsets.push_back((*ranges)[1].offset);
      }
    }
    scan_.find_used_shard(std::move(offsets), [this, blank_error](std::optional<uint64_t> offset) {
      if (offset) {
        finish(make_error(ErrorCode::kCorruption,
                          "shard 0 is blank, but the shard at offset={} has been used; nothing was "
                          "written, so restore the first range, or replace the node's store with "
                          "`steadydisk format --erase`",
                          *offset));
      } else if (options_.format_shard_count) {
        format_device(*options_.format_shard_count);
      } else {
        finish(tl::unexpected(blank_error));
      }
    });
  }

  // Shard 0 is the last, so an interruption leaves a blank device.
  void format_device(uint32_t shard_count) {
    const Result<std::vector<DeviceSpan>> ranges =
        plan_shards({0, device_.get_size()}, shard_count);
    if (!check_result(ranges)) {
      return;
    }
    if (shard_count == 1) {
      finish(DeviceLayout{*ranges});
      return;
    }
    shards_.first_shard.superblock = make_empty_superblock(get_random(), ranges->front().size);
    shards_.table = {make_table_entry(shards_.first_shard.superblock)};
    format_shards({ranges->begin() + 1, ranges->end()}, [this] {
      format_store(device_, 0, make_first_superblock(), [this] { finish(make_layout(shards_)); });
    });
  }

  LayoutOptions options_;
};

class LayoutExtender final : LayoutOperation {
 public:
  LayoutExtender(Runtime runtime, Device& device, BackgroundScheduler& scheduler,
                 std::optional<uint32_t> shard_count,
                 Callback<Result<DeviceLayout>, size_t> on_done)
      : LayoutOperation(runtime, device, scheduler,
                        [this, on_done = std::move(on_done)](Result<DeviceLayout> layout) mutable {
                          on_done(std::move(layout), shards_.listed_count);
                        }),
        shard_count_(shard_count) {
    // A killed process leaves writes that are readable but not yet durable.
    device_.flush_writes([this] { plan_extension([this] { acquire_lease(); }); });
  }

 private:
  void plan_extension(Callback<> on_done) {
    scan_.read_shards([this, on_done = std::move(on_done)](Result<ScannedShards> shards) mutable {
      if (check_result(shards)) {
        shards_ = std::move(*shards);
        if (check_result(
                plan_new_ranges().map([&](auto ranges) { ranges_ = std::move(ranges); }))) {
          on_done();
        }
      }
    });
  }

  Result<std::vector<DeviceSpan>> plan_new_ranges() const {
    if (shards_.listed_count < shards_.table.size()) {
      return {};
    }
    // The node could no longer return to the previous release, and would wait for the finalization.
    if (shards_.table.size() == 1 && shards_.format_version < kShardVersion) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the store has format_version={}, and further shards need {}: run its node "
                        "in a cluster whose upgrade is finalized first",
                        shards_.format_version, kShardVersion);
    }
    // Those pages can be beyond the formatted size. See CheckpointSpace.
    if (shards_.table.size() == 1 &&
        shards_.first_shard.superblock.overflow_index.block != kNoSlot) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the store's checkpoint log has overflowed, and may use the space after the "
          "store: start its node, and delete snapshots until it is below its "
          "metadata limit");
    }
    const uint64_t size = device_.get_size();
    const uint64_t offset =
        std::min(size, get_next_shard_offset(list_shard_ranges(shards_.table).back()));
    if (size - offset < kMinStoreBytes) {
      return make_error(ErrorCode::kNoSpace,
                        "the device has {} unused bytes, and a shard needs {}: enlarge it first",
                        size - offset, kMinStoreBytes);
    }
    const uint32_t count = shard_count_.value_or(get_default_shard_count(size - offset));
    if (shards_.table.size() + count > kMaxShardCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the device has {} shards, and {} more would exceed the limit of {}",
                        shards_.table.size(), count, kMaxShardCount);
    }
    return plan_shards({offset, size - offset}, count);
  }

  // The lease's former holder may have written until it has been acquired.
  void acquire_lease() {
    const Superblock& superblock = shards_.first_shard.superblock;
    device_.get_lease().acquire_lease(
        {.store_id = superblock.store_id, .nonce = get_random().draw_bits()}, [this](bool) {
          plan_extension([this] { format_shards(std::move(ranges_), [this] { commit_table(); }); });
        });
  }

  // A stale copy is the first, because a power loss can garble the copy that is being written.
  void commit_table() {
    Superblock superblock = make_first_superblock();
    ++superblock.write_count;
    const Buffer block = encode_superblock(superblock);
    const uint64_t first_copy = shards_.first_shard.stale_copy_index.value_or(0);
    device_.write_blocks(first_copy * kBlocksPerSuperblockCopy, {block}, IoClass::kBackground,
                         [this, block, first_copy] {
                           device_.write_blocks((1 - first_copy) * kBlocksPerSuperblockCopy,
                                                {block}, IoClass::kBackground,
                                                [this] { finish(make_layout(shards_)); });
                         });
  }

  std::optional<uint32_t> shard_count_;
  std::vector<DeviceSpan> ranges_;  // Of the new shards.
};

}  // namespace

uint32_t get_default_shard_count(uint64_t size_bytes) {
  return static_cast<uint32_t>(
      std::clamp<uint64_t>((size_bytes + kMaxDefaultShardBytes - 1) / kMaxDefaultShardBytes,
                           size_bytes < kMinDefaultShardedBytes ? 1 : 2, kMaxShardCount));
}

Result<std::vector<DeviceSpan>> plan_shards(DeviceSpan space, uint32_t shard_count) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count={} is not in 1..{}", shard_count,
                      kMaxShardCount);
  }
  const uint64_t stride = std::min(space.size / shard_count, kMaxStoreBytes) /
                          kShardAlignmentBytes * kShardAlignmentBytes;
  if (stride < kMinStoreBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} bytes are too few for shard_count={}: each shard needs {} MiB",
                      space.size, shard_count, kMinStoreBytes >> 20);
  }
  std::vector<DeviceSpan> ranges;
  ranges.reserve(shard_count);
  for (uint32_t index = 0; index < shard_count; ++index) {
    ranges.push_back({space.offset + index * stride, stride});
  }
  ranges.back().size =
      std::min(space.get_end() - ranges.back().offset, kMaxStoreBytes) / kBlockSize * kBlockSize;
  return ranges;
}

std::shared_ptr<void> load_device_layout(Runtime runtime, Device& device,
                                         BackgroundScheduler& scheduler, LayoutOptions options,
                                         Callback<Result<DeviceLayout>> on_done) {
  return std::make_shared<LayoutLoader>(runtime, device, scheduler, options, std::move(on_done));
}

std::shared_ptr<void> extend_device_layout(Runtime runtime, Device& device,
                                           BackgroundScheduler& scheduler,
                                           std::optional<uint32_t> shard_count,
                                           Callback<Result<DeviceLayout>, size_t> on_done) {
  return std::make_shared<LayoutExtender>(runtime, device, scheduler, shard_count,
                                          std::move(on_done));
}

}  // namespace steadydisk
