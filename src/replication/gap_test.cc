#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

class GapTest : public GroupFixture {
 protected:
  static SnapshotUpdate make_first_snapshot() { return {.epoch = 1, .live_epochs = {{1, 2}}}; }

  // Makes member `id` skip a write of primary 1, and blocks every fill.
  void skip_write(NodeId id, BlockNumber block, uint64_t seed) {
    drop_messages<FetchRequest>();
    isolated_ids = {id};
    ASSERT_TRUE(write_block(1, block, seed));
    isolated_ids.clear();
    world.run_for(1s);
    ASSERT_TRUE(get_gaps(id).contains(watermark.index));
  }
};

TEST_F(GapTest, SnapshotIsServedOnlyOnceItIsAppliedAndFilled) {
  drop_messages<FetchRequest>();
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 1));
  ASSERT_TRUE(commit_operation(1, make_first_snapshot()));
  EXPECT_EQ(get_reason(read_block(3, 0, 1)), Reason::kBehind);

  isolated_ids.clear();
  world.run_for(1s);
  ASSERT_TRUE(write_block(1, 0, 2));
  EXPECT_TRUE(has_data(3, 0, 2));
  EXPECT_EQ(get_reason(read_block(3, 0, 1)), Reason::kIncomplete);

  deliver_all_messages();
  ASSERT_TRUE(wait_until_complete(3));
  EXPECT_TRUE(has_data(3, 0, 1, /*snapshot_epoch=*/1));
  EXPECT_TRUE(has_data(3, 0, 2));
}

TEST_F(GapTest, RunningFillIsCriticalWhileItsSourceIsTheOnlyCopy) {
  ASSERT_TRUE(write_block(1, 0, 1));
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 2));
  NodeId source_id = 0;
  bool is_critical = false;
  is_dropped = [&](NodeId, NodeId destination, const Message& message) {
    const auto* fetch = std::get_if<FetchRequest>(&message);
    if (fetch != nullptr) {
      source_id = destination;
      is_critical = fetch->is_critical;
    }
    return std::holds_alternative<FetchReply>(message);
  };
  isolated_ids.clear();
  ASSERT_TRUE(world.run_until([&] { return source_id != 0; }));
  EXPECT_FALSE(is_critical);

  // The first fetch times out only after 3 s, so no new choice of a source explains the changes.
  const FillQueue& queue = get_member(3).get_context().fill_queue;
  isolated_ids = {3 - source_id};
  world.run_for(1200ms);
  EXPECT_EQ(queue.count_active_fills(/*is_critical=*/true), 1);
  isolated_ids.clear();
  world.run_for(1200ms);
  EXPECT_EQ(queue.count_active_fills(/*is_critical=*/true), 0);
  EXPECT_EQ(queue.count_active_fills(/*is_critical=*/false), 1);
}

TEST_F(GapTest, UnknownBlockIsNeitherAHoleNorAnOldVersion) {
  ASSERT_TRUE(write_block(1, 0, 1));
  world.run_for(100ms);
  skip_write(3, 0, 2);
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kIncomplete);
  EXPECT_EQ(get_reason(read_block(3, 5)), Reason::kIncomplete);
  const ReadRequest allocation_query{.kind = ReadRequest::Kind::kAllocation,
                                     .blocks = {5, 1},
                                     .attachment = kFence.attachment,
                                     .membership_version = get_status(3).membership_version};
  EXPECT_EQ(get_reason(wait_for_reply(send_request(3, allocation_query))), Reason::kIncomplete);
}

TEST_F(GapTest, ReplacementDurablyInstallsTheGroupStateAndItsGap) {
  ASSERT_TRUE(write_block(1, 0, 1));
  ASSERT_TRUE(commit_operation(1, make_first_snapshot()));
  drop_messages<FetchRequest>();
  isolated_ids = {2};
  ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
  isolated_ids = {2, 4};
  get_member(4).lose_power();
  get_member(4).restart();

  const GroupState& state = get_member(4).get_stored().get_applied_state();
  EXPECT_EQ(state.head.fence.attachment, kFence.attachment);
  EXPECT_EQ(state.head.last_sequence, 1);
  EXPECT_EQ(state.head.snapshot_epoch, 1);
  EXPECT_GE(state.head.membership.generation, 1);
  EXPECT_EQ(state.snapshots, get_member(1).get_stored().get_applied_state().snapshots);
  EXPECT_TRUE(get_gaps(4).contains(state.find_snapshot(1).value() - 1));
}

TEST_F(GapTest, GapClosesOnlyAfterApplyingAsFarAsTheSource) {
  skip_write(3, 0, 1);
  // The sources replace the skipped version with an entry that member 3 does not receive.
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return destination == 3 && (std::holds_alternative<AppendRequest>(message) ||
                                std::holds_alternative<InstallRequest>(message));
  };
  const LogPosition skipped_position = watermark;
  ASSERT_TRUE(write_block(1, 0, 2));
  world.run_for(10s);
  ASSERT_EQ(get_member(3).get_stored().get_metadata().fill.cursor.block, kBlocksPerGroup);
  watermark = skipped_position;
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kIncomplete);

  deliver_all_messages();
  ASSERT_TRUE(wait_until_complete(3));
  EXPECT_TRUE(has_data(3, 0, 2));
}

TEST_F(GapTest, SourceRefusesIndexesThatItHasSkippedOrNotApplied) {
  skip_write(3, 0, 1);
  std::optional<FetchReply> reply;
  is_dropped = [&](NodeId source, NodeId, const Message& message) {
    if (source == 3 && std::holds_alternative<FetchReply>(message)) {
      reply = std::get<FetchReply>(message);
    }
    return true;
  };
  for (const LogIndex index : {watermark.index - 1, watermark.index, watermark.index + 1}) {
    reply.reset();
    get_member(3).deliver_message(2, FetchRequest{.header = {TestMember::kGroupId, 3, {2, 2}},
                                                  .query = {.indexes = {{index, index + 1}}}});
    ASSERT_TRUE(world.run_until([&] { return reply.has_value(); }));
    EXPECT_EQ(reply->status == FetchReply::Status::kFound, index < watermark.index)
        << "index=" << index;
  }
}

TEST_F(GapTest, FillResumesAfterAPowerLossOfTheTarget) {
  constexpr BlockNumber kWrittenBlockCount = 4 * kBlocksPerExtent;
  isolated_ids = {3};
  for (BlockNumber block = 0; block < kWrittenBlockCount; block += kMaxTransferBlocks) {
    ASSERT_TRUE(commit_operation(1, make_next_write({block, kMaxTransferBlocks}, 1)));
  }
  isolated_ids.clear();
  std::optional<BlockNumber> start_block;
  is_dropped = [&](NodeId, NodeId, const Message& message) {
    if (const auto* fetch = std::get_if<FetchRequest>(&message)) {
      start_block = fetch->query.start.block;
    }
    return false;
  };
  ASSERT_TRUE(world.run_until([&] { return start_block > kWrittenBlockCount * 3 / 4; }));
  get_member(3).lose_power();
  start_block.reset();
  get_member(3).restart();
  ASSERT_TRUE(world.run_until([&] { return start_block.has_value(); }));
  EXPECT_GT(start_block, 0);

  ASSERT_TRUE(wait_until_complete(3));
  world.run_for(1s);
  for (BlockNumber block = 0; block < kWrittenBlockCount; ++block) {
    ASSERT_TRUE(has_data(3, block, 1)) << "block=" << block;
  }
}

TEST_F(GapTest, ComplementaryGapsFillEachOtherWithoutAPrimary) {
  skip_write(2, 0, 1);
  skip_write(3, 1, 2);
  ASSERT_FALSE(get_status(2).is_complete || get_status(3).is_complete);
  get_member(1).lose_power();
  deliver_all_messages();
  for (const NodeId id : {2, 3}) {
    ASSERT_TRUE(wait_until_complete(id));
    EXPECT_TRUE(has_data(id, 0, 1));
    EXPECT_TRUE(has_data(id, 1, 2));
  }
}

TEST_F(GapTest, IncompleteMemberLeadsButServesOnlyBlocksAboveItsGap) {
  skip_write(3, 0, 1);
  get_member(1).lose_power();
  ASSERT_TRUE(elect_primary(3));
  ASSERT_TRUE(write_block(3, 1, 2));
  EXPECT_TRUE(has_data(3, 1, 2));
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kIncomplete);

  deliver_all_messages();
  ASSERT_TRUE(wait_until_complete(3));
  EXPECT_TRUE(has_data(3, 0, 1));
}

TEST_F(GapTest, RetiredMemberSuppliesTheOnlyRemainingCopy) {
  skip_write(2, 0, 1);
  ASSERT_TRUE(commit_operation(1, make_membership_replacing_member_3()));
  world.run_for(1s);
  get_member(1).lose_power();
  deliver_all_messages();
  for (const NodeId id : {2, 4}) {
    ASSERT_TRUE(wait_until_complete(id));
    EXPECT_TRUE(has_data(id, 0, 1));
  }
}

}  // namespace
}  // namespace steadydisk
