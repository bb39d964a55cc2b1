#include "node/node_transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simio/simulated_network.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;

constexpr NodeId kPrimaryId = 1;
constexpr NodeId kBackupId = 2;

// Two transports. The backup answers each AppendRequest, and is also a primary of another group.
class NodeTransportTest : public StoreFixture {
 protected:
  enum class Route : uint8_t { kRequestConnection, kPiggybacked };

  NodeTransportTest() {
    EXPECT_TRUE(primary_.start_listening("primary:1"));
    EXPECT_TRUE(backup_.start_listening("backup:1"));
  }

  // The backup sends `backup_request`, if any, in the iteration in which it replies.
  void exchange_append(std::optional<AppendRequest> backup_request) {
    backup_request_ = std::move(backup_request);
    const size_t reply_count = routes.size();
    primary_.send_to_peer(kBackupId, AppendRequest{});
    ASSERT_TRUE(world.run_until([&] { return routes.size() > reply_count; }, 1s));
  }
  Duration measure_append() {
    const Duration start_time = world.get_elapsed_time();
    exchange_append(std::nullopt);
    return world.get_elapsed_time() - start_time;
  }
  void confirm_backup_link() {
    has_pong_ = false;
    backup_.send_to_peer(kPrimaryId, Ping{});
    ASSERT_TRUE(world.run_until([&] { return has_pong_; }, 1s));
  }

  void send_notice(MemberId receiver_id, Duration max_delay) {
    primary_.send_commit_notice(
        kBackupId, {.header = {.receiver_id = receiver_id}, .needs_reply = false}, max_delay);
  }
  void close_backup_connections() { backup_.close_accepted_channels(); }

  std::vector<Route> routes;
  size_t ping_count = 0;  // That the backup has received.
  std::vector<MemberId> notified_member_ids;

 private:
  void handle_primary_message(ChannelId channel, const Message& message) {
    if (std::holds_alternative<AppendReply>(message)) {
      routes.push_back(channel == 0 ? Route::kRequestConnection : Route::kPiggybacked);
    } else if (std::holds_alternative<Ping>(message)) {
      primary_.send_reply(channel, Pong{});
    }
  }
  void handle_backup_message(ChannelId channel, const Message& message) {
    has_pong_ |= std::holds_alternative<Pong>(message);
    if (const auto* ping = std::get_if<Ping>(&message)) {
      ++ping_count;
      backup_.send_reply(channel, Pong{ping->token});
    }
    const auto* request = std::get_if<AppendRequest>(&message);
    if (request != nullptr && !request->needs_reply) {
      notified_member_ids.push_back(request->header.receiver_id);
    } else if (request != nullptr) {
      if (backup_request_) {
        backup_.send_to_peer(kPrimaryId, *backup_request_);
      }
      backup_.send_reply(channel, AppendReply{});
    }
  }

  std::optional<AppendRequest> backup_request_;
  bool has_pong_ = false;
  SimulatedProcess primary_process_{world, "primary"};
  SimulatedProcess backup_process_{world, "backup"};
  NodeIdentity primary_identity_{
      .cluster_id = 1, .node_id = kPrimaryId, .peers = {{kBackupId, "backup:1"}}};
  NodeIdentity backup_identity_{
      .cluster_id = 1, .node_id = kBackupId, .peers = {{kPrimaryId, "primary:1"}}};
  NodeTransport primary_{primary_process_.get_runtime(),
                         primary_identity_,
                         *store,
                         {},
                         std::bind_front(&NodeTransportTest::handle_primary_message, this)};
  NodeTransport backup_{backup_process_.get_runtime(),
                        backup_identity_,
                        *store,
                        {},
                        std::bind_front(&NodeTransportTest::handle_backup_message, this)};
};

TEST_F(NodeTransportTest, PiggybacksAReplyOnlyOnUnsentRequests) {
  exchange_append(std::nullopt);
  confirm_backup_link();
  exchange_append(AppendRequest{});
  confirm_backup_link();
  exchange_append(std::nullopt);
  EXPECT_THAT(routes, ElementsAre(Route::kRequestConnection, Route::kPiggybacked,
                                  Route::kRequestConnection));
}

TEST_F(NodeTransportTest, DoesNotPiggybackOnALinkWithoutARecentReply) {
  exchange_append(AppendRequest{});
  confirm_backup_link();
  world.run_for(10ms);
  exchange_append(AppendRequest{});
  EXPECT_THAT(routes, ElementsAre(Route::kRequestConnection, Route::kRequestConnection));
}

TEST_F(NodeTransportTest, DoesNotPiggybackBehindALargeEntry) {
  exchange_append(std::nullopt);
  confirm_backup_link();
  exchange_append(AppendRequest{.entry = LogEntry{.operation = make_write({0, 32}, 1)}});
  EXPECT_THAT(routes, ElementsAre(Route::kRequestConnection, Route::kRequestConnection));
}

TEST_F(NodeTransportTest, AnAppendReplacesItsMembersNoticeAndCarriesTheOthers) {
  send_notice(0, 4s);
  send_notice(7, 4s);
  world.run_for(1s);
  EXPECT_THAT(notified_member_ids, ElementsAre());
  exchange_append(std::nullopt);
  EXPECT_THAT(notified_member_ids, ElementsAre(7));
  world.run_for(10s);
  EXPECT_THAT(notified_member_ids, ElementsAre(7));
}

TEST_F(NodeTransportTest, RepeatsANoticeThatItsConnectionHasLost) {
  exchange_append(std::nullopt);
  close_backup_connections();
  send_notice(7, 0s);
  world.run_for(100ms);
  EXPECT_THAT(notified_member_ids, ElementsAre());
  world.run_for(10s);
  EXPECT_THAT(notified_member_ids, ElementsAre(7));
}

TEST_F(NodeTransportTest, PromptReplyCostsNoProbe) {
  for (int count = 0; count < 100; ++count) {
    exchange_append(std::nullopt);
    world.run_for(10ms);
  }
  EXPECT_EQ(ping_count, 0);
  EXPECT_EQ(world.get_network().get_connect_count(), 1);
}

TEST_F(NodeTransportTest, ProbeRepairsALostAppend) {
  exchange_append(std::nullopt);
  SimulatedNetwork::Options& options = world.get_network().get_options();
  options.loss_probability = 1;
  options.stall_probability = 0;
  world.schedule_event(500us, [&options] { options.loss_probability = 0; });
  EXPECT_LT(measure_append(), 2ms);
}

TEST_F(NodeTransportTest, AppendIsRepeatedOnANewConnectionAfterABlackHole) {
  exchange_append(std::nullopt);
  world.get_network().black_hole_connections("primary", "backup");
  EXPECT_LT(measure_append(), 10ms);
  EXPECT_LT(measure_append(), 1ms);
}

TEST_F(NodeTransportTest, ProbeDelayFollowsTheRoundTrip) {
  world.get_network().get_options().latency = {4ms, 6ms};
  for (int count = 0; count < 100; ++count) {
    exchange_append(std::nullopt);
  }
  world.run_for(1s);
  ping_count = 0;
  for (int count = 0; count < 100; ++count) {
    exchange_append(std::nullopt);
  }
  EXPECT_EQ(ping_count, 0);
}

using TicketLimitTest = StoreFixture;

TEST_F(TicketLimitTest, ConnectionWithTicketsOfManyFormerGroupsIsClosed) {
  const TicketKeys keys{"key"};
  const NodeIdentity identity{.cluster_id = 1, .node_id = 1};
  NodeTransport transport(process.get_runtime(), identity, *store, keys,
                          [](ChannelId, Message&&) {});
  ASSERT_TRUE(transport.start_listening("node:1"));
  SimulatedProcess gateway(world, "gateway");
  gateway.set_identity({PeerRole::kGateway, "gateway"});
  bool is_closed = false;
  Dialer dialer(gateway.get_runtime(), Hello{1},
                {[](Message&&) {}, [&](const Error&) { is_closed = true; }});
  dialer.set_address("node:1");

  GroupId group_id = 0;
  while (!is_closed && ++group_id < 10000) {
    dialer.send(*decode_ticket(sign_ticket(keys, identity.cluster_id, "gateway", {group_id})));
    world.run_for(100us);
  }
  EXPECT_TRUE(is_closed);
  EXPECT_GT(group_id, 8192);
}

}  // namespace
}  // namespace steadydisk
