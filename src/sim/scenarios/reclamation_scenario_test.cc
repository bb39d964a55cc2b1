#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class ReclamationTest : public ClusterFixture {
 protected:
  ReclamationTest() : ClusterFixture(3) {}
};

TEST_F(ReclamationTest, BacklogIsCountedUntilTheSpaceHasReturned) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(write_all_chunks(2));
  world.run_for(1s);
  EXPECT_EQ(get_status().used_bytes(), 6 * kExtentSize);
  EXPECT_EQ(get_status().reclaim_backlog_bytes(), 0);

  const BlockStore& store = *cluster.get_nodes().front()->get_store();
  proto::AdminRequest request;
  request.mutable_delete_snapshots()->set_snapshot("s");
  cluster.send_admin_request(request, [](const auto& reply) { EXPECT_TRUE(reply); });
  ASSERT_TRUE(world.run_until([&] { return store.get_statistics().reclaim_backlog_bytes > 0; }));
  EXPECT_LE(store.get_statistics().reclaim_backlog_bytes, kExtentSize);

  world.run_for(2s);
  EXPECT_EQ(get_status().used_bytes(), 3 * kExtentSize);
  EXPECT_EQ(get_status().reclaim_backlog_bytes(), 0);
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
