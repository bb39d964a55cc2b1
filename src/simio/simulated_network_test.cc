#include "simio/simulated_network.h"

#include <gtest/gtest.h>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

struct Endpoint {
  void start(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->start({.on_data =
                           [this](std::span<const std::byte> bytes) {
                             received.append(reinterpret_cast<const char*>(bytes.data()),
                                             bytes.size());
                           },
                       .on_close = [this](const Error&) { ++close_count; },
                       .on_drain = [this] { ++drain_count; }});
  }
  void send(std::string_view text) const { connection->send(std::as_bytes(std::span(text))); }

  std::unique_ptr<Connection> connection;
  std::string received;
  int close_count = 0;
  int drain_count = 0;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = *server_process.listen(
        "server:0", [this](std::unique_ptr<Connection> peer) { server.start(std::move(peer)); });
    client.start(client_process.connect(listener->get_address()));
    ASSERT_TRUE(world.run_until([&] { return server.connection != nullptr; }));
  }

  SimulatedWorld world;
  SimulatedNetwork& network = world.get_network();
  SimulatedProcess client_process{world, "client"};
  SimulatedProcess server_process{world, "server"};
  std::unique_ptr<Listener> listener;
  Endpoint client;
  Endpoint server;
};

TEST_F(SimulatedNetworkTest, KeepsOrderUnderSplittingAndLatencySpikes) {
  network.get_options() = {{10us, 100us, 0.2, 5ms}, 0.9, 64};
  std::string expected;
  for (int index = 0; index < 500; ++index) {
    client.send(std::to_string(index));
    expected += std::to_string(index);
    world.run_for(20us);
  }
  world.run_for(1s);
  EXPECT_EQ(server.received, expected);
}

TEST_F(SimulatedNetworkTest, PausedReceiverAppliesFlowControl) {
  network.get_options().window_bytes = 100;
  server.connection->set_receiving_paused(true);
  client.send(std::string(300, 'x'));
  world.run_for(1s);
  EXPECT_EQ(client.connection->get_queued_bytes(), 200);
  EXPECT_EQ(server.received, "");
  server.connection->set_receiving_paused(false);
  world.run_for(1s);
  EXPECT_EQ(server.received.size(), 300);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysOneDirection) {
  network.set_link_blocked("client", "server", true);
  client.send("request");
  server.send("notice");
  world.run_for(1s);
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "notice");
  network.heal_partitions();
  world.run_for(1s);
  EXPECT_EQ(server.received, "request");
}

TEST_F(SimulatedNetworkTest, KillClosesAndRefusesConnections) {
  server_process.crash();
  Endpoint late_client;
  late_client.start(client_process.connect(listener->get_address()));
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 1);
  EXPECT_EQ(late_client.close_count, 1);
  EXPECT_EQ(server.close_count, 0);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilThePeerSendsAfterTheRestart) {
  server_process.crash(SimulatedProcess::CrashKind::kPowerLoss);
  client.send("request");
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 0);
  server_process.restart();
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 1);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  network.reset_connections("server");
  world.run_for(1s);
  EXPECT_EQ(client.close_count, 1);
  EXPECT_EQ(server.close_count, 1);
}

}  // namespace
}  // namespace steadydisk
