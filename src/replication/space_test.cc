#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 2 has only its reserve free, and the primary has not been told.
class SpaceTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    BlockStore& store = get_member(2).get_store();
    StoredReplica& filler = *store.create_replica(2, 100, {}).value();
    for (BlockNumber index = 0; store.get_space_level() < SpaceLevel::kCritical; ++index) {
      ASSERT_TRUE(filler.append_entry(
          {{1, index + 1}, make_write({index * kMaxTransferBlocks, kMaxTransferBlocks}, 0)}));
      world.run_for(10ms);
      filler.apply_next_entry();
    }
  }

  Mutation make_large_write() {
    const auto first_block = static_cast<BlockNumber>(last_sequence * kMaxTransferBlocks);
    return make_next_write({first_block, kMaxTransferBlocks}, last_sequence);
  }
  uint64_t get_used_bytes(NodeId id) {
    return get_member(id).get_store().get_statistics().used_bytes;
  }
};

TEST_F(SpaceTest, BackupKeepsItsReserveWhileOthersCommit) {
  const uint64_t used_bytes = get_used_bytes(2);
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(commit_operation(1, make_large_write()));
    world.run_for(50ms);
  }
  EXPECT_EQ(get_used_bytes(2), used_bytes);
}

TEST_F(SpaceTest, WritesThatWaitForAFullBackupFitItsReserve) {
  const uint64_t used_bytes = get_used_bytes(2);
  isolated_ids = {3};
  for (int count = 0; count < 50; ++count) {
    send_operation(1, make_large_write());
    world.run_for(100us);
  }
  EXPECT_TRUE(commit_operation(1, SnapshotUpdate{}));
  EXPECT_GT(get_used_bytes(2), used_bytes);
}

TEST_F(SpaceTest, TrimsAreRefusedOnlyWhenABackupIsExhaustedAndASnapshotHoldsTheData) {
  ASSERT_TRUE(commit_operation(1, make_next_write({0, 2}, 1)));
  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{1, {{1, 2}}}));
  Mutation trim = make_trim({0, 1});
  trim.sequence = ++last_sequence;
  get_member(1).set_peer_space_level(SpaceLevel::kCritical);
  EXPECT_TRUE(commit_operation(1, trim));

  trim.blocks = {1, 1};
  trim.sequence = ++last_sequence;
  get_member(1).set_peer_space_level(SpaceLevel::kExhausted);
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(1, trim))), Reason::kNoSpace);
  EXPECT_TRUE(commit_operation(1, Mutation{.sequence = last_sequence}));
  EXPECT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = 1}));
  world.run_for(10ms);
  trim.sequence = ++last_sequence;
  EXPECT_TRUE(commit_operation(1, trim));
}

using SpaceCreditTest = GroupFixture;

// The node's other groups share the credit, and may have member 4's node as their only backup.
TEST_F(SpaceCreditTest, StalledJointConfigurationChargesOnlyVotersThatLackItsWrites) {
  isolated_ids = {2, 3};
  send_operation(1, make_membership_replacing_member_3());
  world.run_for(1s);
  for (int count = 0; count < 50; ++count) {
    send_operation(1, make_next_write({0, kMaxTransferBlocks}, 1));
    world.run_for(10ms);
  }
  auto& charges = get_member(1).get_context().uncommitted_bytes_by_peer;
  EXPECT_EQ(charges[4], 0);
  EXPECT_GT(charges[2], 0);
  EXPECT_LT(get_member(4).get_stored().get_log_tail().size(), 25);

  deliver_all_messages();
  world.run_for(2s);
  for (const NodeId id : {2, 3, 4}) {
    EXPECT_EQ(charges[id], 0) << "id=" << id;
  }
}

class ExhaustedBackupTest : public GroupFixture {
  uint64_t get_device_size(NodeId) const override { return 8 << 20; }
};

TEST_F(ExhaustedBackupTest, StoresATrimThatFreesItsSpace) {
  ASSERT_TRUE(commit_operation(1, make_next_write({0, 2}, 1)));
  BlockStore& store = get_member(2).get_store();
  StoredReplica& filler = *store.create_replica(2, 100, {}).value();
  for (BlockNumber index = 0; store.get_space_level() < SpaceLevel::kExhausted; ++index) {
    ASSERT_TRUE(filler.append_entry({{1, index + 1}, make_trim({2 * index, 1})}));
    world.run_for(10ms);
    filler.apply_next_entry();
  }
  get_member(1).set_peer_space_level(SpaceLevel::kExhausted);
  Mutation trim = make_trim({0, 2});
  trim.sequence = ++last_sequence;
  EXPECT_TRUE(commit_operation(1, trim));
  world.run_for(3s);
  EXPECT_EQ(store.get_statistics().used_bytes, 0);
}

}  // namespace
}  // namespace steadydisk
