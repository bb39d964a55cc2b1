#include "io/profiled_network.h"

#include <gtest/gtest.h>

#include "simio/simulated_network.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// The parameter tells whether the profiled host is the sender or the receiver.
class ProfiledNetworkTest : public testing::TestWithParam<bool> {
 protected:
  ProfiledNetworkTest() {
    world.get_network().get_options().split_probability = 0;
    Network& sender = GetParam() ? static_cast<Network&>(network) : other_process;
    Network& receiver = GetParam() ? static_cast<Network&>(other_process) : network;
    listener = *receiver.listen("receiver:1", [this](std::unique_ptr<Connection> connection) {
      accepted = std::move(connection);
      accepted->start({.on_data =
                           [this](std::span<const std::byte> bytes) {
                             received.insert(received.end(), bytes.begin(), bytes.end());
                           },
                       .on_close = [](const Error&) {}});
    });
    dialed = sender.connect("receiver:1");
    dialed->start({.on_data = [](std::span<const std::byte>) {}, .on_close = [](const Error&) {}});
    world.run_for(1ms);
  }

  void send_bytes(size_t size) {
    for (size_t index = 0; index < size; ++index) {
      sent.push_back(static_cast<std::byte>(world.get_random("test").draw_bits()));
    }
    dialed->send(std::span(sent).last(size));
  }
  // Returns the time until everything has arrived, which is at most 1 s.
  Duration transfer_bytes(size_t size) {
    const Duration start_time = world.get_elapsed_time();
    send_bytes(size);
    const bool has_arrived = world.run_until([&] { return received.size() == sent.size(); }, 1s);
    return has_arrived ? world.get_elapsed_time() - start_time : 1s;
  }
  void TearDown() override { EXPECT_TRUE(received == sent); }

  SimulatedWorld world;
  SimulatedProcess process{world, "profiled"};
  SimulatedProcess other_process{world, "other"};
  ProfiledNetwork network{process, world.get_random("test"), process};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> accepted;
  std::unique_ptr<Connection> dialed;
  std::vector<std::byte> sent;
  std::vector<std::byte> received;
};

TEST_P(ProfiledNetworkTest, DelaysOnlyOutboundBytesAndKeepsTheirOrder) {
  network.set_profile({.delay = 10ms});
  EXPECT_EQ(transfer_bytes(100) / 1ms, GetParam() ? 10 : 0);
  send_bytes(100);
  world.run_for(1ms);
  network.set_profile({});
  EXPECT_LT(transfer_bytes(100), 10ms);
  EXPECT_LT(transfer_bytes(100), 1ms);
}

TEST_P(ProfiledNetworkTest, LimitsTheRateAndPushesBack) {
  network.set_profile({.bits_per_second = 100'000'000});
  send_bytes(1'250'000);
  world.run_for(20ms);
  EXPECT_GT(dialed->get_queued_bytes(), 400'000);
  EXPECT_EQ(transfer_bytes(0) / 1ms, 80);
}

TEST_P(ProfiledNetworkTest, LargePacketBlocksTheStreamUntilTheProfileChanges) {
  network.set_profile({.max_packet_bytes = 1500});
  EXPECT_LT(transfer_bytes(1448), 1ms);
  EXPECT_EQ(transfer_bytes(1449), 1s);
  EXPECT_EQ(transfer_bytes(1), 1s);
  network.set_profile({});
  EXPECT_LT(transfer_bytes(1), 201ms);
}

TEST_P(ProfiledNetworkTest, OnlyALossAmongTheLastThreePacketsWaitsForTheTimeout) {
  network.set_profile({.loss_probability = 0.02});
  int timeout_count = 0;
  for (int count = 0; count < 1000; ++count) {
    const Duration duration = transfer_bytes(8192);
    EXPECT_TRUE(duration < 1ms || duration / 1ms == 200) << duration.count();
    timeout_count += duration < 1ms ? 0 : 1;
  }
  EXPECT_NEAR(timeout_count, 59, 25);
}

INSTANTIATE_TEST_SUITE_P(Directions, ProfiledNetworkTest, testing::Bool());

}  // namespace
}  // namespace steadydisk
