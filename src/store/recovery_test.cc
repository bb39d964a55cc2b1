#include "simio/expected_failure.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using RecoveryTest = StoreFixture;

TEST_F(RecoveryTest, StaleRecordBeyondTornOneNeverRevives) {
  const SimulatedDisk::Image old_image = disk.get_image();
  const uint64_t position = store->get_journal_sequence();
  disk.get_options().latency = {1ms, 1ms};
  store->set_node_metadata("torn");
  world.run_for(100us);
  store->set_node_metadata("stale");
  sync_store();
  crash_store();
  restore_block(old_image, geometry.journal.get_block(position));

  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->get_node_metadata(), "");
  EXPECT_EQ(get_damaged_position(), LogPosition{});
  store->set_node_metadata("rewritten");
  sync_store();
  ASSERT_EQ(store->get_journal_sequence(), position + 1);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->get_node_metadata(), "rewritten");
}

TEST_F(RecoveryTest, GenerationOfALostSuperblockIsNotReused) {
  const SimulatedDisk::Image old_image = disk.get_image();
  ASSERT_TRUE(restart_store());
  const uint64_t position = store->get_journal_sequence();
  store->set_node_metadata("forgotten");
  sync_store();
  crash_store();
  // Only the journal record survives, without the superblock that began its generation.
  const SimulatedDisk::Image new_image = disk.get_image();
  disk.restore_image(old_image);
  restore_block(new_image, geometry.journal.get_block(position));

  ASSERT_TRUE(open_store());
  ASSERT_EQ(store->get_node_metadata(), "");
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->get_node_metadata(), "");
}

TEST_F(RecoveryTest, PartlyWrittenRecordIsNotReportedAsDamage) {
  const SimulatedDisk::Image old_image = disk.get_image();
  const uint64_t position = store->get_journal_sequence();
  store->set_node_metadata(std::string(6000, 'x'));
  sync_store();
  crash_store();
  restore_block(old_image, geometry.journal.get_block(position + 1));
  ASSERT_TRUE(open_store());
  EXPECT_EQ(store->get_node_metadata(), "");
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

TEST_F(RecoveryTest, SmallRecordSurvivesDamagedSector) {
  commit_operation(make_write({0, 2}, 1));
  overwrite_sector(geometry.journal.get_block(store->get_journal_sequence() - 1), 0);
  overwrite_sector(geometry.journal.get_block(store->get_journal_sequence()), 0);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_replica().get_log_tail().size(), 1);
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

class LargeRecordTest : public StoreFixture {
 protected:
  void garble_sector_of_large_record() {
    const uint64_t position = store->get_journal_sequence();
    store->set_node_metadata(std::string(3000, 'x'));
    sync_store();
    crash_store();
    overwrite_sector(geometry.journal.get_block(position), 3);
  }
};

TEST_F(LargeRecordTest, SurvivesDamagedSector) {
  raise_format_version();
  ASSERT_TRUE(restart_store());
  garble_sector_of_large_record();
  ASSERT_TRUE(open_store());
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

TEST_F(LargeRecordTest, SurvivesDamagedSectorBeforeTheFinalization) {
  garble_sector_of_large_record();
  ASSERT_TRUE(open_store());
  run_expected_failure([&] { EXPECT_EQ(get_damaged_position(), LogPosition{}); });
}

TEST_F(RecoveryTest, DamagedLastRecordIsReportedDurably) {
  commit_operation(make_write({0, 2}, 1));
  destroy_journal_block(store->get_journal_sequence() - 1);
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_damaged_position(), kUnknownPosition);
  store->set_node_metadata("overwrites the evidence");
  sync_store();
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_damaged_position(), kUnknownPosition);
}

TEST_F(RecoveryTest, DamageProvedByLaterRecordIsCorruption) {
  commit_operation(make_write({0, 2}, 1));
  commit_operation(make_write({0, 2}, 2));
  destroy_journal_block(store->get_journal_sequence() - 2);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kCorruption);
}

TEST_F(RecoveryTest, UnreadableTailEntryIsKeptWithSuccessorsAndReported) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    ASSERT_TRUE(append_operation(make_write({0, 1}, seed)));
  }
  sync_store();
  overwrite_sector(find_slot(0, 2), 3);
  ASSERT_TRUE(restart_store());
  const std::deque<LogEntry>& tail = get_replica().get_log_tail();
  ASSERT_EQ(tail.size(), 3);
  EXPECT_TRUE(tail[0].is_readable() && !tail[1].is_readable() && tail[2].is_readable());
  EXPECT_EQ(get_damaged_position(), (LogPosition{1, 3}));
  EXPECT_EQ(count_used_slots(), 3);
}

TEST_F(RecoveryTest, ReplayedEntryWithReusedSlotsIsNotJudgedTorn) {
  // Ten records stay in the journal, and their 10 MiB of data reuse the slots of the first.
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    for (BlockNumber first = 0; first < 256; first += 32) {
      ASSERT_TRUE(append_operation(make_write({first, 32}, seed)));
    }
    apply_tail();
  }
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_damaged_position(), LogPosition{});
  apply_tail();
  EXPECT_TRUE(has_data({0, 32}, 10));
}

TEST_F(RecoveryTest, ReplacedVersionSurvivesLossOfTheRecordThatReleasesIt) {
  commit_operation(make_write({0, 1}, 1));
  const uint64_t appendable_slot_count = geometry.slot_count - kMaxTransferBlocks;
  for (BlockNumber block = 1; count_used_slots() + 1 < appendable_slot_count; ++block) {
    commit_operation(make_write({block, 1}, 1));
  }
  const LogIndex index = get_applied_index();
  commit_operation(make_write({0, 1}, 2));
  // The record of that apply is in flight until the power loss. A write that takes the replaced
  // version's slot would reach the device before it.
  const LatencyModel latency = std::exchange(disk.get_options().latency, {1h, 1h});
  store->set_node_metadata("submits the record");
  world.run_for(1ms);
  disk.get_options().latency = latency;
  std::ignore = append_operation(make_write({1, 1}, 3));
  world.run_for(100ms);

  // Every completed write survives, and the record does not.
  SimulatedDisk::Image image = disk.get_image();
  crash_store();
  disk.restore_image(std::move(image));
  ASSERT_TRUE(open_store());
  ASSERT_EQ(get_applied_index(), index);
  EXPECT_TRUE(has_data({0, 1}, 1));
}

TEST_F(RecoveryTest, ScatteredBatchIsDurableAfterOneFlush) {
  BlockNumber block = 0;
  while (append_operation(make_write({block, 1}, 1))) {
    apply_tail();
    ++block;
  }
  const auto free_isolated_slots = [&] {
    for (int count = 0; count < 32; ++count) {
      commit_operation(make_trim({block -= 2, 1}));
    }
    store->set_node_metadata("frees the slots");
    sync_store();
  };
  free_isolated_slots();
  commit_operation(make_write({4096, 32}, 1));  // Takes the adjacent slots that appends left.
  for (uint64_t seed = 2; seed < 22; ++seed) {
    free_isolated_slots();
    const uint64_t flush_count = disk.get_statistics().flush_count;
    const BlockRange blocks{static_cast<BlockNumber>(4096 + 32 * seed), 32};
    commit_operation(make_write(blocks, seed));
    EXPECT_GT(disk.get_statistics().flush_count, flush_count);
    ASSERT_TRUE(restart_store());
    apply_tail();
    ASSERT_TRUE(has_data(blocks, seed));
  }
}

TEST_F(RecoveryTest, LogHoldsOnePassAndOneReplica) {
  constexpr MemberId kReplicaCount = 20;
  std::vector<StoredReplica*> replicas{&get_replica()};
  while (replicas.size() < kReplicaCount) {
    replicas.push_back(*store->create_replica(1, replicas.size() + 1, {}));
  }
  // Each replica has 500 tombstones, so a pass has 170 KiB, and 43 KiB of changes.
  uint64_t max_page_count = 0;
  for (LogIndex index = 1; index <= 2000; ++index) {
    for (StoredReplica* replica : replicas) {
      const auto block = static_cast<BlockNumber>(index % 500);
      ASSERT_TRUE(replica->append_entry({{1, index}, make_trim({block, 1})}));
    }
    sync_store();
    std::ranges::for_each(replicas, &StoredReplica::apply_next_entry);
    const Superblock superblock = *decode_superblock(disk.get_image().at(0).get_bytes());
    max_page_count = std::max(max_page_count, superblock.log_end - superblock.log_start);
    if (index % 97 == 0) {
      store->set_node_metadata("makes the applied entries durable");
      sync_store();
      ASSERT_TRUE(restart_store());
      replicas = store->list_replicas();
      for (const StoredReplica* replica : replicas) {
        ASSERT_EQ(replica->get_oldest_version_index({0, 500}, index),
                  index < 500 ? 0 : index - 499);
      }
    }
  }
  EXPECT_LT(max_page_count * kBlockSize, 340 << 10);
}

TEST_F(RecoveryTest, EitherSuperblockCopyRecoversEverything) {
  uint64_t seed = 0;
  for (const uint64_t block : {uint64_t{0}, kBlocksPerSuperblockCopy, uint64_t{0}}) {
    for (int count = 0; count < 200; ++count) {
      commit_operation(make_write({0, 1}, ++seed));
    }
    world.run_for(1s);
    overwrite_sector(block, 0, std::byte{0});
    ASSERT_TRUE(restart_store());
    EXPECT_TRUE(has_data({0, 1}, seed));
  }
}

TEST_F(RecoveryTest, DamagedCheckpointPageIsCorruption) {
  overwrite_sector(geometry.checkpoint_log.first_block, 0);
  EXPECT_EQ(restart_store().error().code, ErrorCode::kCorruption);
}

TEST_F(RecoveryTest, ForeignDeviceIsRefusedUnchanged) {
  crash_store();
  disk.wipe();
  overwrite_sector(17, 0);
  EXPECT_EQ(open_store().error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(disk.get_image().size(), 1);
}

TEST_F(RecoveryTest, CrashDuringFormattingLeavesUsableDevice) {
  for (Duration delay = 0us; delay < 2ms; delay += 50us) {
    crash_store();
    disk.wipe();
    start_opening();
    world.run_for(delay);
    ASSERT_TRUE(restart_store());
    EXPECT_NE(store->get_store_id(), 0);
  }
}

TEST_F(RecoveryTest, SnapshotDeletionResumesAfterRestart) {
  commit_operation(make_write({0, 32}, 1));
  commit_operation(SnapshotUpdate{1, {{1, 2}}});
  commit_operation(make_write({0, 32}, 2));
  commit_operation(SnapshotUpdate{1, {}});
  store->set_node_metadata("makes the deletion durable");
  sync_store();
  ASSERT_TRUE(restart_store());
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 32);
  EXPECT_EQ(store->get_statistics().reclaim_backlog_bytes, 0);
}

TEST_F(RecoveryTest, AgedFullStoreRestartsTrimsAndDeletes) {
  Random random(1);
  SnapshotEpoch epoch = 0;
  for (uint64_t seed = 1; seed < 12000; ++seed) {
    if (seed % 500 == 0) {
      ++epoch;
      commit_operation(
          SnapshotUpdate{epoch, {{epoch - std::min<uint64_t>(epoch - 1, 2), epoch + 1}}});
    }
    if (append_operation(
            make_write({static_cast<BlockNumber>(random.draw_below(1400)), 1}, seed))) {
      apply_tail();
    }
  }
  for (BlockNumber block = 2048; append_operation(make_write({block, 1}, 1)); ++block) {
    apply_tail();
  }
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(restart_store());
  }
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kCritical);
  commit_operation(make_trim({0, kBlocksPerExtent}));
  commit_operation(SnapshotUpdate{epoch, {}});
  world.run_for(1s);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kAvailable);
  store->delete_replica(1);
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 0);
}

}  // namespace
}  // namespace steadydisk
