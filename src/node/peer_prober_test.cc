#include "node/peer_prober.h"

#include <gtest/gtest.h>

#include "node/node_transport.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using PeerProberTest = StoreFixture;

TEST_F(PeerProberTest, SendsFewerProbesOnlyWhileItLacksCpuTime) {
  NodeIdentity identity{.cluster_id = 1, .node_id = 6};
  proto::HealthNotice notice;
  for (NodeId node_id = 1; node_id <= 5; ++node_id) {
    identity.set_peer_address({.node_id = node_id, .address = "peers:1"});
    notice.add_probe_target_ids(node_id);
  }
  SimulatedProcess server_process(world, "peers");
  SimulatedProcess client_process(world, "prober");
  int echo_count = 0;
  NodeTransport server(server_process.get_runtime(), identity, *store, TicketKeys(),
                       [&](ChannelId channel, Message&& message) {
                         const bool is_echo = std::holds_alternative<Echo>(message);
                         echo_count += is_echo ? 1 : 0;
                         server.send_reply(channel, is_echo ? message : Message(Pong{}));
                       });
  ASSERT_TRUE(server.start_listening("peers:1"));
  PeerProber prober(client_process.get_runtime(), identity);
  const auto measure_echo_rate = [&](Duration max_wake_delay) {
    constexpr int kSecondCount = 60;
    client_process.set_max_wake_delay(max_wake_delay);
    echo_count = 0;
    for (int second = 0; second < kSecondCount; ++second) {
      prober.apply_notice(notice);
      world.run_for(1s);
    }
    return static_cast<double>(echo_count) / kSecondCount;
  };
  EXPECT_NEAR(measure_echo_rate(0ms), 5, 0.5);
  EXPECT_LT(measure_echo_rate(50ms), 2);
  EXPECT_GT(measure_echo_rate(0ms), 4);
}

}  // namespace
}  // namespace steadydisk
