#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "store/media_error_device.h"
#include "store/persistence/log_parity.h"
#include "store/store_fixture.h"

namespace steadydisk {

// Opens copies of a store's disk image, each with other damage.
class CheckpointDamageFixture : public StoreFixture {
 protected:
  // The new contents of device blocks. An empty buffer makes its block unreadable.
  using Damage = std::map<uint64_t, Buffer>;

  explicit CheckpointDamageFixture(uint64_t size_bytes = 8 << 20) : StoreFixture(size_bytes) {
    wrap_device = [this](std::unique_ptr<Device> device) {
      return std::make_unique<MediaErrorDevice>(std::move(device), unreadable_blocks);
    };
    spdlog::set_level(spdlog::level::err);
  }
  ~CheckpointDamageFixture() override { spdlog::set_level(log_level_); }

  // The copy that a recovery chooses.
  Superblock read_superblock() {
    const auto read_copy = [&](uint64_t block) {
      return decode_superblock(disk.get_image().at(block).get_bytes()).value_or(Superblock{});
    };
    return std::ranges::max(read_copy(0), read_copy(kBlocksPerSuperblockCopy), {},
                            &Superblock::write_count);
  }
  uint64_t get_damaged_block_count() {
    return store->get_statistics().damaged_metadata_block_count;
  }

  // Adds the present contents of the metadata blocks to the stale contents of list_damage().
  void record_block_contents() {
    for (const auto& [block, contents] : disk.get_image()) {
      std::vector<Buffer>& history = block_histories_[block];
      if (block < geometry.first_slot &&
          (history.empty() || history.back().data() != contents.data())) {
        history.push_back(contents);
      }
    }
  }

  void clear_block_contents() { block_histories_.clear(); }

  // Cuts the power, and makes the disk's contents the image that the methods below damage.
  void save_image() {
    crash_store();
    record_block_contents();
    saved_image = disk.get_image();
    saved_superblock = read_superblock();
    STEADYDISK_CHECK(open_with_damage({}) && get_damaged_block_count() == 0);
    saved_state_ = encode_state();
  }

  // Each kind of damage to one block of the saved image.
  std::vector<Buffer> list_damage(uint64_t block) {
    const Buffer original = get_saved_block(block);
    const auto flip_bit = [&](size_t offset) {
      Buffer contents = Buffer::copy_from(original.get_bytes());
      contents.data()[offset] ^= std::byte{1};
      return contents;
    };
    std::vector<Buffer> damage{
        Buffer(), Buffer::allocate_zeroed(kBlockSize), make_test_data({0, 1}, block), flip_bit(0),
        flip_bit(8), flip_bit(kBlockSize - 1),
        // Misdirected writes, of another and of the same parity block.
        get_saved_block(block + 1), get_saved_block(block + LogParity::kBlockCount)};
    std::ranges::copy(block_histories_[block], std::back_inserter(damage));
    std::erase_if(damage, [&](const Buffer& contents) {
      return std::ranges::equal(contents.get_bytes(), original.get_bytes());
    });
    return damage;
  }

  void apply_damage(const Damage& damage) {
    crash_store();
    SimulatedDisk::Image image = saved_image;
    unreadable_blocks = {};
    for (const auto& [block, contents] : damage) {
      if (contents.empty()) {
        unreadable_blocks.insert({block, block + 1});
      } else {
        image[block] = contents;
      }
    }
    disk.restore_image(std::move(image));
  }
  Result<> open_with_damage(const Damage& damage) {
    apply_damage(damage);
    return open_store();
  }
  testing::AssertionResult has_saved_state(const Result<>& opening) {
    if (const Result<> result = opening ? store->check_consistency() : opening; !result) {
      return testing::AssertionFailure() << result.error().message;
    }
    return testing::AssertionResult(encode_state() == saved_state_) << "the state differs";
  }

  void expect_repair(uint64_t block) {
    for (size_t index = 0; const Buffer& contents : list_damage(block)) {
      SCOPED_TRACE(fmt::format("block={} damage_index={}", block, index++));
      ASSERT_TRUE(has_saved_state(open_with_damage({{block, contents}})));
      ASSERT_EQ(get_damaged_block_count(), 1);
      ASSERT_TRUE(has_saved_state(restart_store()));
      ASSERT_EQ(get_damaged_block_count(), 0);
    }
  }
  // The log has no overflow pages.
  void expect_repair_of_pages(uint64_t start_position) {
    for (uint64_t position = start_position; position < saved_superblock.log_end; ++position) {
      ASSERT_NO_FATAL_FAILURE(expect_repair(geometry.checkpoint_log.get_block(position)));
    }
  }

  Buffer get_saved_block(uint64_t block) const {
    const auto entry = saved_image.find(block);
    return entry == saved_image.end() ? Buffer::allocate_zeroed(kBlockSize) : entry->second;
  }

  IntervalSet unreadable_blocks;
  SimulatedDisk::Image saved_image;
  Superblock saved_superblock;

 private:
  std::vector<std::byte> encode_state() {
    constexpr BlockNumber kComparedBlockCount = 4200;
    std::vector<std::byte> bytes;
    Encoder encoder(bytes);
    encoder.encode(store->get_node_metadata());
    encoder.encode(store->get_statistics().metadata_bytes);
    for (const StoredReplica* replica : store->list_replicas()) {
      encoder.encode(replica->get_member_id());
      encoder.encode(replica->get_applied_state());
      encoder.encode(replica->get_metadata());
      encoder.encode(replica->get_used_bytes());
      encoder.encode(uint64_t{replica->get_log_tail().size()});
      for (BlockNumber block = 0; block < kComparedBlockCount && replica->get_member_id() == 1;
           ++block) {
        encoder.encode(replica->get_newest_version(block));
      }
    }
    return bytes;
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
  std::map<uint64_t, std::vector<Buffer>> block_histories_;
  std::vector<std::byte> saved_state_;
};

}  // namespace steadydisk
