#include "node/peer_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/store_fixture.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kOwnId = 1000;
constexpr NodeId kFleetPeerCount = 399;

// One server answers for all peers. The token of a ping is the id of its receiver.
class PeerMonitorTest : public StoreFixture {
 protected:
  void add_peers(NodeId peer_count, FormatVersion cluster_version = kNewestVersion) {
    ASSERT_TRUE(server_.start_listening("peers:1"));
    client_process_.get_runtime().versions.raise_cluster_version(cluster_version);
    for (NodeId node_id = 1; node_id <= peer_count; ++node_id) {
      transport_.set_peer_address(node_id, "peers:1");
      monitor_.set_peer_present(node_id, true);
    }
  }

  std::set<NodeId> collect_pinged_ids(Duration duration) {
    pinged_ids_.clear();
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1s) {
      monitor_.update_monitored_peers();
      world.run_for(1s);
    }
    return pinged_ids_;
  }

  void answer_request(ChannelId channel, const Message& message) {
    if (const auto* ping = std::get_if<Ping>(&message)) {
      const auto node_id = static_cast<NodeId>(ping->token);
      pinged_ids_.insert(node_id);
      channels_[node_id] = channel;
      if (node_id != blocked_id_) {
        server_.send_reply(channel, Pong{.token = ping->token});
      }
    } else if (acknowledges_entries_) {
      server_.send_reply(channel, AppendReply{});
    }
  }

  void record_pong(ChannelId /*channel*/, const Message& message) {
    if (const auto* pong = std::get_if<Pong>(&message)) {
      monitor_.record_reply(static_cast<NodeId>(pong->token));
    }
  }

  std::set<NodeId> pinged_ids_;
  std::map<NodeId, ChannelId> channels_;
  NodeId blocked_id_ = 0;
  bool acknowledges_entries_ = false;
  NodeIdentity identity_{.cluster_id = 1, .node_id = kOwnId};
  SimulatedProcess client_process_{world, "node"};
  SimulatedProcess server_process_{world, "peers"};
  NodeTransport server_{server_process_.get_runtime(), identity_, *store, TicketKeys(),
                        std::bind_front(&PeerMonitorTest::answer_request, this)};
  NodeTransport transport_{client_process_.get_runtime(), identity_, *store, TicketKeys(),
                           std::bind_front(&PeerMonitorTest::record_pong, this)};
  PeerMonitor monitor_{client_process_.get_runtime(), transport_};
};

TEST_F(PeerMonitorTest, IdleNodePingsOnlyItsAssignedPeers) {
  add_peers(kFleetPeerCount);
  monitor_.set_assigned_peers({3, 7});
  blocked_id_ = 7;
  EXPECT_THAT(collect_pinged_ids(5s), ElementsAre(3, 7));
  EXPECT_THAT(monitor_.make_report().silent_node_ids(), ElementsAre(7));
  EXPECT_THAT(monitor_.make_report().unreachable_node_ids(), ElementsAre(7));

  monitor_.set_assigned_peers({7, 9});
  collect_pinged_ids(1s);
  EXPECT_THAT(collect_pinged_ids(5s), ElementsAre(7, 9));
  EXPECT_FALSE(server_.is_channel_open(channels_.at(3)));
}

TEST_F(PeerMonitorTest, OpensOneLinkASecondAndReportsTheOthersAsSilent) {
  add_peers(kFleetPeerCount);
  monitor_.set_assigned_peers({1, 2, 3, 4, 5});
  EXPECT_THAT(collect_pinged_ids(2s), ElementsAre(1, 2));
  EXPECT_THAT(monitor_.make_report().silent_node_ids(), ElementsAre(3, 4, 5));
}

TEST_F(PeerMonitorTest, PingsFollowRequestsAndTheLinkStaysOpen) {
  add_peers(kFleetPeerCount);
  transport_.send_to_peer(20, AppendRequest{});
  EXPECT_THAT(collect_pinged_ids(PeerMonitor::kRecentRequestAge + 1s), ElementsAre(20));
  EXPECT_THAT(collect_pinged_ids(5s), IsEmpty());
  EXPECT_TRUE(server_.is_channel_open(channels_.at(20)));
}

TEST_F(PeerMonitorTest, AcknowledgementsReplacePingsWithoutDelayingDetection) {
  add_peers(PeerMonitor::kMaxMeshPeerCount);
  collect_pinged_ids(1s);
  acknowledges_entries_ = true;
  for (int count = 0; count < 20; ++count) {
    transport_.send_to_peer(3, AppendRequest{});
    pinged_ids_.erase(3);
    world.run_for(230ms);
    EXPECT_FALSE(pinged_ids_.contains(3)) << count;
  }
  transport_.send_to_peer(3, AppendRequest{});
  world.run_for(10ms);
  acknowledges_entries_ = false;
  blocked_id_ = 3;
  world.run_for(LinkMonitor::get_detection_delay(PeerMonitor::kMaxMeshPeerCount));
  EXPECT_THAT(monitor_.make_report().silent_node_ids(), ElementsAre(3));
}

TEST_F(PeerMonitorTest, BrokenLinkIsReportedUntilItAnswers) {
  add_peers(kFleetPeerCount);
  blocked_id_ = 20;
  transport_.send_to_peer(20, AppendRequest{});
  collect_pinged_ids(3 * PeerMonitor::kRecentRequestAge);
  EXPECT_THAT(monitor_.make_report().unreachable_node_ids(), ElementsAre(20));
  blocked_id_ = 0;
  collect_pinged_ids(3s);
  EXPECT_THAT(monitor_.make_report().unreachable_node_ids(), IsEmpty());
  EXPECT_THAT(collect_pinged_ids(5s), IsEmpty());
}

TEST_F(PeerMonitorTest, AllPeersAreSilentBeforeTheFirstAssignment) {
  add_peers(kFleetPeerCount);
  EXPECT_THAT(collect_pinged_ids(5s), IsEmpty());
  EXPECT_THAT(monitor_.make_report().silent_node_ids(), SizeIs(kFleetPeerCount));
  EXPECT_THAT(monitor_.make_report().unreachable_node_ids(), IsEmpty());
}

TEST_F(PeerMonitorTest, PingsAllPeersOfASmallCluster) {
  add_peers(PeerMonitor::kMaxMeshPeerCount);
  EXPECT_THAT(collect_pinged_ids(2s), SizeIs(PeerMonitor::kMaxMeshPeerCount));
}

}  // namespace
}  // namespace steadydisk
