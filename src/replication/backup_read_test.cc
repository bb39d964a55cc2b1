#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using Kind = ReadRequest::Kind;

// Snapshot 1 has blocks 0 and 1. Snapshots 2 and 3 share a cut, at which block 1 is replaced. The
// volume has since replaced both.
class BackupReadTest : public GroupFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(GroupFixture::SetUp());
    ASSERT_TRUE(commit_operation(1, make_next_write({0, 2}, 1)));
    ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 1, .live_epochs = {{1, 2}}}));
    ASSERT_TRUE(write_block(1, 1, 2));
    ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 3, .live_epochs = {{1, 4}}}));
    ASSERT_TRUE(commit_operation(1, make_next_write({0, 2}, 3)));
    world.run_for(1s);
  }

  uint64_t send_read(Kind kind, SnapshotEpoch epoch, SnapshotEpoch base_epoch = 0,
                     BlockRange blocks = {0, 2}) {
    return send_request(2, ReadRequest{.kind = kind,
                                       .blocks = blocks,
                                       .snapshot_epoch = epoch,
                                       .is_background = true,
                                       .base_epoch = base_epoch});
  }
  IntervalSet list_blocks(Kind kind, SnapshotEpoch epoch, SnapshotEpoch base_epoch = 0) {
    return std::get<ReadReply>(wait_for_reply(send_read(kind, epoch, base_epoch)).value())
        .changes.value()
        .changed_blocks;
  }
  BackgroundScheduler& get_scheduler() { return get_member(2).get_context().scheduler; }

  // Background steps wait until the result is destroyed.
  std::shared_ptr<void> occupy_scheduler() {
    auto permits = std::make_shared<std::vector<std::unique_ptr<BackgroundScheduler::Permit>>>();
    for (const WorkClass work_class : {WorkClass::kSnapshotCopy, WorkClass::kBackupRead}) {
      get_scheduler().submit_step(work_class, 8 << 20, [held = permits.get()](auto granted) {
        held->push_back(std::move(granted));
      });
    }
    world.run_for(10ms);
    return permits;
  }
};

TEST_F(BackupReadTest, SnapshotsThatShareACutHaveNoDifferenceAndNoExclusiveVersion) {
  EXPECT_EQ(list_blocks(Kind::kChanges, 1), (IntervalSet{{0, 2}}));
  EXPECT_EQ(list_blocks(Kind::kChanges, 3, 1), (IntervalSet{{1, 2}}));
  EXPECT_EQ(list_blocks(Kind::kChanges, 3, 2), IntervalSet());
  EXPECT_EQ(list_blocks(Kind::kExclusiveVersions, 1), (IntervalSet{{1, 2}}));
  EXPECT_EQ(list_blocks(Kind::kExclusiveVersions, 2), IntervalSet());
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 3, .live_epochs = {{1, 3}}}));
  world.run_for(1s);
  EXPECT_EQ(list_blocks(Kind::kExclusiveVersions, 2), (IntervalSet{{1, 2}}));
}

TEST_F(BackupReadTest, WaitsForTheSchedulerAndIsNoForegroundLoad) {
  std::shared_ptr<void> permit = occupy_scheduler();
  const uint64_t request_id = send_read(Kind::kData, 1);
  EXPECT_TRUE(has_data(2, 0, 1, /*snapshot_epoch=*/1));
  EXPECT_NE(get_scheduler().get_limit_reason(), LimitReason::kNoForegroundLoad);
  EXPECT_FALSE(wait_for_reply(request_id));
  permit.reset();
  EXPECT_EQ(std::get<ReadReply>(wait_for_reply(request_id).value()).data.size(), 2 * kBlockSize);
  EXPECT_EQ(get_scheduler().get_limit_reason(), LimitReason::kNoForegroundLoad);
}

TEST_F(BackupReadTest, QueuedRequestFailsIfItsSnapshotOrBaseIsDeleted) {
  std::shared_ptr<void> permit = occupy_scheduler();
  const std::array request_ids{send_read(Kind::kData, 1), send_read(Kind::kChanges, 2, 1)};
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 3, .live_epochs = {{2, 4}}}));
  world.run_for(1s);
  permit.reset();
  for (const uint64_t request_id : request_ids) {
    EXPECT_EQ(get_reason(wait_for_reply(request_id)), Reason::kNoSnapshot);
  }
}

TEST_F(BackupReadTest, QueuedReadOfTheVolumeFailsAfterAFence) {
  std::shared_ptr<void> permit = occupy_scheduler();
  const uint64_t request_id = send_request(2, ReadRequest{.kind = Kind::kData,
                                                          .blocks = {0, 2},
                                                          .attachment = kFence.attachment,
                                                          .membership_version = UINT64_MAX,
                                                          .is_background = true});
  ASSERT_FALSE(wait_for_reply(request_id));
  ASSERT_TRUE(commit_operation(1, Fence{.attachment = {.grant = 2}}));
  world.run_for(1s);
  permit.reset();
  EXPECT_EQ(get_reason(wait_for_reply(request_id)), Reason::kFenced);
}

TEST_F(BackupReadTest, MalformedQueriesAreRefused) {
  for (const uint64_t request_id :
       {send_read(Kind::kChanges, 1, 2), send_read(Kind::kExclusiveVersions, 0),
        send_read(Kind::kChanges, 1, 0, {0, 0}),
        send_read(Kind::kChanges, 1, 0, {2, std::numeric_limits<uint32_t>::max()})}) {
    EXPECT_EQ(get_reason(wait_for_reply(request_id)), Reason::kInvalid);
  }
}

}  // namespace
}  // namespace steadydisk
