#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

// Closed-loop clients on nodes whose messages cost CPU time. All durations are virtual.
class OverloadTest : public ClusterFixture {
 protected:
  static constexpr size_t kClientCount = 12;
  static constexpr Duration kMessageCost = 4ms;

  struct Client {
    std::unique_ptr<Volume> volume;
    uint32_t request_count = 0;
    uint32_t pending_count = 0;
    uint32_t completed_count = 0;
  };

  OverloadTest() : ClusterFixture(4, /*device_size=*/uint64_t{2} << 30) {}
  ~OverloadTest() override { cluster.set_message_observer(nullptr); }

  void attach_clients() {
    for (size_t index = 0; index < kClientCount; ++index) {
      const std::string name = fmt::format("v{}", index);
      ASSERT_TRUE(execute_request(
          fmt::format("create_volumes {{ names: '{}' size_bytes: 4194304 }}", name)));
      ASSERT_TRUE(execute_request(
          fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}", name, index % 2)));
      clients[index].volume = open_export(name, index % 2);
    }
  }

  // A node is paused after each iteration for the cost of the requests that it has received.
  void limit_node_capacity() {
    cluster.set_message_observer([this](Host& receiver, MessageType type) {
      if (type != get_message_type<CommitRequest>() && type != get_message_type<ReadRequest>()) {
        return;
      }
      SimulatedProcess& process = receiver.get_process();
      Duration& end_time = busy_end_times_[receiver.get_name()];
      end_time = std::max(end_time, world.get_elapsed_time()) + kMessageCost;
      process.set_paused(true);
      world.schedule_event(end_time - world.get_elapsed_time(), [this, &process, &end_time] {
        process.set_paused(world.get_elapsed_time() < end_time);
      });
    });
  }

  // Returns the number of requests that complete in `duration`.
  uint32_t run_load(uint32_t queue_depth, Duration duration) {
    queue_depth_ = queue_depth;
    for (Client& client : clients) {
      client.completed_count = 0;
      send_requests(client);
    }
    world.run_for(duration);
    uint32_t count = 0;
    for (const Client& client : clients) {
      count += client.completed_count;
    }
    return count;
  }

  std::array<Client, kClientCount> clients;

 private:
  void send_requests(Client& client) {
    for (; client.pending_count < queue_depth_; ++client.pending_count) {
      const auto on_done = [this, &client](const auto& result) {
        EXPECT_TRUE(result);
        --client.pending_count;
        ++client.completed_count;
        send_requests(client);
      };
      const uint32_t chunk = client.request_count++ % kChunkCount;
      if (chunk % 2 == 0) {
        client.volume->write(chunk * kChunkBytes, data_, on_done);
      } else {
        client.volume->read(chunk * kChunkBytes, kChunkBytes, on_done);
      }
    }
  }

  const Buffer data_ = make_chunk(0, 1);
  uint32_t queue_depth_ = 0;
  std::map<std::string, Duration> busy_end_times_;
};

TEST_F(OverloadTest, DeepQueuesKeepTheThroughputAndStarveNoVolume) {
  ASSERT_NO_FATAL_FAILURE(attach_clients());
  limit_node_capacity();
  run_load(4, 3s);
  const uint32_t saturated_count = run_load(4, 10s);
  run_load(256, 15s);  // Until the limit and the timeouts have adapted.
  const uint32_t overloaded_count = run_load(256, 10s);
  EXPECT_GT(overloaded_count, saturated_count * 3 / 4);
  // A volume's rate also depends on how many primaries share its node.
  for (const Client& client : clients) {
    EXPECT_GT(client.completed_count, overloaded_count / kClientCount / 4);
  }
  run_load(0, 20s);
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

// Every answer to a pre-vote arrives after its initial timeout.
TEST_F(OverloadTest, ElectionSucceedsWhenEveryMessageIsSlow) {
  const std::vector<NodeHost*> voters = list_voters();
  world.get_network().get_options().latency = {150ms, 160ms};
  voters[0]->crash(CrashKind::kKill);
  start_write(0, 2);
  ASSERT_TRUE(wait_for_requests(8s));
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
