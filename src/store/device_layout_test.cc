#include "store/device_layout.h"

#include <gmock/gmock.h>

#include "base/shard_limits.h"
#include "store/store_size.h"
#include "store/store_test_harness.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr uint64_t kShardBytes = 8 << 20;
constexpr uint64_t kShardBlocks = kShardBytes / kBlockSize;
constexpr uint64_t kTebibyte = uint64_t{1} << 40;

class LayoutHarness : public StoreTestHarness {
 public:
  explicit LayoutHarness(uint64_t seed = 1) : StoreTestHarness(seed, 3 * kShardBytes) {}

  Result<DeviceLayout> load_layout(LayoutOptions options = {}) {
    start_operation([&](auto on_done) {
      return load_device_layout(process.get_runtime(), *device_, *scheduler_, options, on_done);
    });
    return finish_operation();
  }
  void start_extension(std::optional<uint32_t> shard_count = 1) {
    start_operation([&](auto on_done) {
      return extend_device_layout(process.get_runtime(), *device_, *scheduler_, shard_count,
                                  [on_done](auto layout, size_t) { on_done(std::move(layout)); });
    });
  }
  Result<DeviceLayout> extend_layout(std::optional<uint32_t> shard_count = 1) {
    start_extension(shard_count);
    return finish_operation();
  }
  bool is_finished() const { return result_.has_value(); }
  void stop_operation() {
    operation_.reset();
    scheduler_.reset();
    device_.reset();
  }

  // Opens the shard at cluster version 6, and replaces its node metadata. Returns the former one.
  std::string exchange_metadata(DeviceSpan range, const std::string& metadata) {
    const std::unique_ptr<Device> device = disk.open_device(process);
    wrap_device = [&](std::unique_ptr<Device>) {
      return std::make_unique<DeviceRange>(*device, range);
    };
    process.get_runtime().versions.raise_cluster_version(kShardVersion);
    STEADYDISK_CHECK(open_store());
    std::string former_metadata = store->get_node_metadata();
    store->set_node_metadata(metadata);
    world.run_for(1s);
    crash_store(/*is_power_loss=*/false);
    return former_metadata;
  }
  void format_used_shards(uint32_t shard_count) {
    for (const DeviceLayout layout = load_layout({shard_count}).value();
         const DeviceSpan range : layout.shards) {
      exchange_metadata(range, fmt::format("at {}", range.offset));
    }
  }
  void expect_data_of_shards(const DeviceLayout& layout, size_t shard_count) {
    for (const DeviceSpan range : std::span(layout.shards).first(shard_count)) {
      const std::string metadata = fmt::format("at {}", range.offset);
      EXPECT_EQ(exchange_metadata(range, metadata), metadata);
    }
  }

  void copy_shard(const SimulatedDisk::Image& source, uint64_t source_index, uint64_t index) {
    SimulatedDisk::Image image = disk.get_image();
    image.erase(image.lower_bound(index * kShardBlocks),
                image.lower_bound((index + 1) * kShardBlocks));
    for (const auto& [block, contents] : source) {
      if (block / kShardBlocks == source_index) {
        image[index * kShardBlocks + block % kShardBlocks] = contents;
      }
    }
    disk.restore_image(std::move(image));
  }
  // Also with the permission to format a blank device.
  void expect_refusal_without_writes(const std::string& message) {
    const uint64_t write_count = disk.get_statistics().write_count;
    const Result<DeviceLayout> layout = load_layout({.format_shard_count = 3});
    ASSERT_FALSE(layout);
    EXPECT_THAT(layout.error().message, HasSubstr(message));
    EXPECT_EQ(disk.get_statistics().write_count, write_count);
  }

 private:
  template <typename Function>
  void start_operation(Function start) {
    device_ = disk.open_device(process);
    scheduler_.emplace(process);
    result_.reset();
    operation_ = start([this](Result<DeviceLayout> layout) { result_ = std::move(layout); });
  }
  Result<DeviceLayout> finish_operation() {
    STEADYDISK_CHECK(world.run_until([&] { return is_finished(); }));
    stop_operation();
    return *result_;
  }

  std::unique_ptr<Device> device_;
  std::optional<PacedScheduler> scheduler_;
  std::shared_ptr<void> operation_;
  std::optional<Result<DeviceLayout>> result_;
};

class DeviceLayoutTest : public testing::Test, public LayoutHarness {};

TEST(ShardPlanTest, DefaultHasTwoShardsFromOneTebibyteAndNoneAboveEight) {
  EXPECT_EQ(get_default_shard_count(kTebibyte - 1), 1);
  EXPECT_EQ(get_default_shard_count(kTebibyte), 2);
  EXPECT_EQ(get_default_shard_count(16 * kTebibyte), 2);
  EXPECT_EQ(get_default_shard_count(16 * kTebibyte + 1), 3);
  EXPECT_EQ(get_default_shard_count(61'440'000'000'000), 7);
  EXPECT_EQ(get_default_shard_count(kMaxDeviceBytes), kMaxShardCount);
}

TEST(ShardPlanTest, TableReproducesThePlannedRanges) {
  for (const uint64_t size : {uint64_t{1'000'001'536}, 61 * kTebibyte + 4096, kMaxDeviceBytes}) {
    for (uint32_t count = 1; count <= kMaxShardCount; ++count) {
      const std::vector<DeviceSpan> ranges = plan_shards({0, size}, count).value();
      std::vector<ShardTableEntry> table;
      table.reserve(ranges.size());
      for (const DeviceSpan range : ranges) {
        table.push_back({static_cast<uint32_t>(range.size / kBlockSize)});
      }
      EXPECT_EQ(list_shard_ranges(table), ranges);
      EXPECT_LE(ranges.back().get_end(), size);
    }
  }
  EXPECT_FALSE(plan_shards({0, 2 * kShardBytes - 1}, 2));
  EXPECT_FALSE(plan_shards({0, kTebibyte}, 0));
  EXPECT_FALSE(plan_shards({0, kTebibyte}, kMaxShardCount + 1));
}

TEST(ShardLabelTest, LargestTableFitsAndKeepsTheFormatVersion) {
  for (const FormatVersion version : {kOldestVersion, kNewestVersion}) {
    Superblock superblock{.store_id = 7, .block_count = kShardBlocks, .format_version = version};
    superblock.shard = {.device_id = 7,
                        .table = std::vector(kMaxShardCount, make_table_entry(superblock))};
    const Buffer block = encode_superblock(superblock);
    EXPECT_EQ(block.data()[8], std::byte{kShardVersion});  // What an older release refuses.
    const Superblock decoded = decode_superblock(block.get_bytes()).value();
    EXPECT_EQ(decoded.format_version, version);
    EXPECT_EQ(decoded.shard, superblock.shard);
  }
}

TEST_F(DeviceLayoutTest, FormatRaisesNoVersionAndAnOlderReleaseRefusesIt) {
  EXPECT_EQ(load_layout().error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(load_layout({3}));
  EXPECT_EQ(load_layout().value().format_version, kOldestVersion);
  process.get_runtime().versions = VersionState(kShardVersion - 1);
  EXPECT_EQ(load_layout().error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(DeviceLayoutTest, EachShardKeepsItsOwnData) {
  format_used_shards(3);
  const DeviceLayout layout = load_layout({.format_shard_count = 2}).value();
  ASSERT_EQ(layout.shards.size(), 3);
  EXPECT_EQ(layout.format_version, kShardVersion);
  expect_data_of_shards(layout, 3);
}

TEST_F(DeviceLayoutTest, BlankShardIsRefused) {
  format_used_shards(3);
  const SimulatedDisk::Image image = disk.get_image();
  for (const auto& [index, message] : {std::pair{0, "shard 0 is blank"},
                                       {1, "shard 1 of 3 at offset=8388608 is blank"},
                                       {2, "shard 2 of 3 at offset=16777216 is blank"}}) {
    disk.restore_image(image);
    copy_shard({{0, Buffer::allocate_zeroed(kBlockSize)}}, 0, index);
    SimulatedDisk::Image zeroed = disk.get_image();
    for (uint64_t block = 0; block < kSuperblockCopyCount * kBlocksPerSuperblockCopy; ++block) {
      zeroed[index * kShardBlocks + block] = Buffer::allocate_zeroed(kBlockSize);
    }
    disk.restore_image(zeroed);
    expect_refusal_without_writes(message);
  }
}

TEST_F(DeviceLayoutTest, SwappedShardsAreRefused) {
  format_used_shards(3);
  const SimulatedDisk::Image image = disk.get_image();
  copy_shard(image, 1, 2);
  copy_shard(image, 2, 1);
  expect_refusal_without_writes("shard 1 of 3 at offset=8388608 holds shard 2");
  copy_shard(image, 1, 0);
  expect_refusal_without_writes("the device starts with shard 1");
}

TEST_F(DeviceLayoutTest, TruncatedDeviceIsRefused) {
  format_used_shards(3);
  disk.set_size(2 * kShardBytes);
  expect_refusal_without_writes("its 3 shards end at offset=25165824");
}

TEST_F(DeviceLayoutTest, ShardOfAnEarlierFormatIsRefusedOrIgnored) {
  format_used_shards(3);
  const SimulatedDisk::Image old_image = disk.get_image();
  copy_shard({}, 0, 0);
  disk.set_size(2 * kShardBytes);
  ASSERT_TRUE(load_layout({.format_shard_count = 2, .may_destroy_shards = true}));
  disk.set_size(3 * kShardBytes);
  EXPECT_EQ(load_layout().value().shards.size(), 2);
  copy_shard(old_image, 1, 1);
  expect_refusal_without_writes("holds a store of another device, or of an earlier format");
}

TEST_F(DeviceLayoutTest, ExtensionNeedsVersion6AndUnusedSpace) {
  ASSERT_TRUE(open_store());
  crash_store();
  disk.set_size(5 * kShardBytes);
  EXPECT_EQ(extend_layout().error().code, ErrorCode::kFailedPrecondition);
  exchange_metadata({0, 3 * kShardBytes}, "at 0");
  EXPECT_THAT(extend_layout(3).error().message, HasSubstr("too few"));
  const DeviceLayout layout = extend_layout(2).value();
  EXPECT_EQ(layout.shards, (std::vector<DeviceSpan>{{0, 3 * kShardBytes},
                                                    {3 * kShardBytes, kShardBytes},
                                                    {4 * kShardBytes, kShardBytes}}));
  EXPECT_EQ(extend_layout().error().code, ErrorCode::kNoSpace);
  expect_data_of_shards(load_layout().value(), 1);
}

TEST_F(DeviceLayoutTest, StaleFirstShardIsRefusedUntilTheOthersAreListedAgain) {
  disk.set_size(kShardBytes);
  format_used_shards(1);
  const SimulatedDisk::Image old_image = disk.get_image();
  disk.set_size(3 * kShardBytes);
  ASSERT_TRUE(extend_layout(2));
  format_used_shards(3);
  copy_shard(old_image, 0, 0);
  expect_refusal_without_writes("shard 0 is stale: it lists 1 shards, but 3 have been used");
  ASSERT_TRUE(extend_layout());
  expect_data_of_shards(load_layout().value(), 3);
}

TEST_F(DeviceLayoutTest, LossOfTheOnlyNewTableCopyLeavesTheOldLayout) {
  disk.set_size(2 * kShardBytes);
  format_used_shards(2);
  const SimulatedDisk::Image old_image = disk.get_image();
  disk.set_size(3 * kShardBytes);
  ASSERT_TRUE(extend_layout());
  SimulatedDisk::Image image = disk.get_image();  // As after a crash between the two copies.
  image[kBlocksPerSuperblockCopy] = old_image.at(kBlocksPerSuperblockCopy);
  disk.restore_image(image);
  EXPECT_EQ(load_layout().value().shards.size(), 3);
  overwrite_sector(0, 0);
  EXPECT_EQ(load_layout().value().shards.size(), 2);
  expect_data_of_shards(extend_layout().value(), 2);
}

TEST(InterruptedExtensionTest, LeavesTheOldOrTheNewLayout) {
  std::set<size_t> shard_counts;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    LayoutHarness harness(seed);
    harness.disk.set_size(2 * kShardBytes);
    harness.format_used_shards(2);
    if (seed % 3 != 0) {  // The only intact copy must survive.
      harness.overwrite_sector(seed % 2 * kBlocksPerSuperblockCopy, 0);
    }
    harness.disk.set_size(4 * kShardBytes);
    const uint64_t last_write_count = harness.disk.get_statistics().write_count + seed % 10;
    harness.start_extension(2);
    harness.world.run_until([&] {
      return harness.is_finished() || harness.disk.get_statistics().write_count >= last_write_count;
    });
    harness.process.crash();
    cut_store_power(harness.disk);
    harness.stop_operation();
    harness.process.restart();

    const size_t shard_count = harness.load_layout().value().shards.size();
    shard_counts.insert(shard_count);
    EXPECT_EQ(harness.extend_layout(2).has_value(), shard_count == 2);
    const DeviceLayout layout = harness.load_layout().value();
    ASSERT_EQ(layout.shards.size(), 4);
    harness.expect_data_of_shards(layout, 2);
    EXPECT_EQ(harness.exchange_metadata(layout.shards[3], "new"), "");
  }
  EXPECT_THAT(shard_counts, testing::ElementsAre(2, 4));
}

}  // namespace
}  // namespace steadydisk
