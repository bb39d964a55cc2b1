#include "manager/manager.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <deque>

#include "manager/fake_processes.h"
#include "simio/simulated_etcd.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

class ManagerTest : public testing::Test {
 protected:
  struct Host {
    Host(SimulatedWorld& world, const std::string& name) : process(world, name) {}

    SimulatedProcess process;
    FakeStore store;
    std::unique_ptr<FakeNode> node;
  };

  void start_cluster(int node_count) {
    restart_manager();
    for (int index = 0; index < node_count; ++index) {
      hosts_.emplace_back(world_, fmt::format("node-{}", index)).store.id = index + 1;
      start_node(index);
    }
    ASSERT_TRUE(wait_for_health("ok"));
    world_.run_for(1s);
  }

  void restart_manager() {
    manager_process_.crash();
    manager_.reset();
    manager_process_.restart();
    store_ = etcd_.create_client(manager_process_);
    manager_ = std::make_unique<Manager>(
        manager_process_.get_runtime(), *store_, ManagerOptions{"manager", addresses_.front()},
        [](const Error& error) { ADD_FAILURE() << error.message; });
  }

  void start_node(int index) {
    Host& host = hosts_[index];
    if (host.process.is_crashed()) {
      host.process.restart();
    }
    host.node = std::make_unique<FakeNode>(host.process, host.process.get_name(), host.store,
                                           groups_, addresses_);
  }

  void kill_node(int index) {
    hosts_[index].process.crash();
    hosts_[index].node.reset();
  }

  void send_unanswered_request() {
    if (request_.has_admin_request() && !reply_) {
      admin_link_.send(request_);
    }
  }

  void start_request(const std::string& text) {
    proto::AdminRequest& request = *request_.mutable_admin_request();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    request.set_request_id(world_.get_random().draw_bits());
    reply_.reset();
    send_unanswered_request();
  }

  proto::AdminReply wait_for_reply() {
    EXPECT_TRUE(world_.run_until([&] { return reply_.has_value(); }, 10min));
    return reply_.value();
  }

  proto::AdminReply run_request(const std::string& text) {
    start_request(text);
    return wait_for_reply();
  }

  // Returns an empty string for a success.
  std::string get_failure(const std::string& text) { return run_request(text).failure().message(); }

  void create_volumes(int count, const std::string& fields = "") {
    std::string names;
    for (int index = 0; index < count; ++index) {
      names += fmt::format("names: 'v{}' ", index);
    }
    ASSERT_EQ(get_failure("create_volumes {" + names + "size_bytes: 1073741824 " + fields + "}"),
              "");
    ASSERT_TRUE(wait_for_health("ok"));
  }

  proto::ClusterStatus get_status() { return run_request("get_status {}").status(); }

  bool wait_for_health(const std::string& health) {
    for (int attempt = 0; attempt < 100; ++attempt) {
      world_.run_for(200ms);
      if (get_status().health() == health) {
        return true;
      }
    }
    return false;
  }

  size_t count_replicas() const {
    size_t count = 0;
    for (const Host& host : hosts_) {
      count += host.store.replicas.size();
    }
    return count;
  }

  size_t count_groups_with_snapshot(SnapshotEpoch epoch) const {
    return std::ranges::count_if(groups_.states, [&](const auto& entry) {
      return entry.second.find_snapshot(epoch).has_value();
    });
  }

  const std::vector<std::string> addresses_{"manager:1"};
  SimulatedWorld world_;
  SimulatedEtcd etcd_{world_};
  FakeGroups groups_;
  std::deque<Host> hosts_;
  SimulatedProcess manager_process_{world_, "manager"};
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<Manager> manager_;
  SimulatedProcess gateway_process_{world_, "gateway"};
  FakeGateway gateway_{gateway_process_, addresses_};
  SimulatedProcess admin_process_{world_, "admin"};
  proto::ToManager request_;
  std::optional<proto::AdminReply> reply_;
  ManagerLink admin_link_{admin_process_.get_runtime(),
                          addresses_,
                          {[this] { send_unanswered_request(); },
                           [this](auto& message) { reply_ = message.admin_reply(); }}};
};

TEST_F(ManagerTest, InvalidRequestChangesNothing) {
  start_cluster(3);
  EXPECT_THAT(get_failure("create_volumes { names: 'a' names: '-b' size_bytes: 512 }"),
              HasSubstr("invalid volume name '-b'"));
  EXPECT_THAT(get_failure("create_volumes { names: 'a' size_bytes: 513 }"),
              HasSubstr("size_bytes=513"));
  EXPECT_EQ(get_status().volume_count(), 0);
}

TEST_F(ManagerTest, DeletionRefusesVolumeInUseAndThenRemovesItsReplicas) {
  start_cluster(3);
  create_volumes(1);
  const std::string deletion = "delete_volumes { names: 'v0' }";
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  EXPECT_THAT(get_failure(deletion), HasSubstr("attached"));
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 'nightly' }"), "");
  EXPECT_EQ(gateway_.volumes.begin()->second.snapshots_size(), 1);
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' }"), "");
  EXPECT_THAT(get_failure(deletion), HasSubstr("nightly"));
  ASSERT_EQ(get_failure("delete_snapshots { snapshot: 'nightly' }"), "");
  ASSERT_EQ(get_failure(deletion), "");
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 0; }));
}

TEST_F(ManagerTest, ForcedDetachFencesEveryGroupBeforeItReplies) {
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  const uint64_t grant = gateway_.volumes.begin()->second.grant();
  gateway_.is_busy = true;
  EXPECT_THAT(get_failure("detach_volumes { names: 'v0' }"), HasSubstr("in use"));
  gateway_process_.set_paused(true);
  EXPECT_THAT(get_failure("detach_volumes { names: 'v0' }"), HasSubstr("does not answer"));
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' force: true }"), "");
  for (const auto& [id, state] : groups_.states) {
    EXPECT_GT(state.head.fence.attachment.grant, grant);
  }
}

TEST_F(ManagerTest, FailoverAbandonsPendingEpochOfConsistencyGroup) {
  start_cluster(3);
  create_volumes(2, "consistency_group: 'database'");
  groups_.is_commit_paused = true;
  start_request("create_snapshots { snapshot: 's' consistency_group: 'database' }");
  world_.run_for(500ms);
  restart_manager();
  groups_.is_commit_paused = false;
  EXPECT_EQ(wait_for_reply().failure().message(), "");
  EXPECT_EQ(count_groups_with_snapshot(1), 0);
  EXPECT_EQ(count_groups_with_snapshot(2), 16);
}

TEST_F(ManagerTest, SnapshotDeletionReachesGroupsAfterFailover) {
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  groups_.is_commit_paused = true;
  ASSERT_EQ(get_failure("delete_snapshots { snapshot: 's' }"), "");
  restart_manager();
  EXPECT_EQ(count_groups_with_snapshot(1), 8);
  groups_.is_commit_paused = false;
  EXPECT_TRUE(world_.run_until([&] { return count_groups_with_snapshot(1) == 0; }));
}

TEST_F(ManagerTest, RequestsSucceedWhereverFailoverInterruptsThem) {
  start_cluster(4);
  for (Duration delay = 0ms; delay < 130ms; delay += delay < 20ms ? 1ms : 11ms) {
    for (const char* text :
         {"create_volumes { names: 'a' names: 'b' size_bytes: 8388608 }",
          "attach_volumes { names: 'a' gateway: 'gateway' }",
          "create_snapshots { names { volume: 'a' snapshot: 's' } }",
          "delete_snapshots { names { volume: 'a' snapshot: 's' } }",
          "detach_volumes { names: 'a' }", "delete_volumes { names: 'a' names: 'b' }"}) {
      world_.run_for(500ms);
      start_request(text);
      world_.run_for(delay);
      restart_manager();
      ASSERT_EQ(wait_for_reply().failure().message(), "") << text;
    }
  }
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 0; }));
}

TEST_F(ManagerTest, RetiredCopiesAreKeptUntilTheRebuildEnds) {
  start_cluster(6);
  create_volumes(4);
  const size_t lost_count = hosts_[0].store.replicas.size();
  groups_.is_rebuild_paused = true;
  kill_node(0);
  world_.run_for(10ms);
  EXPECT_EQ(get_status().degraded_group_count(), lost_count);
  world_.run_for(2s);
  EXPECT_EQ(get_status().degraded_group_count(), lost_count);
  EXPECT_EQ(count_replicas(), 96 + lost_count);

  restart_manager();
  groups_.is_rebuild_paused = false;
  ASSERT_TRUE(wait_for_health("ok"));
  start_node(0);
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].store.replicas.empty(); }));
  EXPECT_EQ(count_replicas(), 96);
}

TEST_F(ManagerTest, ReturningNodeCancelsItsReplacements) {
  start_cluster(6);
  create_volumes(4);
  const size_t replica_count = hosts_[0].store.replicas.size();
  groups_.is_rebuild_paused = true;
  kill_node(0);
  world_.run_for(2s);
  start_node(0);
  EXPECT_TRUE(wait_for_health("ok"));
  EXPECT_TRUE(world_.run_until([&] { return count_replicas() == 96; }));
  EXPECT_EQ(hosts_[0].store.replicas.size(), replica_count);
}

TEST_F(ManagerTest, ThreeNodesTakeBackRolledBackAndEmptyDisks) {
  start_cluster(3);
  create_volumes(1);
  for (const uint64_t store_id : {1, 100}) {
    kill_node(0);
    ASSERT_TRUE(wait_for_health("degraded"));
    EXPECT_THAT(get_failure("create_volumes { names: 'a' size_bytes: 512 }"), HasSubstr("3 hosts"));
    hosts_[0].store = {.id = store_id};
    start_node(0);
    EXPECT_TRUE(wait_for_health("ok"));
    EXPECT_EQ(hosts_[0].store.replicas.size(), 8);
  }
}

TEST_F(ManagerTest, MassFailureAndManagerPauseStartNoRebuild) {
  start_cluster(9);
  create_volumes(4);
  manager_process_.set_paused(true);
  world_.run_for(1500ms);
  manager_process_.set_paused(false);
  world_.run_for(5s);
  for (int index = 0; index < 4; ++index) {
    kill_node(index);
  }
  world_.run_for(10s);
  EXPECT_EQ(groups_.created_member_ids.size(), 96);
  EXPECT_EQ(get_status().health(), "unavailable");
}

TEST_F(ManagerTest, SecondLiveProcessIsRefusedAndRestartedNodeIsAdmitted) {
  start_cluster(3);
  SimulatedProcess process(world_, "duplicate");
  FakeStore store{.id = 100};
  const FakeNode duplicate(process, "node-0", store, groups_, addresses_);
  EXPECT_TRUE(world_.run_until([&] { return duplicate.is_refused(); }));

  kill_node(0);
  start_node(0);
  EXPECT_TRUE(world_.run_until([&] { return hosts_[0].node->get_start_count() == 2; }, 100ms));
}

TEST_F(ManagerTest, MemberThatTheCatalogNeverIssuedIsKept) {
  start_cluster(3);
  hosts_[0].store.replicas[10].set_member_id(10);
  hosts_[0].store.replicas[10].set_group_id(9);
  world_.run_for(1s);
  create_volumes(1);
  restart_manager();
  ASSERT_TRUE(wait_for_health("ok"));
  world_.run_for(1s);
  EXPECT_EQ(hosts_[0].store.replicas.size(), 9);
}

TEST_F(ManagerTest, RequestLargerThanTheTaskWindowCompletes) {
  start_cluster(12);
  create_volumes(600);
  EXPECT_EQ(run_request("create_snapshots { snapshot: 's' }").snapshots_size(), 600);
  EXPECT_EQ(count_groups_with_snapshot(1), 4800);
  EXPECT_EQ(run_request("create_snapshots { snapshot: 's' }").snapshots_size(), 0);
}

}  // namespace
}  // namespace steadydisk
