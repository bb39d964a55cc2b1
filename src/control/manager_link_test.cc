#include "control/manager_link.h"

#include <gtest/gtest.h>

#include "control/control_frame.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

TEST(ManagerLinkTest, SkipsSilentManagerAndPollsSlowlyUntilOneLeads) {
  SimulatedWorld world;
  SimulatedProcess client(world, "client");
  SimulatedProcess server(world, "server");
  proto::FromManager reply;
  reply.mutable_not_leader();
  std::unique_ptr<Channel> channel;
  const auto listener = server.listen("server:1", [&](auto connection) {
    channel = std::make_unique<Channel>(std::move(connection),
                                        Channel::Handlers{[](Message&&) {}, [](const Error&) {}});
    channel->send(make_control_frame(reply));
  });
  int connect_count = 0;
  int message_count = 0;
  const auto make_link = [&](std::vector<std::string> addresses) {
    return std::make_unique<ManagerLink>(
        client.get_runtime(), std::move(addresses),
        ManagerLink::Handlers{[&] { ++connect_count; }, [&](const auto&) { ++message_count; }});
  };
  auto link = make_link({"server:1"});
  world.run_for(1s);
  EXPECT_NEAR(connect_count, 15, 5);
  EXPECT_EQ(message_count, 0);

  SimulatedProcess silent_server(world, "silent");
  const auto silent_listener = silent_server.listen("silent:1", [](auto) {});
  silent_server.set_paused(true);
  reply.mutable_gateway_registered();
  link = make_link({"silent:1", "server:1"});
  world.run_for(900ms);
  EXPECT_EQ(message_count, 0);
  world.run_for(200ms);
  EXPECT_EQ(message_count, 1);
}

}  // namespace
}  // namespace steadydisk
