#include "discovery/identity_announcer.h"

#include "discovery/discovery_link.h"

namespace steadydisk {
namespace {

constexpr Duration kMinInterval = 1s;
// Only a message reveals that a relay has lost its power, and the connection with it.
constexpr Duration kMaxInterval = 10s;

}  // namespace

IdentityAnnouncer::IdentityAnnouncer(Runtime runtime, DaemonIdentity identity,
                                     AddressSource list_node_addresses)
    : runtime_(runtime),
      identity_(std::move(identity)),
      list_node_addresses_(std::move(list_node_addresses)) {
  schedule_announcement();
}

IdentityAnnouncer::~IdentityAnnouncer() = default;

void IdentityAnnouncer::schedule_announcement() {
  const Instant now = runtime_.loop.get_time();
  // A daemon without relays is invisible to its clone, so kMinInterval does not delay the first.
  const Instant due_time = links_.empty() ? now : std::max(now, announcement_time_ + kMinInterval);
  timer_.start(due_time - now, [this] { announce_identity(); });
}

void IdentityAnnouncer::announce_identity() {
  announcement_time_ = runtime_.loop.get_time();
  timer_.start(kMaxInterval, [this] { announce_identity(); });
  proto::DiscoveryMessage message;
  message.mutable_identity()->set_kind(proto::IdentityMessage::ANNOUNCE);
  message.mutable_identity()->set_identity(identity_.key);
  auto previous_links = std::exchange(links_, {});
  for (const std::string& address : identity_.select_relays(list_node_addresses_())) {
    std::unique_ptr<DiscoveryLink>& link = links_[address] = std::move(previous_links[address]);
    if (!link) {
      link = create_link(address);
    }
    link->send_on_each_connection(message);
  }
}

void IdentityAnnouncer::relay_heartbeat(const proto::RelayedHeartbeat& heartbeat) {
  proto::DiscoveryMessage message;
  message.mutable_identity()->set_kind(proto::IdentityMessage::HEARTBEAT);
  message.mutable_identity()->set_identity(identity_.key);
  *message.mutable_identity()->mutable_heartbeat() = heartbeat;
  for (const auto& [address, link] : links_) {
    link->send(message);
  }
}

void IdentityAnnouncer::relay_heartbeat(const std::string& gateway_name,
                                        const proto::GatewayHeartbeat& heartbeat) {
  proto::RelayedHeartbeat relayed;
  relayed.set_gateway_name(gateway_name);
  *relayed.mutable_links() = heartbeat.links();
  *relayed.mutable_volume_faults() = heartbeat.volume_faults();
  relay_heartbeat(relayed);
}

std::unique_ptr<DiscoveryLink> IdentityAnnouncer::create_link(const std::string& address) {
  const auto answer_query = [this, address](const proto::DiscoveryMessage& query) {
    if (query.identity().kind() == proto::IdentityMessage::QUERY) {
      // Any other query can be a delayed one of a dead predecessor, or of this process's own start.
      if (query.identity().is_refused()) {
        duplicate_.record_location(query.identity().location(), runtime_.loop.get_time());
      }
      proto::DiscoveryMessage answer = query;
      answer.mutable_identity()->set_kind(proto::IdentityMessage::RUNNING);
      links_.at(address)->send(answer);
    }
  };
  return std::make_unique<DiscoveryLink>(runtime_, identity_.cluster_id, address, answer_query,
                                         [] {});
}

}  // namespace steadydisk
