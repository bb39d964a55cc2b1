#include "node/node_identity.h"

#include <algorithm>
#include <utility>

namespace steadydisk {

Result<NodeIdentity> NodeIdentity::decode_from(const std::string& node_metadata) {
  NodeIdentity identity;
  if (node_metadata.empty()) {
    return identity;
  }
  const auto input = std::as_bytes(std::span(node_metadata));
  FormatVersion& version = identity.cluster_version;
  const auto decode_fields = [&] {
    Decoder decoder(input.subspan(sizeof(version)), version);
    return decoder.decode(identity) &&
           (version <= kRelease03Version || decoder.get_remaining_size() == 0 ||
            decoder.decode(identity.highest_deleted_member_id));
  };
  if (!Decoder(input).decode(version) || version < kOldestVersion || version > kNewestVersion ||
      !decode_fields()) {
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
  if (cluster_version > kRelease03Version && highest_deleted_member_id != 0) {
    encoder.encode(highest_deleted_member_id);
  }
  store.set_node_metadata({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

bool NodeIdentity::set_peer_address(const PeerAddress& peer) {
  auto entry = std::ranges::lower_bound(peers, peer.node_id, {}, &PeerAddress::node_id);
  if (entry == peers.end() || entry->node_id != peer.node_id) {
    entry = peers.insert(entry, {.node_id = peer.node_id});
  }
  return std::exchange(*entry, peer) != peer;
}

void NodeIdentity::remove_peer(NodeId peer_id) {
  const auto peer = std::ranges::lower_bound(peers, peer_id, {}, &PeerAddress::node_id);
  if (peer_id < get_highest_peer_id() && peer->node_id == peer_id) {
    peers.erase(peer);
  }
}

bool NodeIdentity::record_deleted_member(MemberId member_id) {
  // The saved id is in the block of the highest, and a manager skips more than a block above it.
  constexpr MemberId kIdsPerBlock = MemberId{1} << 20;
  const MemberId former_id =
      std::exchange(highest_deleted_member_id, std::max(highest_deleted_member_id, member_id));
  return cluster_version > kRelease03Version && member_id / kIdsPerBlock > former_id / kIdsPerBlock;
}

std::string_view NodeIdentity::get_peer_rack(NodeId peer_id) const {
  const auto peer = std::ranges::lower_bound(peers, peer_id, {}, &PeerAddress::node_id);
  return peer != peers.end() && peer->node_id == peer_id ? peer->rack : std::string_view();
}

}  // namespace steadydisk
