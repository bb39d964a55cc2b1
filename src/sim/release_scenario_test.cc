#include <gmock/gmock.h>

#include "sim/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kAbortRequest = "migrate_volumes { names: 'v' action: ABORT }";

// Unforced requests that take a volume from a gateway.
class ReleaseScenarioTest : public ClusterFixture {
 protected:
  ReleaseScenarioTest() : ClusterFixture(3) {}

  void start_migration() {
    ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  }
  std::string get_failure(const std::string& request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    return reply ? "" : reply.error().message;
  }
};

TEST_F(ReleaseScenarioTest, AbortSparesASilentDestination) {
  start_migration();
  world.get_network().set_partitioned("gateway1", "manager0", true);
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  EXPECT_THAT(get_failure(kAbortRequest), HasSubstr("--force"));
  EXPECT_TRUE(write_chunk(1, 2));
}

TEST_F(ReleaseScenarioTest, AbortSucceedsAgainOnlyAfterAnAbort) {
  start_migration();
  EXPECT_EQ(get_failure(kAbortRequest), "");
  EXPECT_EQ(get_failure(kAbortRequest), "");

  start_migration();
  volume = open_export("v", 1);
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(1s);
  // The renewal of the resize stays pending until the partition ends.
  world.get_network().set_partitioned("gateway1", "manager0", true);
  (void)execute_request("resize_volume { name: 'v' size_bytes: 8388608 }");
  world.schedule_event(500ms, [this] { world.get_network().heal_partitions(); });
  EXPECT_THAT(get_failure(kAbortRequest), HasSubstr("is not migrating"));
}

TEST_F(ReleaseScenarioTest, DetachSparesTheReaderOfASnapshot) {
  volume.reset();
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  world.run_for(100ms);
  std::unique_ptr<Volume> reader = open_export("v@s");
  EXPECT_THAT(get_failure("detach_volumes { names: 'v' }"), HasSubstr("is in use"));

  // A snapshot that is attached by itself outlives the attachment of its volume.
  ASSERT_TRUE(execute_request("attach_volumes { names: 'v@s' gateway: 'gateway0' }"));
  EXPECT_EQ(get_failure("detach_volumes { names: 'v' }"), "");
  EXPECT_THAT(get_failure("detach_volumes { names: 'v@s' }"), HasSubstr("is in use"));
  start_reads(*reader, acknowledged_seeds);
  EXPECT_TRUE(wait_for_requests());

  reader.reset();
  world.run_for(10ms);
  EXPECT_EQ(get_failure("detach_volumes { names: 'v@s' }"), "");
}

}  // namespace
}  // namespace steadydisk::sim
