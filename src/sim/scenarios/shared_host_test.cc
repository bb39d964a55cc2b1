#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// Two of the three voters share a host, as release 0.2.0 could place them.
class UnfinalizedSharedHostTest : public ClusterFixture {
 protected:
  UnfinalizedSharedHostTest() : ClusterFixture(3) {}

  void SetUp() override {
    create_old_catalog(kRelease02Version);
    ASSERT_TRUE(execute_request("create_volumes { names: 'v' size_bytes: 4194304 }"));
  }

  void move_node_1_to_host_of_node_0() {
    const std::array<Host*, 2> hosts{cluster.get_managers()[0].get(), cluster.get_nodes()[1].get()};
    for (Host* host : hosts) {
      host->crash(CrashKind::kKill);
    }
    SimulatedEtcd::Items items = cluster.get_etcd().get_items();
    for (NodeId id = 1; id <= kReplicaCount; ++id) {
      proto::NodeRecord record;
      record.set_id(id);
      std::string& value = items.at(make_key(record)).value;
      ASSERT_TRUE(record.ParseFromString(value));
      if (record.name() == "node1") {
        record.set_host("node0");
      }
      value = record.SerializeAsString();
    }
    cluster.get_etcd().set_items(std::move(items));
    add_feature(Feature::kSharedHosts);
    for (Host* host : hosts) {
      host->start();
    }
    world.run_for(10s);
  }
};

TEST_F(UnfinalizedSharedHostTest, GroupPreventsTheRiseThatWouldServeIt) {
  ASSERT_NO_FATAL_FAILURE(move_node_1_to_host_of_node_0());
  ASSERT_THAT(get_status().causes(),
              testing::Contains(testing::HasSubstr("two copies on one host")));
  const Result<proto::AdminReply> refusal = execute_request("finalize_upgrade {}");
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("copies on three hosts: v"));
}

}  // namespace
}  // namespace steadydisk::sim
