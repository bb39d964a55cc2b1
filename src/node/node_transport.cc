#include "node/node_transport.h"

#include "base/rare_path.h"
#include "control/control_frame.h"
#include "control/volume_availability.h"
#include "discovery/address_hash.h"
#include "discovery/discovery.pb.h"
#include "health/delay_quantile.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxQueuedPeerBytes = size_t{4} << 20;
// A client that leaves this much unread has stopped, and will resend its requests.
constexpr size_t kMaxQueuedReplyBytes = size_t{128} << 20;
// A connection keeps the tickets of deleted and moved groups at both ends, and no message withdraws
// one. It is closed at this many, about 1 MB, and the gateway presents its current ones again.
constexpr size_t kMaxStaleTicketCount = 8192;
constexpr Duration kSpacePollInterval = 100ms;
constexpr Duration kHelloTimeout = 10s;
constexpr Duration kMaxBulkOpenDelay = 3s;
constexpr Duration kSilentLinkTimeout = 3s;
constexpr Duration kMinReplyDelay = 100us;
constexpr Duration kMaxReplyDelay = 500ms;
// After a switch of connections. Later ones are lost, which their senders notice by themselves.
constexpr size_t kMaxResentMessageCount = 32;
// An acknowledgement is not piggybacked behind a large entry, or on a link that may be broken.
constexpr size_t kMaxPiggybackQueuedBytes = 96 << 10;
constexpr Duration kMaxPiggybackReplyAge = 2ms;

bool has_device_fault(const StoreStatistics& statistics) {
  return statistics.is_device_unreadable ||
         1s * statistics.write_stall_seconds >= kUnavailabilityDelay;
}

// The requests that a write or a fill can wait for, and that a live member answers.
bool is_reply_awaited(const Message& message) {
  if (const auto* append = std::get_if<SpareAppend>(&message)) {
    return append->entry.has_value();
  }
  return std::holds_alternative<AppendRequest>(message) ||
         std::holds_alternative<InstallRequest>(message) ||
         std::holds_alternative<PreVoteRequest>(message) ||
         std::holds_alternative<VoteRequest>(message) ||
         std::holds_alternative<FetchRequest>(message);
}

Duration step_reply_delay(Duration estimate, Duration sample, int rise_ratio, int step_divisor) {
  return std::clamp(step_quantile(estimate, sample, rise_ratio, step_divisor), kMinReplyDelay,
                    kMaxReplyDelay);
}

}  // namespace

NodeTransport::NodeTransport(Runtime runtime, const NodeIdentity& identity, const BlockStore& store,
                             TicketKeys ticket_keys, Callback<ChannelId, Message&&> on_message)
    : runtime_(runtime),
      identity_(identity),
      store_(store),
      ticket_keys_(std::move(ticket_keys)),
      on_message_(std::move(on_message)) {
  for (const PeerAddress& peer : identity.peers) {
    set_peer_address(peer.node_id, peer.address);
  }
}

Result<std::string> NodeTransport::start_listening(const std::string& address) {
  return runtime_.network
      .listen(address,
              [this](std::unique_ptr<Connection> connection) {
                accept_connection(std::move(connection));
              })
      .map([&](std::unique_ptr<Listener> listener) {
        listener_ = std::move(listener);
        return listener_->get_address();
      });
}

void NodeTransport::set_peer_address(NodeId node_id, const std::string& address) {
  const Peer* previous = find_peer(node_id);
  const bool is_changed = previous != nullptr && previous->address != address;
  const bool is_confirmed = previous == nullptr || (!is_changed && previous->is_address_confirmed);
  auto peer = std::make_unique<Peer>();
  peer->address = address;
  peer->is_address_confirmed = is_confirmed;
  peers_[node_id] = std::move(peer);
  ++directory_revision_;
  if (!is_changed) {
    return;
  }
  for (const ChannelId channel : std::set(peer_channels_)) {
    if (channels_.at(channel)->peer_node_id == node_id) {
      close_channel(channel);
    }
  }
}

void NodeTransport::confirm_peer_address(NodeId node_id, const std::string& address) {
  Peer& peer = *peers_.at(node_id);
  peer.is_address_confirmed |= peer.address == address;
}

void NodeTransport::deliver_message(ChannelId channel, Message&& message) {
  on_message_(channel, std::move(message));
  announce_space_level();
}

void NodeTransport::announce_space_level() {
  const SpaceLevel level = store_.get_space_level();
  SpaceNotice notice{level, level == SpaceLevel::kAvailable ? store_.find_revert_limit()
                                                            : store_.get_scarcest_resource()};
  // Space is consumed by messages, but freed in the background.
  if (notice != SpaceNotice{} && !space_timer_.is_pending()) {
    space_timer_.start(kSpacePollInterval, [this] { announce_space_level(); });
  }
  // Primaries ignore the level of a backup that lags, but it cannot lag while they refuse writes.
  if (notice != SpaceNotice{}) {
    const StoreStatistics statistics = store_.get_statistics();
    notice.stops_reverts = must_stop_reverts(statistics);
    notice = has_device_fault(statistics) ? SpaceNotice{} : notice;
  }
  if (std::exchange(announced_space_, notice) != notice) {
    for (const ChannelId channel : peer_channels_) {
      channels_.at(channel)->channel->send(notice);
    }
  }
}

Rejection NodeTransport::add_full_node(Rejection rejection) const {
  SpaceNotice fullest{store_.get_space_level(), store_.get_scarcest_resource()};
  rejection.full_node_id = identity_.node_id;
  for (const Member& voter : rejection.membership.list_all_voters()) {
    if (get_peer_space_level(voter.node_id) > fullest.level) {
      fullest = find_peer(voter.node_id)->foreground.peer_space;
      rejection.full_node_id = voter.node_id;
    }
  }
  rejection.full_resource = fullest.resource;
  return rejection;
}

void NodeTransport::close_stalled_channel() {
  std::pair<size_t, ChannelId> longest_queue;
  for (auto& [channel, accepted] : channels_) {
    const size_t queued_bytes = accepted->channel->get_queued_bytes();
    const size_t previous_bytes = std::exchange(accepted->checked_queued_bytes, queued_bytes);
    if (previous_bytes > 0 && queued_bytes >= previous_bytes) {
      longest_queue = std::max(longest_queue, {queued_bytes, channel});
    }
  }
  if (longest_queue.first > 0) {
    close_channel(longest_queue.second);
  }
}

void NodeTransport::close_accepted_channels() {
  channels_.clear();
  peer_channels_.clear();
}

bool NodeTransport::send_to_peer(NodeId node_id, const Message& message) {
  return send_on_link(prepare_link(node_id, &Peer::foreground), message);
}

void NodeTransport::send_ping(NodeId node_id) {
  if (Peer* peer = find_peer(node_id)) {
    prepare_dialer(peer->foreground, peer->address);
    send_on_link(&peer->foreground, Ping{.token = node_id});
  }
}

uint64_t NodeTransport::get_request_count(NodeId node_id) const {
  const Peer* peer = find_peer(node_id);
  return peer != nullptr ? peer->request_count : 0;
}

Instant NodeTransport::get_last_acknowledgement_time(NodeId node_id) const {
  const Peer* peer = find_peer(node_id);
  return peer != nullptr ? peer->foreground.last_acknowledgement_time : Instant::min();
}

void NodeTransport::close_unused_link(NodeId node_id) {
  if (Peer* peer = find_peer(node_id);
      peer != nullptr && peer->request_count == 0 && peer->foreground.dialer) {
    peer->foreground.dialer->reset_connection();
    handle_connection_loss(peer->foreground);
    if (peer->foreground.prober) {
      peer->foreground.prober->close_standby();
    }
  }
}

void NodeTransport::send_commit_notice(NodeId node_id, const AppendRequest& notice,
                                       Duration max_delay) {
  if (Link* link = prepare_link(node_id, &Peer::foreground)) {
    // The notice frees space.
    link->notices->add_notice(notice,
                              link->peer_space.level == SpaceLevel::kAvailable ? max_delay : 0ns);
  }
}

void NodeTransport::open_link(NodeId node_id) {
  if (Link* link = prepare_link(node_id, &Peer::foreground)) {
    link->dialer->open_connection();
  }
}

void NodeTransport::list_peer_state(NodeId node_id, PrefetchList& list) const {
  if (const Peer* peer = find_peer(node_id)) {
    list.add_object(peer->request_count);
    list.add_object(peer->foreground);
  }
}

void NodeTransport::prefetch_link(NodeId node_id) const {
  if (const Peer* peer = find_peer(node_id); peer != nullptr && peer->foreground.dialer) {
    peer->foreground.notices->prefetch_notices();
    peer->foreground.dialer->prefetch_connection();
  }
}

bool NodeTransport::send_fetch(NodeId node_id, const Message& message) {
  return send_on_link(prepare_link(node_id, &Peer::bulk), message);
}

void NodeTransport::send_reply(ChannelId channel, const Message& message) {
  const auto accepted = channels_.find(channel);
  if (accepted == channels_.end()) {
    return;
  }
  if (accepted->second->channel->get_queued_bytes() > kMaxQueuedReplyBytes) {
    count_rare_path<"node.stalled_client_closed">();
    close_channel(channel);
    return;
  }
  if (const auto* rejection = std::get_if<Rejection>(&message);
      rejection != nullptr && rejection->reason == Rejection::Reason::kNoSpace) {
    accepted->second->channel->send(add_full_node(*rejection));
  } else if (!piggyback_reply(accepted->second->peer_node_id, message)) {
    accepted->second->channel->send(message);
  }
}

// Under load, a send costs more than the messages in it; see journal/data-path.md. The reply can
// overtake earlier ones, which is harmless because its stream_id and index identify it.
bool NodeTransport::piggyback_reply(NodeId node_id, const Message& message) {
  Peer* peer = std::holds_alternative<AppendReply>(message) ? find_peer(node_id) : nullptr;
  // The age comes first, because an idle link's queue is not cached.
  if (peer == nullptr ||
      peer->foreground.last_reply_time < runtime_.loop.get_time() - kMaxPiggybackReplyAge) {
    return false;
  }
  Link& link = peer->foreground;
  const size_t queued_bytes = link.dialer ? link.dialer->get_queued_bytes() : 0;
  if (queued_bytes == 0 || queued_bytes > kMaxPiggybackQueuedBytes) {
    return false;
  }
  count_rare_path<"node.reply_piggybacked">();
  return link.dialer->send(message);
}

void NodeTransport::record_reply(Link& link) {
  link.unanswered_since.reset();
  link.last_reply_time = runtime_.loop.get_time();
  if (link.reply_due_time) {
    const Duration delay = link.last_reply_time - *link.reply_due_time;
    median_reply_delay_ =
        step_reply_delay(median_reply_delay_, delay, /*rise_ratio=*/1, /*step_divisor=*/8);
    link.reply_delay = step_reply_delay(std::max(link.reply_delay, median_reply_delay_), delay,
                                        /*rise_ratio=*/9, /*step_divisor=*/64);
    end_reply_wait(link);
  }
}

void NodeTransport::await_reply(Link& link) {
  if (!link.reply_due_time) {
    link.reply_due_time = runtime_.loop.get_time();
    link.probe_timer->start(get_probe_delay(link), [this, &link] { probe_link(link); });
  } else if (!link.probe_timer->is_pending()) {
    link.prober->start_probing(get_probe_delay(link) * 2 / 3);
  }
}

void NodeTransport::end_reply_wait(Link& link) {
  link.reply_due_time.reset();
  link.unanswered_messages.clear();
  link.probe_timer->cancel();
  if (link.prober) {
    link.prober->stop_probing();
  }
}

Duration NodeTransport::get_probe_delay(const Link& link) const {
  return std::max({link.min_probe_delay, link.reply_delay * 3 / 2, 2 * median_reply_delay_});
}

void NodeTransport::probe_link(Link& link) {
  if (!link.prober) {
    link.prober = std::make_unique<ConnectionProber>(
        runtime_.loop, *link.dialer, handshake_budget_,
        ConnectionProber::Handlers{[this, &link](Message&& message) {
                                     handle_link_message(link.standby_space, std::move(message));
                                   },
                                   [&link] { link.standby_space = {}; },
                                   [this, &link] { handle_link_switch(link); }});
  }
  count_rare_path<"node.link_probed">();
  link.prober->send_probe();
  link.prober->start_probing(get_probe_delay(link) * 2 / 3);
}

// Members tolerate duplicates, and would otherwise repeat a request only after 30 ms or more.
void NodeTransport::handle_link_switch(Link& link) {
  const SpaceNotice former_space = link.peer_space;
  const std::vector<Message> messages = std::move(link.unanswered_messages);
  record_reply(link);  // Otherwise the delays would never follow a link that is only slow.
  handle_connection_loss(link);
  link.peer_space = std::exchange(link.standby_space, former_space);
  for (const Message& message : messages) {
    send_on_link(&link, message);
  }
}

void NodeTransport::handle_link_message(SpaceNotice& space, Message&& message) {
  if (const auto* notice = std::get_if<SpaceNotice>(&message)) {
    space = *notice;
  } else if (!ConnectionProber::is_probe_reply(message)) {
    deliver_message(0, std::move(message));
  }
}

bool NodeTransport::has_send_capacity(NodeId node_id) const {
  const Peer* peer = find_peer(node_id);
  return peer == nullptr || !peer->foreground.dialer ||
         peer->foreground.dialer->get_queued_bytes() < kMaxQueuedPeerBytes ||
         // The next send replaces the connection.
         is_link_silent(peer->foreground);
}

SpaceNotice NodeTransport::get_peer_space_notice(NodeId node_id) const {
  const auto* peer = find_peer(node_id);
  return peer != nullptr ? peer->foreground.peer_space : SpaceNotice{};
}

SpaceLevel NodeTransport::get_peer_space_level(NodeId node_id) const {
  const Peer* peer = find_peer(node_id);
  return peer != nullptr ? peer->foreground.peer_space.level : SpaceLevel::kAvailable;
}

NodeTransport::Peer* NodeTransport::find_peer(NodeId node_id) const {
  const auto peer = peers_.find(node_id);
  return peer != peers_.end() ? peer->second.get() : nullptr;
}

bool NodeTransport::is_link_silent(const Link& link) const {
  return link.unanswered_since &&
         runtime_.loop.get_time() - *link.unanswered_since > kSilentLinkTimeout;
}

void NodeTransport::prepare_dialer(Link& link, const std::string& address) {
  if (!link.dialer) {
    create_dialer(link, address);
  } else if (is_link_silent(link)) {
    count_rare_path<"node.silent_link_reset">();
    link.dialer->reset_connection();
    handle_connection_loss(link);
  }
}

NodeTransport::Link* NodeTransport::prepare_link(NodeId node_id, Link Peer::*link_member) {
  Peer* peer = find_peer(node_id);
  if (peer == nullptr) {
    return nullptr;
  }
  Link& link = peer->*link_member;
  prepare_dialer(link, peer->address);
  if (peer->request_count++ == 0) {
    schedule_bulk_link(node_id, *peer);
  }
  return &link;
}

void NodeTransport::handle_connection_loss(Link& link) {
  link.unanswered_since.reset();
  link.last_acknowledgement_time = Instant::min();
  link.peer_space = {};
  end_reply_wait(link);
  link.notices->handle_connection_loss();
}

bool NodeTransport::send_on_link(Link* link, const Message& message) {
  if (link == nullptr) {
    return false;
  }
  link->notices->remove_replaced_notice(message);
  if (!link->dialer->send(message)) {
    return false;
  }
  link->notices->piggyback_notices();
  if (!link->unanswered_since) {
    link->unanswered_since = runtime_.loop.get_time();
  }
  if (is_reply_awaited(message)) {
    await_reply(*link);
  }
  if (link->reply_due_time && link->unanswered_messages.size() < kMaxResentMessageCount) {
    link->unanswered_messages.push_back(message);
  }
  return true;
}

// Otherwise every TLS handshake of a rebuild would start at the same moment, and take cores from
// the event loops. See journal/tls.md.
void NodeTransport::schedule_bulk_link(NodeId node_id, Peer& peer) {
  const bool has_tls = runtime_.network.get_certificate_expiry() != 0;
  if (has_tls && !peer.bulk.dialer) {
    peer.bulk_open_timer = std::make_unique<Timer>(runtime_.loop);
    peer.bulk_open_timer->start(
        runtime_.get_random("node_transport").draw_duration(0s, kMaxBulkOpenDelay),
        [this, node_id] { send_fetch(node_id, Ping{}); });
  }
}

void NodeTransport::create_dialer(Link& link, const std::string& address) {
  const auto handle_message = [this, &link](Message&& message) {
    record_reply(link);
    if (std::holds_alternative<AppendReply>(message)) {
      link.last_acknowledgement_time = link.last_reply_time;
    }
    if (link.prober && !std::holds_alternative<Pong>(message)) {
      link.prober->record_progress();
    }
    handle_link_message(link.peer_space, std::move(message));
  };
  const auto handle_close = [&link](const Error&) { handle_connection_loss(link); };
  link.dialer.emplace(runtime_, Hello{identity_.cluster_id, identity_.node_id},
                      Channel::Handlers{handle_message, handle_close});
  link.dialer->set_address(address);
  link.probe_timer.emplace(runtime_.loop);
  if (!advertised_address_.empty()) {
    proto::DiscoveryMessage introduction;
    introduction.set_sender_address(advertised_address_);
    link.dialer->set_introduction(make_control_frame(introduction));
  }
  link.notices.emplace(runtime_.loop, [&link](const AppendRequest& notice) {
    return link.dialer->get_queued_bytes() < kMaxQueuedPeerBytes && link.dialer->send(notice);
  });
}

void NodeTransport::accept_connection(std::unique_ptr<Connection> connection) {
  const ChannelId channel = ++last_channel_id_;
  AcceptedChannel& accepted = *(channels_[channel] = std::make_unique<AcceptedChannel>());
  accepted.id = channel;
  if (const PeerIdentity* peer = connection->get_peer_identity()) {
    accepted.policy.emplace(*peer, ticket_keys_);
  }
  accepted.channel = std::make_unique<Channel>(
      std::move(connection),
      Channel::Handlers{[this, &accepted](Message&& message) {
                          handle_accepted_message(accepted, std::move(message));
                        },
                        [this, channel](const Error&) { close_channel(channel); }},
      runtime_.versions);
  if (PrefetchList* list = accepted.channel->get_prefetch_list()) {
    list->add_object(accepted);
  }
  accepted.hello_timer = std::make_unique<Timer>(runtime_.loop);
  accepted.hello_timer->start(kHelloTimeout, [this, channel] { close_channel(channel); });
}

void NodeTransport::handle_accepted_message(AcceptedChannel& accepted, Message&& message) {
  const ChannelId channel = accepted.id;
  if (accepted.policy) {
    if (const Result<> result = accepted.policy->authorize_message(identity_.cluster_id, message);
        !result) {
      refuse_message(channel, message, result.error());
      return;
    }
    if (const size_t group_count = accepted.policy->count_permitted_groups();
        group_count > kMaxStaleTicketCount && std::holds_alternative<AccessTicket>(message) &&
        group_count > kMaxStaleTicketCount + store_.get_statistics().replica_count) {
      close_channel(channel);
      return;
    }
  }
  if (!accepted.hello_timer) {
    if (is_from_other_address(accepted.peer_node_id, message)) {
      count_rare_path<"node.other_address_refused">();
      close_channel(channel);
      return;
    }
    // The rise precedes the message, so the store never receives a record above its version.
    if (!accepted.policy || accepted.policy->may_raise_cluster_version()) {
      runtime_.versions.raise_cluster_version(accepted.channel->get_peer_cluster_version());
    }
    if (const auto* request = std::get_if<CommitRequest>(&message);
        request != nullptr &&
        get_required_version(request->operation) > runtime_.versions.get_cluster_version()) {
      const RequestHeader& header = request->header;
      send_reply(channel, Rejection{header.group_id, header.member_id, header.request_id,
                                    Rejection::Reason::kUnavailable});
      return;
    }
    if (Peer* peer = std::holds_alternative<AppendReply>(message) ? find_peer(accepted.peer_node_id)
                                                                  : nullptr) {
      record_reply(peer->foreground);
    }
    if (const auto* read = std::get_if<ReadRequest>(&message);
        read != nullptr && read->snapshot_epoch == 0) {
      send_directory_digest(accepted);
    }
    deliver_message(channel, std::move(message));
    return;
  }
  // Identifiers are unique only within one cluster.
  const auto* hello = std::get_if<Hello>(&message);
  if (hello == nullptr || hello->cluster_id == 0 || hello->cluster_id != identity_.cluster_id) {
    close_channel(channel);
    return;
  }
  accepted.hello_timer.reset();
  accepted.peer_node_id = hello->sender_node_id;
  if (hello->sender_node_id != 0) {
    announce_space_level();
    peer_channels_.insert(channel);
    accepted.channel->send(announced_space_);
  }
}

// A client could otherwise combine this node's confirmation with that of a process that it refuses.
// The node's own entry is the address that this process advertises.
void NodeTransport::send_directory_digest(AcceptedChannel& accepted) const {
  if (std::exchange(accepted.directory_revision, directory_revision_) == directory_revision_) {
    return;
  }
  proto::DiscoveryMessage message;
  auto& hashes = *message.mutable_directory_digest()->mutable_address_hashes();
  for (const auto& [node_id, peer] : peers_) {
    hashes.Resize(static_cast<int>(node_id), 0);
    hashes.Add(hash_address(peer->address));
  }
  hashes.Resize(std::max(hashes.size(), static_cast<int>(identity_.node_id) + 1), 0);
  hashes.Set(static_cast<int>(identity_.node_id), hash_address(advertised_address_));
  accepted.channel->send(make_control_frame(message));
}

bool NodeTransport::is_from_other_address(NodeId node_id, const Message& message) const {
  if (!std::holds_alternative<ControlFrame>(message)) {
    return false;
  }
  const auto introduction = parse_control_frame<proto::DiscoveryMessage>(message);
  const Peer* peer = find_peer(node_id);
  return introduction && introduction->has_sender_address() && peer != nullptr &&
         (!peer->is_address_confirmed || peer->address != introduction->sender_address());
}

// A refused request or ticket leaves the connection open for the gateway's other volumes.
void NodeTransport::refuse_message(ChannelId channel, const Message& message, const Error& error) {
  count_rare_path<"node.permission_denied">();
  denial_warning_.log_warning(runtime_.loop.get_time(), error.message);
  if (const RequestHeader* header = find_request_header(message)) {
    send_reply(channel, Rejection{header->group_id, header->member_id, header->request_id,
                                  Rejection::Reason::kUnavailable});
  } else if (!std::holds_alternative<AccessTicket>(message)) {
    close_channel(channel);
  }
}

void NodeTransport::close_channel(ChannelId channel) {
  peer_channels_.erase(channel);
  channels_.erase(channel);
}

}  // namespace steadydisk
