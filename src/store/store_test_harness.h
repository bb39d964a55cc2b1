#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/check.h"
#include "sched/paced_scheduler.h"
#include "simio/simulated_disk.h"
#include "store/block_store.h"
#include "store/persistence/superblock.h"
#include "store/test_power_loss.h"

namespace steadydisk {

// `count` blocks whose contents are a function of `seed` and the block's number.
inline Buffer make_test_data(BlockRange blocks, uint64_t seed) {
  Buffer data = Buffer::allocate(size_t{blocks.count} * kBlockSize);
  for (uint32_t block = 0; block < blocks.count; ++block) {
    std::fill_n(reinterpret_cast<uint64_t*>(data.data() + size_t{block} * kBlockSize),
                kBlockSize / sizeof(uint64_t), seed << 24 | (blocks.first + block));
  }
  return data;
}

inline Mutation make_write(BlockRange blocks, uint64_t seed) {
  const Buffer data = make_test_data(blocks, seed);
  return {.kind = Mutation::Kind::kWrite,
          .blocks = blocks,
          .checksums = compute_block_checksums(data),
          .data = data};
}

inline Mutation make_trim(BlockRange blocks) {
  return {.kind = Mutation::Kind::kTrim, .blocks = blocks};
}

// A store on a simulated disk, with blocking calls.
class StoreTestHarness {
 public:
  explicit StoreTestHarness(uint64_t seed = 1, uint64_t size_bytes = 8 << 20)
      : world(seed), disk(world, size_bytes), geometry(size_bytes / kBlockSize) {}

  void start_opening() {
    device_ = wrap_device(disk.open_device(process));
    scheduler_.emplace(process);
    open_result_.reset();
    opening_ = open_block_store(
        process.get_runtime(), *device_, *scheduler_,
        {.on_failure = [this](const Error& error) { failures.push_back(error); },
         .memory = memory_options,
         .paged_map = paged_map_options},
        [this](Result<std::unique_ptr<BlockStore>> result) {
          open_result_ = std::move(result).map([this](auto opened) { store = std::move(opened); });
          opening_.reset();
        });
  }
  Result<> open_store() {
    start_opening();
    STEADYDISK_CHECK(world.run_until([&] { return open_result_.has_value(); }));
    return *open_result_;
  }
  void crash_store(bool is_power_loss = true) {
    process.crash();
    if (is_power_loss) {
      cut_store_power(disk);
    }
    opening_.reset();
    store.reset();
    scheduler_.reset();
    device_.reset();
    process.restart();
  }
  Result<> restart_store() {
    crash_store();
    return open_store();
  }

  // Passes a callback to `start`, and runs the simulation until it has been called.
  template <typename T, typename Function>
  T wait_for_result(Function start) {
    std::optional<T> result;
    start([&](T value) { result = std::move(value); });
    STEADYDISK_CHECK(world.run_until([&] { return result.has_value(); }), "failure={}",
                     failures.empty() ? "none" : failures.front().message);
    return std::move(*result);
  }
  void sync_store() {
    wait_for_result<bool>(
        [&](auto on_done) { store->sync([on_done]() mutable { on_done(true); }); });
  }
  BlockData read_blocks(StoredReplica& replica, BlockRange blocks, LogIndex as_of_index) {
    return wait_for_result<BlockData>(
        [&](auto on_done) { replica.read_blocks(blocks, as_of_index, on_done); });
  }
  VersionData read_versions(StoredReplica& replica, const VersionQuery& query) {
    return wait_for_result<VersionData>(
        [&](auto on_done) { replica.read_versions(query, on_done); });
  }
  Result<> merge_versions(StoredReplica& replica, const VersionBatch& batch, bool is_repair) {
    return wait_for_result<Result<>>(
        [&](auto on_done) { replica.merge_versions(batch, is_repair, on_done); });
  }

  // Fails the test's process if a page is unreadable.
  std::shared_ptr<void> pin_map(StoredReplica& replica, BlockRange blocks) {
    std::shared_ptr<void> pin;
    const auto result =
        wait_for_result<Result<>>([&](auto on_done) { pin = replica.pin_map(blocks, on_done); });
    STEADYDISK_CHECK(result, "{}", result.error().message);
    return pin;
  }

  // Replaces one sector of the disk with a constant.
  void overwrite_sector(uint64_t block, size_t sector, std::byte value = std::byte{0x5a}) {
    SimulatedDisk::Image image = disk.get_image();
    Buffer& contents = image[block];
    contents = contents.empty() ? Buffer::allocate_zeroed(kBlockSize)
                                : Buffer::copy_from(contents.get_bytes());
    std::ranges::fill(contents.get_bytes().subspan(sector * 512, 512), value);
    disk.restore_image(std::move(image));
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  SimulatedDisk disk;
  Geometry geometry;
  std::vector<Error> failures;
  // These apply from the next opening.
  MemoryOptions memory_options;
  std::optional<PagedMapOptions> paged_map_options;
  std::function<std::unique_ptr<Device>(std::unique_ptr<Device>)> wrap_device = std::identity();

 private:
  std::unique_ptr<Device> device_;
  std::optional<PacedScheduler> scheduler_;
  std::shared_ptr<void> opening_;
  std::optional<Result<>> open_result_;

 public:
  std::unique_ptr<BlockStore> store;
};

}  // namespace steadydisk
