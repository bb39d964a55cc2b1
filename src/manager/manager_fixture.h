#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <deque>

#include "manager/fake_processes.h"
#include "manager/manager.h"
#include "simio/simulated_etcd.h"

namespace steadydisk {

// For tests: a real manager among fake nodes, a fake gateway and an administrator.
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
        manager_process_.get_runtime(), *store_,
        ManagerOptions{.name = "manager", .listen_address = addresses_.front(), .limits = limits_},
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

  // A request with this clock follows every other request, and never expires.
  static proto::CatalogClock make_latest_clock() {
    proto::CatalogClock clock;
    clock.set_next_id(UINT64_MAX);
    clock.set_node_count(UINT32_MAX);
    clock.set_leader_time_ns(INT64_MAX);
    return clock;
  }

  void start_request(const std::string& text) {
    proto::AdminRequest& request = *request_.mutable_admin_request();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    request.set_request_id(world_.get_random("test").draw_bits());
    if (!request.has_issue_clock()) {
      *request.mutable_issue_clock() = make_latest_clock();
    }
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

  const std::vector<std::string> addresses_{"manager:1", "standby:1"};
  ClusterLimits limits_;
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

}  // namespace steadydisk
