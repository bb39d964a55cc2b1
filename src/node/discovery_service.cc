#include "node/discovery_service.h"

#include "control/control_frame.h"
#include "discovery/daemon_identity.h"

namespace steadydisk {
namespace {

constexpr int kMaxMembersPerReply = 128;

}  // namespace

void DiscoveryService::handle_message(ChannelId channel, const Message& message) {
  Result<proto::DiscoveryMessage> parsed = parse_control_frame<proto::DiscoveryMessage>(message);
  if (parsed && parsed->has_identity()) {
    relay_identity_message(channel, std::move(*parsed));
  } else if (parsed && parsed->has_group_query()) {
    answer_group_query(channel, parsed->group_query());
  }
}

void DiscoveryService::relay_identity_message(ChannelId channel, proto::DiscoveryMessage message) {
  proto::IdentityMessage& body = *message.mutable_identity();
  std::set<ChannelId>& announced = announced_channels_[body.identity()];
  std::erase_if(announced, [&](ChannelId other) { return !transport_.is_channel_open(other); });
  if (body.kind() == proto::IdentityMessage::ANNOUNCE) {
    announced.insert(channel);
  } else if (body.kind() == proto::IdentityMessage::RUNNING) {
    transport_.send_reply(body.query_channel_id(), make_control_frame(message));
  } else if (body.kind() == proto::IdentityMessage::HEARTBEAT) {
    // NodePolicy has checked only the identity against the sender's certificate. Only a node may
    // use another identity than a gateway's.
    const proto::RelayedHeartbeat& heartbeat = body.heartbeat();
    if (heartbeat.node_id() != 0
            ? !body.identity().starts_with(DaemonIdentity::make_gateway_key(""))
            : body.identity() == DaemonIdentity::make_gateway_key(heartbeat.gateway_name())) {
      on_heartbeat_(heartbeat);
    }
  } else if (body.kind() == proto::IdentityMessage::QUERY) {
    body.set_query_channel_id(channel);
    for (const ChannelId other : announced) {
      transport_.send_reply(other, make_control_frame(message));
    }
    body.set_kind(announced.empty() ? proto::IdentityMessage::ABSENT
                                    : proto::IdentityMessage::RELAYED);
    transport_.send_reply(channel, make_control_frame(message));
  }
}

void DiscoveryService::answer_group_query(ChannelId channel, const proto::GroupQuery& query) {
  proto::DiscoveryMessage message;
  proto::GroupReply& reply = *message.mutable_group_reply();
  const auto& replicas = replicas_.get_replicas();
  auto next = replicas.lower_bound(query.first_member_id());
  for (int count = 0; count < kMaxMembersPerReply && next != replicas.end(); ++count, ++next) {
    const Replica& replica = next->second;
    if (std::ranges::none_of(query.group_ids(), [id = replica.get_group_id()](const auto& range) {
          return range.begin() <= id && id < range.end();
        })) {
      continue;
    }
    const Membership& membership = replica.get_applied_state().head.membership;
    std::vector<std::byte> bytes;
    Encoder(bytes).encode(membership);
    proto::GroupReply::Group& group = *reply.add_groups();
    group.set_id(replica.get_group_id());
    group.set_index(replica.get_stored_replica().get_metadata().label.group_index);
    group.set_membership(bytes.data(), bytes.size());
    for (const Member& voter : membership.list_all_voters()) {
      const auto peer =
          std::ranges::lower_bound(identity_.peers, voter.node_id, {}, &PeerAddress::node_id);
      if (peer != identity_.peers.end() && peer->node_id == voter.node_id) {
        (*reply.mutable_node_addresses())[voter.node_id] = peer->address;
      }
    }
  }
  reply.set_next_member_id(next == replicas.end() ? 0 : next->first);
  transport_.send_reply(channel, make_control_frame(message));
}

}  // namespace steadydisk
