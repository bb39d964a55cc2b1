#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kAbortRequest = "migrate_volumes { names: 'v' action: ABORT }";
constexpr const char* kLimitRequest = "limit_volumes { names: 'v' iops: 100000 }";

// Unforced requests that take a volume from a gateway.
class ReleaseScenarioTest : public ClusterFixture {
 protected:
  ReleaseScenarioTest() : ClusterFixture(3) {}

  void start_migration() {
    ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
  }
  // The gateway grants the release, and receives another assignment before its answer arrives.
  void send_with_delayed_release(const std::string& text, const std::string& gateway_name) {
    world.run_for(1s);
    world.get_network().set_link_blocked(gateway_name, "manager0", true);
    for (const std::string& request_text : {text, std::string(kLimitRequest)}) {
      proto::AdminRequest request;
      ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(request_text, &request));
      cluster.send_admin_request(request,
                                 [this, is_first = request_text == text](const auto& reply) {
                                   if (is_first) {
                                     has_succeeded = reply.has_value();
                                   }
                                 });
      world.run_for(50ms);
    }
  }
  void deliver_release() {
    world.get_network().heal_partitions();
    ASSERT_TRUE(world.run_until([&] { return has_succeeded.has_value(); }, 60s));
  }
  std::string get_failure(const std::string& request) {
    const Result<proto::AdminReply> reply = execute_request(request);
    return reply ? "" : reply.error().message;
  }

  std::optional<bool> has_succeeded;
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

TEST_F(ReleaseScenarioTest, ReleasedStandbyAcknowledgesNoWriteAfterAnotherAssignment) {
  start_migration();
  volume = open_export("v", 1);
  send_with_delayed_release(kAbortRequest, "gateway1");
  start_write(0, 2);
  world.run_for(50ms);
  deliver_release();
  EXPECT_EQ(has_succeeded, true);
  EXPECT_FALSE(wait_for_requests());
}

TEST_F(ReleaseScenarioTest, ReleasedVolumeAdmitsNoClientAfterAnotherAssignment) {
  volume.reset();
  send_with_delayed_release("detach_volumes { names: 'v' }", "gateway0");
  EXPECT_FALSE(get_gateway(0).get_gateway()->open_volume("v"));
  deliver_release();
  EXPECT_EQ(has_succeeded, true);
}

TEST_F(ReleaseScenarioTest, FailedAbortUndoesTheRelease) {
  start_migration();
  volume = open_export("v", 1);
  send_with_delayed_release(kAbortRequest, "gateway1");
  world.run_for(30s);
  deliver_release();
  EXPECT_EQ(has_succeeded, false);
  EXPECT_TRUE(write_chunk(0, 2));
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
