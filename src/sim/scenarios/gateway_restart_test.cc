#include <gmock/gmock.h>

#include "gateway/export/gateway_state.pb.h"
#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;

class GatewayRestartTest : public ClusterFixture {
 protected:
  GatewayRestartTest() : ClusterFixture(6) {}

  void kill_gateway() {
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
  }
  void start_gateway_and_open() {
    get_gateway(0).start();
    ASSERT_TRUE(
        world.run_until([&] { return !get_gateway(0).get_gateway()->list_names().empty(); }));
    volume = open_export("v");
  }
  void set_file_system_full(bool is_full) {
    state_file.get_options().save_error_probability = is_full ? 1 : 0;
  }
  void set_links_to_nodes_blocked(const std::string& host, bool is_blocked) {
    for (const auto& node : cluster.get_nodes()) {
      world.get_network().set_link_blocked(host, node->get_name(), is_blocked);
    }
  }

  SimulatedStateFile& state_file = get_gateway(0).get_state_file();
  size_t request_count = 0;
};

// The predecessor runs on another simulated host, so that only its own messages are delayed. It is
// cut off at each moment after its first request to the group, and so also between sending its
// fence and the delivery.
TEST_F(GatewayRestartTest, DelayedFenceOfADeadProcessNeverFencesItsSuccessor) {
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  SimulatedProcess process(world, "predecessor");
  process.set_identity({PeerRole::kGateway, "gateway0"});
  SimulatedStateFile predecessor_file(process);
  cluster.set_message_observer([this](Host&, MessageType type) {
    request_count += type == get_message_type<CommitRequest>() ? 1 : 0;
  });
  for (Duration lifetime = 0us; lifetime < 3ms; lifetime += 25us) {
    kill_gateway();
    world.run_for(10ms);
    state.set_restart_count(state.restart_count() + 10);
    state.set_version(1);  // The predecessor then starts at the saved count.
    predecessor_file.set_contents(state.SerializeAsString());
    {
      const auto predecessor =
          start_gateway(process.get_runtime(), predecessor_file,
                        {"gateway0", {cluster.get_managers()[0]->get_address()}},
                        [](const Error& error) { ADD_FAILURE() << error.message; });
      request_count = 0;
      ASSERT_TRUE(world.run_until([&] { return request_count > 0; }));
      world.run_for(lifetime);
      set_links_to_nodes_blocked("predecessor", true);
      world.run_for(1ms);
      process.crash(CrashKind::kKill);
    }
    process.restart();
    state_file.set_contents("");
    start_gateway_and_open();
    ASSERT_TRUE(write_chunk(0, 2));
    set_links_to_nodes_blocked("predecessor", false);
    world.run_for(100ms);
    ASSERT_TRUE(write_chunk(0, 3)) << "lifetime_us=" << lifetime / 1us;
  }
}

TEST_F(GatewayRestartTest, ServesWhileItsFileSystemIsFull) {
  set_file_system_full(true);
  for (uint64_t seed = 2; seed < 6; ++seed) {
    kill_gateway();
    if (seed == 4) {
      state_file.set_contents("");
    }
    start_gateway_and_open();
    ASSERT_TRUE(write_chunk(0, seed));
    EXPECT_TRUE(verify_volume());
  }
}

TEST_F(GatewayRestartTest, UsesNoGrantThatAnUnwritableStateFileWouldContradict) {
  set_file_system_full(true);
  const auto resize = execute_request("resize_volume { name: 'v' size_bytes: 8388608 }");
  ASSERT_FALSE(resize);
  EXPECT_THAT(resize.error().message, HasSubstr("cannot save the state file"));
  kill_gateway();
  start_gateway_and_open();
  EXPECT_TRUE(write_chunk(0, 2));
  set_file_system_full(false);
  world.run_for(1s);
  EXPECT_EQ(open_export("v")->get_size(), 8388608);
  EXPECT_TRUE(verify_volume());
}

TEST_F(GatewayRestartTest, KeepsItsClientsIfTheStateFilePredatesARenewal) {
  const std::string old_contents = state_file.get_contents();
  ASSERT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  kill_gateway();
  state_file.set_contents(old_contents);
  start_gateway_and_open();
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(GatewayRestartTest, FindsMovedGroupsOnUnknownNodesWithoutAManager) {
  const proto::GroupInfo group = get_group();
  kill_gateway();
  ASSERT_TRUE(execute_request(fmt::format("change_nodes {{ action: DRAIN names: ['{}'] }}",
                                          fmt::join(group.nodes(), "', '"))));
  world.run_for(60s);
  const proto::GroupInfo moved_group = get_group();
  ASSERT_THAT(
      moved_group.nodes(),
      testing::Each(testing::Not(testing::AnyOfArray(group.nodes().begin(), group.nodes().end()))));
  // Two of the group's nodes have joined since the state was saved.
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  for (proto::NodeAddress& node : *state.mutable_nodes()) {
    if (node.address().starts_with(moved_group.nodes(0)) ||
        node.address().starts_with(moved_group.nodes(1))) {
      node.clear_address();
    }
  }
  state_file.set_contents(state.SerializeAsString());
  cluster.get_managers()[0]->crash(CrashKind::kPowerLoss);
  start_gateway_and_open();
  start_write(0, 2);
  EXPECT_TRUE(wait_for_requests(5s));
  EXPECT_TRUE(verify_volume());
}

}  // namespace
}  // namespace steadydisk::sim
