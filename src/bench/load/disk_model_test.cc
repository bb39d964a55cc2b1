#include "bench/load/disk_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace steadydisk::bench {
namespace {

using testing::HasSubstr;
constexpr uint32_t kUnitBytes = 512;

class DiskModelTest : public testing::Test {
 protected:
  struct Write {
    std::vector<std::byte> data = std::vector<std::byte>(kUnitBytes);
    Version version = 0;
  };

  Write begin_write() {
    Write write;
    write.version = model_.begin_write(0, write.data);
    return write;
  }
  void acknowledge_write(const Write& write) {
    model_.acknowledge_write(write.version, 0, kUnitBytes);
  }
  Write complete_write() {
    Write write = begin_write();
    acknowledge_write(write);
    return write;
  }
  VersionBounds capture_bounds() const { return model_.capture_bounds(0, 2 * kUnitBytes); }
  std::string check_read_data(const Write& write, const VersionBounds& bounds,
                              uint64_t offset = 0) {
    const auto result = model_.verify_data(offset, write.data, bounds);
    return result ? "legal" : result.error().message;
  }

  DiskModel model_{7, 2 * kUnitBytes, kUnitBytes};
};

TEST_F(DiskModelTest, ZerosAreLegalOnlyBetweenADiscardAndTheNextWrite) {
  const Write zeros;
  const Write old_write = complete_write();
  EXPECT_THAT(check_read_data(zeros, capture_bounds()), HasSubstr("zeroed"));
  model_.acknowledge_discard(0, kUnitBytes);
  EXPECT_EQ(check_read_data(zeros, capture_bounds()), "legal");
  EXPECT_THAT(check_read_data(old_write, capture_bounds()), HasSubstr("stale"));
  complete_write();
  EXPECT_THAT(check_read_data(zeros, capture_bounds()), HasSubstr("zeroed"));
}

TEST_F(DiskModelTest, RejectsAFlippedBitInAnyByte) {
  Write write = complete_write();
  EXPECT_EQ(check_read_data(write, capture_bounds()), "legal");
  for (std::byte& byte : write.data) {
    byte ^= std::byte{1};
    EXPECT_THAT(check_read_data(write, capture_bounds()), HasSubstr("corrupt"));
    byte ^= std::byte{1};
  }
}

TEST_F(DiskModelTest, RejectsZeroesAndDataOfAnotherOffsetOrDisk) {
  Write write = complete_write();
  EXPECT_THAT(check_read_data(Write{}, capture_bounds()), HasSubstr("zeroed"));
  EXPECT_THAT(check_read_data(write, capture_bounds(), kUnitBytes), HasSubstr("corrupt"));
  DiskModel(8, kUnitBytes, kUnitBytes).begin_write(0, write.data);
  EXPECT_THAT(check_read_data(write, capture_bounds()), HasSubstr("corrupt"));
}

TEST_F(DiskModelTest, AcceptsTheOldVersionOnlyIfTheReadBeganBeforeTheAcknowledgement) {
  const Write first = complete_write();
  const Write second = begin_write();
  const VersionBounds concurrent_bounds = capture_bounds();
  acknowledge_write(second);
  EXPECT_EQ(check_read_data(first, concurrent_bounds), "legal");
  EXPECT_EQ(check_read_data(second, concurrent_bounds), "legal");
  EXPECT_THAT(check_read_data(first, capture_bounds()), HasSubstr("stale"));
}

TEST_F(DiskModelTest, AcceptsEitherConcurrentWriteUntilALaterOneIsAcknowledged) {
  const Write first = begin_write();
  const Write second = begin_write();
  acknowledge_write(first);
  acknowledge_write(second);
  EXPECT_EQ(check_read_data(first, capture_bounds()), "legal");
  EXPECT_EQ(check_read_data(second, capture_bounds()), "legal");
  complete_write();
  EXPECT_THAT(check_read_data(first, capture_bounds()), HasSubstr("stale"));
  EXPECT_THAT(check_read_data(second, capture_bounds()), HasSubstr("stale"));
}

TEST_F(DiskModelTest, BoundsASnapshotOnBothSides) {
  const Write overwritten = complete_write();
  const Write before = complete_write();
  VersionBounds bounds = capture_bounds();
  const Write during = complete_write();
  bounds.ceiling = model_.get_last_version();
  const Write after = complete_write();
  EXPECT_THAT(check_read_data(overwritten, bounds), HasSubstr("stale"));
  EXPECT_EQ(check_read_data(before, bounds), "legal");
  EXPECT_EQ(check_read_data(during, bounds), "legal");
  EXPECT_THAT(check_read_data(after, bounds), HasSubstr("after the snapshot"));
}

}  // namespace
}  // namespace steadydisk::bench
