#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "uring/atomic_state_file.h"
#include "uring/file_device.h"
#include "uring/name_cache.h"
#include "uring/uring_network.h"

namespace steadydisk {
namespace {

class ThreadLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    constexpr uid_t kNobodyId = 65534;  // RLIMIT_NPROC does not apply to root.
    ASSERT_EQ(getrlimit(RLIMIT_NPROC, &original_limit_), 0);
    ASSERT_TRUE(!is_root_ || setresuid(kNobodyId, kNobodyId, 0) == 0);
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
  }
  void TearDown() override {
    EXPECT_EQ(setrlimit(RLIMIT_NPROC, &original_limit_), 0);
    EXPECT_TRUE(!is_root_ || setresuid(0, 0, 0) == 0);
    std::filesystem::remove_all(directory_);
  }

  void forbid_new_threads() const {
    const rlimit limit{1, original_limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NPROC, &limit), 0);
  }
  void run_loop() {
    Timer timeout(*loop_);
    timeout.start(30s, [this] {
      ADD_FAILURE() << "the operation has timed out";
      loop_->stop();
    });
    loop_->run();
  }
  Callback<Result<>> expect_success() {
    return [this](const Result<>& result) {
      EXPECT_TRUE(result) << result.error().message;
      loop_->stop();
    };
  }

  const bool is_root_ = getuid() == 0;
  rlimit original_limit_{};
  std::string directory_ = "/var/tmp/steadydisk-threads-XXXXXX";
  std::unique_ptr<UringEventLoop> loop_ = UringEventLoop::create().value();
};

TEST_F(ThreadLimitTest, StateFileIsSaved) {
  AtomicStateFile file(*loop_, directory_ + "/state");
  forbid_new_threads();
  file.save("contents", expect_success());
  run_loop();
  EXPECT_EQ(file.load().value(), "contents");
}

TEST_F(ThreadLimitTest, DeviceIsWrittenAndFlushed) {
  ASSERT_TRUE(FileDevice::create_file(directory_ + "/device", 8 << 20));
  const auto device = FileDevice::open(*loop_, directory_ + "/device").value();
  forbid_new_threads();
  const Buffer expected = Buffer::allocate(Device::kDeviceBlockSize);
  std::fill_n(expected.data(), expected.size(), std::byte{7});
  device->write(0, {expected}, Device::Durability::kDurable, expect_success());
  run_loop();
  device->flush(expect_success());
  run_loop();
  const Buffer actual = Buffer::allocate(expected.size());
  device->read(0, actual, expect_success());
  run_loop();
  EXPECT_TRUE(std::ranges::equal(actual.get_bytes(), expected.get_bytes()));
}

// The parameter is true if the accepted socket sends on a worker, and false if the other socket
// receives on one.
class LargeTransferTest : public ThreadLimitTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(ThreadLimit, LargeTransferTest, testing::Bool());

TEST_P(LargeTransferTest, DeliversAllBytes) {
  const Buffer expected = Buffer::allocate(1 << 20);
  for (size_t index = 0; index < expected.size(); ++index) {
    expected.data()[index] = static_cast<std::byte>(index % 251);
  }
  UringNetwork network(*loop_);
  std::unique_ptr<Connection> sender;
  const auto listener =
      network.listen(GetParam() ? "unix:" + directory_ + "/socket" : "127.0.0.1:0",
                     [&](std::unique_ptr<Connection> connection) {
                       sender = std::move(connection);
                       sender->start({.on_data = [](auto) {}});
                       sender->send(expected);
                     });
  forbid_new_threads();
  const auto receiver = network.connect(listener.value()->get_address());
  std::vector<std::byte> actual;
  receiver->start({.on_data = [&](std::span<const std::byte> bytes) {
    actual.insert(actual.end(), bytes.begin(), bytes.end());
    receiver->set_receive_destination(Buffer::allocate(expected.size()));
    if (actual.size() >= expected.size()) {
      loop_->stop();
    }
  }});
  receiver->set_receive_destination(Buffer::allocate(expected.size()));
  run_loop();
  EXPECT_TRUE(std::ranges::equal(actual, expected.get_bytes()));
}

TEST_F(ThreadLimitTest, LookupFailsWithItsCause) {
  forbid_new_threads();
  EXPECT_THAT(find_cached_addresses("localhost:2").addresses.error().message,
              testing::HasSubstr("create a thread"));
}

}  // namespace
}  // namespace steadydisk
