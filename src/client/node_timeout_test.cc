#include <gtest/gtest.h>

#include "client/fake_nodes.h"
#include "client/node_pool.h"

namespace steadydisk {
namespace {

class NodeTimeoutTest : public testing::Test, private Exchange::Observer {
 protected:
  NodeTimeoutTest() {
    for (NodeId id = 1; id <= FakeNodes::kNodeCount; ++id) {
      pool_.set_node_address(id, FakeNodes::get_name(id) + ":1");
      pool_.poll_health(id);
    }
    world.run_for(1s);
  }

  // Returns the time until the reply, or until the node is suspect.
  Duration measure_request(NodeId id) {
    const Duration start_time = world.get_elapsed_time();
    exchange_.open(id);
    EXPECT_TRUE(exchange_.send(
        ReadRequest{.header = {1, id, exchange_.make_request_id(0)}, .blocks = {0, 1}}));
    EXPECT_TRUE(world.run_until([&] { return !exchange_.is_open(); }));
    return world.get_elapsed_time() - start_time;
  }
  void send_requests(Duration duration) {
    for (const Duration end_time = world.get_elapsed_time() + duration;
         world.get_elapsed_time() < end_time; world.run_for(5ms)) {
      for (NodeId id = 1; id <= FakeNodes::kNodeCount; ++id) {
        if (!pool_.poll_health(id).is_suspect) {
          measure_request(id);
        }
      }
    }
  }
  Duration measure_detection(NodeId id) {
    nodes.get_process(id).set_paused(true);
    const Duration duration = measure_request(id);
    EXPECT_TRUE(pool_.poll_health(id).is_suspect);
    return duration;
  }

  SimulatedWorld world;
  FakeNodes nodes{world};

 private:
  void handle_reply(uint16_t /*tag*/, Message&& /*message*/) override { exchange_.close(); }
  void handle_suspicion(bool /*is_connection_lost*/) override { exchange_.close(); }

  SimulatedProcess process_{world, "client"};
  NodePool pool_{process_.get_runtime(), 1, /*probe_delay=*/1ms};
  Exchange exchange_{pool_, *this};
};

TEST_F(NodeTimeoutTest, JitterLengthensOnlyItsOwnNodesTimeout) {
  nodes.get_process(2).set_max_wake_delay(30ms);
  send_requests(20s);
  EXPECT_LT(measure_detection(1) / 1us, 3500);
  EXPECT_GT(measure_detection(2) / 1ms, 30);
}

TEST_F(NodeTimeoutTest, FrequentPausesDoNotLengthenTheirNodesTimeout) {
  for (int count = 0; count < 60; ++count) {
    nodes.get_process(1).set_paused(true);
    world.schedule_event(20ms, [this] { nodes.get_process(1).set_paused(false); });
    send_requests(1s);
  }
  EXPECT_LT(measure_detection(1) / 1us, 3500);
}

}  // namespace
}  // namespace steadydisk
