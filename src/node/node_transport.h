#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "access/node_policy.h"
#include "io/throttled_warning.h"
#include "node/node_identity.h"
#include "replication/member/commit_notice_queue.h"
#include "replication/member/node_context.h"
#include "wire/connection_prober.h"

namespace steadydisk {

// A node's data connections. Requests leave on connections that the node dials, and replies on the
// accepted connection that carried the request. An AppendReply may instead be piggybacked on
// requests that are about to leave for the same node. A connection that owes a reply for unusually
// long is probed, and may be replaced.
class NodeTransport final : public Transport {
 public:
  // `on_message` receives channel 0 for a message on a dialed connection. `identity` and `store`
  // must outlive the transport.
  NodeTransport(Runtime runtime, const NodeIdentity& identity, const BlockStore& store,
                TicketKeys ticket_keys, Callback<ChannelId, Message&&> on_message);

  // Returns the bound address.
  Result<std::string> start_listening(const std::string& address);
  // Each connection that this node dials from now on names `address` as its sender.
  void set_advertised_address(const std::string& address) { advertised_address_ = address; }
  // Connections from `node_id` that name another address are refused. A changed address also closes
  // the existing ones, and is itself refused until confirm_peer_address().
  void set_peer_address(NodeId node_id, const std::string& address);
  // Call once `address` is durable. An answer then proves that the previous process is shut out.
  void confirm_peer_address(NodeId node_id, const std::string& address);
  // Tells the peers if the store's level has changed.
  void announce_space_level();
  void close_accepted_channels();
  // Closes the accepted channel with the most queued bytes among those whose queue has not shrunk
  // since the previous call.
  void close_stalled_channel();
  bool is_channel_open(ChannelId channel) const { return channels_.contains(channel); }
  // Uses the connection that carries requests, but does not count as one.
  void send_ping(NodeId node_id);
  // Since the peer's address was last set.
  uint64_t get_request_count(NodeId node_id) const;
  // Of the last AppendReply on the present connection that send_ping() uses, or Instant::min().
  Instant get_last_acknowledgement_time(NodeId node_id) const;
  // Closes the connection to `node_id` if it has carried only pings.
  void close_unused_link(NodeId node_id);

  bool send_to_peer(NodeId node_id, const Message& message) override;
  bool send_fetch(NodeId node_id, const Message& message) override;
  void send_reply(ChannelId channel, const Message& message) override;
  void send_commit_notice(NodeId node_id, const AppendRequest& notice, Duration max_delay) override;
  void open_link(NodeId node_id) override;
  void list_peer_state(NodeId node_id, PrefetchList& list) const override;
  void prefetch_link(NodeId node_id) const override;
  bool has_send_capacity(NodeId node_id) const override;
  SpaceLevel get_peer_space_level(NodeId node_id) const override;
  SpaceNotice get_peer_space_notice(NodeId node_id) const override;

 private:
  struct Link {
    // Both are created on first use.
    std::optional<Dialer> dialer;
    std::optional<CommitNoticeQueue> notices;
    std::optional<Instant> unanswered_since;
    Instant last_reply_time = Instant::min();
    Instant last_acknowledgement_time = Instant::min();
    SpaceNotice peer_space;
    // The 90th percentile of the time from a request on a quiet link to the next message.
    Duration reply_delay{};
    Duration min_probe_delay{};
    std::optional<Instant> reply_due_time;     // Of the first request since the last message.
    std::vector<Message> unanswered_messages;  // The first that were sent from then on.
    std::optional<Timer> probe_timer;
    std::unique_ptr<ConnectionProber> prober;  // Created by the first probe.
    SpaceNotice standby_space;
  };
  struct Peer {
    std::string address;
    bool is_address_confirmed = false;
    uint64_t request_count = 0;
    Link foreground{.min_probe_delay = 1ms};
    Link bulk{.min_probe_delay = 50ms};
    std::unique_ptr<Timer> bulk_open_timer;
  };
  struct AcceptedChannel {
    ChannelId id = 0;
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> hello_timer;  // Null once the Hello has arrived.
    std::optional<NodePolicy> policy;    // None without TLS.
    NodeId peer_node_id = 0;             // Zero for a client.
    size_t checked_queued_bytes = 0;     // At the last close_stalled_channel().
    uint64_t directory_revision = 0;     // Of the last digest that it has carried.
  };

  Peer* find_peer(NodeId node_id) const;
  bool is_link_silent(const Link& link) const;
  void prepare_dialer(Link& link, const std::string& address);
  // Counts a request. Null if the peer is unknown.
  Link* prepare_link(NodeId node_id, Link Peer::*link_member);
  static void handle_connection_loss(Link& link);
  bool send_on_link(Link* link, const Message& message);
  Duration get_probe_delay(const Link& link) const;
  void await_reply(Link& link);
  static void end_reply_wait(Link& link);
  void probe_link(Link& link);
  void handle_link_switch(Link& link);
  void handle_link_message(SpaceNotice& space, Message&& message);
  // Returns false if `message` must go on the connection that carried its request.
  bool piggyback_reply(NodeId node_id, const Message& message);
  void record_reply(Link& link);
  void schedule_bulk_link(NodeId node_id, Peer& peer);
  void create_dialer(Link& link, const std::string& address);
  void deliver_message(ChannelId channel, Message&& message);
  // Names the fullest of the voters' nodes in a kNoSpace.
  Rejection add_full_node(Rejection rejection) const;
  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_accepted_message(AcceptedChannel& accepted, Message&& message);
  void send_directory_digest(AcceptedChannel& accepted) const;
  bool is_from_other_address(NodeId node_id, const Message& message) const;
  void refuse_message(ChannelId channel, const Message& message, const Error& error);
  void close_channel(ChannelId channel);

  Runtime runtime_;
  const NodeIdentity& identity_;
  const BlockStore& store_;
  TicketKeys ticket_keys_;
  ThrottledWarning denial_warning_;
  Callback<ChannelId, Message&&> on_message_;
  HandshakeBudget handshake_budget_;
  Duration median_reply_delay_{};  // Over all links. It applies to those with few samples too.
  absl::btree_map<NodeId, std::unique_ptr<Peer>> peers_;
  uint64_t directory_revision_ = 0;  // Rises with each new or changed address in `peers_`.
  std::string advertised_address_;
  absl::btree_map<ChannelId, std::unique_ptr<AcceptedChannel>> channels_;
  std::set<ChannelId> peer_channels_;
  ChannelId last_channel_id_ = 0;
  SpaceNotice announced_space_;
  Timer space_timer_{runtime_.loop};
  std::unique_ptr<Listener> listener_;
};

}  // namespace steadydisk
