#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Fails each read that includes one of `unreadable_blocks`, until that block is written.
class MediaErrorDevice final : public Device {
 public:
  MediaErrorDevice(std::unique_ptr<Device> device, IntervalSet& unreadable_blocks)
      : device_(std::move(device)), unreadable_blocks_(unreadable_blocks) {}

  uint64_t get_size() const override { return device_->get_size(); }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (unreadable_blocks_.intersects(
            {offset / kBlockSize, (offset + destination.size()) / kBlockSize})) {
      on_done = [report = std::move(on_done)](const Result<>&) mutable {
        report(make_error(ErrorCode::kIoError, "unrecovered read error"));
      };
    }
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    for (uint64_t end = offset; const Buffer& buffer : buffers) {
      end += buffer.size();
      unreadable_blocks_.erase({offset / kBlockSize, end / kBlockSize});
    }
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
  IntervalSet& unreadable_blocks_;
};

class UnreadableJournalTest : public StoreFixture {
 protected:
  void SetUp() override {
    commit_operation(make_write({0, 8}, 1));
    commit_operation(Barrier{});
    world.run_for(1s);
    journal_end = store->get_journal_sequence();
    wrap_device = [this](std::unique_ptr<Device> device) {
      return std::make_unique<MediaErrorDevice>(std::move(device), unreadable_blocks);
    };
  }
  void make_unreadable(uint64_t position) {
    const uint64_t block = geometry.journal.get_block(position);
    unreadable_blocks.insert({block, block + 1});
  }

  IntervalSet unreadable_blocks;
  uint64_t journal_end = 0;
};

TEST_F(UnreadableJournalTest, UnusedBlocksAreSkippedAndThenRewritten) {
  make_unreadable(journal_end + 1);
  make_unreadable(journal_end + 20);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 8}, 1));
  EXPECT_EQ(get_damaged_position(), LogPosition{});
  store->scrub_metadata();
  EXPECT_TRUE(world.run_until([&] { return unreadable_blocks.empty(); }, 10s));
}

TEST_F(UnreadableJournalTest, BlockAtTheEndMayHaveHeldAnAcknowledgedRecord) {
  make_unreadable(journal_end);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 8}, 1));
  EXPECT_EQ(get_damaged_position(), kUnknownPosition);
}

TEST_F(UnreadableJournalTest, DurableRecordIsNeverSkipped) {
  make_unreadable(journal_end - 2);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kCorruption);
  make_unreadable(journal_end - 1);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kIoError);
  unreadable_blocks = {};
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_applied_index(), 2);
}

}  // namespace
}  // namespace steadydisk
