#include "node/node_identity.h"

#include <algorithm>

namespace steadydisk {

Result<NodeIdentity> NodeIdentity::decode_from(const std::string& node_metadata) {
  NodeIdentity identity;
  if (node_metadata.empty()) {
    return identity;
  }
  const auto input = std::as_bytes(std::span(node_metadata));
  FormatVersion& version = identity.cluster_version;
  if (!Decoder(input).decode(version) || version < kOldestVersion || version > kNewestVersion ||
      !Decoder(input.subspan(sizeof(version)), version).decode(identity)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "cannot decode the node identity (format_version={}, supported={})", version,
                      kNewestVersion);
  }
  return identity;
}

void NodeIdentity::save_to(BlockStore& store) const {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes, cluster_version);
  encoder.encode(cluster_version);
  encoder.encode(*this);
  store.set_node_metadata({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

bool NodeIdentity::set_peer_address(const PeerAddress& peer) {
  auto entry = std::ranges::lower_bound(peers, peer.node_id, {}, &PeerAddress::node_id);
  if (entry == peers.end() || entry->node_id != peer.node_id) {
    entry = peers.insert(entry, {.node_id = peer.node_id});
  }
  return std::exchange(*entry, peer) != peer;
}

std::string_view NodeIdentity::get_peer_rack(NodeId peer_id) const {
  const auto peer = std::ranges::lower_bound(peers, peer_id, {}, &PeerAddress::node_id);
  return peer != peers.end() && peer->node_id == peer_id ? peer->rack : std::string_view();
}

}  // namespace steadydisk
