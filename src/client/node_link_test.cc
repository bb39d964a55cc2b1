#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "client/commit_stream.h"
#include "client/fake_nodes.h"
#include "client/node_pool.h"
#include "simio/simulated_thread.h"

namespace steadydisk {
namespace {

class ThreadedLinkTest : public testing::Test, private Exchange::Observer {
 protected:
  explicit ThreadedLinkTest(OffloadThresholds thresholds = {0, 0})
      : threads(process, process, 1, thresholds) {
    for (NodeId id = 1; id <= 2; ++id) {
      pool.set_node_address(id, FakeNodes::get_name(id) + ":1");
      pool.poll_health(id);
    }
    process.post_completion(1s, [this] { send_request(); });
    world.run_for(2s);
  }

  void send_request() {
    exchange.open(1);
    EXPECT_TRUE(exchange.send(
        ReadRequest{.header = {1, 1, exchange.make_request_id(0)}, .blocks = {0, 1}}));
  }
  // Also expects a reply.
  bool is_next_request_threaded() {
    const size_t callback_count = thread.get_callback_count();
    reply_count = 0;
    send_request();
    world.run_for(100ms);
    EXPECT_EQ(reply_count, 1);
    return thread.get_callback_count() > callback_count;
  }

  SimulatedWorld world;
  FakeNodes nodes{world};
  SimulatedProcess process{world, "client"};
  SimulatedNetworkThreads threads;
  SimulatedThread& thread = threads.threads.front();
  NodePool pool{{process, process, process.get_runtime().random, process.get_runtime().versions,
                 &threads.network},
                1,
                /*probe_delay=*/1ms};
  Exchange exchange{pool, *this};
  size_t reply_count = 0;
  size_t suspicion_count = 0;

 private:
  void handle_reply(uint16_t /*tag*/, Message&& /*message*/) override {
    ++reply_count;
    exchange.close();
  }
  void handle_suspicion(bool /*is_connection_lost*/) override {
    ++suspicion_count;
    exchange.close();
  }
};

class LightlyLoadedLinkTest : public ThreadedLinkTest {
 protected:
  LightlyLoadedLinkTest() : ThreadedLinkTest(OffloadThresholds{}) {}
};

TEST_F(LightlyLoadedLinkTest, UsesAThreadOnlyWhileTheLoopIsBusy) {
  EXPECT_FALSE(is_next_request_threaded());
  for (int index = 0; index < 2; ++index) {  // The first opens the connection.
    process.set_paused(true);
    process.defer([] {});
    world.run_for(100s);
    process.set_paused(false);
    world.run_for(1ms);
    EXPECT_TRUE(is_next_request_threaded());
  }
  process.defer([] {});
  world.run_for(1ms);
  EXPECT_FALSE(is_next_request_threaded());
}

class OffloadPolicyTest : public testing::Test {
 protected:
  // Runs iterations of 1 ms. Returns how many kinds of work are then offloaded.
  int run_load(Duration duration, int requests_per_iteration, int busy_percent,
               size_t request_bytes = 0) {
    for (const Instant end_time = now + duration; now < end_time;) {
      now += 1ms;
      process.get_stall_detector().record_iteration(now - busy_percent * 10us, now);
      for (int index = 0; index < requests_per_iteration; ++index) {
        threads.network.record_transfer(request_bytes);
        threads.network.should_offload();
      }
    }
    return (threads.network.should_offload() ? 1 : 0) +
           (threads.network.should_offload_replies() ? 1 : 0);
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "client"};
  SimulatedNetworkThreads threads{process, process, 1, {}};
  Instant now = process.get_time();
};

TEST_F(OffloadPolicyTest, OffloadsRepliesLastAndTakesThemBackFirst) {
  EXPECT_EQ(run_load(100ms, 10, 90), 0);
  EXPECT_EQ(run_load(10ms, 10, 100), 1);
  EXPECT_EQ(run_load(100ms, 10, 90), 1);
  EXPECT_EQ(run_load(10ms, 10, 100), 2);
  EXPECT_EQ(run_load(100ms, 10, 90), 2);
  EXPECT_EQ(run_load(10ms, 10, 70), 1);
  EXPECT_EQ(run_load(10ms, 10, 70), 0);
  EXPECT_EQ(run_load(20ms, 10, 100), 2);
  EXPECT_EQ(run_load(10ms, 10, 10), 0);
}

TEST_F(OffloadPolicyTest, ReactsSoonerAtAHighRequestRate) {
  EXPECT_EQ(run_load(5ms, 10, 100), 0);
  EXPECT_EQ(run_load(5ms, 10, 50), 0);
  EXPECT_EQ(run_load(4ms, 150, 100), 2);
}

TEST_F(OffloadPolicyTest, OffloadsAHighByteRateBelowSaturation) {
  EXPECT_EQ(run_load(100ms, 5, 60, 64 << 10), 0);
  EXPECT_EQ(run_load(20ms, 10, 60, 64 << 10), 1);
  EXPECT_EQ(run_load(100ms, 5, 20, 64 << 10), 1);
  EXPECT_EQ(run_load(20ms, 2, 20, 64 << 10), 0);
}

TEST_F(LightlyLoadedLinkTest, CommitStreamThatIsNeverEmptyMovesToAThread) {
  struct : CommitStream::Observer {
    void handle_fenced(AttachmentEpoch /*attachment*/) override {}
  } observer;
  nodes.device_delays[1] = 500us;
  CommitStream stream(pool, 1, {{1, 1}}, 100ms, observer);
  const Buffer data = Buffer::allocate_zeroed(size_t{16} * kBlockSize);
  uint64_t sequence = 0;
  size_t request_count = 0;
  nodes.find_refusal = [&](NodeId, const Message&) {
    ++request_count;
    return std::nullopt;
  };
  const std::function<void()> submit_write = [&] {
    if (sequence < 2000) {
      stream.submit(Mutation{.kind = Mutation::Kind::kWrite,
                             .sequence = ++sequence,
                             .blocks = {0, 16},
                             .data = data},
                    [&](const CommitReply&, const Result<>&) { submit_write(); });
    }
  };
  for (int index = 0; index < 16; ++index) {
    process.post_completion(index * 40us, submit_write);
  }
  world.run_for(2s);
  EXPECT_EQ(nodes.groups[1].mutations.size(), sequence);
  EXPECT_GT(thread.get_callback_count(), 200);
  EXPECT_LT(request_count, sequence + 100);
}

TEST_F(ThreadedLinkTest, IdleThreadRunsNothing) {
  EXPECT_TRUE(is_next_request_threaded());
  const size_t callback_count = thread.get_callback_count();
  world.run_for(60s);
  EXPECT_EQ(thread.get_callback_count(), callback_count);
}

TEST_F(ThreadedLinkTest, RequestsLeaveAStalledThreadAndTheNodeIsNotSuspect) {
  thread.stall_thread(1s);
  send_request();
  world.run_for(5ms);
  EXPECT_EQ(reply_count, 1);
  EXPECT_EQ(suspicion_count, 1);
  EXPECT_FALSE(pool.poll_health(1).is_suspect);
  EXPECT_FALSE(is_next_request_threaded());
  world.run_for(1s);
  EXPECT_TRUE(is_next_request_threaded());
}

TEST_F(ThreadedLinkTest, RequestThatWaitsForADeviceStaysOnItsThread) {
  nodes.device_delays[1] = 50ms;
  EXPECT_TRUE(is_next_request_threaded());
  EXPECT_EQ(suspicion_count, 0);
}

TEST_F(ThreadedLinkTest, RequestLeavesAThreadThatStallsAfterAnotherReply) {
  nodes.device_delays[1] = 50ms;
  send_request();
  world.run_for(20ms);
  thread.stall_thread(1s);
  world.run_for(7ms);
  EXPECT_EQ(suspicion_count, 1);
}

TEST_F(ThreadedLinkTest, SilentConnectionIsReplaced) {
  thread.stall_thread(10s);
  send_request();
  world.run_for(5s);
  EXPECT_EQ(suspicion_count, 1);
  EXPECT_FALSE(pool.poll_health(1).is_suspect);
  world.run_for(6s);
  is_next_request_threaded();  // Opens the connection.
  EXPECT_TRUE(is_next_request_threaded());
}

TEST_F(ThreadedLinkTest, SilentNodeBecomesSuspect) {
  nodes.get_process(1).set_paused(true);
  send_request();
  world.run_for(10ms);
  EXPECT_EQ(suspicion_count, 1);
  EXPECT_TRUE(pool.poll_health(1).is_suspect);
}

// The direct connections leave from a host of their own, whose link to node 1 drops all packets.
class SilentDirectConnectionTest : public testing::Test {
 protected:
  struct Request final : Exchange::Observer {
    explicit Request(NodePool& pool) : exchange(pool, *this) {
      exchange.open(1);
      EXPECT_TRUE(exchange.send(
          ReadRequest{.header = {1, 1, exchange.make_request_id(0)}, .blocks = {0, 1}}));
    }
    void handle_reply(uint16_t /*tag*/, Message&& /*message*/) override {
      has_reply = true;
      exchange.close();
    }
    void handle_suspicion(bool /*is_connection_lost*/) override {
      has_suspicion = true;
      exchange.close();
    }

    Exchange exchange;
    bool has_reply = false;
    bool has_suspicion = false;
  };

  // The first request is direct, and opens the threaded connection for the later ones.
  SilentDirectConnectionTest() {
    for (NodeId id = 1; id <= 2; ++id) {
      pool.set_node_address(id, FakeNodes::get_name(id) + ":1");
      pool.poll_health(id);
    }
    world.run_for(1s);
    world.get_network().set_partitioned("direct", FakeNodes::get_name(1), true);
    requests.emplace_back(pool);
  }

  SimulatedWorld world;
  FakeNodes nodes{world};
  SimulatedProcess process{world, "client"};
  SimulatedProcess direct_host{world, "direct"};
  SimulatedNetworkThreads threads{process, process, 1, {0, 0}};
  NodePool pool{{process, direct_host, process.get_runtime().random, process.get_runtime().versions,
                 &threads.network},
                1,
                /*probe_delay=*/1ms};
  std::list<Request> requests;
};

TEST_F(SilentDirectConnectionTest, RequestLeavesItWhileTheThreadedConnectionIsIdle) {
  world.run_for(10ms);
  EXPECT_TRUE(requests.front().has_suspicion);
}

TEST_F(SilentDirectConnectionTest, RequestLeavesItWhileTheThreadedConnectionIsBusy) {
  for (int count = 0; count < 10; ++count) {
    world.run_for(1ms);
    requests.emplace_back(pool);
  }
  ASSERT_GT(std::ranges::count(requests, true, &Request::has_reply), 5);
  EXPECT_TRUE(requests.front().has_suspicion);
}

}  // namespace
}  // namespace steadydisk
