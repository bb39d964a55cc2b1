#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

class SnapshotHistoryTest : public GroupFixture {
 protected:
  uint64_t get_device_size(NodeId id) const override { return (id == 3 ? 8 : 128) << 20; }
};

TEST_F(SnapshotHistoryTest, PrimaryWithoutAQuorumStoresARetriedUpdateOnce) {
  isolated_ids = {2, 3};
  const SnapshotUpdate update{.epoch = 3, .live_epochs = {{1, 2}, {3, 4}}};
  uint64_t request_id = 0;
  for (int attempt = 0; attempt < 8; ++attempt) {
    request_id = send_operation(1, update);
    world.run_for(10ms);
  }
  EXPECT_EQ(get_member(1).get_stored().get_log_tail().size(), 1);
  isolated_ids = {};
  EXPECT_TRUE(wait_for_commit(request_id));
}

TEST_F(SnapshotHistoryTest, BackupRefusesAStateAboveItsMetadataCapacity) {
  const BlockStore& store = get_member(3).get_store();
  const uint64_t capacity_bytes = store.get_statistics().metadata_capacity_bytes;
  SnapshotUpdate update;
  while (update.epoch / 2 * sizeof(SnapshotCut) <= capacity_bytes) {
    update.epoch += 2;
    update.live_epochs.insert({update.epoch, update.epoch + 1});
  }
  isolated_ids = {3};
  ASSERT_TRUE(commit_operation(1, update));
  world.run_for(2s);
  isolated_ids = {};
  world.run_for(2s);
  EXPECT_LE(store.get_statistics().metadata_bytes, capacity_bytes);

  ASSERT_TRUE(commit_operation(1, SnapshotUpdate{.epoch = update.epoch}));
  ASSERT_TRUE(write_block(1, 0, 1));
  world.run_for(2s);
  EXPECT_TRUE(has_data(3, 0, 1));
}

}  // namespace
}  // namespace steadydisk
