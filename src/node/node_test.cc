#include "node/node.h"

#include <gtest/gtest.h>

#include "control/control.pb.h"
#include "control/control_frame.h"
#include "sched/paced_scheduler.h"
#include "simio/simulated_disk.h"
#include "wire/channel.h"

namespace steadydisk {
namespace {

constexpr ClusterId kClusterId = 9;
constexpr GroupId kGroupId = 1;

// One node, whose manager and client the test implements.
class NodeTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = peer_process_
                    .listen("peer:1",
                            [this](std::unique_ptr<Connection> connection) {
                              manager_channel_.emplace(
                                  std::move(connection),
                                  Channel::Handlers{
                                      [this](Message&& message) { handle_node_message(message); },
                                      [](const Error&) {}});
                              manager_channel_->send(make_keep_alive_frame());
                              proto::FromManager version;
                              version.set_cluster_version(kNewestVersion);
                              manager_channel_->send(make_control_frame(version));
                            })
                    .value();
    restart_node();
  }

  void restart_node() {
    node_process_.crash();
    node_.reset();
    scheduler_.reset();
    device_.reset();
    disk.lose_power();
    node_process_.restart();
    reports.clear();
    device_ = disk.open_device(node_process_);
    scheduler_.emplace(node_process_);
    node_.emplace(
        node_process_.get_runtime(), *device_, *scheduler_,
        NodeOptions{.name = "node", .listen_address = "node:1", .manager_addresses = {"peer:1"}},
        [](const Error& error) { ADD_FAILURE() << error.message; });
    world.run_for(100ms);
  }

  void create_member(MemberId member_id, uint64_t expected_start_count) {
    proto::FromManager message;
    proto::CreateReplica& creation = *message.mutable_node_commands()->add_creations();
    creation.set_group_id(kGroupId);
    creation.set_member_id(member_id);
    creation.set_start_count(expected_start_count);
    send_command(message);
  }
  void delete_member(MemberId member_id) {
    proto::FromManager message;
    message.mutable_node_commands()->add_deletions()->set_member_id(member_id);
    send_command(message);
  }
  size_t count_replicas() { return node_->get_store()->list_replicas().size(); }

  // None if the node closes the connection without an answer.
  std::optional<Rejection::Reason> send_barrier(ClusterId cluster_id, GroupId group_id,
                                                MemberId member_id) {
    std::optional<Rejection::Reason> reason;
    bool is_closed = false;
    Channel channel(peer_process_.connect("node:1"),
                    {[&](Message&& reply) { reason = std::get<Rejection>(reply).reason; },
                     [&](const Error&) { is_closed = true; }});
    channel.send(Hello{cluster_id});
    channel.send(CommitRequest{.header = {group_id, member_id}});
    EXPECT_TRUE(world.run_until([&] { return reason || is_closed; }, 100ms));
    return reason;
  }

  SimulatedWorld world;
  SimulatedDisk disk{world, 8 << 20};
  uint64_t start_count = 0;
  std::map<MemberId, proto::ReplicaReport> reports;
  std::string failure;

 private:
  void send_command(const proto::FromManager& message) {
    manager_channel_->send(make_control_frame(message));
    world.run_for(100ms);
  }

  void handle_node_message(const Message& frame) {
    const auto message = parse_control_frame<proto::ToManager>(frame).value();
    proto::FromManager reply;
    if (message.has_register_node()) {
      proto::NodeRegistered& registered = *reply.mutable_node_registered();
      registered.set_cluster_id(kClusterId);
      registered.set_node_id(1);
      registered.set_start_count(++start_count);
    } else {
      reply.mutable_keep_alive();
      failure = message.node_heartbeat().failure();
      for (const proto::ReplicaReport& report : message.node_heartbeat().replicas()) {
        reports[report.member_id()] = report;
      }
    }
    manager_channel_->send(make_control_frame(reply));
  }

  SimulatedProcess peer_process_{world, "peer"};
  SimulatedProcess node_process_{world, "node"};
  std::unique_ptr<Listener> listener_;
  std::optional<Channel> manager_channel_;
  std::unique_ptr<Device> device_;
  std::optional<PacedScheduler> scheduler_;
  std::optional<Node> node_;
};

TEST_F(NodeTest, DelayedCreationNeverRecreatesADeletedMember) {
  const uint64_t first_start_count = start_count;
  create_member(5, first_start_count);
  ASSERT_EQ(count_replicas(), 1);
  delete_member(5);
  EXPECT_TRUE(reports.at(5).is_deleted());
  create_member(5, first_start_count);
  EXPECT_EQ(count_replicas(), 0);

  restart_node();
  create_member(5, first_start_count);
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(NodeTest, DelayedDeletionSparesTheGroupsNextMember) {
  create_member(5, start_count);
  delete_member(5);
  create_member(6, start_count);
  delete_member(5);
  restart_node();
  EXPECT_EQ(count_replicas(), 1);
  EXPECT_TRUE(reports.contains(6));
}

TEST_F(NodeTest, ReportsAMemberOnlyOnceItIsDurable) {
  disk.set_hanging(true);
  create_member(5, start_count);
  world.run_for(1s);
  EXPECT_FALSE(reports.contains(5));
  disk.set_hanging(false);
  EXPECT_TRUE(world.run_until([&] { return reports.contains(5); }, 1s));
}

TEST_F(NodeTest, AnswersOnlyForItsOwnClusterGroupAndMember) {
  create_member(5, start_count);
  EXPECT_EQ(send_barrier(kClusterId, kGroupId, 5), Rejection::Reason::kUnavailable);
  EXPECT_EQ(send_barrier(kClusterId, kGroupId, 4), Rejection::Reason::kUnknownMember);
  EXPECT_EQ(send_barrier(kClusterId, kGroupId + 1, 5), Rejection::Reason::kUnknownMember);
  EXPECT_EQ(send_barrier(kClusterId + 1, kGroupId, 5), std::nullopt);
}

TEST_F(NodeTest, FailedStoreIsReportedAndItsMembersAreNotReportedDeleted) {
  create_member(5, start_count);
  disk.get_options().write_error_probability = 1;
  create_member(6, start_count);
  EXPECT_FALSE(failure.empty());
  EXPECT_FALSE(reports.at(5).is_deleted());
  EXPECT_FALSE(reports.at(5).is_verified());

  disk.get_options().write_error_probability = 0;
  restart_node();
  EXPECT_TRUE(failure.empty());
  EXPECT_TRUE(reports.contains(5));
}

}  // namespace
}  // namespace steadydisk
