#include <gmock/gmock.h>

#include "store/checkpoint_damage_fixture.h"
#include "store/persistence/checkpoint_space.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {
namespace {

// The checkpoint log has 1 MiB, and the data area 6.6 MiB. A split adds 32 KB to a replica.
class CheckpointOverflowTest : public CheckpointDamageFixture {
 protected:
  static constexpr SnapshotEpoch kSnapshotCount = 2000;
  static constexpr MemberId kFirstSplitId = 2;

  void create_replicas(size_t count) {
    for (MemberId id = kFirstSplitId; id < kFirstSplitId + count; ++id) {
      commit_update(**store->create_replica(id, id, {}), {{1, kSnapshotCount + 1}});
    }
    sync_store();
  }
  static void commit_update(StoredReplica& replica, IntervalSet live_epochs) {
    const LogIndex index =
        replica.get_applied_state().head.position.index + replica.get_log_tail().size() + 1;
    STEADYDISK_CHECK(
        replica.append_entry({{1, index}, SnapshotUpdate{kSnapshotCount, std::move(live_epochs)}}));
    while (!replica.get_log_tail().empty()) {
      replica.apply_next_entry();
    }
  }
  // Deletes every second snapshot of each replica that still has all of them.
  void split_snapshots() {
    IntervalSet live_epochs;
    for (SnapshotEpoch epoch = 1; epoch <= kSnapshotCount; epoch += 2) {
      live_epochs.insert({epoch, epoch + 1});
    }
    for (StoredReplica* replica : store->list_replicas()) {
      if (replica->get_applied_state().snapshots.size() == 1) {
        commit_update(*replica, live_epochs);
      }
    }
    store->set_node_metadata("split");
  }
  void delete_snapshots() {
    for (StoredReplica* replica : store->list_replicas()) {
      if (replica->get_member_id() >= kFirstSplitId) {
        commit_update(*replica, {});
      }
    }
    store->set_node_metadata("deleted");
  }
  size_t count_cuts() {
    size_t count = 0;
    for (const StoredReplica* replica : store->list_replicas()) {
      count += replica->get_applied_state().snapshots.size();
    }
    return count;
  }
  // Writes `count` blocks, and trims every second one. That leaves free runs of one slot.
  void write_scattered_data(BlockNumber count) {
    for (BlockNumber first = 0; first < count; first += 32) {
      commit_operation(make_write({first, 32}, 1));
    }
    for (BlockNumber block = 1; block < count; block += 2) {
      commit_operation(make_trim({block, 1}));
    }
  }
  void expect_scattered_data(BlockNumber count) {
    for (BlockNumber block = 0; block < count; block += 2) {
      ASSERT_TRUE(has_data({block, 1}, 1)) << block;
    }
  }
  uint32_t get_superblock_version() {
    uint32_t version = 0;
    STEADYDISK_CHECK(Decoder(disk.get_image().at(0).get_bytes().subspan(8)).decode(version));
    return version;
  }
  // Crashes the store, and adds a record that names the slot of an overflow page. Returns its
  // position.
  uint64_t journal_write_to_page(MemberId member_id, bool is_inline) {
    crash_store();
    SimulatedDisk::Image image = disk.get_image();
    const Superblock superblock = decode_superblock(image.at(0).get_bytes()).value();
    OverflowIndexBlock index;
    STEADYDISK_CHECK(Decoder(image.at(superblock.overflow_index.block).get_bytes()).decode(index));
    const Mutation write = make_write({0, 1}, 1);
    std::vector<std::byte> payload;
    Encoder(payload).encode(
        Change(change::AppendEntry{member_id, {{1, 1}, write}, {index.runs.back().first_block}}));
    const uint64_t position = superblock.journal_start;
    const Buffer record = encode_journal_record(
        {superblock.store_id, superblock.generation}, position, position, payload,
        write.data.get_bytes().first(is_inline ? kBlockSize : 0), superblock.format_version);
    for (size_t offset = 0; offset < record.size(); offset += kBlockSize) {
      image[geometry.journal.get_block(position + offset / kBlockSize)] =
          record.get_slice(offset, kBlockSize);
    }
    disk.restore_image(std::move(image));
    return position;
  }
  void expect_restart() {
    const Result<> result = restart_store();
    ASSERT_TRUE(result) << result.error().message;
    const Result<> consistency = store->check_consistency();
    ASSERT_TRUE(consistency) << consistency.error().message;
  }
};

TEST_F(CheckpointOverflowTest, StateAboveTheLogSizeOpensAndReturnsToTheRingAfterDeletions) {
  constexpr BlockNumber kBlockCount = 1536;
  create_replicas(60);
  write_scattered_data(kBlockCount);
  split_snapshots();
  sync_store();
  EXPECT_GT(store->get_statistics().metadata_bytes,
            geometry.checkpoint_log.block_count * kBlockSize * 3 / 2);
  for (int count = 0; count < 3; ++count) {
    ASSERT_NO_FATAL_FAILURE(expect_restart());
    EXPECT_EQ(count_cuts(), 60 * kSnapshotCount / 2);
    EXPECT_EQ(get_superblock_version(), 3);
    store->scrub_metadata();
    world.run_for(10s);
    EXPECT_EQ(store->get_statistics().damaged_metadata_block_count, 0);
  }
  expect_scattered_data(kBlockCount);

  delete_snapshots();
  world.run_for(10s);
  EXPECT_EQ(get_superblock_version(), kOldestVersion);
  EXPECT_EQ(count_used_slots(), kBlockCount / 2);
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  expect_scattered_data(kBlockCount);
}

TEST_F(CheckpointOverflowTest, OverflowPagesAndIndexBlocksAreRepaired) {
  create_replicas(60);
  write_scattered_data(1536);
  split_snapshots();
  sync_store();
  raise_format_version();
  save_image();
  std::vector<Slot> blocks;
  for (BlockReference reference :
       {saved_superblock.overflow_index, saved_superblock.overflow_index_copy}) {
    for (OverflowIndexBlock index; reference.block != kNoSlot; reference = index.previous) {
      ASSERT_TRUE(Decoder(get_saved_block(reference.block).get_bytes()).decode(index));
      blocks.insert(blocks.end(), {reference.block, index.runs.back().first_block});
    }
  }
  ASSERT_GE(blocks.size(), 8);  // Each chain has several blocks.
  for (const Slot block : blocks) {
    for (const Buffer& contents : {Buffer(), make_test_data({0, 1}, 1)}) {
      ASSERT_TRUE(has_saved_state(open_with_damage({{block, contents}}))) << block;
      ASSERT_EQ(get_damaged_block_count(), 1);
    }
  }
  ASSERT_TRUE(has_saved_state(restart_store()));
  EXPECT_EQ(get_damaged_block_count(), 0);
  expect_scattered_data(1536);
  EXPECT_FALSE(open_with_damage({{saved_superblock.overflow_index.block, Buffer()},
                                 {saved_superblock.overflow_index_copy.block, Buffer()}}));

  ASSERT_TRUE(open_with_damage({}));
  delete_snapshots();
  world.run_for(10s);
  EXPECT_EQ(count_used_slots(), 1536 / 2);
}

class OverflowPowerLossTest : public CheckpointOverflowTest {
 protected:
  static constexpr size_t kReplicaCount = 28;
  static constexpr BlockNumber kBlockCount = 32;

  OverflowPowerLossTest() {
    disk.get_options().latency = {200us, 400us};
    create_replicas(kReplicaCount);
    write_scattered_data(kBlockCount);
  }

  // Repeats `start` from the present contents of the disk, and cuts the power after one more device
  // write each time, until the store becomes idle first. Its superblock must then have
  // `final_version`.
  void cut_power_at_each_write(uint32_t final_version, const std::function<void()>& start) {
    crash_store();
    const SimulatedDisk::Image initial_image = disk.get_image();
    bool is_finished = false;
    for (uint64_t write_count = 1; !is_finished; ++write_count) {
      SCOPED_TRACE(write_count);
      crash_store();
      disk.restore_image(initial_image);
      start();
      const uint64_t end_count = disk.get_statistics().write_count + write_count;
      is_finished =
          !world.run_until([&] { return disk.get_statistics().write_count >= end_count; });
      ASSERT_TRUE(!is_finished || get_superblock_version() == final_version);
      // The first recovery must not damage what the second one reads.
      ASSERT_NO_FATAL_FAILURE(expect_restart());
      ASSERT_NO_FATAL_FAILURE(expect_restart());
      ASSERT_EQ(store->list_replicas().size(), kReplicaCount + 1);
      ASSERT_NO_FATAL_FAILURE(expect_scattered_data(kBlockCount));
    }
  }
};

TEST_F(OverflowPowerLossTest, WhileTheLogOverflows) {
  cut_power_at_each_write(3, [&] {
    ASSERT_TRUE(open_store());
    split_snapshots();
  });
  EXPECT_EQ(count_cuts(), kReplicaCount * kSnapshotCount / 2);
}

TEST_F(OverflowPowerLossTest, DuringARecoveryThatOverflows) {
  split_snapshots();
  ASSERT_TRUE(world.run_until([&] { return get_superblock_version() == 3; }));
  cut_power_at_each_write(3, [&] { start_opening(); });
}

TEST_F(OverflowPowerLossTest, WhileTheLogReturnsToItsRing) {
  split_snapshots();
  sync_store();
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  ASSERT_EQ(get_superblock_version(), 3);
  cut_power_at_each_write(kOldestVersion, [&] {
    ASSERT_TRUE(open_store());
    // The images that follow these changes take several checkpoints.
    for (int count = 0; count < 8; ++count) {
      store->set_node_metadata(std::string(6000, 'x'));
    }
    delete_snapshots();
    apply_tail();
    for (uint64_t seed = 2; seed < 6; ++seed) {
      commit_operation(make_write({100, 1}, seed));
    }
  });
  EXPECT_EQ(count_cuts(), 0);
  EXPECT_TRUE(has_data({100, 1}, 5));
}

// A slot can be written inline, freed and taken by the log before a checkpoint covers the write.
TEST_F(CheckpointOverflowTest, InlineDataIsNotReplayedIntoAPage) {
  create_replicas(60);
  split_snapshots();
  sync_store();
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  constexpr MemberId kDeletedMemberId = 1000;
  const uint64_t position = journal_write_to_page(kDeletedMemberId, /*is_inline=*/true);

  ASSERT_NO_FATAL_FAILURE(expect_restart());
  EXPECT_GT(store->get_journal_sequence(), position);
  ASSERT_NO_FATAL_FAILURE(expect_restart());
}

// The replay gives that state if the record that released the slot is damaged.
TEST_F(CheckpointOverflowTest, EntryWhoseSlotThePageHasTakenIsUnreadable) {
  create_replicas(60);
  split_snapshots();
  sync_store();
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  journal_write_to_page(1, /*is_inline=*/false);
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  ASSERT_EQ(get_replica().get_log_tail().size(), 1);
  EXPECT_FALSE(get_replica().get_log_tail().front().is_readable());
  get_replica().truncate_log(1);
  sync_store();
  EXPECT_TRUE(store->check_consistency());
  delete_snapshots();
  world.run_for(10s);
  EXPECT_EQ(count_used_slots(), 0);
}

TEST_F(CheckpointOverflowTest, StoreAboveItsMetadataCapacityAcceptsARepair) {
  create_replicas(60);
  commit_operation(make_write({0, 1}, 1));
  const VersionBatch batch = read_versions(get_replica(), {.indexes = {{1, kMaxLogIndex}}}).batch;
  split_snapshots();
  sync_store();
  overwrite_sector(find_slot(0, 1), 0);
  ASSERT_FALSE(has_data({0, 1}, 1));
  ASSERT_TRUE(merge_versions(get_replica(), batch, /*is_repair=*/true));
  EXPECT_TRUE(has_data({0, 1}, 1));
}

TEST_F(CheckpointOverflowTest, StateAboveTheFreeSlotsOpensOnAnEnlargedDevice) {
  create_replicas(90);
  for (BlockNumber first = 0; first < 1536; first += 32) {
    commit_operation(make_write({first, 32}, 1));
  }
  split_snapshots();
  ASSERT_TRUE(world.run_until([&] { return !failures.empty(); }));
  const Result<> result = restart_store();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("enlarge the device"));

  disk.set_size(16 << 20);
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  split_snapshots();
  sync_store();
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  EXPECT_EQ(count_cuts(), 90 * kSnapshotCount / 2);
  delete_snapshots();
  world.run_for(10s);
  crash_store();
  disk.set_size(8 << 20);
  ASSERT_NO_FATAL_FAILURE(expect_restart());
  for (BlockNumber first = 0; first < 1536; first += 32) {
    ASSERT_TRUE(has_data({first, 32}, 1));
  }
}

// A replay does not repeat drop_term(), so it yields a longer term history than the store had.
TEST_F(CheckpointOverflowTest, StoreAtItsMetadataCapacityRecoversAfterManyTakeovers) {
  create_replicas(10);
  split_snapshots();
  const uint64_t metadata_bytes = store->get_statistics().metadata_bytes;
  ASSERT_GT(metadata_bytes, geometry.get_max_image_bytes() * 9 / 10);
  for (Term term = 2; term < 6000; ++term) {
    ASSERT_TRUE(get_replica().append_entry({{term, get_applied_index() + 1}, Barrier{}}));
    get_replica().apply_next_entry();
    while (get_replica().get_applied_state().term_starts.size() > GroupState::kMaxTermStarts) {
      get_replica().drop_term(get_replica().get_applied_state().term_starts.front().index);
    }
    if (term % 50 == 0) {
      store->set_node_metadata("");
      sync_store();
    }
    if (term % 1000 == 0) {
      ASSERT_NO_FATAL_FAILURE(expect_restart());
      // The length of the history depends on the phase of the pass. Nothing else may grow.
      const uint64_t history_bytes = 16 * get_replica().get_applied_state().term_starts.size();
      EXPECT_LE(store->get_statistics().metadata_bytes, metadata_bytes + history_bytes);
      EXPECT_LT(history_bytes, metadata_bytes / 6);
      EXPECT_EQ(get_superblock_version(), kOldestVersion);
    }
  }
}

}  // namespace
}  // namespace steadydisk
