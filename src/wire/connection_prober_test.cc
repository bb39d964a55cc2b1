#include "wire/connection_prober.h"

#include <gtest/gtest.h>

#include <list>

#include "simio/simulated_network.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

constexpr Duration kInterval = 1ms;

class ConnectionProberTest : public testing::Test {
 protected:
  ConnectionProberTest() {
    listener_ = *server.listen("server:1", [this](std::unique_ptr<Connection> connection) {
      auto& channel = channels_.emplace_back();
      const auto answer_ping = [this, &channel](Message&& message) {
        if (const auto* ping = std::get_if<Ping>(&message)) {
          ++ping_count;
          if (&channel != muted_channel_) {
            channel->send(Pong{ping->token});
          }
        }
      };
      channel = std::make_unique<Channel>(std::move(connection),
                                          Channel::Handlers{answer_ping, [](const Error&) {}});
    });
    dialer.set_address("server:1");
    measure_request();
  }

  // Returns the time until the reply.
  Duration measure_request(Duration timeout = 10s) {
    const Duration start_time = world.get_elapsed_time();
    has_reply_ = false;
    send_request();
    world.run_until([&] { return has_reply_; }, timeout);
    return world.get_elapsed_time() - start_time;
  }
  void pause_server(Duration duration) {
    server.set_paused(true);
    world.schedule_event(duration, [this] { server.set_paused(false); });
    measure_request();
    world.run_for(1s);
  }
  void mute_first_connection() { muted_channel_ = &channels_.front(); }

  SimulatedWorld world;
  SimulatedNetwork& network = world.get_network();
  SimulatedProcess server{world, "server"};
  SimulatedProcess client{world, "client"};
  size_t ping_count = 0;
  size_t switch_count = 0;
  Dialer dialer{client.get_runtime(),
                Hello{1},
                {[this](Message&& message) { handle_message(message); }, [](const Error&) {}}};

 private:
  void send_request() {
    dialer.send(Ping{.token = 1});
    prober_.start_probing(kInterval);
  }
  void handle_message(const Message& message) {
    prober_.stop_probing();
    if (!ConnectionProber::is_probe_reply(message)) {
      has_reply_ = true;
      prober_.record_progress();
    }
  }
  void handle_switch() {
    ++switch_count;
    send_request();
  }

  HandshakeBudget budget_;
  ConnectionProber prober_{
      client, dialer, budget_, {[](Message&&) {}, [] {}, [this] { handle_switch(); }}};
  bool has_reply_ = false;
  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Channel>> channels_;
  const std::unique_ptr<Channel>* muted_channel_ = nullptr;
};

TEST_F(ConnectionProberTest, BlackHoledConnectionIsReplaced) {
  for (size_t count = 1; count <= 3; ++count) {
    network.black_hole_connections("client", "server");
    EXPECT_LT(measure_request(), 10ms);
    EXPECT_EQ(switch_count, count);
    EXPECT_LT(measure_request(), 500us);
    world.run_for(1s);
  }
}

TEST_F(ConnectionProberTest, PausesCostOneHandshakeAndNoSwitch) {
  for (int count = 0; count < 20; ++count) {
    pause_server(50ms);
  }
  EXPECT_EQ(network.get_connect_count(), 2);
  EXPECT_EQ(switch_count, 0);
}

TEST_F(ConnectionProberTest, OpenStandbyTakesOverWithoutAHandshake) {
  pause_server(20ms);
  mute_first_connection();
  EXPECT_LT(measure_request(), 5 * kInterval / 2);
  EXPECT_EQ(switch_count, 1);
  EXPECT_EQ(network.get_connect_count(), 2);
}

TEST_F(ConnectionProberTest, BlackHoledStandbyIsReplacedToo) {
  pause_server(20ms);
  network.black_hole_connections("client", "server");
  EXPECT_LT(measure_request(), 100ms);
}

TEST_F(ConnectionProberTest, IdleStandbyIsClosed) {
  pause_server(20ms);
  world.run_for(11min);
  pause_server(20ms);
  EXPECT_EQ(network.get_connect_count(), 3);
}

TEST_F(ConnectionProberTest, DeadPeerCostsFewHandshakesAndThenNoEvent) {
  server.set_paused(true);
  measure_request();
  EXPECT_LE(network.get_connect_count(), 6);
  const uint64_t event_count = world.get_event_count();
  world.run_for(60s);
  EXPECT_EQ(world.get_event_count(), event_count);
}

TEST(HandshakeBudgetTest, RepeatedAttemptsLeaveHalfAndTheBudgetRefills) {
  HandshakeBudget budget;
  const auto count_handshakes = [&](Duration time, bool is_repeated) {
    int count = 0;
    while (budget.take_handshake(Instant(time), is_repeated)) {
      ++count;
    }
    return count;
  };
  EXPECT_EQ(count_handshakes(0s, /*is_repeated=*/true), 8);
  EXPECT_EQ(count_handshakes(0s, /*is_repeated=*/false), 8);
  EXPECT_EQ(count_handshakes(100ms, /*is_repeated=*/false), 4);
  EXPECT_EQ(count_handshakes(1h, /*is_repeated=*/false), 16);
}

}  // namespace
}  // namespace steadydisk
