#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using Kind = ReadRequest::Kind;

// No member has copied the origin. Block 0 is written before snapshot 1, and block 1 before 2.
class CloneChangeTest : public GroupFixture {
 protected:
  BaseState get_base_state() const override { return BaseState::kCopying; }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(GroupFixture::SetUp());
    for (const SnapshotEpoch epoch : {1, 2}) {
      ASSERT_TRUE(write_block(1, epoch - 1, epoch));
      ASSERT_TRUE(
          commit_operation(1, SnapshotUpdate{.epoch = epoch, .live_epochs = {{1, epoch + 1}}}));
    }
    world.run_for(1s);
  }

  Reply query_changes(Kind kind, SnapshotEpoch epoch, SnapshotEpoch base_epoch) {
    return wait_for_reply(
        send_request(2, ReadRequest{.kind = kind,
                                    .blocks = {0, 8},
                                    .snapshot_epoch = epoch,
                                    .attachment = kFence.attachment,
                                    .membership_version = get_status(2).membership_version,
                                    .is_background = true,
                                    .base_epoch = base_epoch}));
  }
};

TEST_F(CloneChangeTest, QueryWithoutABaseIsRefusedForUncopiedBlocks) {
  EXPECT_EQ(get_reason(query_changes(Kind::kChanges, 0, 0)), Reason::kIncomplete);
  EXPECT_EQ(get_reason(query_changes(Kind::kChanges, 1, 0)), Reason::kIncomplete);
  EXPECT_EQ(get_reason(query_changes(Kind::kExclusiveVersions, 1, 0)), Reason::kIncomplete);
}

TEST_F(CloneChangeTest, QueryWithABaseNeedsNoCopy) {
  const ReadReply reply = std::get<ReadReply>(query_changes(Kind::kChanges, 2, 1).value());
  EXPECT_EQ(reply.changes.value().changed_blocks, (IntervalSet{{1, 2}}));
}

}  // namespace
}  // namespace steadydisk
