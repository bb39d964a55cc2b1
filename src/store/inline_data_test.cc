#include "store/persistence/inline_policy.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// The journal holds 30 inline records before a checkpoint is due.
class InlineDataTest : public StoreFixture {
 protected:
  // A power loss keeps some volatile writes at random, so the tests of it repeat.
  static constexpr uint64_t kRoundCount = 20;

  explicit InlineDataTest(FormatVersion version = kNewestVersion)
      : StoreFixture(uint64_t{256} << 20),
        record_block_count(version < kJournalBlockParityVersion ? 3 : 4) {
    disk.get_options().latency = {1ms, 1ms};
    raise_format_version(version);
    measure_device();
  }

  // After a restart, the first write is not inline.
  void measure_device() { commit_operation(make_write({1000, 1}, 1)); }
  // Commits an inline write whose write-back takes `delay`.
  void commit_with_slow_write_back(Mutation write, Duration delay) {
    world.run_for(10ms);
    ASSERT_TRUE(append_operation(std::move(write)));
    world.run_for(500us);
    disk.get_options().latency = {delay, delay};
    apply_tail();
    disk.get_options().latency = {1ms, 1ms};
  }
  // Leaves a complete record of a write of two blocks, and unwritten slots. Returns its position.
  uint64_t commit_record_and_crash(Mutation write) {
    const uint64_t position = store->get_journal_sequence();
    commit_with_slow_write_back(std::move(write), 1h);
    EXPECT_EQ(store->get_journal_sequence(), position + record_block_count);
    const SimulatedDisk::Image image = disk.get_image();
    crash_store();
    disk.restore_image(image);
    return position;
  }
  void persist_applied_entries() {
    store->set_node_metadata("");
    sync_store();
  }
  void run_checkpoint() {
    const uint64_t checkpoint_count = store->get_statistics().checkpoint_count;
    for (int count = 0; count < 130; ++count) {
      persist_applied_entries();
    }
    world.run_for(1s);
    has_checkpointed = store->get_statistics().checkpoint_count > checkpoint_count;
  }
  // Leaves a free run of two slots, for which the journal has inline data.
  uint64_t release_inline_slots() {
    commit_operation(make_write({0, 2}, 1));
    commit_operation(make_write({2, 1}, 1));
    const uint64_t slot = find_slot(0, 1);
    commit_operation(make_trim({0, 2}));
    persist_applied_entries();
    return slot;
  }

  const uint64_t record_block_count;  // For an inline write of two blocks.
  bool has_checkpointed = false;
};

// Its records have less than a block of parity.
class Version4InlineDataTest : public InlineDataTest {
 protected:
  Version4InlineDataTest() : InlineDataTest(kJournalParityVersion) {}
};

class InlineRecordLayoutTest : public testing::WithParamInterface<FormatVersion>,
                               public InlineDataTest {
 protected:
  InlineRecordLayoutTest() : InlineDataTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Versions, InlineRecordLayoutTest,
                         testing::Values(kJournalParityVersion, kJournalBlockParityVersion));

TEST_F(InlineDataTest, LoneWriteIsDurableAfterOneDeviceWrite) {
  for (uint64_t seed = 1; seed <= kRoundCount; ++seed) {
    world.run_for(1s);
    const uint64_t write_count = disk.get_statistics().write_count;
    commit_with_slow_write_back(make_write({0, 2}, seed), 1h);
    EXPECT_EQ(disk.get_statistics().write_count, write_count + 1);
    ASSERT_TRUE(restart_store());
    ASSERT_EQ(get_damaged_position(), LogPosition{});
    // The second restart no longer has the record.
    ASSERT_TRUE(restart_store());
    measure_device();
    ASSERT_TRUE(has_data({0, 2}, seed));
  }
}

TEST_P(InlineRecordLayoutTest, WriteBackStartsAfterTheAcknowledgement) {
  world.run_for(1s);
  const uint64_t initial_bytes = store->get_statistics().device_written_bytes;
  const auto count_written_blocks = [&] {
    return (store->get_statistics().device_written_bytes - initial_bytes) / kBlockSize;
  };
  uint64_t acknowledged_block_count = 0;
  ASSERT_TRUE(append_operation(make_write({0, 2}, 1)));
  store->sync([&] { acknowledged_block_count = count_written_blocks(); });
  world.run_for(10ms);
  EXPECT_EQ(acknowledged_block_count, record_block_count);
  EXPECT_EQ(count_written_blocks(), record_block_count + 2);
}

TEST_F(InlineDataTest, LoneWriteCostsItsRecordAndItsSlots) {
  for (const auto& [block_count, device_block_count] : {std::pair{1U, 4U}, {2U, 6U}}) {
    world.run_for(1s);
    const uint64_t initial_bytes = store->get_statistics().device_written_bytes;
    ASSERT_TRUE(append_operation(make_write({0, block_count}, 1)));
    sync_store();
    world.run_for(10ms);
    EXPECT_EQ(store->get_statistics().device_written_bytes - initial_bytes,
              device_block_count * kBlockSize);
  }
}

TEST_F(InlineDataTest, ReadDuringWriteBackReturnsTheData) {
  commit_operation(make_write({0, 1}, 1));
  commit_with_slow_write_back(make_write({1, 2}, 1), 1h);
  commit_operation(make_write({3, 1}, 1));
  world.run_for(10ms);
  EXPECT_TRUE(has_data({0, 4}, 1));
}

// A revert stores a block that no copy can read with a checksum that does not match.
TEST_F(InlineDataTest, ReadDuringWriteBackReportsAWrongChecksum) {
  Mutation write = make_write({0, 2}, 1);
  ++write.checksums[1];
  commit_with_slow_write_back(std::move(write), 1h);
  const BlockData result = read_blocks(get_replica(), {0, 2}, get_applied_index());
  ASSERT_EQ(result.corrupt_versions.size(), 1);
  EXPECT_EQ(result.corrupt_versions.front().blocks.first, 1);
}

TEST_F(InlineDataTest, CheckpointWaitsForWriteBack) {
  for (uint64_t seed = 1; seed <= kRoundCount; ++seed) {
    commit_with_slow_write_back(make_write({0, 2}, seed), 1h);
    run_checkpoint();
    ASSERT_TRUE(restart_store());
    ASSERT_TRUE(has_data({0, 2}, seed));
    measure_device();
  }
}

TEST_F(InlineDataTest, CheckpointFlushesWrittenSlots) {
  for (uint64_t seed = 1; seed <= kRoundCount; ++seed) {
    commit_operation(make_write({0, 2}, seed));
    run_checkpoint();
    ASSERT_TRUE(has_checkpointed);
    ASSERT_TRUE(restart_store());
    ASSERT_TRUE(has_data({0, 2}, seed));
    measure_device();
  }
}

TEST_F(InlineDataTest, SlotIsNotReusedDuringItsWriteBack) {
  commit_with_slow_write_back(make_write({0, 2}, 1), 1s);
  commit_operation(make_trim({0, 2}));
  persist_applied_entries();
  commit_operation(make_write({0, 2}, 2));
  world.run_for(2s);
  EXPECT_TRUE(has_data({0, 2}, 2));
}

TEST_F(InlineDataTest, ReplayKeepsLaterEntryInTheSameSlots) {
  const uint64_t slot = release_inline_slots();
  // The device becomes too fast for inline records.
  disk.get_options().latency = {10us, 10us};
  for (BlockNumber first = 100; first < 260; first += 4) {
    commit_operation(make_write({first, 4}, 1));
  }
  commit_operation(make_write({300, 2}, 1));  // The allocator expects a batch of the last size.
  commit_operation(make_write({0, 2}, 2));
  ASSERT_EQ(find_slot(0, 2), slot);
  persist_applied_entries();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({0, 2}, 2));
}

TEST_F(InlineDataTest, ReplayKeepsLaterMergeInTheSameSlots) {
  const uint64_t slot = release_inline_slots();
  const Mutation write = make_write({500, 2}, 2);
  ASSERT_TRUE(merge_versions(get_replica(),
                             {.versions = {{{500, 1}, 1, false, write.checksums[0]},
                                           {{501, 1}, 1, false, write.checksums[1]}},
                              .data = write.data},
                             false));
  ASSERT_EQ(find_slot(500, 2), slot);
  sync_store();
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(has_data({500, 2}, 2));
}

TEST_P(InlineRecordLayoutTest, AnyDamagedSectorOfTheRecordLosesNothing) {
  for (size_t sector = 0; sector < record_block_count * 8; ++sector) {
    const uint64_t position = store->get_journal_sequence();
    commit_operation(make_write({0, 2}, sector + 1));
    ASSERT_EQ(store->get_journal_sequence(), position + record_block_count);
    persist_applied_entries();
    overwrite_sector(geometry.journal.get_block(position + sector / 8), sector % 8);
    ASSERT_TRUE(restart_store());
    ASSERT_TRUE(has_data({0, 2}, sector + 1));
    measure_device();
  }
}

TEST_F(Version4InlineDataTest, EntryWithTornInlineDataIsRemoved) {
  const SimulatedDisk::Image old_image = disk.get_image();
  const uint64_t position = store->get_journal_sequence();
  ASSERT_TRUE(append_operation(make_write({0, 2}, 1)));
  sync_store();
  const SimulatedDisk::Image new_image = disk.get_image();
  crash_store();
  disk.restore_image(new_image);
  restore_block(old_image, geometry.journal.get_block(position + 2));
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(get_replica().get_log_tail().empty());
  EXPECT_EQ(get_damaged_position(), LogPosition{});
}

TEST_P(InlineRecordLayoutTest, RecordWithAdjacentGarbledSectorsIsReadable) {
  const size_t garbled_count = GetParam() < kJournalBlockParityVersion ? 4 : 8;
  const size_t sector_count = record_block_count * 8;
  for (size_t first_sector = 0; first_sector + garbled_count <= sector_count; ++first_sector) {
    const uint64_t position = commit_record_and_crash(make_write({0, 2}, first_sector + 1));
    for (size_t sector = first_sector; sector < first_sector + garbled_count; ++sector) {
      overwrite_sector(geometry.journal.get_block(position + sector / 8), sector % 8);
    }
    ASSERT_TRUE(open_store());
    ASSERT_EQ(get_damaged_position(), LogPosition{}) << "first_sector=" << first_sector;
    measure_device();
    ASSERT_TRUE(has_data({0, 2}, first_sector + 1));
  }
}

// Each of the two device writes at the ring's end can have a garbled sector.
TEST_F(Version4InlineDataTest, RecordAtTheEndOfTheRingSurvivesAGarbledSectorOnEachSide) {
  const BlockRing& ring = geometry.journal;
  persist_applied_entries();
  while (ring.count_blocks_before_wrap(store->get_journal_sequence()) != 2) {
    persist_applied_entries();
  }
  commit_with_slow_write_back(make_write({0, 2}, 2), 1h);
  const SimulatedDisk::Image image = disk.get_image();
  crash_store();
  disk.restore_image(image);
  overwrite_sector(ring.get_block(ring.block_count - 1), 0);
  overwrite_sector(ring.get_block(0), 0);
  ASSERT_TRUE(open_store());
  ASSERT_EQ(get_damaged_position(), LogPosition{});
  apply_tail();
  EXPECT_TRUE(has_data({0, 2}, 2));
}

// Without older contents in any sector, the write may have been acknowledged.
TEST_F(Version4InlineDataTest, RecordWithAGarbledBlockIsDamage) {
  // Only the first block is as severe as the one block of an ordinary record.
  for (const uint64_t block : {2, 1, 0}) {
    const uint64_t position = commit_record_and_crash(make_write({0, 2}, block + 1));
    destroy_journal_block(position + block);
    ASSERT_TRUE(open_store());
    EXPECT_EQ(get_damaged_position(),
              (block == 0 ? kUnknownPosition : LogPosition{1, get_applied_index() + 1}));
    get_replica().truncate_log(get_applied_index() + 1);
    measure_device();
  }
}

// A store of `storm`, whose journal has 48 MiB.
class InlineLoadTest : public StoreFixture {
 protected:
  InlineLoadTest() : StoreFixture(uint64_t{6} << 30) { raise_format_version(); }

  // Writes 8 KiB at each `interval`, and returns the longest wait for durability.
  Duration measure_longest_wait(uint32_t write_count, Duration interval) {
    commit_operation(make_write({0, 2}, 1));
    store->probe_device();  // It renews the lease.
    Duration longest_wait{};
    for (uint32_t count = 0; count < write_count; ++count) {
      EXPECT_TRUE(append_operation(make_write({count % 4096 * 2, 2}, 1)));
      store->sync([&, start_time = world.get_elapsed_time()] {
        longest_wait = std::max(longest_wait, world.get_elapsed_time() - start_time);
        get_replica().apply_next_entry();
      });
      world.run_for(interval);
    }
    sync_store();
    return longest_wait;
  }
};

TEST_F(InlineLoadTest, CongestedDeviceGetsLargerBatchesWithOneWriteEach) {
  constexpr Duration kLatency = 4ms;
  disk.get_options().latency = {kLatency, kLatency};
  const uint64_t write_count = disk.get_statistics().write_count;
  EXPECT_LT(measure_longest_wait(200, 100us), kLatency * 3 / 2);
  // A batch for each entry would take a record and a write-back.
  EXPECT_LT(disk.get_statistics().write_count - write_count, 2 * 200 / 3);
}

TEST_F(InlineLoadTest, CheckpointsOfASlowDeviceKeepUpWith120MegabytesASecond) {
  constexpr Duration kLatency = 5300us;
  disk.get_options() = {.latency = {kLatency, kLatency}, .time_per_byte = 1ns};
  EXPECT_LT(measure_longest_wait(30'000, 66us), kLatency * 3 / 2);
  EXPECT_GT(store->get_journal_sequence(), 4 * geometry.journal.block_count);
}

// The share of 10,000 evenly spaced batches that are inline, in percent.
class InlinePolicyTest : public testing::Test {
 protected:
  int measure_inline_percent(Duration interval, Duration latency, size_t block_count = 2,
                             size_t bulk_block_count = 0) {
    int inline_count = 0;
    for (int count = 0; count < 10'000; ++count, now += interval) {
      policy.record_utilization(now, utilization);
      inline_count += policy.decide_batch(now, block_count, bulk_block_count) ? 1 : 0;
      policy.record_latency(latency);
    }
    return inline_count / 100;
  }

  InlinePolicy policy;
  Instant now;
  double utilization = 0;
};

TEST_F(InlinePolicyTest, NeedsSlowDurableWrites) {
  EXPECT_GE(measure_inline_percent(1ms, 200us), 99);
  EXPECT_EQ(measure_inline_percent(1ms, 30us), 0);
}

TEST_F(InlinePolicyTest, PausesUnderHeavyLoad) {
  EXPECT_GE(measure_inline_percent(50us, 200us), 99);
  EXPECT_LE(measure_inline_percent(100us, 200us, 32), 1);
  EXPECT_GE(measure_inline_percent(1ms, 200us), 95);
}

TEST_F(InlinePolicyTest, PausesWhileTheThreadIsSaturated) {
  utilization = 0.95;
  EXPECT_GE(measure_inline_percent(1ms, 200us), 99);
  utilization = 1;
  EXPECT_LE(measure_inline_percent(1ms, 200us), 1);
  utilization = 0.95;
  EXPECT_EQ(measure_inline_percent(1ms, 200us), 0);
  utilization = 0.85;
  EXPECT_EQ(measure_inline_percent(1ms, 200us), 100);
}

TEST_F(InlinePolicyTest, OneSaturatedLoadWindowCausesNoPause) {
  measure_inline_percent(1ms, 200us);
  policy.record_utilization(now, 1);
  now += StallDetector::kLoadWindow;
  policy.record_utilization(now, 1);
  EXPECT_TRUE(policy.decide_batch(now, 2, 0));
}

TEST_F(InlinePolicyTest, BulkWriterLeavesSmallBatchesInline) {
  EXPECT_GE(measure_inline_percent(10ms, 200us, 32, 32), 99);
  EXPECT_EQ(measure_inline_percent(100us, 200us, 32, 32), 0);
  EXPECT_TRUE(policy.decide_batch(now, 2, 0));
}

}  // namespace
}  // namespace steadydisk
