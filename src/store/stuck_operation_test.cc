#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Holds back one read or write until resume_operation() is called.
class StuckOperationDevice final : public Device {
 public:
  explicit StuckOperationDevice(std::unique_ptr<Device> device) : device_(std::move(device)) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (offset == stuck_read_offset) {
      ++stuck_read_count;
      return;
    }
    if (std::exchange(is_next_read_stuck, false)) {
      resume_operation = [=, this, on_done = std::move(on_done)]() mutable {
        device_->read(offset, destination, std::move(on_done));
      };
      return;
    }
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    if (!resume_operation && is_write_stuck(offset / kBlockSize, durability)) {
      resume_operation = [=, this, on_done = std::move(on_done)]() mutable {
        device_->write(offset, buffers, durability, std::move(on_done));
      };
      return;
    }
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

  bool is_next_read_stuck = false;
  std::optional<uint64_t> stuck_read_offset;  // No read of it ever completes.
  int stuck_read_count = 0;
  std::function<bool(uint64_t, Durability)> is_write_stuck = [](uint64_t, Durability) {
    return false;
  };
  Callback<> resume_operation;  // Set once an operation is stuck.

 private:
  std::unique_ptr<Device> device_;
};

class StuckOperationTest : public StoreFixture {
 protected:
  void SetUp() override {
    disk.get_options().latency = {200us, 200us};
    wrap_device = [this](std::unique_ptr<Device> inner) {
      auto wrapper = std::make_unique<StuckOperationDevice>(std::move(inner));
      device = wrapper.get();
      return wrapper;
    };
    ASSERT_TRUE(restart_store());
  }

  // The gateways leave a primary by this delay.
  void expect_full_journal_to_count_as_delay() {
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(append_operation(make_write({0, 1}, 1)));
      world.run_for(5ms);
    }
    ASSERT_TRUE(device->resume_operation);
    ASSERT_GT(store->get_pending_bytes(), 0);
    world.run_for(1s);
    EXPECT_GE(store->get_device_delay(), 1s);
    device->resume_operation();
    apply_tail();
    EXPECT_LT(store->get_device_delay(), 1ms);
  }

  StuckOperationDevice* device = nullptr;
};

TEST_F(StuckOperationTest, ProbeAvoidsASuperblockWhoseReadsHang) {
  device->stuck_read_offset = 0;
  for (int count = 0; count < 20; ++count) {
    store->probe_device();
    world.run_for(1s);
    EXPECT_FALSE(store->get_statistics().is_device_unreadable);
  }
  EXPECT_EQ(device->stuck_read_count, 1);
}

TEST_F(StuckOperationTest, CheckpointWriteCountsAsDelay) {
  device->is_write_stuck = [&](uint64_t block, Device::Durability) {
    return block >= geometry.checkpoint_log.first_block && block < geometry.first_slot;
  };
  expect_full_journal_to_count_as_delay();
}

TEST_F(StuckOperationTest, SuperblockWriteCountsAsDelay) {
  device->is_write_stuck = [](uint64_t block, Device::Durability) { return block == 0; };
  expect_full_journal_to_count_as_delay();
}

TEST_F(StuckOperationTest, WriteBackCountsAsDelay) {
  raise_format_version();
  device->is_write_stuck = [](uint64_t, Device::Durability durability) {
    return durability == Device::Durability::kVolatile;
  };
  expect_full_journal_to_count_as_delay();
}

TEST_F(StuckOperationTest, ReadHoldsOnlyItsOwnSlots) {
  constexpr BlockRange kBlocks{0, 32};
  commit_operation(make_write(kBlocks, 1));
  device->is_next_read_stuck = true;
  std::optional<BlockData> result;
  get_replica().read_blocks(kBlocks, get_applied_index(),
                            [&](BlockData data) { result = std::move(data); });
  for (uint64_t seed = 2; seed < 20; ++seed) {
    commit_operation(make_write(kBlocks, seed));
  }
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 2 * kBlocks.count);
  EXPECT_TRUE(store->check_consistency());

  device->resume_operation();
  ASSERT_TRUE(world.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(std::ranges::equal(result->data.get_bytes(), make_test_data(kBlocks, 1).get_bytes()));
  EXPECT_EQ(count_used_slots(), kBlocks.count);
}

}  // namespace
}  // namespace steadydisk
