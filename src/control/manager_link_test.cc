#include "control/manager_link.h"

#include <gtest/gtest.h>

#include "control/control_frame.h"
#include "simio/simulated_network.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// Announces its role on its newest connection, at once and then periodically.
struct FakeManager {
  FakeManager(SimulatedWorld& world, const std::string& name) : process(world, name) {
    listener = *process.listen(name + ":1", [this](auto connection) {
      ++connection_count;
      channel.emplace(
          std::move(connection),
          Channel::Handlers{
              [this](Message&& message) {
                message_count +=
                    parse_control_frame<proto::ToManager>(message)->has_admin_request() ? 1 : 0;
              },
              [this](const Error&) { ++close_count; }});
      announce_role();
    });
  }

  void announce_role() {
    proto::FromManager message;
    if (is_leader) {
      message.mutable_keep_alive();
      *message.mutable_software() = describe_software(VersionState());
    } else {
      message.mutable_not_leader();
    }
    channel->send(make_control_frame(message));
    timer.start(250ms, [this] { announce_role(); });
  }

  SimulatedProcess process;
  Timer timer{process};
  std::unique_ptr<Listener> listener;
  std::optional<Channel> channel;
  bool is_leader = false;
  int connection_count = 0;
  int close_count = 0;
  int message_count = 0;
};

class ManagerLinkTest : public testing::Test {
 protected:
  void send_request() {
    proto::ToManager message;
    message.mutable_admin_request();
    link_.send(message);
  }

  SimulatedWorld world_;
  FakeManager first_{world_, "first"};
  FakeManager second_{world_, "second"};
  SimulatedProcess client_{world_, "client"};
  ManagerLink link_{client_.get_runtime(),
                    {"first:1", "second:1"},
                    {[this] { send_request(); }, [](const auto&) { ADD_FAILURE(); }}};
};

TEST_F(ManagerLinkTest, OpensOneConnectionIfTheFirstManagerLeads) {
  first_.is_leader = true;
  world_.run_for(5s);
  EXPECT_EQ(first_.message_count, 1);
  EXPECT_EQ(second_.connection_count, 0);
}

TEST_F(ManagerLinkTest, SaturatedClientWaitsLongerForItsLeader) {
  first_.is_leader = true;
  world_.run_for(1s);
  world_.get_network().set_link_blocked("first", "client", true);
  const auto run_saturated = [&](Duration duration) {
    for (int count = 0; count < duration / 50ms; ++count) {
      world_.run_for(50ms);
      client_.get_stall_detector().record_iteration(client_.get_time() - 45ms, client_.get_time());
    }
  };
  run_saturated(2500ms);
  EXPECT_EQ(first_.close_count + second_.connection_count, 0);
  run_saturated(1s);
  EXPECT_EQ(second_.connection_count, 1);
}

TEST_F(ManagerLinkTest, ReachesLeaderThatAcceptsSlowerThanTheFirstTimeout) {
  first_.is_leader = true;
  world_.get_network().set_host_delay("first", 1200ms);
  EXPECT_TRUE(world_.run_until([&] { return link_.is_connected(); }, 10s));
}

TEST_F(ManagerLinkTest, SkipsSilentManagerBeforeItsTimeout) {
  first_.process.set_paused(true);
  second_.is_leader = true;
  world_.run_for(200ms);
  EXPECT_EQ(second_.message_count, 1);
}

TEST_F(ManagerLinkTest, WaitsOnEveryStandbyAndKeepsOnlyTheLeader) {
  world_.run_for(5s);
  EXPECT_EQ(first_.message_count + second_.message_count, 0);
  EXPECT_EQ(link_.get_last_leader_time(), Instant::min());

  second_.is_leader = true;
  second_.announce_role();
  world_.run_for(20ms);
  EXPECT_EQ(second_.message_count, 1);
  EXPECT_EQ(first_.connection_count + second_.connection_count, 2);
  EXPECT_EQ(first_.close_count, 1);
}

TEST_F(ManagerLinkTest, ReconnectsWhenTheLeaderStepsDownOrFallsSilent) {
  first_.is_leader = true;
  world_.run_for(1s);
  std::swap(first_.is_leader, second_.is_leader);
  world_.run_for(300ms);
  EXPECT_EQ(second_.message_count, 1);

  second_.process.set_paused(true);
  first_.is_leader = true;
  world_.run_for(1100ms);
  EXPECT_EQ(first_.message_count, 2);
}

}  // namespace
}  // namespace steadydisk
