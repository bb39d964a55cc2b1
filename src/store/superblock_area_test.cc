#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Fails each read that includes one of `blocks`.
class BadBlockDevice final : public Device {
 public:
  BadBlockDevice(std::unique_ptr<Device> device, std::vector<uint64_t> blocks)
      : device_(std::move(device)), blocks_(std::move(blocks)) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (std::ranges::any_of(blocks_, [&](uint64_t block) {
          return block * kBlockSize - offset < destination.size();
        })) {
      on_done = [report = std::move(on_done)](const Result<>&) mutable {
        report(make_error(ErrorCode::kIoError, "injected read error"));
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
  std::vector<uint64_t> blocks_;
};

class SuperblockAreaTest : public StoreFixture {
 protected:
  SuperblockAreaTest() {
    wrap_device = [](std::unique_ptr<Device> device) {
      return std::make_unique<BadBlockDevice>(std::move(device), std::vector<uint64_t>{5, 21});
    };
  }
};

TEST_F(SuperblockAreaTest, UnreadableUnusedBlocksPreventNoStart) {
  commit_operation(make_write({0, 1}, 1));
  world.run_for(1s);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 1}, 1));
}

TEST_F(SuperblockAreaTest, PartlyUnreadableAreaIsNotFormatted) {
  crash_store();
  SimulatedDisk::Image image;
  for (uint64_t block = 0; block < geometry.journal.first_block; ++block) {
    image[block] = Buffer::allocate_zeroed(kBlockSize);
  }
  disk.restore_image(std::move(image));
  EXPECT_FALSE(open_store());
}

}  // namespace
}  // namespace steadydisk
