#include "store/paged_map_fixture.h"

namespace steadydisk {
namespace {

// It holds the address tables of four extents, but not their pages.
constexpr uint64_t kTableCacheBytes = 24 << 10;

BlockRange get_extents(uint32_t first_number, uint32_t count = 1) {
  return {first_number * kBlocksPerExtent, count * kBlocksPerExtent};
}

uint64_t count_device_reads(PagedStorePair& pair, BlockRange blocks) {
  const uint64_t old_count = pair.paged.disk.get_statistics().read_count;
  pair.expect_equal_data(blocks, pair.reference.get_applied_index());
  return pair.paged.disk.get_statistics().read_count - old_count;
}

std::pair<IntervalSet, IntervalSet> list_all_changes(ReplicaHarness& harness, ChangeQuery query) {
  std::pair<IntervalSet, IntervalSet> sets;
  while (query.blocks.count > 0) {
    const auto pin = harness.pin_map(harness.get_replica(), {query.blocks.first, 1});
    const BlockChanges changes = harness.get_replica().list_changes(query);
    STEADYDISK_CHECK(changes.is_valid(query.blocks));
    for (const Interval blocks : changes.changed_blocks.get_intervals()) {
      sets.first.insert(blocks);
    }
    for (const Interval blocks : changes.data_blocks.get_intervals()) {
      sets.second.insert(blocks);
    }
    query.blocks = {changes.end_block, query.blocks.get_end() - changes.end_block};
  }
  return sets;
}

// Dense extents, with the page size of a real store.
class DifferentialRun : PagedStorePair {
 public:
  static constexpr uint32_t kExtentCount = 4;

  DifferentialRun(uint64_t seed, PagedMapOptions options)
      : PagedStorePair(seed, options, kPagedMapVersion, /*size_bytes=*/128 << 20), random_(seed) {}

  void run_operations(int count) {
    fill_blocks(get_extents(0, kExtentCount));
    for (; count > 0 && !testing::Test::HasFailure(); --count) {
      run_operation();
    }
    expect_equal_contents(kExtentCount);
    EXPECT_GT(flush_count_ + paged.get_paging().flush_count, 20);
    paged.paged_map_options->buffer_slot_count = 0;
    paged.recover_store();
    expect_equal_space();
    expect_equal_contents(kExtentCount);
  }

 private:
  BlockRange draw_blocks(uint32_t max_count) {
    const auto first = static_cast<uint32_t>(random_.draw_below(kExtentCount * kBlocksPerExtent));
    return {first, 1 + static_cast<uint32_t>(random_.draw_below(
                           std::min(max_count, kBlocksPerExtent - first % kBlocksPerExtent)))};
  }
  LogIndex draw_index() {
    const std::vector<LogIndex> indexes = list_readable_indexes();
    return indexes[random_.draw_chance(0.6) ? 0 : random_.draw_below(indexes.size())];
  }

  void run_operation() {
    const uint64_t choice = random_.draw_below(200);
    const auto number = static_cast<uint32_t>(random_.draw_below(kExtentCount));
    if (choice < 50) {
      // The first extent keeps its pairs, and so the smaller address table.
      const BlockRange blocks = draw_blocks(8);
      write_blocks(blocks.first < kBlocksPerExtent ? BlockRange{blocks.first / 2 * 2, 2} : blocks);
    } else if (choice < 130) {
      expect_equal_data(draw_blocks(kMaxTransferBlocks), draw_index());
    } else if (choice < 140) {
      trim_blocks(draw_blocks(random_.draw_chance(0.5) ? 8 : 400));
    } else if (choice < 142) {
      trim_blocks(get_extents(number, 1 + random_.draw_below(3)));
    } else if (choice < 146) {
      fill_blocks({number * kBlocksPerExtent, random_.draw_chance(0.5) ? kBlocksPerExtent : 256});
    } else if (choice < 150) {
      take_snapshot(1 + random_.draw_below(3));
    } else if (choice < 152) {
      flush_count_ += paged.get_paging().flush_count;
      paged.recover_store(random_.draw_chance(0.7));
    } else if (choice < 170) {
      paged.world.run_for(random_.draw_duration(0ms, 3ms));
    } else if (choice < 176) {
      compare_changes();
    } else {
      compare_lookups(draw_blocks(100));
    }
  }

  void compare_changes() {
    const auto [base_index, as_of_index] = std::minmax({draw_index(), draw_index()});
    ChangeQuery query{{draw_blocks(1).first, 2 * kBlocksPerExtent}, base_index, as_of_index};
    if (random_.draw_chance(0.3)) {
      query.base_index = 0;
      query.as_of_index = base_index;
      query.replaced_by_index = as_of_index;
    } else {
      query.includes_all_tombstones = random_.draw_chance(0.5);
    }
    EXPECT_TRUE(list_all_changes(paged, query) == list_all_changes(reference, query));
  }

  void compare_lookups(BlockRange blocks) {
    const StoredReplica& actual = paged.get_replica();
    const StoredReplica& expected = reference.get_replica();
    // Whatever is loaded, no trim counts as redundant or as free that is not.
    EXPECT_GE(actual.can_trim_free_space(blocks), expected.can_trim_free_space(blocks));
    EXPECT_GE(actual.is_trim_retaining(blocks), expected.is_trim_retaining(blocks));
    const BlockRange wide = actual.widen_trim(blocks, {0, kExtentsPerGroup});
    for (BlockNumber first = wide.first; wide != blocks && first < wide.get_end();
         first += kBlocksPerExtent) {
      const IntervalSet allocated =
          expected.list_allocated_blocks({first, kBlocksPerExtent}, reference.get_applied_index());
      EXPECT_TRUE((IntervalSet{{blocks.first, blocks.get_end()}}.contains_all(allocated)));
    }

    const auto pin = paged.pin_map(paged.get_replica(), blocks);
    ASSERT_TRUE(actual.is_map_loaded(blocks));
    const LogIndex index = draw_index();
    EXPECT_EQ(actual.can_trim_free_space(blocks), expected.can_trim_free_space(blocks));
    EXPECT_EQ(actual.is_trim_retaining(blocks), expected.is_trim_retaining(blocks));
    EXPECT_EQ(actual.get_newest_version(blocks.first), expected.get_newest_version(blocks.first));
    EXPECT_EQ(actual.get_oldest_version_index(blocks, index),
              expected.get_oldest_version_index(blocks, index));
    EXPECT_EQ(actual.list_allocated_blocks(blocks, index),
              expected.list_allocated_blocks(blocks, index));
  }

  Random random_;
  uint64_t flush_count_ = 0;
};

class PagedMapDifferentialTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PagedMapDifferentialTest, AnswersAsStoreWithoutPages) {
  constexpr uint64_t kCacheSizes[] = {0, kTableCacheBytes / 2, kTableCacheBytes, 1 << 20};
  const uint64_t seed = GetParam();
  DifferentialRun(
      seed, {.max_cache_bytes = kCacheSizes[seed % 4], .buffer_slot_count = seed / 4 % 2 * 200})
      .run_operations(1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PagedMapDifferentialTest, testing::Range<uint64_t>(0, 8));

class PagedMapConversionTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PagedMapConversionTest, ConvertsAlmostFullStoreAcrossPowerLosses) {
  constexpr uint32_t kExtentCount = 10;
  Random random(GetParam());
  PagedStorePair pair(GetParam(), {.max_cache_bytes = 64 << 10}, kRelease04Version);
  const auto overwrite_pair = [&] {
    pair.write_blocks({2 * static_cast<uint32_t>(random.draw_below(kExtentCount * 512)), 2});
  };
  pair.fill_blocks(get_extents(0, kExtentCount));
  while (pair.paged.count_used_slots() < pair.paged.geometry.slot_count * 88 / 100) {
    pair.take_snapshot(30);
    pair.fill_blocks(get_extents(random.draw_below(kExtentCount)));
  }
  pair.fill_blocks({kExtentCount * kBlocksPerExtent,
                    static_cast<uint32_t>(pair.paged.geometry.slot_count * 94 / 100 -
                                          pair.paged.count_used_slots())});
  ASSERT_EQ(pair.paged.get_paging().page_count, 0);

  for (int count = 0; count < 12; ++count) {
    pair.paged.process.get_runtime().versions.raise_cluster_version(kPagedMapVersion);
    pair.paged.world.run_for(random.draw_duration(0us, 500us));
    for (uint64_t write_count = random.draw_below(4); write_count > 0; --write_count) {
      overwrite_pair();
    }
    pair.paged.recover_store();
  }
  pair.paged.drain_work();
  EXPECT_GE(pair.paged.get_paging().page_count, kExtentCount);
  EXPECT_LE(pair.paged.store->get_space_level(), pair.reference.store->get_space_level());
  pair.expect_equal_contents(kExtentCount + 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PagedMapConversionTest, testing::Range<uint64_t>(0, 3));

TEST(PagedMapTest, KeepsFormatBelowItsVersion) {
  PagedStorePair pair(1, {.buffer_slot_count = 0}, kRelease04Version);
  pair.fill_blocks(get_extents(0));
  pair.paged.drain_work();
  pair.paged.paged_map_options.reset();
  pair.paged.recover_store();
  pair.expect_equal_contents(1);
}

TEST(PagedMapTest, RefusesConvertedStoreWithoutOption) {
  PagedStorePair pair(1, {});
  pair.paged.drain_work();
  pair.paged.paged_map_options.reset();
  EXPECT_EQ(pair.paged.restart_store().error().code, ErrorCode::kUnsupportedVersion);
}

TEST(PagedMapTest, StartsAndWritesWithoutLoadingPages) {
  PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 100});
  pair.fill_blocks(get_extents(0, 8));
  pair.paged.drain_work();
  pair.paged.recover_store();
  for (uint32_t number = 0; number < 7; ++number) {
    pair.write_blocks({number * kBlocksPerExtent, 2});
    EXPECT_FALSE(pair.paged.get_replica().is_map_loaded(get_extents(number)));
  }
  EXPECT_EQ(pair.paged.get_paging().load_count, 0);
  EXPECT_EQ(count_device_reads(pair, {0, 2}), 1);
  EXPECT_EQ(count_device_reads(pair, {2, 2}), 2);
}

TEST(PagedMapTest, ReadsOnceThroughAddressTable) {
  PagedStorePair pair(1, {.max_cache_bytes = kTableCacheBytes, .buffer_slot_count = 0});
  pair.fill_blocks(get_extents(0, 3));
  // These split the pairs of the last extent.
  for (BlockNumber block = 2 * kBlocksPerExtent; block < 2 * kBlocksPerExtent + 40; block += 2) {
    pair.write_blocks({block, 1});
  }
  pair.paged.drain_work();
  pair.paged.recover_store();
  pair.paged.drain_work();
  pair.write_blocks({3 * kBlocksPerExtent, 1});  // A change evicts the page that was last in use.
  EXPECT_LE(pair.paged.get_paging().cache_bytes, kTableCacheBytes);
  const uint64_t load_count = pair.paged.get_paging().load_count;
  for (const BlockRange blocks : {BlockRange{64, 2},
                                  {65, 1},
                                  {65, 4},
                                  {kBlocksPerExtent, 32},
                                  {2 * kBlocksPerExtent + 3, 1}}) {
    ASSERT_FALSE(pair.paged.get_replica().is_map_loaded(blocks));
    EXPECT_EQ(count_device_reads(pair, blocks), 1) << "first_block=" << blocks.first;
  }
  EXPECT_EQ(pair.paged.get_paging().load_count, load_count);
}

TEST(PagedMapTest, ReadsPageInParallelWithoutChecksums) {
  PagedStorePair pair(1, {.max_cache_bytes = 11 << 10, .buffer_slot_count = 0});
  pair.fill_blocks(get_extents(0, 4));
  pair.paged.drain_work();
  pair.paged.disk.get_options().latency = {1ms, 1ms};
  for (uint32_t number = 0; number < 4; ++number) {
    pair.write_blocks({4 * kBlocksPerExtent, 1});
    const Instant start_time = pair.paged.process.get_time();
    EXPECT_EQ(count_device_reads(pair, {number * kBlocksPerExtent + 64, 2}), 2);
    EXPECT_LT(pair.paged.process.get_time() - start_time, 1500us);
  }
}

TEST(PagedMapTest, ReadKeepsVersionsThatAreReplacedDuringLoad) {
  PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 100});
  pair.fill_blocks(get_extents(0));
  pair.paged.drain_work();
  pair.paged.recover_store();
  pair.write_blocks({kBlocksPerExtent / 2, 1});
  const BlockRange blocks{kBlocksPerExtent / 2, 2};
  const Buffer expected = pair.reference.read_data(blocks, pair.reference.get_applied_index());

  pair.paged.disk.get_options().extra_read_delay = 1s;
  std::optional<BlockData> result;
  pair.paged.get_replica().read_blocks(blocks, pair.paged.get_applied_index(),
                                       [&](BlockData data) { result = std::move(data); });
  pair.paged.disk.get_options().extra_read_delay = 0s;
  for (int count = 0; count < 8; ++count) {
    pair.write_blocks(blocks);
    pair.write_blocks({0, 1});
  }
  ASSERT_FALSE(result);
  ASSERT_TRUE(pair.paged.world.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(result->corrupt_versions.empty());
  EXPECT_TRUE(std::ranges::equal(result->data.get_bytes(), expected.get_bytes()));
}

TEST(PagedMapTest, TrimFreesPagesWithoutBufferedVersions) {
  PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 0});
  pair.fill_blocks(get_extents(0, 4));
  pair.paged.drain_work();
  pair.paged.paged_map_options->buffer_slot_count = 1 << 20;
  pair.paged.recover_store();
  pair.trim_blocks(get_extents(1, 8));
  pair.trim_blocks({10, 100});
  pair.expect_equal_space();
  EXPECT_EQ(pair.paged.get_paging().page_count, 1);
  pair.expect_equal_contents(4);
}

TEST(PagedMapTest, OverwritesDoNotFillAlmostFullStore) {
  PagedStorePair pair(1, {.max_cache_bytes = 0});
  const auto block_count =
      static_cast<uint32_t>(pair.paged.geometry.get_write_limit_slot_count() - 200);
  pair.fill_blocks({0, block_count});
  Random random(1);
  for (int count = 0; count < 3000; ++count) {
    pair.write_blocks({static_cast<uint32_t>(random.draw_below(block_count / 2)) * 2, 2});
    ASSERT_EQ(pair.paged.store->get_space_level(), SpaceLevel::kAvailable) << "count=" << count;
  }
}

TEST(PagedMapTest, DeletionSurvivesRestartAndReuseOfMemberId) {
  for (const Duration delay : {0us, 300us, 1000us, 3000us}) {
    PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 0});
    pair.fill_blocks(get_extents(0, 6));
    pair.paged.drain_work();
    for (ReplicaHarness* harness : {&pair.paged, &pair.reference}) {
      harness->store->delete_replica(1);
      ASSERT_TRUE(harness->store->create_replica(1, 1, {}));
    }
    EXPECT_GE(pair.paged.store->get_statistics().reclaim_backlog_bytes, 6 * kExtentSize);
    pair.fill_blocks({kBlocksPerExtent, 32});
    pair.paged.world.run_for(delay);
    pair.paged.recover_store();
    pair.fill_blocks({2 * kBlocksPerExtent, 512});
    pair.expect_equal_space();
    pair.expect_equal_contents(6);
  }
}

TEST(PagedMapTest, ExtentsStayBufferedOnceThePageAreaIsFull) {
  constexpr uint32_t kExtentCount = 300;
  PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 0, .min_page_bytes = 0},
                      kPagedMapVersion, /*size_bytes=*/8 << 20);
  for (uint32_t round = 0; round < 3; ++round) {
    for (uint32_t number = 0; number < kExtentCount; ++number) {
      pair.write_blocks({number * kBlocksPerExtent + round / 2, 1});
    }
  }
  pair.expect_equal_space();
  EXPECT_GT(pair.paged.get_paging().page_count, 0);
  EXPECT_LT(pair.paged.get_paging().page_count, kExtentCount);
  pair.paged.recover_store();
  EXPECT_TRUE(pair.paged.scan_data_versions() == pair.reference.scan_data_versions());
}

}  // namespace
}  // namespace steadydisk
