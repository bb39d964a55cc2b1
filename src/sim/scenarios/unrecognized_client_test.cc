#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

// A client has lost its connection, and may reconnect at any time. The parameter is its address.
class UnrecognizedClientTest : public ClusterFixture,
                               public testing::WithParamInterface<ClientAddress> {
 protected:
  UnrecognizedClientTest() : ClusterFixture(3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    ASSERT_TRUE(connect_client());
    world.run_for(1s);
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    get_gateway(0).start();
    world.run_for(2s);
  }
  void connect_without_manager_and_kill_gateway(const std::string& export_name) {
    world.run_for(2s);
    cluster.get_managers().front()->crash(CrashKind::kKill);
    ASSERT_TRUE(connect_client(export_name));
    world.run_for(1s);
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
  }
  // The simulated gateway has no client file.
  void start_gateway_without_files() {
    get_gateway(0).get_state_file().set_contents("");
    get_gateway(0).start();
    world.run_for(5s);
  }
  bool connect_client(const std::string& export_name = "v") {
    volume = open_export(export_name);
    return volume->register_client(GetParam()).has_value();
  }
  bool can_client_reach_next_attachment() {
    volume.reset();
    EXPECT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
    return execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }") && connect_client();
  }
};

TEST_P(UnrecognizedClientTest, FormerClientIsRefused) {
  EXPECT_FALSE(can_client_reach_next_attachment());
}

TEST_P(UnrecognizedClientTest, FormerClientIsRefusedAfterAnotherWriterWithItsAddress) {
  ASSERT_TRUE(connect_client());
  ASSERT_TRUE(write_chunk(0, 2));
  volume->record_client_end();
  const bool is_admitted = can_client_reach_next_attachment();
  run_expected_failure([&] { EXPECT_FALSE(is_admitted); });
}

TEST_P(UnrecognizedClientTest, FormerClientIsRefusedAfterTheLossOfARemovedGatewaysFiles) {
  ASSERT_TRUE(execute_request("detach_volumes { names: 'v' force: true }"));
  ASSERT_TRUE(
      execute_request("attach_volumes { names: 'v' gateway: 'gateway0' forget_clients: true }"));
  ASSERT_NO_FATAL_FAILURE(connect_without_manager_and_kill_gateway("v"));
  world.run_for(10s);
  ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway0' remove: true }"));
  // The leader still has the removed gateway's clients in memory.
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  start_gateway_without_files();
  const bool is_admitted =
      execute_request("attach_volumes { names: 'v' gateway: 'gateway0' }") && connect_client();
  run_expected_failure([&] { EXPECT_FALSE(is_admitted); });
}

TEST_P(UnrecognizedClientTest, FormerReaderThatTheCatalogLacksIsRefusedAfterTheLossOfTheFiles) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_NO_FATAL_FAILURE(connect_without_manager_and_kill_gateway("v@s"));
  start_gateway_without_files();
  ASSERT_TRUE(execute_request("delete_snapshots { snapshot: 's' force: true }"));
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  const bool is_admitted = connect_client("v@s");
  run_expected_failure([&] { EXPECT_FALSE(is_admitted); });
}

// The gateway cannot tell this client from a reader beside an idle former client.
TEST_P(UnrecognizedClientTest, ClientThatReconnectsReadsAndEndsNeedsNoConfirmation) {
  ASSERT_TRUE(connect_client());
  ASSERT_TRUE(verify_volume());
  volume->record_client_end();
  const bool is_admitted = can_client_reach_next_attachment();
  run_expected_failure([&] { EXPECT_TRUE(is_admitted); });
}

INSTANTIATE_TEST_SUITE_P(Addresses, UnrecognizedClientTest,
                         testing::Values(ClientAddress{.process_id = 100},
                                         ClientAddress{.host = "192.0.2.1"}),
                         [](const auto& parameter) {
                           return parameter.param.host.empty() ? "Process" : "IpAddress";
                         });

}  // namespace
}  // namespace steadydisk::sim
