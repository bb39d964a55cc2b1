#include <set>

#include "simio/read_error_device.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

class UnreadableDeviceTest : public StoreFixture {
 protected:
  void SetUp() override {
    wrap_device = [this](std::unique_ptr<Device> device) {
      return std::make_unique<ReadErrorDevice>(std::move(device), [this](uint64_t offset) {
        return is_unreadable || bad_slots.contains(offset / kBlockSize);
      });
    };
    ASSERT_TRUE(restart_store());
    commit_operation(make_write({0, 8}, 1));
  }

  // Reads the first write and adds another, every 50 ms or until the store fails.
  void run_load(Duration duration, bool is_overwriting = false) {
    for (Duration elapsed{}; elapsed < duration && failures.empty(); elapsed += 50ms) {
      get_replica().read_blocks({0, 8}, get_applied_index(), [](const BlockData&) {});
      while (!get_replica().get_log_tail().empty()) {
        get_replica().apply_next_entry();
      }
      ASSERT_TRUE(append_operation(make_write({is_overwriting ? 0 : next_block_++, 1}, 2)));
      store->sync([] {});
      world.run_for(50ms);
    }
  }

  bool is_unreadable = false;
  std::set<uint64_t> bad_slots;

 private:
  BlockNumber next_block_ = 8;
};

TEST_F(UnreadableDeviceTest, StoreFailsIfNewDataStaysUnreadable) {
  is_unreadable = true;
  run_load(4s);
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures.front().code, ErrorCode::kIoError);
  crash_store();
}

TEST_F(UnreadableDeviceTest, BriefFaultsAreNoFailure) {
  for (int count = 0; count < 3; ++count) {
    is_unreadable = true;
    run_load(2s);
    is_unreadable = false;
    run_load(200ms);
  }
  EXPECT_TRUE(failures.empty());
  EXPECT_TRUE(has_data({0, 8}, 1));
}

TEST_F(UnreadableDeviceTest, FewBadSlotsThatOverwritesReuseAreNoFailure) {
  world.run_for(100ms);
  for (uint64_t index = 0; index < 16; ++index) {
    bad_slots.insert(find_slot(0, 1) + index);
  }
  run_load(10s, /*is_overwriting=*/true);
  EXPECT_TRUE(failures.empty());
}

TEST_F(UnreadableDeviceTest, SlowReadsOfSlotsThatOverwritesReuseAreNoFailure) {
  world.run_for(100ms);
  overwrite_sector(find_slot(0, 1), 0);
  disk.get_options().extra_read_delay = 50ms;
  for (uint32_t count = 0; count < 3000 && failures.empty(); ++count) {
    if (count % 50 == 0) {
      get_replica().read_blocks({0, 1}, get_applied_index(), [](const BlockData&) {});
    }
    while (!get_replica().get_log_tail().empty()) {
      get_replica().apply_next_entry();
    }
    ASSERT_TRUE(append_operation(make_write({16 + count % 4 * 16, 16}, count + 2)));
    store->sync([] {});
    world.run_for(2ms);
  }
  EXPECT_TRUE(failures.empty());
}

TEST_F(UnreadableDeviceTest, CorruptionOfOlderDataIsNoFailure) {
  world.run_for(100ms);
  overwrite_sector(find_slot(0, 1), 0);
  run_load(10s);
  EXPECT_TRUE(failures.empty());
  EXPECT_FALSE(has_data({0, 8}, 1));
}

}  // namespace
}  // namespace steadydisk
