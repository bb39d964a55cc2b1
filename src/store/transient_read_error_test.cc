#include "simio/read_error_device.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using TransientReadErrorTest = StoreFixture;

TEST_F(TransientReadErrorTest, RecoveryRetriesEachRead) {
  ASSERT_TRUE(append_operation(make_write({0, 8}, 1)));
  sync_store();
  wrap_device = [](std::unique_ptr<Device> device) {
    return std::make_unique<ReadErrorDevice>(
        std::move(device), [read_counts = std::map<uint64_t, int>()](uint64_t offset) mutable {
          return ++read_counts[offset] <= 2;
        });
  };
  ASSERT_TRUE(restart_store());
  ASSERT_EQ(get_damaged_position(), LogPosition{});
  apply_tail();
  EXPECT_TRUE(has_data({0, 8}, 1));
}

}  // namespace
}  // namespace steadydisk
