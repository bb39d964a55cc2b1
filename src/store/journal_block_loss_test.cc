#include "simio/expected_failure.h"
#include "store/store_fixture.h"

// The loss of any one block leaves a journal record readable, or provably unacknowledged.
namespace steadydisk {
namespace {

using BlockDamage = SimulatedDisk::BlockDamage;

std::vector<std::byte> make_random_bytes(size_t size) {
  Random random(size);
  std::vector<std::byte> bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random.draw_bits()); });
  return bytes;
}

TEST(JournalFormatTest, RecordOfAnySizeSurvivesTheLossOfEachBlock) {
  constexpr JournalIdentity kIdentity{1, 16};
  for (const size_t payload_size : {0, 1, 472, 473, 1888, 1889, 3776, 3777, 16'000}) {
    for (const size_t inline_block_count : {0, 1, 2, 3, 32, 59, 128}) {
      const std::vector<std::byte> payload = make_random_bytes(payload_size);
      const std::vector<std::byte> data = make_random_bytes(inline_block_count * kBlockSize);
      const Buffer record =
          encode_journal_record(kIdentity, 0, 0, payload, data, kJournalBlockParityVersion);
      for (size_t offset = 0; offset < record.size(); offset += kBlockSize) {
        SCOPED_TRACE(fmt::format("payload_size={} inline_block_count={} offset={}", payload_size,
                                 inline_block_count, offset));
        const Buffer ring = Buffer::copy_from(record.get_bytes());
        std::ranges::fill(ring.get_bytes().subspan(offset, kBlockSize), std::byte{0});
        const std::optional<JournalRecord> result =
            JournalReader(ring, kIdentity, 0, kJournalBlockParityVersion).read_record();
        ASSERT_TRUE(result && result->payload == payload);
        ASSERT_TRUE(std::ranges::equal(result->inline_data.get_bytes(), data));
        ASSERT_FALSE(result->has_unwritten_sector);
      }
    }
  }
}

class BlockLossFixture : public StoreFixture {
 protected:
  void commit_node_metadata(size_t size) {
    store->set_node_metadata(std::string(size, 'x'));
    sync_store();
  }
  uint64_t count_blocks_before_wrap() {
    return geometry.journal.count_blocks_before_wrap(store->get_journal_sequence());
  }
  // It writes at least one lap. A payload of 4000 bytes has one block more than an empty one.
  void advance_journal(uint64_t remaining_count) {
    const uint64_t min_position = store->get_journal_sequence() + geometry.journal.block_count;
    while (store->get_journal_sequence() < min_position ||
           count_blocks_before_wrap() != remaining_count) {
      commit_node_metadata(count_blocks_before_wrap() == remaining_count + 3 ? 4000 : 0);
    }
    world.run_for(1s);
  }
  Result<> open_damaged_image(const SimulatedDisk::Image& image, uint64_t position,
                              BlockDamage damage) {
    crash_store();
    disk.restore_image(image);
    disk.damage_block(geometry.journal.get_block(position), damage);
    return open_store();
  }
};

struct RecordKind {
  const char* name;
  size_t metadata_size;  // Of the node's metadata, if the record has no write.
  uint32_t write_block_count;
  bool is_inline;
  uint64_t block_count;
};

constexpr auto kRecordKinds = std::to_array<RecordKind>({
    {"Small", 10, 0, false, 2},
    {"Large", 9000, 0, false, 4},
    {"Write", 0, 2, false, 2},
    {"Inline4KiB", 0, 1, true, 3},
    {"Inline8KiB", 0, 2, true, 4},
    {"Largest", 234'000, 0, false, 63},
});

// What the record overwrites.
enum class RingContents : uint8_t { kResetBlocks, kEarlierLap, kEarlierVersion };
constexpr std::array kRingContentsNames{"ResetBlocks", "EarlierLap", "EarlierVersion"};

// The third parameter is the number of blocks between the batch's start and the ring's end.
class JournalBlockLossTest
    : public BlockLossFixture,
      public testing::WithParamInterface<std::tuple<size_t, RingContents, uint64_t>> {
 protected:
  void SetUp() override {
    const auto [kind_index, contents, remaining_count] = GetParam();
    const Duration latency = kind_.is_inline ? 1ms : 10us;
    disk.get_options().latency = {latency, latency};
    if (contents == RingContents::kEarlierVersion) {
      raise_format_version(kJournalParityVersion);
      commit_operation(make_write(get_blocks(), 1));
      advance_journal(remaining_count);
      raise_format_version();
    } else {
      raise_format_version();
      advance_journal(remaining_count + 2);
      if (contents == RingContents::kResetBlocks) {
        ASSERT_TRUE(restart_store());
      }
      // The first write is never inline.
      ASSERT_TRUE(append_operation(make_write(get_blocks(), 1)));
      sync_store();
    }
    ASSERT_EQ(count_blocks_before_wrap(), remaining_count);

    old_image_ = disk.get_image();
    start_ = store->get_journal_sequence();
    if (kind_.write_block_count > 0) {
      ASSERT_TRUE(append_operation(make_write(get_blocks(), 2)));
      sync_store();
    } else {
      commit_node_metadata(kind_.metadata_size);
    }
    new_image_ = disk.get_image();  // Inline data has not reached its slots.
    end_ = store->get_journal_sequence();
    const bool is_padded = remaining_count < kind_.block_count &&
                           remaining_count + kind_.block_count <= geometry.journal.block_count;
    ASSERT_EQ(end_ - start_, kind_.block_count + (is_padded ? remaining_count : 0));
  }

  BlockRange get_blocks() const { return {0, std::max(kind_.write_block_count, 1U)}; }
  bool has_new_change() {
    return kind_.write_block_count > 0 ? has_data(get_blocks(), 2)
                                       : store->get_node_metadata().size() == kind_.metadata_size;
  }
  // Bit n of a mask selects block n of the batch. A long batch gets the masks of an ordered write.
  std::vector<uint64_t> list_unwritten_masks(uint64_t damaged_index) const {
    const uint64_t full_mask = ~uint64_t{0} >> (64 - (end_ - start_));
    const uint64_t damaged_mask = uint64_t{1} << damaged_index;
    if (end_ - start_ > 8) {
      return {0, damaged_mask - 1, full_mask & ~(2 * damaged_mask - 1), full_mask & ~damaged_mask};
    }
    std::vector<uint64_t> masks;
    for (uint64_t mask = 0; mask <= full_mask; ++mask) {
      if ((mask & damaged_mask) == 0) {
        masks.push_back(mask);
      }
    }
    return masks;
  }
  void check_recovery(const SimulatedDisk::Image& image, uint64_t position, bool is_acknowledged) {
    for (const BlockDamage damage : SimulatedDisk::kBlockDamages) {
      SCOPED_TRACE(fmt::format("index={} damage={}", position - start_, static_cast<int>(damage)));
      const Result<> result = open_damaged_image(image, position, damage);
      ASSERT_TRUE(result) << result.error().message;
      ASSERT_EQ(get_damaged_position(), LogPosition{});
      apply_tail();
      ASSERT_TRUE(has_new_change() || (!is_acknowledged && has_data(get_blocks(), 1)));
    }
  }

  const RecordKind& kind_ = kRecordKinds.at(std::get<0>(GetParam()));
  SimulatedDisk::Image old_image_;
  SimulatedDisk::Image new_image_;
  uint64_t start_ = 0;  // Of the batch, which includes its padding.
  uint64_t end_ = 0;
};

TEST_P(JournalBlockLossTest, LastRecordIsReadableOrTorn) {
  for (uint64_t position = start_; position < end_; ++position) {
    for (const uint64_t mask : list_unwritten_masks(position - start_)) {
      SCOPED_TRACE(fmt::format("unwritten_mask={:#b}", mask));
      SimulatedDisk::Image image = new_image_;
      for (uint64_t index = 0; index < end_ - start_; ++index) {
        if (const uint64_t block = geometry.journal.get_block(start_ + index);
            (mask >> index & 1) != 0) {
          image[block] = old_image_.at(block);
        }
      }
      ASSERT_NO_FATAL_FAILURE(check_recovery(image, position, /*is_acknowledged=*/mask == 0));
    }
  }
  // The write of the next record has begun with either of its blocks.
  for (const uint64_t position : {end_, end_ + 1}) {
    if (kind_.block_count < geometry.journal.block_count / 2) {
      ASSERT_NO_FATAL_FAILURE(check_recovery(new_image_, position, /*is_acknowledged=*/true));
    }
  }
}

TEST_P(JournalBlockLossTest, EarlierRecordIsReadable) {
  ASSERT_TRUE(append_operation(Barrier{}));
  sync_store();
  const size_t entry_count = get_applied_index() + get_replica().get_log_tail().size();
  const SimulatedDisk::Image image = disk.get_image();
  for (uint64_t position = start_; position < end_; ++position) {
    ASSERT_NO_FATAL_FAILURE(check_recovery(image, position, /*is_acknowledged=*/true));
    ASSERT_EQ(get_applied_index(), entry_count);
  }
}

std::string format_test_name(const testing::TestParamInfo<JournalBlockLossTest::ParamType>& test) {
  const auto [kind_index, contents, remaining_count] = test.param;
  return fmt::format("{}Over{}{}BeforeWrap", kRecordKinds.at(kind_index).name,
                     kRingContentsNames.at(static_cast<size_t>(contents)), remaining_count);
}

INSTANTIATE_TEST_SUITE_P(Records, JournalBlockLossTest,
                         testing::Combine(testing::Range<size_t>(0, kRecordKinds.size() - 1),
                                          testing::Values(RingContents::kResetBlocks,
                                                          RingContents::kEarlierLap,
                                                          RingContents::kEarlierVersion),
                                          testing::Values(1, 2, 3, 4, 30)),
                         format_test_name);
// It follows the padding of the ring's last block, or wraps.
INSTANTIATE_TEST_SUITE_P(LargestRecord, JournalBlockLossTest,
                         testing::Combine(testing::Values(kRecordKinds.size() - 1),
                                          testing::Values(RingContents::kEarlierLap),
                                          testing::Values(1, 2)),
                         format_test_name);

using JournalDamageTest = BlockLossFixture;

TEST_F(JournalDamageTest, PaddingAndItsRecordCanEachLoseABlock) {
  raise_format_version();
  for (const uint64_t padding_count : {1, 2, 3}) {
    advance_journal(padding_count);
    const uint64_t start = store->get_journal_sequence();
    commit_node_metadata(9000);
    const SimulatedDisk::Image image = disk.get_image();
    for (uint64_t padding_index = 0; padding_index < padding_count; ++padding_index) {
      for (uint64_t record_index = 0; record_index < 4; ++record_index) {
        disk.restore_image(image);
        destroy_journal_block(start + padding_index);
        ASSERT_TRUE(open_damaged_image(SimulatedDisk::Image(disk.get_image()),
                                       start + padding_count + record_index,
                                       BlockDamage::kUnreadable));
        ASSERT_EQ(get_damaged_position(), LogPosition{});
        ASSERT_EQ(store->get_node_metadata().size(), 9000);
      }
    }
  }
}

TEST_F(JournalDamageTest, WriteOfHalfTheRingCanLoseABlockOfEachDeviceWrite) {
  disk.get_options().latency = {1ms, 1ms};
  raise_format_version();
  commit_operation(make_write({0, 32}, 1));
  advance_journal(34);
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(append_operation(make_write({0, 1}, 1)));
  sync_store();
  world.run_for(1s);
  const uint64_t start = store->get_journal_sequence();
  const uint64_t remaining_count = count_blocks_before_wrap();
  ASSERT_TRUE(append_operation(make_write({0, 32}, 2)));
  sync_store();
  const uint64_t end = store->get_journal_sequence();
  SimulatedDisk::Image image = disk.get_image();
  if (end - start > remaining_count) {
    image[geometry.journal.get_block(start + 3)] = Buffer::allocate_zeroed(kBlockSize);
  }
  ASSERT_TRUE(open_damaged_image(image, end - 1, BlockDamage::kZeroed));
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

TEST_F(JournalDamageTest, RecordThatLosesTwoBlocksIsNeverTakenForTorn) {
  raise_format_version();
  for (const size_t size : {10, 9000}) {
    advance_journal(30);
    const uint64_t start = store->get_journal_sequence();
    commit_node_metadata(size);
    const uint64_t end = store->get_journal_sequence();
    const SimulatedDisk::Image image = disk.get_image();
    for (uint64_t first = start; first < end; ++first) {
      for (uint64_t second = first + 1; second < end; ++second) {
        disk.restore_image(image);
        destroy_journal_block(first);
        ASSERT_TRUE(open_damaged_image(SimulatedDisk::Image(disk.get_image()), second,
                                       BlockDamage::kZeroed));
        ASSERT_EQ(get_damaged_position(), kUnknownPosition);
      }
    }
    get_replica().set_metadata({});
  }
}

// Each recovery rewrites the whole ring, which has the records of the earlier generation.
TEST_F(JournalDamageTest, PowerLossesDuringRecoveryCanDamageAdjacentBlocks) {
  raise_format_version();
  advance_journal(30);
  commit_node_metadata(10);
  const uint64_t end = store->get_journal_sequence();
  crash_store();
  disk.damage_block(geometry.journal.get_block(end), BlockDamage::kGarbled);
  start_opening();
  ASSERT_TRUE(world.run_until([&] {
    const Buffer block = disk.get_durable_block(kBlocksPerSuperblockCopy);
    return (decode_superblock(block.get_bytes())->generation & kInheritedRingGenerationBit) != 0;
  }));
  ASSERT_TRUE(
      open_damaged_image(SimulatedDisk::Image(disk.get_image()), end + 1, BlockDamage::kGarbled));
  EXPECT_EQ(get_damaged_position(), LogPosition{});
  EXPECT_EQ(store->get_node_metadata().size(), 10);
}

class LargeJournalTest : public StoreFixture {
 protected:
  LargeJournalTest() : StoreFixture(uint64_t{16} << 30) {}
};

// Each unflushed write can leave an unreadable block, and a start tolerates 32 of those.
TEST_F(LargeJournalTest, RecoveryHasFewUnflushedWrites) {
  raise_format_version();
  crash_store();
  const uint64_t initial_bytes = disk.get_statistics().written_bytes;
  SimulatedDisk::Statistics flushed = disk.get_statistics();
  uint64_t max_unflushed_count = 0;
  start_opening();
  ASSERT_TRUE(world.run_until([&] {
    const SimulatedDisk::Statistics& current = disk.get_statistics();
    max_unflushed_count = std::max(max_unflushed_count, current.write_count - flushed.write_count);
    if (current.flush_count > flushed.flush_count) {
      flushed = current;
    }
    return store != nullptr;
  }));
  ASSERT_GE(disk.get_statistics().written_bytes - initial_bytes, 128 << 20);
  EXPECT_LE(max_unflushed_count, 32);
}

class UnfinalizedJournalDamageTest : public BlockLossFixture {
 protected:
  void SetUp() override {
    disk.get_options().latency = {1ms, 1ms};
    raise_format_version(kJournalParityVersion);
    commit_operation(make_write({0, 2}, 1));
  }
  void expect_no_damage_after_loss_of(uint64_t position) {
    ASSERT_TRUE(open_damaged_image(SimulatedDisk::Image(disk.get_image()), position,
                                   BlockDamage::kGarbled));
    run_expected_failure([&] { EXPECT_EQ(get_damaged_position(), LogPosition{}); });
  }
};

TEST_F(UnfinalizedJournalDamageTest, StoreSurvivesTheLossOfTheFirstBlockOfAnUnfinishedRecord) {
  expect_no_damage_after_loss_of(store->get_journal_sequence());
}

TEST_F(UnfinalizedJournalDamageTest, InlineWriteSurvivesTheLossOfTheLastBlockOfItsRecord) {
  ASSERT_TRUE(append_operation(make_write({0, 2}, 2)));
  sync_store();
  expect_no_damage_after_loss_of(store->get_journal_sequence() - 1);
}

class JournalVersionRiseTest : public BlockLossFixture,
                               public testing::WithParamInterface<FormatVersion> {
 protected:
  Superblock read_superblock(uint64_t copy_index) {
    return decode_superblock(
               disk.get_durable_block(copy_index * kBlocksPerSuperblockCopy).get_bytes())
        .value();
  }
  // The positions of the ring's records with and without block parity.
  std::set<uint64_t> list_record_positions(bool has_block_parity) {
    constexpr size_t kPositionOffset = 16;
    constexpr size_t kParityOffset = 38;
    std::set<uint64_t> positions;
    for (uint64_t index = 0; index + 1 < geometry.journal.block_count; ++index) {
      const std::byte* block = disk.get_image().at(geometry.journal.get_block(index)).data();
      uint64_t position = 0;
      std::memcpy(&position, block + kPositionOffset, sizeof(position));
      if (((block[kParityOffset] >> 6) == std::byte{3}) == has_block_parity) {
        positions.insert(position);
      }
    }
    return positions;
  }
};

// An older release must refuse the store before it can meet a new record, and recovery must not
// take an old record of one block for a torn one.
TEST_P(JournalVersionRiseTest, SuperblocksSeparateTheLayoutsAtEveryInstant) {
  raise_format_version(GetParam());
  disk.get_options().latency = {100us, 2ms};
  const auto check_layouts = [&] {
    for (const uint64_t copy_index : {0, 1}) {
      const Superblock superblock = read_superblock(copy_index);
      if (superblock.format_version < kJournalBlockParityVersion) {
        EXPECT_TRUE(list_record_positions(true).empty());
      } else {
        const std::set<uint64_t> positions = list_record_positions(false);
        EXPECT_EQ(positions.lower_bound(superblock.journal_start), positions.end());
      }
    }
    return HasFailure();
  };
  // The large records queue several checkpoints.
  for (int count = 0; count < 60 && !HasFailure(); ++count) {
    if (count == 20) {
      process.get_runtime().versions.raise_cluster_version(kJournalBlockParityVersion);
    }
    store->set_node_metadata(std::string(count % 2 == 0 ? 10 : 12'000, 'x'));
    world.run_until(check_layouts, 300us);
  }
  bool is_durable = false;
  store->sync([&] { is_durable = true; });
  ASSERT_TRUE(world.run_until([&] { return check_layouts() || is_durable; }));
  EXPECT_FALSE(list_record_positions(true).empty());
}

TEST_P(JournalVersionRiseTest, IdleStoreRisesBehindSeveralCheckpoints) {
  raise_format_version(GetParam());
  for (int count = 0; count < 3; ++count) {
    store->set_node_metadata(std::string(12'000, 'x'));
  }
  raise_format_version();
  EXPECT_EQ(read_superblock(1).format_version, kNewestVersion);
}

// All nodes rise at once, so one power loss could damage such a record on each of them.
TEST_P(JournalVersionRiseTest, RiseWritesNoRecordWithoutBlockParity) {
  raise_format_version(GetParam());
  commit_operation(make_write({0, 2}, 1));
  world.run_for(1s);
  const std::set<uint64_t> old_positions = list_record_positions(false);

  raise_format_version();

  EXPECT_EQ(list_record_positions(false), old_positions);
  EXPECT_EQ(read_superblock(1).format_version, kNewestVersion);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 2}, 1));
}

INSTANTIATE_TEST_SUITE_P(Versions, JournalVersionRiseTest,
                         testing::Values(kRelease02Version, kJournalParityVersion));

}  // namespace
}  // namespace steadydisk
