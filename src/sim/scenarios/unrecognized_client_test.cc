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
  bool connect_client() {
    volume = open_export("v");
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

INSTANTIATE_TEST_SUITE_P(Addresses, UnrecognizedClientTest,
                         testing::Values(ClientAddress{.process_id = 100},
                                         ClientAddress{.host = "192.0.2.1"}),
                         [](const auto& parameter) {
                           return parameter.param.host.empty() ? "Process" : "IpAddress";
                         });

}  // namespace
}  // namespace steadydisk::sim
