#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Fails the first `failure_count` reads at each offset.
class TransientErrorDevice final : public Device {
 public:
  TransientErrorDevice(std::unique_ptr<Device> device, size_t failure_count)
      : device_(std::move(device)), failure_count_(failure_count) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (read_counts_[offset]++ < failure_count_) {
      on_done = [report = std::move(on_done)](const Result<>&) mutable {
        report(make_error(ErrorCode::kIoError, "transient read error"));
      };
    }
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
  size_t failure_count_;
  std::map<uint64_t, size_t> read_counts_;
};

using TransientReadErrorTest = StoreFixture;

TEST_F(TransientReadErrorTest, RecoveryRetriesEachRead) {
  ASSERT_TRUE(append_operation(make_write({0, 8}, 1)));
  sync_store();
  wrap_device = [](std::unique_ptr<Device> device) {
    return std::make_unique<TransientErrorDevice>(std::move(device), /*failure_count=*/2);
  };
  ASSERT_TRUE(restart_store());
  ASSERT_EQ(get_damaged_position(), LogPosition{});
  apply_tail();
  EXPECT_TRUE(has_data({0, 8}, 1));
}

}  // namespace
}  // namespace steadydisk
