#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Two blocks of these texts have the same checksum.
constexpr std::string_view kFirstText = "balance=00071828";
constexpr std::string_view kCollidingText = "balance=00089478";

class ChecksumCollisionTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    first_write = make_text_write(kFirstText);
    colliding_write = make_text_write(kCollidingText);
    ASSERT_EQ(first_write.checksums, colliding_write.checksums);
  }

  Mutation make_text_write(std::string_view text) {
    Mutation write = make_next_write({0, 1}, 0);
    for (size_t offset = 0; offset < kBlockSize; offset += text.size()) {
      std::ranges::copy(std::as_bytes(std::span(text)), write.data.data() + offset);
    }
    write.checksums = compute_block_checksums(write.data);
    return write;
  }
  // The next request has the watermark of one that was sent before the takeover.
  void elect_member_2_unnoticed() {
    ASSERT_TRUE(elect_primary(2));
    world.run_for(1s);
    watermark = {};
  }
  std::string read_text(NodeId id) {
    const Buffer data = std::get<ReadReply>(read_block(id, 0).value()).data;
    return {reinterpret_cast<const char*>(data.data()), kFirstText.size()};
  }
  void corrupt_colliding_write() { corrupt_text_write(colliding_write); }
  void corrupt_text_write(const Mutation& write) {
    SimulatedDisk& disk = get_member(2).get_disk();
    for (const auto& [slot, contents] : SimulatedDisk::Image(disk.get_image())) {
      if (std::ranges::equal(contents.get_bytes(), write.data.get_bytes())) {
        disk.corrupt_block(slot * kBlockSize);
      }
    }
  }
  // Afterwards no member remembers the index of the empty mutation.
  void refuse_colliding_write(NodeId primary_id) {
    const Mutation empty_mutation{.sequence = colliding_write.sequence};
    ASSERT_TRUE(commit_operation(primary_id, empty_mutation));
    ASSERT_TRUE(commit_operation(primary_id, Barrier{}) && write_block(primary_id, 5, 3));
  }
  void expect_delayed_copy_refused(LogPosition request_watermark) {
    world.run_for(1s);
    corrupt_text_write(first_write);
    watermark = request_watermark;
    wait_for_reply(send_operation(2, colliding_write));
    world.run_for(1s);
    EXPECT_EQ(read_text(3), kFirstText);
  }
  // Member 2 restarts with `colliding_write` unreadable, and member 1 stays down.
  void suspend_colliding_write() {
    ASSERT_TRUE(commit_operation(1, first_write));
    world.run_for(1s);
    isolated_ids = {3};
    ASSERT_TRUE(commit_operation(1, colliding_write));
    get_member(1).lose_power();
    get_member(2).lose_power();
    corrupt_colliding_write();
    deliver_all_messages();
    get_member(2).restart();
    ASSERT_FALSE(is_suspended_write_restored());
  }
  bool is_suspended_write_restored() {
    world.run_for(10ms);
    return get_member(2).get_stored().get_log_tail().back().is_readable();
  }

  Mutation first_write;
  Mutation colliding_write;
};

TEST_F(ChecksumCollisionTest, DelayedDuplicateDoesNotReplaceANewerWrite) {
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(commit_operation(1, colliding_write));
  elect_member_2_unnoticed();
  ASSERT_TRUE(commit_operation(2, first_write));
  EXPECT_EQ(read_text(2), kCollidingText);
}

// After kNoSpace, the gateway commits the write's sequence number as an empty mutation.
TEST_F(ChecksumCollisionTest, DelayedCopyOfARefusedWriteHasNoEffect) {
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(elect_primary(2));
  const LogPosition request_watermark = watermark;
  ASSERT_TRUE(commit_operation(2, Mutation{.sequence = colliding_write.sequence}));
  world.run_for(1s);
  watermark = request_watermark;
  ASSERT_TRUE(commit_operation(2, colliding_write));
  EXPECT_EQ(read_text(2), kFirstText);
}

TEST_F(ChecksumCollisionTest, DelayedCopyOfARefusedWriteDoesNotReplaceACorruptBlock) {
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(elect_primary(2));
  const LogPosition request_watermark = watermark;
  refuse_colliding_write(2);
  expect_delayed_copy_refused(request_watermark);
}

TEST_F(ChecksumCollisionTest, WriteRefusedInAnEarlierTermDoesNotReplaceACorruptBlock) {
  ASSERT_TRUE(commit_operation(1, first_write));
  const LogPosition request_watermark = watermark;
  refuse_colliding_write(1);
  ASSERT_TRUE(elect_primary(2));
  expect_delayed_copy_refused(request_watermark);
}

TEST_F(ChecksumCollisionTest, DelayedDuplicateDoesNotReplaceANewerWriteThatIsCorrupt) {
  ASSERT_TRUE(commit_operation(1, first_write));
  const LogPosition first_position = watermark;
  ASSERT_TRUE(commit_operation(1, colliding_write));
  elect_member_2_unnoticed();
  corrupt_colliding_write();
  watermark = first_position;  // The highest that any request for the first write can have.
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(2, first_write))), Reason::kCorrupt);
  world.run_for(1s);
  EXPECT_EQ(read_text(2), kCollidingText);
}

TEST_F(ChecksumCollisionTest, WriteDuringTheComparisonIsKeptAndAnsweredAfterTheResend) {
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(commit_operation(1, Mutation{.sequence = colliding_write.sequence++}));
  world.run_for(1s);
  get_member(2).lose_power();  // It forgets the index of each sequence number.
  get_member(2).restart();
  world.run_for(1s);
  elect_member_2_unnoticed();
  get_member(2).get_disk().get_options().extra_read_delay = 100ms;
  const uint64_t resend_id = send_operation(2, first_write);
  const uint64_t write_id = send_operation(2, colliding_write);
  EXPECT_FALSE(wait_for_reply(write_id, 50ms));
  ASSERT_TRUE(wait_for_commit(resend_id) && wait_for_commit(write_id));
  EXPECT_EQ(read_text(2), kCollidingText);
}

TEST_F(ChecksumCollisionTest, SlowerOfTwoComparisonsWaitsForTheRewriteOfTheFasterOne) {
  ASSERT_TRUE(commit_operation(1, first_write));
  ASSERT_TRUE(commit_operation(1, Barrier{}));  // The next mutation ends the remembered run.
  ASSERT_TRUE(commit_operation(1, Mutation{.sequence = colliding_write.sequence}));
  elect_member_2_unnoticed();
  get_member(2).get_disk().get_options().extra_read_delay = 100ms;
  const uint64_t slow_request_id = send_operation(2, first_write);
  world.run_for(1ms);
  get_member(2).get_disk().get_options().extra_read_delay = {};
  drop_messages<AppendRequest>();
  send_operation(2, first_write);
  EXPECT_FALSE(wait_for_reply(slow_request_id, 500ms));
  deliver_all_messages();
  EXPECT_TRUE(wait_for_commit(slow_request_id));
}

TEST_F(ChecksumCollisionTest, ResendThatNoWriteCanHaveReplacedRewritesACorruptBlock) {
  last_sequence = 0;
  const Mutation write = make_next_write({0, 1}, 2);
  isolated_ids = {3};
  ASSERT_TRUE(commit_operation(1, write) && write_block(1, 5, 3));
  world.run_for(1s);
  corrupt_write(2, 2);
  get_member(1).lose_power();
  deliver_all_messages();
  elect_member_2_unnoticed();
  ASSERT_TRUE(commit_operation(2, write));
  EXPECT_TRUE(has_data(2, 0, 2) && has_data(3, 0, 2));
}

TEST_F(ChecksumCollisionTest, UnreadableEntryIsRestoredOnlyFromItsOwnRequest) {
  suspend_colliding_write();
  send_operation(2, first_write);
  EXPECT_FALSE(is_suspended_write_restored());

  Mutation fenced_write = first_write;
  fenced_write.sequence = colliding_write.sequence;
  send_request(2, CommitRequest{.attachment = {1, 0}, .operation = fenced_write});
  EXPECT_FALSE(is_suspended_write_restored());

  send_operation(2, colliding_write);
  EXPECT_TRUE(is_suspended_write_restored());
}

}  // namespace
}  // namespace steadydisk
