#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using BlockStoreTest = StoreFixture;

VersionBatch make_batch(BlockNumber block, LogIndex index, const Buffer& data) {
  return {.versions = {{{block, 1}, index, false, compute_checksum(data.get_bytes())}},
          .data = data};
}

TEST_F(BlockStoreTest, WaitersOfAStalledDeviceRunInOrderedSteps) {
  constexpr int kWaiterCount = 4000;
  int notified_count = 0;
  int first_step_count = 0;
  Timer timer(process);
  store->set_node_metadata("changed");
  for (int index = 0; index < kWaiterCount; ++index) {
    store->sync([&, index] {
      EXPECT_EQ(notified_count++, index);
      if (index == 0) {
        timer.start(0ns, [&] { first_step_count = notified_count; });
      }
    });
  }
  world.run_for(1s);
  EXPECT_EQ(notified_count, kWaiterCount);
  EXPECT_GT(first_step_count, 0);
  EXPECT_LT(first_step_count, kWaiterCount / 4);
}

TEST_F(BlockStoreTest, SlotIsFreedOnlyAfterApplyRecordIsDurable) {
  commit_operation(make_write({0, 1}, 1));
  commit_operation(make_write({0, 1}, 2));
  const uint64_t write_count = disk.get_statistics().write_count;
  world.run_for(10ms);
  EXPECT_EQ(disk.get_statistics().write_count, write_count);
  EXPECT_EQ(count_used_slots(), 2);
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 1);
}

TEST_F(BlockStoreTest, TruncationAndDeletionFreeSlotsOnlyOnceDurable) {
  commit_operation(make_write({0, 1}, 1));
  ASSERT_TRUE(append_operation(make_write({1, 1}, 2)));
  sync_store();
  disk.set_hanging(true);
  get_replica().truncate_log(2);
  store->delete_replica(1);
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 2);
  EXPECT_GE(store->get_device_delay(), 900ms);
  disk.set_hanging(false);
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 0);
}

TEST_F(BlockStoreTest, SlotIsNotFreedWhileReadUsesIt) {
  commit_operation(make_write({0, 1}, 1));
  disk.get_options().latency = {5s, 5s};
  get_replica().read_blocks({0, 1}, 1, [](const BlockData&) {});
  world.run_for(1ms);
  disk.get_options().latency = {100us, 100us};
  commit_operation(make_trim({0, 1}));
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 1);
  world.run_for(5s);
  EXPECT_EQ(count_used_slots(), 0);
}

TEST_F(BlockStoreTest, BatchesOverlapAndCompleteInJournalOrder) {
  std::vector<int> order;
  const uint64_t write_count = disk.get_statistics().write_count;
  for (const int number : {0, 1}) {
    const Duration latency = number == 0 ? 10ms : 100us;
    disk.get_options().latency = {latency, latency};
    ASSERT_TRUE(append_operation(make_write({0, 1}, 1)));
    store->sync([&order, number] { order.push_back(number); });
    world.run_for(1ms);
  }
  EXPECT_EQ(disk.get_statistics().write_count, write_count + 2);
  EXPECT_TRUE(order.empty());
  world.run_for(9ms);
  EXPECT_EQ(order, (std::vector{0, 1}));
}

TEST_F(BlockStoreTest, CongestedDeviceGetsLargerBatchesWithABoundedWait) {
  constexpr uint32_t kEntryCount = 200;
  constexpr Duration kInterval = 100us;
  constexpr Duration kLatency = 4ms;
  disk.get_options().latency = {kLatency, kLatency};
  const uint64_t write_count = disk.get_statistics().write_count;
  uint32_t durable_count = 0;
  Duration longest_wait{};
  for (BlockNumber block = 0; block < kEntryCount; ++block) {
    ASSERT_TRUE(append_operation(make_write({block, 1}, 1)));
    store->sync([&] { ++durable_count; });
    world.run_for(kInterval);
    longest_wait = std::max<Duration>(longest_wait, (block + 1 - durable_count) * kInterval);
  }
  // At the oldest format version, the data and the record are written in sequence.
  EXPECT_LT(longest_wait, kLatency + kLatency * 3 / 2);
  world.run_for(3 * kLatency);
  EXPECT_EQ(durable_count, kEntryCount);
  // A batch for each entry would take two writes each.
  EXPECT_LT(disk.get_statistics().write_count - write_count, kEntryCount / 2);
}

TEST_F(BlockStoreTest, BatchOfAdjacentSlotsIsOneWriteAndOneRead) {
  const SimulatedDisk::Statistics before = disk.get_statistics();
  for (BlockNumber block = 0; block < 16; block += 2) {
    ASSERT_TRUE(append_operation(make_write({block, 2}, 1)));
  }
  apply_tail();
  EXPECT_TRUE(has_data({0, 16}, 1));
  EXPECT_EQ(disk.get_statistics().write_count, before.write_count + 2);
  EXPECT_EQ(disk.get_statistics().read_count, before.read_count + 1);
}

TEST_F(BlockStoreTest, IdleTailDoesNotPinJournal) {
  StoredReplica* idle = *store->create_replica(2, 2, {});
  ASSERT_TRUE(idle->append_entry({{1, 1}, make_write({0, 1}, 7)}));
  for (uint64_t count = 0; count < 20 * geometry.checkpoint_log.block_count; ++count) {
    commit_operation(make_write({0, 1}, count));
  }
  ASSERT_TRUE(restart_store());
  const std::deque<LogEntry>& tail = store->list_replicas().back()->get_log_tail();
  ASSERT_EQ(tail.size(), 1);
  EXPECT_TRUE(is_valid_operation(tail.front().operation));
}

TEST_F(BlockStoreTest, ChangesWaitForJournalSpace) {
  disk.set_hanging(true);
  for (Term term = 1; term <= 50000; ++term) {
    get_replica().set_metadata({.promised_term = term});
  }
  world.run_for(1s);
  EXPECT_GT(store->get_pending_bytes(), geometry.checkpoint_log.block_count * kBlockSize);
  disk.set_hanging(false);
  sync_store();
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_replica().get_metadata().promised_term, 50000);
}

// The bitwise definition of CRC32C.
uint32_t compute_crc32c(std::span<const std::byte> bytes) {
  uint32_t crc = ~0U;
  for (const std::byte byte : bytes) {
    crc ^= std::to_integer<uint32_t>(byte);
    for (int bit = 0; bit < 8; ++bit) {
      crc = crc >> 1 ^ ((crc & 1) != 0 ? 0x82f63b78 : 0);
    }
  }
  return ~crc;
}

TEST_F(BlockStoreTest, LostWriteOfBlockEndingInItsCrcIsDetected) {
  const std::array blocks{make_test_data({0, 1}, 1), make_test_data({0, 1}, 2)};
  for (const Buffer& block : blocks) {
    const uint32_t crc = compute_crc32c(block.get_bytes().first(kBlockSize - sizeof(crc)));
    std::memcpy(block.data() + kBlockSize - sizeof(crc), &crc, sizeof(crc));
  }
  ASSERT_EQ(compute_crc32c(blocks[0].get_bytes()), compute_crc32c(blocks[1].get_bytes()));
  commit_operation(Mutation{.kind = Mutation::Kind::kWrite,
                            .blocks = {0, 1},
                            .checksums = compute_block_checksums(blocks[1]),
                            .data = blocks[1]});
  restore_block({{geometry.first_slot, blocks[0]}}, geometry.first_slot);
  EXPECT_EQ(read_blocks(get_replica(), {0, 1}, 1).corrupt_versions.size(), 1);
}

TEST_F(BlockStoreTest, CorruptVersionIsReportedAndRepaired) {
  commit_operation(make_write({0, 3}, 1));
  overwrite_sector(find_slot(1, 1), 0);
  const VersionData scan = read_versions(get_replica(), {.indexes = {{1, 2}}});
  EXPECT_TRUE(scan.batch.is_valid());
  EXPECT_EQ(scan.batch.versions.size(), 2);
  EXPECT_EQ(scan.corrupt_versions, read_blocks(get_replica(), {0, 3}, 1).corrupt_versions);

  const VersionBatch batch = make_batch(1, 1, make_test_data({1, 1}, 1));
  ASSERT_TRUE(merge_versions(get_replica(), batch, false));
  EXPECT_FALSE(has_data({0, 3}, 1));
  ASSERT_TRUE(merge_versions(get_replica(), batch, true));
  EXPECT_TRUE(has_data({0, 3}, 1));
}

TEST_F(BlockStoreTest, FailedReadReportsCorruptVersions) {
  commit_operation(make_write({0, 3}, 1));
  disk.get_options().read_error_probability = 1;
  EXPECT_EQ(read_blocks(get_replica(), {0, 4}, 1).corrupt_versions.size(), 3);
  EXPECT_TRUE(failures.empty());
}

TEST_F(BlockStoreTest, FailedWriteTakesStoreOutOfService) {
  disk.get_options().write_error_probability = 1;
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(append_operation(make_write({0, 1}, 1)));
    store->sync([] { ADD_FAILURE() << "sync() completed after a failed write"; });
    world.run_for(1s);
    disk.get_options().write_error_probability = 0;
  }
  ASSERT_EQ(failures.size(), 1);
  EXPECT_EQ(failures.front().code, ErrorCode::kIoError);
}

TEST_F(BlockStoreTest, SlowMergeNeitherDelaysBatchesNorIsRecordedEarly) {
  commit_operation(Barrier{});
  disk.get_options().latency = {5s, 5s};
  get_replica().merge_versions(make_batch(9, 1, make_test_data({9, 1}, 1)), false,
                               [](const Result<>&) { ADD_FAILURE() << "the merge completed"; });
  world.run_for(1ms);
  disk.get_options().latency = {100us, 100us};
  commit_operation(make_write({0, 1}, 1));
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_replica().get_oldest_version_index({9, 1}, 1), 0);
}

TEST_F(BlockStoreTest, FullStoreAcceptsControlEntriesAndTrims) {
  commit_operation(Barrier{});
  BlockNumber block = 0;
  for (; append_operation(make_write({block, 1}, 1)); ++block) {
  }
  EXPECT_EQ(block, geometry.slot_count - kMaxTransferBlocks);
  EXPECT_EQ(merge_versions(get_replica(), {}, false).error().code, ErrorCode::kNoSpace);
  commit_operation(SnapshotUpdate{});
  commit_operation(make_trim({0, kBlocksPerExtent}));
  world.run_for(1s);
  EXPECT_TRUE(append_operation(make_write({0, 32}, 2)));
}

TEST_F(BlockStoreTest, FullStoreReplacesOneEntryAfterAnother) {
  process.get_runtime().versions.raise_cluster_version(kNewestVersion);
  constexpr BlockRange kBlocks{0, kMaxTransferBlocks};
  while (append_operation(make_write(kBlocks, 1)) || append_operation(make_write({0, 1}, 1))) {
    sync_store();
  }
  ASSERT_TRUE(restart_store());
  for (LogIndex index = 1; index <= 3; ++index) {
    EXPECT_TRUE(get_replica().replace_entry({{1, index}, make_write(kBlocks, 2)}));
    sync_store();
    EXPECT_FALSE(append_operation(make_write({0, 1}, 1)));
  }
}

TEST_F(BlockStoreTest, FullMetadataAreaRestartsAndDeletes) {
  bool was_full = false;
  // Each round retains one tombstone for each trimmed block.
  for (SnapshotEpoch epoch = 1; append_operation(make_trim({1, 300})); ++epoch) {
    commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
    was_full |= store->get_space_level() == SpaceLevel::kFull;
  }
  EXPECT_TRUE(was_full);
  EXPECT_EQ(store->get_scarcest_resource(), SpaceResource::kMetadata);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kExhausted);
  EXPECT_EQ(store->create_replica(2, 2, {}).error().code, ErrorCode::kNoSpace);
  for (int count = 1; count <= 20000; ++count) {
    commit_operation(Barrier{});
    ASSERT_TRUE(count % 1000 != 0 || restart_store());
  }
  commit_operation(SnapshotUpdate{1000, {}});
  world.run_for(1s);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kAvailable);
}

TEST_F(BlockStoreTest, WholeTrimsStayOneIndexAcrossSnapshotsAndMerges) {
  for (SnapshotEpoch epoch = 1; epoch <= 5; ++epoch) {
    for (uint32_t extent = 0; extent < 1000; ++extent) {
      ASSERT_TRUE(append_operation(make_trim({extent * kBlocksPerExtent, kBlocksPerExtent})));
    }
    commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
  }
  StoredReplica* target = *store->create_replica(1, 2, get_replica().get_applied_state());
  size_t version_count = 0;
  for (VersionQuery query{.indexes = {{1, 10000}}}; query.start.block < query.end_block;) {
    const VersionBatch batch = read_versions(get_replica(), query).batch;
    ASSERT_TRUE(merge_versions(*target, batch, false));
    version_count += batch.versions.size();
    query.start = batch.next;
  }
  EXPECT_EQ(version_count, 5000);
  EXPECT_EQ(target->get_oldest_version_index({kBlocksPerExtent, kBlocksPerExtent}, 1000), 2);
  EXPECT_EQ(store->get_space_level(), SpaceLevel::kAvailable);
}

TEST_F(BlockStoreTest, IndexAbove48BitsSurvivesCheckpoint) {
  constexpr LogIndex kIndex = LogIndex{1} << 50;
  get_replica().install_state({.head = {.position = {1, kIndex}}}, {});
  for (int count = 0; count < 2000; ++count) {
    commit_operation(make_write({count == 0 ? 1023U : 0U, 1}, 1));
  }
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(get_replica().get_oldest_version_index({1023, 1}, get_applied_index()), kIndex + 1);
}

class LargeStoreTest : public StoreFixture {
 protected:
  LargeStoreTest() : StoreFixture(uint64_t{2} << 30) {}
};

TEST_F(LargeStoreTest, LoneWritesCostAtMost160PercentAlsoAfterSnapshot) {
  constexpr uint32_t kWriteCount = 10000;
  for (SnapshotEpoch epoch = 1; epoch <= 2; ++epoch) {
    const Duration start_time = world.get_elapsed_time();
    const StoreStatistics before = store->get_statistics();
    for (uint32_t count = 0; count < kWriteCount; ++count) {
      commit_operation(make_write({count * 2, 2}, epoch));
    }
    const StoreStatistics after = store->get_statistics();
    const double ratio =
        static_cast<double>(after.device_written_bytes - before.device_written_bytes) /
        (kWriteCount * 2 * kBlockSize);
    RecordProperty(fmt::format("write_amplification_{}", epoch), std::to_string(ratio));
    EXPECT_LE(ratio, 1.6);
    const uint64_t renewal_count =
        1 + (world.get_elapsed_time() - start_time) / DeviceLease::kDuration;
    EXPECT_LE(after.device_read_bytes, before.device_read_bytes + renewal_count * kBlockSize);
    commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
  }
  ASSERT_TRUE(restart_store());
  const LogIndex snapshot_index = *get_replica().get_applied_state().find_snapshot(1);
  EXPECT_TRUE(has_data({0, 32}, 1, snapshot_index));
  EXPECT_TRUE(has_data({0, 32}, 2));
}

TEST_F(LargeStoreTest, ThousandSnapshotsAndThousandsOfReplicasSurviveRestart) {
  for (SnapshotEpoch epoch = 1; epoch <= 1000; ++epoch) {
    commit_operation(make_write({0, 8}, epoch));
    commit_operation(SnapshotUpdate{epoch, {{1, epoch + 1}}});
  }
  for (MemberId member_id = 2; member_id <= 3000; ++member_id) {
    ASSERT_TRUE(store->create_replica(member_id, member_id, {}));
  }
  store->set_node_metadata(std::string(1 << 20, 'x'));
  // These changes pay for more than two passes over the state.
  for (int count = 0; count < 3; ++count) {
    store->set_node_metadata(store->get_node_metadata());
    sync_store();
  }
  ASSERT_TRUE(restart_store());
  EXPECT_EQ(store->list_replicas().size(), 3000);
  for (const SnapshotCut& cut : get_replica().get_applied_state().snapshots) {
    ASSERT_TRUE(has_data({0, 8}, cut.epochs.begin, cut.index));
  }
  commit_operation(SnapshotUpdate{1000, {{500, 501}}});
  world.run_for(1s);
  EXPECT_EQ(count_used_slots(), 16);
}

TEST(GeometryTest, AreasFitEveryDeviceSize) {
  for (const uint64_t block_count :
       {uint64_t{1} << 19, uint64_t{1} << 30, Geometry::kMaxBlockCount}) {
    const Geometry geometry(block_count);
    EXPECT_EQ(geometry.first_slot + geometry.slot_count, block_count);
    EXPECT_GT(geometry.slot_count * 100, block_count * 97);
    EXPECT_GT(geometry.get_max_image_bytes() * 3 / 4, geometry.slot_count * 17);
  }
}

}  // namespace
}  // namespace steadydisk
