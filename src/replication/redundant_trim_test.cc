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
