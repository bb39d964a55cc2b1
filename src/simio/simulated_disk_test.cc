#include "simio/simulated_disk.h"

#include <gtest/gtest.h>

#include <set>

namespace steadydisk {
namespace {

using Durability = Device::Durability;
constexpr size_t kBlockBytes = Device::kDeviceBlockSize;

struct DiskFixture {
  explicit DiskFixture(uint64_t seed = 1) : world(seed) {}

  Device::Completion record_result() {
    result.reset();
    return [this](Result<> outcome) { result = std::move(outcome); };
  }
  bool wait_for_success() {
    return world.run_until([&] { return result.has_value(); }) && result->has_value();
  }
  bool write_block(uint8_t value, Durability durability) {
    const Buffer block = Buffer::allocate(kBlockBytes);
    std::ranges::fill(block.get_bytes(), std::byte{value});
    device->write(0, {block}, durability, record_result());
    return wait_for_success();
  }
  std::set<int> read_distinct_bytes() {
    const Buffer block = Buffer::allocate(kBlockBytes);
    device->read(0, block, record_result());
    EXPECT_TRUE(wait_for_success());
    std::set<int> values;
    for (const std::byte value : block.get_bytes()) {
      values.insert(static_cast<int>(value));
    }
    return values;
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "host"};
  SimulatedDisk disk{world, 1 << 20};
  std::unique_ptr<Device> device = disk.open_device(process);
  std::optional<Result<>> result;
};

TEST(SimulatedDiskTest, PowerLossKeepsDropsTearsOrGarblesAVolatileWrite) {
  std::set<std::set<int>> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    DiskFixture fixture(seed);
    ASSERT_TRUE(fixture.write_block(1, Durability::kDurable));
    ASSERT_TRUE(fixture.write_block(2, Durability::kVolatile));
    fixture.disk.lose_power();
    outcomes.insert(fixture.read_distinct_bytes());
  }
  EXPECT_EQ(outcomes,
            (std::set<std::set<int>>{{1}, {2}, {1, 2}, {1, 0xa5}, {2, 0xa5}, {1, 2, 0xa5}}));
}

TEST(SimulatedDiskTest, PowerLossCanGarbleOrZeroAVolatileBlockOrMakeItUnreadable) {
  std::set<std::set<int>> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    DiskFixture fixture(seed);
    ASSERT_TRUE(fixture.write_block(1, Durability::kDurable));
    ASSERT_TRUE(fixture.write_block(2, Durability::kVolatile));
    fixture.disk.lose_power(SimulatedDisk::PowerLossDamage::kBlock);
    fixture.device->read(0, Buffer::allocate(Device::kDeviceBlockSize), fixture.record_result());
    outcomes.insert(fixture.wait_for_success() ? fixture.read_distinct_bytes() : std::set<int>());
    ASSERT_TRUE(fixture.write_block(3, Durability::kDurable));
    ASSERT_EQ(fixture.read_distinct_bytes(), std::set{3});
  }
  EXPECT_TRUE(outcomes.contains({0xa5}) && outcomes.contains({0}) &&
              outcomes.contains(std::set<int>()));
}

TEST(SimulatedDiskTest, FlushMakesCompletedWritesDurable) {
  DiskFixture fixture;
  ASSERT_TRUE(fixture.write_block(2, Durability::kVolatile));
  EXPECT_EQ(*fixture.disk.get_durable_block(0).data(), std::byte{0});
  fixture.device->flush(fixture.record_result());
  ASSERT_TRUE(fixture.wait_for_success());
  EXPECT_EQ(*fixture.disk.get_durable_block(0).data(), std::byte{2});
}

TEST(SimulatedDiskTest, HangingDiskCompletesAfterItResumes) {
  DiskFixture fixture;
  fixture.disk.set_hanging(true);
  EXPECT_FALSE(fixture.write_block(1, Durability::kDurable));
  fixture.disk.set_hanging(false);
  EXPECT_TRUE(fixture.wait_for_success());
}

TEST(SimulatedDiskTest, ImageIsUnaffectedByLaterWritesAndCorruption) {
  DiskFixture fixture;
  ASSERT_TRUE(fixture.write_block(1, Durability::kDurable));
  const SimulatedDisk::Image image = fixture.disk.get_image();
  fixture.disk.corrupt_block(0);
  EXPECT_EQ(fixture.read_distinct_bytes().size(), 2);
  ASSERT_TRUE(fixture.write_block(2, Durability::kDurable));
  fixture.disk.restore_image(image);
  EXPECT_EQ(fixture.read_distinct_bytes(), std::set{1});
}

TEST(SimulatedDiskTest, LostWriteSucceedsAndWriteErrorFails) {
  DiskFixture fixture;
  fixture.disk.get_options().lost_write_probability = 1;
  EXPECT_TRUE(fixture.write_block(1, Durability::kDurable));
  EXPECT_EQ(fixture.read_distinct_bytes(), std::set{0});
  fixture.disk.get_options().write_error_probability = 1;
  EXPECT_FALSE(fixture.write_block(1, Durability::kDurable));
}

}  // namespace
}  // namespace steadydisk
