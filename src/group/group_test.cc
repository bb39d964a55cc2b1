#include <gtest/gtest.h>

#include <array>
#include <set>

#include "group/block_version.h"
#include "group/group_state.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

TEST(BaseCopyEndTest, CountsOnlyInItsOwnGeneration) {
  GroupState state = GroupState::make_initial({.generation = 2}, 0, BaseState::kCopying);
  state.apply_entry({{1, 2}, BaseCopyEnd{.generation = 1}});
  EXPECT_EQ(state.head.base_state, BaseState::kCopying);
  state.apply_entry({{1, 3}, BaseCopyEnd{.generation = 2}});
  EXPECT_EQ(state.head.base_state, BaseState::kCopied);
}

// The complement is the checksum of a substitute's version, whose data an undo would restore.
TEST(PlaceholderTest, MatchesNeitherTheChecksumNorItsComplement) {
  const Checksum zero_checksum = compute_checksum(Buffer::allocate_zeroed(kBlockSize).get_bytes());
  for (const Checksum checksum : {zero_checksum, ~zero_checksum}) {
    VersionBatch batch;
    batch.append_placeholders(std::array{BlockVersion{{0, 1}, 2, false, checksum}});
    EXPECT_NE(compute_checksum(batch.data.get_bytes()), checksum);
    EXPECT_NE(compute_checksum(batch.data.get_bytes()), ~checksum);
  }
}

TEST(LayoutTest, GroupSizesIncludeAPartialExtent) {
  constexpr uint64_t kSize = (kExtentsPerSegment + 9) * kExtentSize + 512;
  EXPECT_EQ(VolumeLayout{}.get_group_size(kSize, 7), kExtentsPerGroup * kExtentSize);
  EXPECT_EQ(VolumeLayout{}.get_group_size(kSize, 8), 2 * kExtentSize);
  EXPECT_EQ(VolumeLayout{}.get_group_size(kSize, 9), kExtentSize + 512);
  EXPECT_EQ(VolumeLayout{}.get_group_size(kSize, 10), kExtentSize);
}

TEST(LayoutTest, MapsExtentsToDistinctLocationsInCountedGroups) {
  std::set<std::pair<uint32_t, BlockNumber>> locations;
  uint32_t group_count = 0;
  for (uint64_t extent = 0; extent < kExtentsPerSegment + 20; ++extent) {
    const BlockLocation location = VolumeLayout{}.locate_block(extent * kBlocksPerExtent + 5);
    ASSERT_LT(location.block, kBlocksPerGroup);
    ASSERT_EQ(location.block % kBlocksPerExtent, 5);
    ASSERT_TRUE(locations.emplace(location.group_index, location.block).second);
    group_count = std::max(group_count, location.group_index + 1);
    ASSERT_EQ(VolumeLayout{}.get_group_count(extent * kExtentSize + 1), group_count);
  }
}

TEST(LayoutTest, EachGroupHoldsItsBlocksContiguouslyInVolumeOrder) {
  for (const VolumeLayout layout : {VolumeLayout{}, VolumeLayout{kSmallStripeSize}}) {
    for (const uint64_t start : {uint64_t{0}, kSegmentSize - kExtentRowSize}) {
      uint32_t group_count = layout.get_group_count(start);
      for (uint64_t offset = start; offset < start + 2 * kExtentRowSize; offset += kBlockSize) {
        const BlockLocation location = layout.locate_block(offset / kBlockSize);
        const uint64_t group_offset = uint64_t{location.block} * kBlockSize;
        ASSERT_EQ(layout.get_volume_block(location), offset / kBlockSize);
        ASSERT_EQ(layout.get_group_size(offset, location.group_index), group_offset);
        ASSERT_EQ(layout.get_group_size(offset + 512, location.group_index), group_offset + 512);
        ASSERT_EQ(group_offset / kExtentSize, offset % kSegmentSize / kExtentRowSize);
        group_count = std::max(group_count, location.group_index + 1);
        ASSERT_EQ(layout.get_group_count(offset + 512), group_count);
        uint64_t total_bytes = 0;
        for (uint32_t index = 0; index < 3 * kGroupsPerStripe; ++index) {
          total_bytes += layout.get_group_size(offset, index);
        }
        ASSERT_EQ(total_bytes, offset);
      }
    }
  }
}

TEST(LayoutTest, SmallStripesSpreadAlignedOffsetsOverAllGroups) {
  constexpr VolumeLayout kLayout{kSmallStripeSize};
  for (uint64_t stride = kSmallStripeSize; stride <= kExtentSize; stride *= 2) {
    std::set<uint32_t> group_indexes;
    for (uint64_t offset = 0; offset < kExtentRowSize; offset += stride) {
      group_indexes.insert(kLayout.locate_block(offset / kBlockSize).group_index);
    }
    EXPECT_EQ(group_indexes.size(), kGroupsPerStripe) << "stride=" << stride;
  }
  // Stored volumes depend on these values.
  EXPECT_EQ(kLayout.locate_block(1024 + 3 * 16 + 5).group_index, 4);
  EXPECT_EQ(kLayout.locate_block(1024 + 3 * 16 + 5).block, 8 * 16 + 5);
}

class GroupStateTest : public testing::Test {
 public:
  void apply_operation(Operation operation, Term term = 1) {
    state.apply_entry({{term, state.head.position.index + 1}, std::move(operation)});
  }

  void apply_mutation(uint64_t sequence, SnapshotEpoch epoch) {
    apply_operation(
        Mutation{.sequence = sequence, .snapshot_epoch = epoch, .checksums = {1, 2, 3, 4}});
  }

  GroupState state = GroupState::make_initial({1, {{1, 1}, {2, 2}, {3, 3}}}, 0);
};

TEST_F(GroupStateTest, SnapshotExcludesItsMutationAndStaysDeleted) {
  apply_mutation(1, 0);
  apply_mutation(2, 3);
  EXPECT_EQ(state.find_snapshot(2), 2);
  EXPECT_TRUE(state.is_version_retained(2, 3));
  EXPECT_FALSE(state.is_version_retained(1, 2));
  EXPECT_FALSE(state.is_version_retained(3, 4));

  apply_operation(SnapshotUpdate{2, {{1, 2}}});
  apply_operation(SnapshotUpdate{2, {{1, 3}}});
  EXPECT_EQ(state.find_snapshot(1), 2);
  EXPECT_EQ(state.find_snapshot(2), std::nullopt);
  EXPECT_EQ(state.find_snapshot(3), 2);
  apply_operation(SnapshotUpdate{3, {}});
  EXPECT_FALSE(state.is_version_retained(2, 3));
}

TEST_F(GroupStateTest, KeepsTheNewestMarkOfEitherForm) {
  const SnapshotUpdate packed{.import_mark = {.version = 7, .base_epoch = 1}};
  const CatalogMark mark{.revision = 8, .pending_grant = PendingGrant{5, 6}};
  apply_operation(packed);
  EXPECT_EQ(get_required_version(state), kOldestVersion);
  apply_operation(SnapshotUpdate{.catalog_mark = mark});
  apply_operation(packed);
  EXPECT_EQ(state.head.catalog_mark, mark);
  EXPECT_EQ(state.head.import_mark, ImportMark{});
}

TEST_F(GroupStateTest, FenceRestartsSequenceNumbers) {
  apply_mutation(1, 0);
  apply_operation(Fence{{2, 0}, 7});
  EXPECT_EQ(state.head.last_sequence, 0);
  EXPECT_EQ(state.head.fence.attachment.grant, 2);
}

TEST_F(GroupStateTest, KeepsTermsUntilTheyAreDropped) {
  constexpr Term kLastTerm = GroupState::kMaxTermStarts + 1;
  for (Term term = 2; term <= kLastTerm; ++term) {
    apply_operation(Barrier{}, term);
  }
  EXPECT_EQ(state.find_term(1), 1);
  for (const LogIndex index : {Term{1}, Term{4}, Term{6}, Term{5}, kLastTerm, kLastTerm + 1}) {
    state.drop_term(index);
  }
  EXPECT_EQ(state.term_starts.size(), kLastTerm - 3);
  EXPECT_EQ(state.find_term(3), 3);
  EXPECT_EQ(state.find_term(4), std::nullopt);
  EXPECT_EQ(state.find_term(6), std::nullopt);
  EXPECT_EQ(state.find_term(7), 7);
  EXPECT_EQ(state.find_term(kLastTerm), kLastTerm);
  EXPECT_EQ(state.find_term(1), std::nullopt);
  EXPECT_EQ(state.find_term(2), 2);
  EXPECT_EQ(state.find_term(state.head.position.index + 1), std::nullopt);
  EXPECT_TRUE(state.is_valid());
}

}  // namespace
}  // namespace steadydisk
