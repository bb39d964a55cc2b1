#include "io/device_transfer.h"

#include <gtest/gtest.h>

#include "simio/simulated_disk.h"

namespace steadydisk {
namespace {

using State = DeviceTransfer::State;

TEST(DeviceTransferTest, ResubmitsTransientErrorsAndTheRestOfAShortTransfer) {
  const Buffer second = Buffer::allocate(8192);
  DeviceTransfer transfer{4096, {Buffer::allocate(4096), second}};
  EXPECT_EQ(transfer.record_result(-EAGAIN), State::kNeedsResubmission);
  EXPECT_EQ(transfer.record_result(-EINTR), State::kNeedsResubmission);
  EXPECT_EQ(transfer.record_result(4096 + 512), State::kNeedsResubmission);
  EXPECT_EQ(transfer.offset, 8192 + 512);
  ASSERT_EQ(transfer.buffers.size(), 1);
  EXPECT_EQ(transfer.buffers[0].data(), second.data() + 512);
  EXPECT_EQ(transfer.record_result(8192 - 512), State::kComplete);
}

TEST(DeviceTransferTest, FailsOnAMediumErrorAndAtTheEndOfTheFile) {
  DeviceTransfer transfer{0, {Buffer::allocate(4096)}};
  EXPECT_EQ(transfer.record_result(-EIO), State::kFailed);
  EXPECT_EQ(transfer.record_result(0), State::kFailed);
  EXPECT_EQ(DeviceTransfer{}.record_result(0), State::kComplete);
}

TEST(DeviceTransferTest, InjectedTransientErrorsChangeNoData) {
  SimulatedWorld world;
  SimulatedProcess process(world, "host");
  SimulatedDisk disk(world, 1 << 20);
  disk.get_options().transient_error_probability = 0.9;
  const std::unique_ptr<Device> device = disk.open_device(process);
  const Buffer data = Buffer::allocate(64 << 10);
  for (std::byte& byte : data.get_bytes()) {
    byte = static_cast<std::byte>(world.get_random("test").draw_bits());
  }
  int success_count = 0;
  const auto count_success = [&](const Result<>& result) { success_count += result ? 1 : 0; };
  device->write(8192, {data.get_slice(0, 12 << 10), data.get_slice(12 << 10, 52 << 10)},
                Device::Durability::kVolatile, count_success);
  world.run_for(1s);
  device->flush(count_success);
  world.run_for(1s);
  disk.lose_power();
  const Buffer copy = Buffer::allocate_zeroed(data.size());
  device->read(8192, copy, count_success);
  world.run_for(1s);
  EXPECT_EQ(success_count, 3);
  EXPECT_GT(disk.get_statistics().resubmission_count, 10);
  EXPECT_TRUE(std::ranges::equal(copy.get_bytes(), data.get_bytes()));
}

}  // namespace
}  // namespace steadydisk
