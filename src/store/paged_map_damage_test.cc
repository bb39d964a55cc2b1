#include "store/paged_map_fixture.h"
#include "store/persistence/log_ring.h"
#include "store/test_corruption.h"

namespace steadydisk {
namespace {

constexpr uint32_t kExtentCount = 3;
constexpr uint32_t kDamagedNumber = 1;
constexpr BlockNumber kDamagedStart = kDamagedNumber * kBlocksPerExtent;

enum class Damage : uint8_t { kGarbled, kZeroed, kUnreadable, kStale };

// Three pages, with a snapshot. The reference store is also the source of repairs.
class PagedMapDamageTest : public testing::TestWithParam<Damage>, public PagedStorePair {
 protected:
  PagedMapDamageTest() : PagedStorePair(1, {.buffer_slot_count = 0}) {
    fill_blocks({0, kExtentCount * kBlocksPerExtent});
    take_snapshot(1);
    trim_blocks({kDamagedStart + 500, 20});
    paged.drain_work();
    old_image_ = paged.disk.get_image();
    write_blocks({kDamagedStart + 8, 4});
    paged.drain_work();
  }

  // The first block of the page that the last write has caused.
  uint64_t find_page_block() {
    const Superblock superblock = *decode_superblock(paged.disk.get_image().at(0).get_bytes());
    const BlockRing& area = paged.geometry.checkpoint_log;
    for (uint64_t offset = LogRing::count_split_blocks(area);; ++offset) {
      STEADYDISK_CHECK(offset < area.block_count);
      const uint64_t block = area.get_block(*superblock.log_split_position + offset);
      const auto contents = paged.disk.get_image().find(block);
      if (contents != paged.disk.get_image().end() &&
          (!old_image_.contains(block) ||
           !std::ranges::equal(old_image_.at(block).get_bytes(), contents->second.get_bytes()))) {
        return block;
      }
    }
  }

  void damage_page() {
    const uint64_t block = find_page_block();
    if (GetParam() != Damage::kStale) {
      paged.disk.damage_block(block, SimulatedDisk::kBlockDamages[static_cast<int>(GetParam())]);
      return;
    }
    // The device has lost the page's write.
    SimulatedDisk::Image image = paged.disk.get_image();
    for (uint64_t stale_block = block; stale_block < block + 4; ++stale_block) {
      if (old_image_.contains(stale_block)) {
        image[stale_block] = old_image_.at(stale_block);
      } else {
        image.erase(stale_block);
      }
    }
    paged.disk.restore_image(std::move(image));
  }

  void restart_with_damaged_page() {
    paged.crash_store();
    damage_page();
    ASSERT_TRUE(paged.open_store());
    paged.drain_work();
  }

  VersionQuery make_extent_query() {
    return {.indexes = {{1, kMaxLogIndex}},
            .start = {kDamagedStart, 0},
            .end_block = kDamagedStart + kBlocksPerExtent};
  }

  void merge_extent_from_reference() {
    for (VersionQuery query = make_extent_query(); query.start.block < query.end_block;) {
      const VersionBatch batch = reference.read_versions(reference.get_replica(), query).batch;
      ASSERT_TRUE(paged.merge_versions(paged.get_replica(), batch, /*is_repair=*/true));
      query.start = batch.next;
    }
  }

  void expect_damage_reports() {
    StoredReplica& replica = paged.get_replica();
    for (const LogIndex index : list_readable_indexes()) {
      // Data, and a hole.
      for (const BlockNumber first : {kDamagedStart + 100, kDamagedStart + 504}) {
        const BlockData result = paged.read_blocks(replica, {first, 4}, index);
        EXPECT_TRUE(result.is_map_damaged);
        EXPECT_EQ(result.corrupt_versions.size(), 4);
      }
      expect_equal_data({0, 32}, index);
      expect_equal_data({2 * kBlocksPerExtent, 32}, index);
    }
    const VersionData scan = paged.read_versions(replica, make_extent_query());
    EXPECT_TRUE(scan.is_map_damaged);
    EXPECT_TRUE(scan.batch.versions.empty());
    EXPECT_EQ(scan.batch.next, make_extent_query().start);
    std::shared_ptr<void> pin;
    EXPECT_FALSE(paged.wait_for_result<Result<>>([&](auto on_done) {
      pin = replica.pin_map({kDamagedStart, 1}, on_done);
    }));
    EXPECT_FALSE(replica.is_map_loaded({kDamagedStart, 1}));
    EXPECT_TRUE(replica.can_trim_free_space({kDamagedStart + 504, 4}));
    EXPECT_EQ(replica.list_damaged_extents(), std::vector{kDamagedNumber});
  }

 private:
  SimulatedDisk::Image old_image_;
};

TEST_P(PagedMapDamageTest, ReportsDamageAndServesNewWrites) {
  restart_with_damaged_page();
  expect_damage_reports();
  const VersionBatch batch =
      reference.read_versions(reference.get_replica(), make_extent_query()).batch;
  EXPECT_FALSE(paged.merge_versions(paged.get_replica(), batch, /*is_repair=*/false));

  write_blocks({kDamagedStart + 200, 2});
  paged.drain_work();
  expect_equal_data({kDamagedStart + 200, 2}, reference.get_applied_index());
  expect_damage_reports();
}

TEST_P(PagedMapDamageTest, IsRepairedFromAnotherStore) {
  restart_with_damaged_page();
  write_blocks({kDamagedStart + 200, 2});
  merge_extent_from_reference();
  // Until the discard, the page itself records that the repair is unfinished.
  paged.sync_store();
  paged.recover_store();
  expect_damage_reports();

  paged.get_replica().discard_damaged_page(kDamagedNumber);
  EXPECT_TRUE(paged.get_replica().list_damaged_extents().empty());
  expect_equal_contents(kExtentCount);
  expect_equal_space();
  paged.recover_store();
  expect_equal_contents(kExtentCount);
}

TEST_P(PagedMapDamageTest, FreesOrphanedSlotsAcrossPowerLossesAndWrites) {
  restart_with_damaged_page();
  merge_extent_from_reference();
  paged.get_replica().discard_damaged_page(kDamagedNumber);
  Random random(1);
  for (int count = 0; count < 20; ++count) {
    for (uint64_t write_count = 1 + random.draw_below(count + 1); write_count > 0; --write_count) {
      write_blocks({static_cast<uint32_t>(random.draw_below(kExtentCount * kBlocksPerExtent)), 1});
    }
    paged.recover_store();
  }
  expect_equal_space();
  expect_equal_contents(kExtentCount);
}

TEST_P(PagedMapDamageTest, ScrubRewritesLoadedPage) {
  damage_page();
  paged.store->scrub_metadata();
  paged.drain_work();
  EXPECT_EQ(paged.store->get_statistics().damaged_metadata_block_count, 1);
  paged.recover_store();
  expect_equal_contents(kExtentCount);
}

TEST_P(PagedMapDamageTest, ScrubFindsPageThatIsNotLoaded) {
  paged.paged_map_options->max_cache_bytes = 0;
  paged.recover_store();
  paged.drain_work();
  damage_page();
  EXPECT_EQ(paged.get_paging().damaged_page_count, 0);
  paged.store->scrub_metadata();
  paged.drain_work();
  EXPECT_EQ(paged.get_replica().list_damaged_extents(), std::vector{kDamagedNumber});
}

TEST_P(PagedMapDamageTest, DeletionFreesEverySlot) {
  restart_with_damaged_page();
  paged.store->delete_replica(1);
  paged.drain_work();
  EXPECT_EQ(paged.count_used_slots(), 0);
  EXPECT_EQ(paged.get_paging().page_count + paged.get_paging().damaged_page_count, 0);
  EXPECT_TRUE(paged.store->check_consistency());
}

INSTANTIATE_TEST_SUITE_P(Kinds, PagedMapDamageTest,
                         testing::Values(Damage::kGarbled, Damage::kZeroed, Damage::kUnreadable,
                                         Damage::kStale));

TEST(PagedMapFaultTest, TransientReadErrorLosesNothing) {
  PagedStorePair pair(1, {.max_cache_bytes = 0, .buffer_slot_count = 0});
  pair.fill_blocks({0, kBlocksPerExtent});
  pair.paged.drain_work();
  pair.paged.recover_store();
  StoredReplica& replica = pair.paged.get_replica();
  pair.paged.disk.get_options().read_error_probability = 1;
  EXPECT_TRUE(
      pair.paged.read_blocks(replica, {0, 2}, pair.paged.get_applied_index()).is_map_damaged);
  pair.paged.disk.get_options().read_error_probability = 0;
  pair.expect_equal_data({0, 2}, pair.paged.get_applied_index());
  replica.discard_damaged_page(0);
  pair.expect_equal_contents(1);
}

class AddressTableFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(AddressTableFaultTest, NamesCorruptVersion) {
  PagedStorePair pair(1, {.max_cache_bytes = GetParam(), .buffer_slot_count = 0});
  pair.fill_blocks({0, kBlocksPerExtent});
  pair.paged.drain_work();
  ASSERT_EQ(corrupt_test_data(pair.paged.disk, /*block=*/35, /*seed=*/2), 1);
  StoredReplica& replica = pair.paged.get_replica();
  const LogIndex index = pair.paged.get_applied_index();
  const auto read_through_table = [&](BlockRange blocks) {
    pair.write_blocks({kBlocksPerExtent, 1});  // A change evicts the page.
    EXPECT_FALSE(replica.is_map_loaded(blocks));
    return pair.paged.read_blocks(replica, blocks, index).corrupt_versions;
  };
  const std::vector expected{pair.reference.get_replica().get_newest_version(35)};
  EXPECT_EQ(read_through_table({34, 4}), expected);
  EXPECT_EQ(read_through_table({35, 1}), expected);
  // The other block of the pair is intact.
  EXPECT_TRUE(read_through_table({34, 1}).empty());

  const VersionBatch batch =
      pair.reference.read_versions(pair.reference.get_replica(), VersionQuery::make_single({35, 2}))
          .batch;
  ASSERT_TRUE(pair.paged.merge_versions(replica, batch, /*is_repair=*/true));
  pair.expect_equal_data({34, 4}, index);
  pair.paged.drain_work();
  EXPECT_TRUE(read_through_table({34, 4}).empty());
  pair.expect_equal_space();
  pair.expect_equal_contents(2);
}

// The table has checksums only in the larger cache.
INSTANTIATE_TEST_SUITE_P(CacheSizes, AddressTableFaultTest, testing::Values(3 << 10, 10 << 10));

// The replaced page must still be intact, although later flushes have needed blocks.
TEST(PagedMapFaultTest, LossOfLastRecordsReturnsToReplacedPage) {
  PagedStorePair pair(1, {.buffer_slot_count = 0});
  pair.fill_blocks({0, 2 * kBlocksPerExtent});
  pair.take_snapshot(1);
  pair.paged.drain_work();
  pair.paged.paged_map_options->buffer_slot_count = 1 << 20;
  pair.paged.recover_store();
  pair.write_blocks({0, 2});
  pair.write_blocks({kBlocksPerExtent, 2});
  pair.paged.drain_work();
  pair.paged.paged_map_options->buffer_slot_count = 0;
  pair.paged.recover_store();
  const SimulatedDisk::Image old_image = pair.paged.disk.get_image();
  pair.paged.drain_work();
  ASSERT_EQ(pair.paged.get_paging().flush_count, 2);

  pair.paged.crash_store();
  SimulatedDisk::Image image = pair.paged.disk.get_image();
  const BlockRing& journal = pair.paged.geometry.journal;
  for (uint64_t position = 0; position < journal.block_count; ++position) {
    image[journal.get_block(position)] = old_image.at(journal.get_block(position));
  }
  pair.paged.disk.restore_image(std::move(image));
  ASSERT_TRUE(pair.paged.open_store());
  pair.expect_equal_contents(2);
}

}  // namespace
}  // namespace steadydisk
