#include "replication/change_query.h"
#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

class RedundantTrimTest : public GroupFixture {
 protected:
  Mutation make_next_trim(BlockRange blocks) {
    return {.kind = Mutation::Kind::kTrim, .sequence = ++last_sequence, .blocks = blocks};
  }
  uint64_t get_metadata_bytes(NodeId id) {
    world.run_for(100ms);
    return get_member(id).get_store().get_statistics().metadata_bytes;
  }
  void expect_hole_in_all_voters(BlockNumber block) {
    for (const NodeId id : {1, 2, 3}) {
      ASSERT_TRUE(wait_until_complete(id));
      world.run_for(100ms);
      EXPECT_TRUE(std::get<ReadReply>(read_block(id, block).value()).data.empty()) << id;
    }
  }
};

TEST_F(RedundantTrimTest, TrimsOfHolesUseNoSpaceAndAreNeverRefused) {
  ASSERT_TRUE(write_block(1, 0, 1));
  const uint64_t metadata_bytes = get_metadata_bytes(2);
  get_member(1).set_peer_space_level(SpaceLevel::kExhausted);
  for (uint32_t count = 1; count <= 100; ++count) {
    ASSERT_TRUE(commit_operation(1, make_next_trim({count * kBlocksPerExtent, kBlocksPerExtent})));
    ASSERT_TRUE(commit_operation(1, make_next_trim({2 * count - 1, 1})));
  }
  EXPECT_EQ(get_metadata_bytes(2), metadata_bytes);
  EXPECT_TRUE(has_data(2, 0, 1));
}

TEST_F(RedundantTrimTest, TrimOfAHoleStillTakesItsSnapshot) {
  ASSERT_TRUE(write_block(1, 0, 1));
  Mutation trim = make_next_trim({1, 1});
  trim.snapshot_epoch = 1;
  ASSERT_TRUE(commit_operation(1, trim));
  ASSERT_TRUE(write_block(1, 0, 2));
  world.run_for(100ms);
  EXPECT_TRUE(has_data(2, 0, 1, /*snapshot_epoch=*/1));
}

TEST_F(RedundantTrimTest, TrimMergesTheTombstonesOfEarlierTrims) {
  const uint64_t metadata_bytes = get_metadata_bytes(2);
  for (BlockNumber block = 0; block < 100; block += 2) {
    ASSERT_TRUE(write_block(1, block, 1));
    ASSERT_TRUE(commit_operation(1, make_next_trim({block, 1})));
  }
  ASSERT_GT(get_metadata_bytes(2), metadata_bytes + 800);
  ASSERT_TRUE(commit_operation(1, make_next_trim({0, 100})));
  EXPECT_LT(get_metadata_bytes(2), metadata_bytes + 50);
}

TEST_F(RedundantTrimTest, UnappliedWriteIsTrimmed) {
  isolated_ids = {1};
  send_operation(1, make_next_write({5, 1}, 1));
  world.run_for(1ms);
  const uint64_t request_id = send_operation(1, make_next_trim({0, 10}));
  world.run_for(1ms);
  isolated_ids.clear();
  ASSERT_TRUE(wait_for_commit(request_id));
  expect_hole_in_all_voters(5);
}

TEST_F(RedundantTrimTest, WriteInAGapOfThePrimaryIsTrimmed) {
  drop_messages<FetchRequest>();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 5, 1));
  isolated_ids.clear();
  world.run_for(1s);
  ASSERT_TRUE(get_gaps(3).contains(watermark.index));
  ASSERT_TRUE(elect_primary(3));
  ASSERT_TRUE(commit_operation(3, make_next_trim({0, 10})));
  deliver_all_messages();
  expect_hole_in_all_voters(5);
}

class WideTrimTest : public RedundantTrimTest {
 protected:
  void write_and_trim(NodeId id, uint32_t extent_number) {
    const BlockNumber block = extent_number * kBlocksPerExtent + 7;
    ASSERT_TRUE(write_block(id, block, 1));
    world.run_for(10ms);
    ASSERT_TRUE(commit_operation(id, make_next_trim({block, 1})));
    world.run_for(10ms);
  }
};

TEST_F(WideTrimTest, ExtentsWithoutDataShareOneTombstone) {
  ASSERT_TRUE(write_block(1, 1000 * kBlocksPerExtent, 2));
  const uint64_t metadata_bytes = get_metadata_bytes(2);
  const uint64_t memory_bytes = get_member(2).get_store().get_statistics().memory_bytes;
  for (uint32_t count = 0; count < 300; ++count) {
    write_and_trim(1, count * 771 % kExtentsPerGroup);
  }
  ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
  ASSERT_TRUE(wait_until_complete(4));
  for (const NodeId id : {2, 4}) {
    EXPECT_LT(get_metadata_bytes(id), metadata_bytes + 100);
    EXPECT_LT(get_member(id).get_store().get_statistics().memory_bytes, memory_bytes + 2000);
    EXPECT_TRUE(has_data(id, 1000 * kBlocksPerExtent, 2));
  }
}

TEST_F(WideTrimTest, MetadataStopsGrowingUnderARetentionOfSnapshots) {
  constexpr SnapshotEpoch kKeptCount = 7;
  uint64_t early_peak_bytes = 0;
  for (SnapshotEpoch epoch = 1; epoch <= 100; ++epoch) {
    for (uint32_t count = 10 * epoch; count < 10 * epoch + 10; ++count) {
      const auto get_block = [](uint32_t number) {
        return number * 771 % kExtentsPerGroup * kBlocksPerExtent;
      };
      ASSERT_TRUE(write_block(1, get_block(count), 1));
      ASSERT_TRUE(commit_operation(1, make_next_trim({get_block(count - 10), 1})));
    }
    for (uint32_t number = 0; number < kExtentsPerGroup; number += 8) {  // As fstrim does.
      ASSERT_TRUE(commit_operation(1, make_next_trim({number * kBlocksPerExtent + 1, 100})));
    }
    IntervalSet live_epochs{{1, 2}};
    live_epochs.insert({std::max(epoch, kKeptCount) - kKeptCount + 1, epoch + 1});
    ASSERT_TRUE(commit_operation(1, SnapshotUpdate{epoch, live_epochs}));
    if (epoch <= 30) {
      early_peak_bytes = std::max(early_peak_bytes, get_metadata_bytes(2));
    }
  }
  EXPECT_LT(get_metadata_bytes(2), early_peak_bytes * 5 / 4);
}

// Every extent has one tombstone, which a snapshot would retain as 18 segments.
class PartialTombstoneTest : public WideTrimTest {
 protected:
  void SetUp() override {
    WideTrimTest::SetUp();
    for (uint32_t number = 0; number < kExtentCount; ++number) {
      ASSERT_TRUE(write_block(1, number * kBlocksPerExtent + 1, 1));
    }
    ASSERT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}));
    for (uint32_t number = 0; number < kExtentCount; ++number) {
      ASSERT_TRUE(commit_operation(
          1, make_next_trim({number * kBlocksPerExtent + 1, kBlocksPerExtent - 2})));
    }
    ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 1}));
    world.run_for(5s);
  }

  void expect_small_growth(Mutation trim) {
    const uint64_t metadata_bytes = get_metadata_bytes(2);
    ASSERT_TRUE(commit_operation(1, std::move(trim)));
    world.run_for(1s);
    EXPECT_LT(get_metadata_bytes(2), metadata_bytes + 4096);
  }

  static constexpr uint32_t kExtentCount = 256;
};

TEST_F(PartialTombstoneTest, TrimAfterASnapshotAddsLittleMetadata) {
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{2, {{2, 3}}}));
  world.run_for(1s);
  expect_small_growth(make_next_trim({0, kBlocksPerExtent}));
}

TEST_F(PartialTombstoneTest, TrimThatTakesASnapshotAddsLittleMetadata) {
  Mutation trim = make_next_trim({0, kBlocksPerExtent});
  trim.snapshot_epoch = 2;
  expect_small_growth(std::move(trim));
}

TEST_F(WideTrimTest, MemberThatMissedTheMergedTrimDropsItsData) {
  ASSERT_TRUE(write_block(1, 5 * kBlocksPerExtent, 1));
  world.run_for(100ms);
  isolated_ids = {3};
  ASSERT_TRUE(commit_operation(1, make_next_trim({5 * kBlocksPerExtent, 1})));
  write_and_trim(1, 0);
  write_and_trim(1, 9);
  isolated_ids.clear();
  world.run_for(1s);
  expect_hole_in_all_voters(5 * kBlocksPerExtent);
}

TEST_F(WideTrimTest, UnappliedWriteIsKept) {
  write_and_trim(1, 0);
  ASSERT_TRUE(write_block(1, 9 * kBlocksPerExtent, 1));
  world.run_for(10ms);
  isolated_ids = {1};
  send_operation(1, make_next_write({5 * kBlocksPerExtent, 1}, 2));
  world.run_for(1ms);
  const uint64_t request_id = send_operation(1, make_next_trim({9 * kBlocksPerExtent, 1}));
  world.run_for(1ms);
  isolated_ids.clear();
  ASSERT_TRUE(wait_for_commit(request_id));
  EXPECT_TRUE(has_data(1, 5 * kBlocksPerExtent, 2));
}

TEST_F(WideTrimTest, WriteInAGapOfThePrimaryIsKept) {
  drop_messages<FetchRequest>();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 5 * kBlocksPerExtent, 2));
  isolated_ids.clear();
  world.run_for(1s);
  ASSERT_TRUE(get_gaps(3).contains(watermark.index));
  ASSERT_TRUE(elect_primary(3));
  write_and_trim(3, 0);
  write_and_trim(3, 9);
  EXPECT_TRUE(has_data(1, 5 * kBlocksPerExtent, 2));
}

TEST_F(WideTrimTest, OnlyTrimmedDataCountsAsChanged) {
  ASSERT_TRUE(write_block(1, 20 * kBlocksPerExtent, 1));
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}));
  const LogIndex base_index = watermark.index - 1;
  write_and_trim(1, 0);
  write_and_trim(1, 9);
  ASSERT_TRUE(commit_operation(1, make_next_trim({20 * kBlocksPerExtent, 9})));
  world.run_for(10ms);
  const BlockChanges changes =
      get_member(1).get_stored().list_changes({{0, kBlocksPerGroup}, base_index, watermark.index});
  EXPECT_EQ(changes.end_block, kBlocksPerGroup);
  EXPECT_EQ(changes.changed_blocks,
            (IntervalSet{{20 * kBlocksPerExtent, 20 * kBlocksPerExtent + 1}}));
}

class TrimmedChangeTest : public WideTrimTest {
 protected:
  // Writes and trims one block in each of `extent_count` extents after a snapshot. Returns those.
  IntervalSet write_and_trim_after_snapshot(uint32_t extent_count) {
    EXPECT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}));
    world.run_for(10ms);
    IntervalSet blocks;
    for (uint32_t number = 0; number < 9 * extent_count; number += 9) {
      write_and_trim(1, number);
      blocks.insert({number * kBlocksPerExtent + 7, number * kBlocksPerExtent + 8});
    }
    return blocks;
  }
  IntervalSet list_changed_blocks(SnapshotEpoch base_epoch) {
    const StoredReplica& stored = get_member(1).get_stored();
    IntervalSet blocks;
    for (BlockNumber first = 0; first < kBlocksPerGroup;) {
      const ReadRequest request{.kind = ReadRequest::Kind::kChanges,
                                .blocks = {first, kBlocksPerGroup - first},
                                .base_epoch = base_epoch};
      const BlockChanges changes =
          stored.list_changes(make_change_query(request, watermark.index,
                                                stored.get_applied_state(), {}, kBlocksPerGroup)
                                  .value());
      EXPECT_TRUE(changes.data_blocks.empty());
      for (const Interval changed : changes.changed_blocks.get_intervals()) {
        blocks.insert(changed);
      }
      first = changes.end_block;
    }
    return blocks;
  }
};

TEST_F(TrimmedChangeTest, FewBlocksAreListedExactly) {
  const IntervalSet blocks = write_and_trim_after_snapshot(10);
  EXPECT_EQ(list_changed_blocks(1), blocks);
  EXPECT_EQ(list_changed_blocks(0), blocks);  // As in a group that is newer than the base.
}

TEST_F(TrimmedChangeTest, WideTrimOmitsNoBlockAndStaysBetweenThem) {
  const IntervalSet blocks = write_and_trim_after_snapshot(40);
  const IntervalSet listed = list_changed_blocks(1);
  EXPECT_TRUE(listed.contains_all(blocks));
  EXPECT_LT(listed.get_intervals().size(), 40);
  EXPECT_TRUE((IntervalSet{{0, 9 * 40 * kBlocksPerExtent}}.contains_all(listed)));
}

TEST_F(WideTrimTest, ClientCannotSendOne) {
  EXPECT_EQ(
      get_reason(wait_for_reply(send_operation(1, make_next_trim({0, 2 * kBlocksPerExtent})))),
      Reason::kInvalid);
}

class CloneTrimTest : public RedundantTrimTest {
  BaseState get_base_state() const override { return BaseState::kCopying; }
};

TEST_F(CloneTrimTest, UncopiedBlockIsTrimmed) {
  ASSERT_TRUE(commit_operation(1, make_next_trim({0, 10})));
  EXPECT_TRUE(std::get<ReadReply>(read_block(2, 9).value()).uncopied_blocks.empty());
  EXPECT_FALSE(std::get<ReadReply>(read_block(2, 10).value()).uncopied_blocks.empty());
}

}  // namespace
}  // namespace steadydisk
