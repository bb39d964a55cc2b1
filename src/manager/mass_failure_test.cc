#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

class MassFailureTest : public ManagerTest {
 protected:
  // Node `index` is on host `index % host_count`.
  void start_hosts(int host_count, int nodes_per_host) {
    restart_manager();
    for (int index = 0; index < host_count * nodes_per_host; ++index) {
      hosts_.emplace_back(world_, fmt::format("node-{}", index)).store = {
          .id = static_cast<uint64_t>(index) + 1,
          .host = fmt::format("host-{}", index % host_count)};
      start_node(index);
    }
    ASSERT_TRUE(wait_for_health("ok"));
    create_volumes(8);
    initial_member_count_ = groups_.created_member_ids.size();
  }

  bool has_rebuild_started() const {
    return groups_.created_member_ids.size() > initial_member_count_;
  }

 private:
  size_t initial_member_count_ = 0;
};

TEST_F(MassFailureTest, DisksOnThreeLiveHostsAreRebuilt) {
  start_hosts(6, 4);
  for (int index = 0; index < 3; ++index) {
    kill_node(index);
  }
  world_.run_for(5s);
  EXPECT_TRUE(has_rebuild_started());
}

TEST_F(MassFailureTest, HalfOfTheNodesOfEveryHostAreNotRebuilt) {
  start_hosts(6, 4);
  for (int index = 0; index < 12; ++index) {
    kill_node(index);
  }
  world_.run_for(1s);
  const size_t member_count = groups_.created_member_ids.size();
  world_.run_for(60s);
  EXPECT_EQ(groups_.created_member_ids.size(), member_count);
  EXPECT_GT(get_status().degraded_group_count(), get_status().unavailable_group_count());
}

TEST_F(MassFailureTest, NodeThatIsOftenLateDoesNotProlongIt) {
  start_hosts(5, 1);
  for (int index = 0; index < 5; ++index) {
    kill_node(index);
  }
  restart_manager();
  world_.run_for(5s);
  for (int index = 1; index < 5; ++index) {
    world_.run_for(1s);
    start_node(index);
  }
  for (int round = 0; round < 3; ++round) {
    world_.run_for(25s);
    hosts_[1].process.set_paused(true);
    world_.run_for(500ms);
    hosts_[1].process.set_paused(false);
  }
  world_.run_for(5s);
  EXPECT_EQ(get_status().degraded_group_count(), 0);
}

}  // namespace
}  // namespace steadydisk
