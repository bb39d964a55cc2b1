#include <gmock/gmock.h>

#include "simio/expected_failure.h"
#include "store/checkpoint_damage_fixture.h"

namespace steadydisk {
namespace {

constexpr FormatVersion kVersionWithoutParity = 4;

// The ring of the checkpoint log has 256 pages.
class CheckpointDamageTest : public CheckpointDamageFixture {
 protected:
  using CheckpointDamageFixture::CheckpointDamageFixture;

  void raise_version(FormatVersion version) {
    process.get_runtime().versions.raise_cluster_version(version);
    world.run_for(1s);
  }
  void write_until(const std::function<bool(const Superblock&)>& is_done) {
    for (uint64_t write_count = 0; !is_done(read_superblock()); ++seed_) {
      commit_operation(make_write({static_cast<BlockNumber>(seed_ % 1400 * 3), 1}, seed_));
      if (std::exchange(write_count, read_superblock().write_count) != write_count) {
        record_block_contents();
      }
    }
    world.run_for(1s);
  }
  // Every live page then has stale contents from an earlier lap.
  void write_until_log_wraps() {
    const uint64_t ring_size = geometry.checkpoint_log.block_count;
    write_until(
        [&](const Superblock& superblock) { return superblock.log_end >= 2 * ring_size + 3; });
    ASSERT_LT(read_superblock().log_start, 2 * ring_size);
  }
  uint64_t get_page_block(uint64_t position) const {
    return geometry.checkpoint_log.get_block(position);
  }
  // Starts a checkpoint of several device writes, whose pages depend on `value`.
  void start_large_checkpoint(char value) { store->set_node_metadata(std::string(24000, value)); }
  // Returns false if the store becomes idle first.
  bool run_device_writes(uint64_t write_count) {
    const uint64_t end_count = disk.get_statistics().write_count + write_count;
    return world.run_until([&] { return disk.get_statistics().write_count >= end_count; }, 5s);
  }

 private:
  uint64_t seed_ = 1;
};

TEST_F(CheckpointDamageTest, EachPageOfAWrappedLogIsRebuilt) {
  raise_version(kLogParityVersion);
  write_until_log_wraps();
  save_image();
  expect_repair_of_pages(saved_superblock.log_start);
}

TEST_F(CheckpointDamageTest, FirstAndLastPageAreRebuiltAfterEachCheckpointOfALap) {
  raise_version(kLogParityVersion);
  for (uint64_t end = 0; end < geometry.checkpoint_log.block_count * 5 / 4;) {
    write_until([&](const Superblock& superblock) { return superblock.log_end > end; });
    save_image();
    ASSERT_NO_FATAL_FAILURE(expect_repair(get_page_block(saved_superblock.log_start)));
    ASSERT_NO_FATAL_FAILURE(expect_repair_of_pages(saved_superblock.log_end - 1));
    end = read_superblock().log_end;
  }
}

TEST_F(CheckpointDamageTest, NoBlockOfTheSuperblockAreaIsRequired) {
  raise_version(kLogParityVersion);
  write_until([](const Superblock& superblock) { return superblock.log_start > 0; });
  save_image();
  for (uint64_t block = 0; block < geometry.journal.first_block; ++block) {
    for (const Buffer& contents : list_damage(block)) {
      ASSERT_TRUE(has_saved_state(open_with_damage({{block, contents}}))) << block;
    }
  }
}

TEST_F(CheckpointDamageTest, WriteProbeChangesNoBlockOfTheSuperblockArea) {
  raise_version(kLogParityVersion);
  write_until_log_wraps();
  const SimulatedDisk::Image image = disk.get_image();
  const uint64_t write_count = disk.get_statistics().write_count;
  store->probe_device();
  world.run_for(10ms);
  ASSERT_GT(disk.get_statistics().write_count, write_count);
  for (uint64_t block = 2; block < kBlocksPerSuperblockCopy; ++block) {
    EXPECT_TRUE(
        !image.contains(block) ||
        std::ranges::equal(image.at(block).get_bytes(), disk.get_image().at(block).get_bytes()))
        << block;
  }
}

TEST_F(CheckpointDamageTest, IdleStoreIsProtectedByTheFirstCheckpointAfterTheVersionRises) {
  raise_version(kVersionWithoutParity);
  write_until_log_wraps();
  ASSERT_TRUE(restart_store());
  const uint64_t checkpoint_count = store->get_statistics().checkpoint_count;
  raise_version(kLogParityVersion);
  ASSERT_EQ(store->get_statistics().checkpoint_count, checkpoint_count + 1);
  save_image();
  expect_repair_of_pages(saved_superblock.log_start);
}

TEST_F(CheckpointDamageTest, VersionMayRiseAtEachWriteOfACheckpoint) {
  raise_version(kVersionWithoutParity);
  save_image();
  const SimulatedDisk::Image initial_image = saved_image;
  for (uint64_t write_count = 0, is_busy = 1; is_busy != 0; ++write_count) {
    crash_store();
    disk.restore_image(initial_image);
    ASSERT_TRUE(open_store());
    ASSERT_EQ(read_superblock().format_version, kVersionWithoutParity);
    start_large_checkpoint('a');
    is_busy = run_device_writes(write_count) ? 1 : 0;
    raise_version(kLogParityVersion);
    save_image();
    ASSERT_NO_FATAL_FAILURE(expect_repair(get_page_block(saved_superblock.log_start)));
  }
}

TEST_F(CheckpointDamageTest, NoParityIsWrittenBeforeItsVersion) {
  raise_version(kVersionWithoutParity);
  write_until_log_wraps();
  ASSERT_TRUE(restart_store());
  save_image();
  EXPECT_EQ(saved_superblock.format_version, kVersionWithoutParity);
  for (uint64_t index = 1; index <= LogParity::kBlockCount; ++index) {
    for (const uint64_t end_block : {kBlocksPerSuperblockCopy, 2 * kBlocksPerSuperblockCopy}) {
      EXPECT_FALSE(saved_image.contains(end_block - index));
    }
  }
  const uint64_t block = get_page_block(saved_superblock.log_start);
  for (const Buffer& contents : list_damage(block)) {
    EXPECT_FALSE(open_with_damage({{block, contents}}));
  }
}

TEST_F(CheckpointDamageTest, PageIsRebuiltBeforeTheFinalization) {
  raise_version(kVersionWithoutParity);
  save_image();
  const Result<> result =
      open_with_damage({{get_page_block(saved_superblock.log_start), Buffer()}});
  run_expected_failure([&] { EXPECT_TRUE(has_saved_state(result)); });
}

// The next recovery writes another checkpoint at the positions of the interrupted one, whose pages
// and parity are thus stale, and chained to the same predecessor.
TEST_F(CheckpointDamageTest, PowerLossAtEachWriteOfACheckpoint) {
  raise_version(kLogParityVersion);
  disk.get_options().latency = {200us, 400us};
  write_until([](const Superblock& superblock) { return superblock.log_start > 0; });
  save_image();
  const SimulatedDisk::Image initial_image = saved_image;
  uint64_t interrupted_count = 0;
  for (uint64_t write_count = 1, is_busy = 1; is_busy != 0; ++write_count) {
    SCOPED_TRACE(write_count);
    crash_store();
    disk.restore_image(initial_image);
    ASSERT_TRUE(open_store());
    const uint64_t start_position = read_superblock().log_end;
    const Buffer old_page = disk.get_durable_block(get_page_block(start_position));
    start_large_checkpoint('a');
    is_busy = run_device_writes(write_count) ? 1 : 0;
    save_image();
    interrupted_count +=
        saved_superblock.log_end == start_position &&
        !std::ranges::equal(get_saved_block(get_page_block(start_position)).get_bytes(),
                            old_page.get_bytes());
    ASSERT_NO_FATAL_FAILURE(expect_repair(get_page_block(saved_superblock.log_start)));
    ASSERT_NO_FATAL_FAILURE(expect_repair_of_pages(saved_superblock.log_end - 1));

    start_large_checkpoint('b');
    world.run_for(1s);
    save_image();
    ASSERT_NO_FATAL_FAILURE(expect_repair_of_pages(saved_superblock.log_start));
    clear_block_contents();
  }
  EXPECT_GT(interrupted_count, 0);
}

TEST_F(CheckpointDamageTest, PowerLossAtEachWriteOfARepair) {
  raise_version(kLogParityVersion);
  disk.get_options().latency = {200us, 400us};
  write_until([](const Superblock& superblock) { return superblock.log_start > 0; });
  save_image();
  for (uint64_t write_count = 0, is_busy = 1; is_busy != 0; ++write_count) {
    apply_damage({{get_page_block(saved_superblock.log_end - 1), make_test_data({0, 1}, 1)}});
    start_opening();
    is_busy = run_device_writes(write_count) ? 1 : 0;
    ASSERT_TRUE(has_saved_state(restart_store())) << write_count;
  }
}

TEST_F(CheckpointDamageTest, FourConsecutivePagesAreRebuilt) {
  raise_version(kLogParityVersion);
  write_until_log_wraps();
  save_image();
  for (uint64_t end = saved_superblock.log_start + LogParity::kBlockCount;
       end <= saved_superblock.log_end; ++end) {
    for (const bool is_stale : {false, true}) {
      Damage damage;
      for (uint64_t position = end - LogParity::kBlockCount; position < end; ++position) {
        damage[get_page_block(position)] =
            is_stale ? list_damage(get_page_block(position)).back() : Buffer();
      }
      ASSERT_TRUE(has_saved_state(open_with_damage(damage))) << end;
      ASSERT_EQ(get_damaged_block_count(), LogParity::kBlockCount);
    }
  }
}

TEST_F(CheckpointDamageTest, TwoDistantPagesAreRefusedWithoutAWrite) {
  raise_version(kLogParityVersion);
  write_until_log_wraps();
  save_image();
  ASSERT_GT(saved_superblock.log_end - saved_superblock.log_start, 2 * LogParity::kBlockCount);
  const auto list_page_damage = [&](uint64_t position) {
    const std::vector<Buffer> damage = list_damage(get_page_block(position));
    return std::array{damage[0], damage[2], damage.back()};  // Unreadable, garbled and stale.
  };
  for (uint64_t last = saved_superblock.log_start; last < saved_superblock.log_end; ++last) {
    for (uint64_t first = saved_superblock.log_start; first < last; ++first) {
      for (const Buffer& first_contents : list_page_damage(first)) {
        for (const Buffer& last_contents : list_page_damage(last)) {
          SCOPED_TRACE(fmt::format("first={} last={}", first, last));
          const uint64_t write_count = disk.get_statistics().write_count;
          const Result<> result = open_with_damage(
              {{get_page_block(first), first_contents}, {get_page_block(last), last_contents}});
          if (last - first < LogParity::kBlockCount) {
            ASSERT_TRUE(has_saved_state(result));
          } else {
            ASSERT_FALSE(result);
            ASSERT_THAT(result.error().message, testing::HasSubstr("the checkpoint log"));
            ASSERT_EQ(disk.get_statistics().write_count, write_count);
          }
        }
      }
    }
  }
}

TEST_F(CheckpointDamageTest, DamagedPageWithDamagedOrStaleParityIsRefused) {
  raise_version(kLogParityVersion);
  write_until_log_wraps();
  save_image();
  const uint64_t block = get_page_block(saved_superblock.log_start);
  const uint64_t parity_block =
      saved_superblock.log_parity.block + saved_superblock.log_start % LogParity::kBlockCount;
  for (const Buffer& parity_contents : list_damage(parity_block)) {
    for (const Buffer& contents : list_damage(block)) {
      ASSERT_FALSE(open_with_damage({{block, contents}, {parity_block, parity_contents}}));
    }
  }
}

TEST_F(CheckpointDamageTest, ScrubReplacesDamagedParity) {
  raise_version(kLogParityVersion);
  for (uint64_t index = 0; index < LogParity::kBlockCount; ++index) {
    overwrite_sector(read_superblock().log_parity.block + index, 7);
    store->scrub_metadata();
    world.run_for(10s);
    EXPECT_EQ(get_damaged_block_count(), 1);
    save_image();
    ASSERT_NO_FATAL_FAILURE(expect_repair_of_pages(saved_superblock.log_start));
  }
}

TEST_F(CheckpointDamageTest, ScrubFindsNothingWhileTheParityIsReplaced) {
  raise_version(kLogParityVersion);
  disk.get_options().extra_read_delay = 100ms;
  write_until([&](const Superblock& superblock) {
    store->scrub_metadata();
    return superblock.log_start > 2 * geometry.checkpoint_log.block_count;
  });
  EXPECT_EQ(get_damaged_block_count(), 0);
}

TEST_F(CheckpointDamageTest, FullStoreOfAnOlderVersionIsProtectedAndStaysInItsRing) {
  raise_version(kVersionWithoutParity);
  for (BlockNumber block = 0; append_operation(make_write({block, 1}, 1)); ++block) {
    apply_tail();
  }
  for (BlockNumber block = 2048; append_operation(make_trim({block, 1})); block += 2) {
    apply_tail();
  }
  ASSERT_EQ(store->get_space_level(), SpaceLevel::kExhausted);
  raise_version(kLogParityVersion);
  const uint64_t end_position = read_superblock().log_end + 2 * geometry.checkpoint_log.block_count;
  while (read_superblock().log_end < end_position) {
    store->set_node_metadata(std::string(1000, 'x'));
    sync_store();
    record_block_contents();
    ASSERT_EQ(read_superblock().overflow_index.block, kNoSlot);
  }
  save_image();
  for (uint64_t position = saved_superblock.log_start; position < saved_superblock.log_end;
       ++position) {
    const uint64_t block = get_page_block(position);
    ASSERT_TRUE(has_saved_state(open_with_damage({{block, list_damage(block).back()}})));
  }
}

// The ring has 4,096 pages.
class LongCheckpointLogTest : public CheckpointDamageTest {
 protected:
  LongCheckpointLogTest() : CheckpointDamageTest(128 << 20) {}
};

// The log has several windows of a replay and of a rebuild.
TEST_F(LongCheckpointLogTest, PagesAtTheWindowBoundariesAreRebuilt) {
  raise_version(kLogParityVersion);
  for (MemberId id = 2; id < 12; ++id) {
    StoredReplica& replica = **store->create_replica(id, id, {});
    for (LogIndex index = 1; index <= 12000; ++index) {
      ASSERT_TRUE(
          replica.append_entry({{1, index}, make_trim({static_cast<BlockNumber>(2 * index), 1})}));
      replica.apply_next_entry();
    }
    sync_store();
    record_block_contents();
  }
  save_image();
  const auto [start, end] = std::pair(saved_superblock.log_start, saved_superblock.log_end);
  ASSERT_GT(end - start, 512);
  for (const uint64_t position : {start, start + 255, start + 256, end - 257, end - 256, end - 1}) {
    for (const Buffer& contents : {Buffer(), get_saved_block(get_page_block(position - 1))}) {
      ASSERT_TRUE(has_saved_state(open_with_damage({{get_page_block(position), contents}})));
    }
  }
}

}  // namespace
}  // namespace steadydisk
