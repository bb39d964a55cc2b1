#include "uring/sparse_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "uring/file_device.h"

namespace steadydisk {
namespace {

class SparseFileTest : public testing::Test {
 protected:
  static constexpr size_t kBlockBytes = Device::kDeviceBlockSize;
  static constexpr size_t kFileBytes = 16 * kBlockBytes;

  void TearDown() override { std::filesystem::remove(path); }

  // Overwrites data with one block of data among zeros, and returns the file's allocated blocks.
  size_t write_mostly_zeros() {
    const auto loop = UringEventLoop::create().value();
    const auto device = FileDevice::open(*loop, path).value();
    EXPECT_EQ(device->get_size(), kFileBytes);
    const auto finish = [&](const Result<>& result) {
      EXPECT_TRUE(result);
      loop->stop();
    };
    const Buffer old_data = Buffer::allocate(kFileBytes);
    std::ranges::fill(old_data.get_bytes(), std::byte{1});
    const Buffer data = Buffer::allocate_zeroed(kFileBytes);
    data.get_bytes()[6 * kBlockBytes - 1] = std::byte{2};
    for (const Buffer& buffer : {old_data, data}) {
      device->write(0, {buffer}, Device::Durability::kDurable, finish);
      loop->run();
    }
    device->read(0, old_data, finish);
    loop->run();
    EXPECT_TRUE(std::ranges::equal(old_data.get_bytes(), data.get_bytes()));
    struct stat status {};
    EXPECT_EQ(stat(path.c_str(), &status), 0);
    return status.st_blocks * 512 / kBlockBytes;
  }

  std::string path = fmt::format("/dev/shm/steadydisk-sparse-test-{}", getpid());
};

TEST_F(SparseFileTest, KeepsZerosAsHolesAndAllOtherData) {
  ASSERT_TRUE(create_sparse_file(path, kFileBytes));
  EXPECT_EQ(write_mostly_zeros(), 2);  // With the marker.
}

TEST_F(SparseFileTest, OrdinaryStoreStaysAllocatedAndCannotBecomeSparse) {
  ASSERT_TRUE(FileDevice::create_file(path, kFileBytes));
  EXPECT_FALSE(create_sparse_file(path, kFileBytes));
  EXPECT_EQ(write_mostly_zeros(), kFileBytes / kBlockBytes);
}

}  // namespace
}  // namespace steadydisk
