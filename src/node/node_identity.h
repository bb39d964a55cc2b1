#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "control/file_identity.h"
#include "group/types.h"
#include "store/block_store.h"

namespace steadydisk {

struct PeerAddress {
  NodeId node_id = 0;
  std::string address;
  std::string rack;

  STEADYDISK_FIELDS(node_id, address)
  STEADYDISK_FIELDS_SINCE(4, rack)
  bool operator==(const PeerAddress&) const = default;
};

// What a node keeps in its store so that it can restart and serve with no manager.
struct NodeIdentity {
  ClusterId cluster_id = 0;
  NodeId node_id = 0;
  uint64_t start_count = 0;
  std::vector<PeerAddress> peers;  // Ascending by node id.
  // Of the file that a manager last admitted. Zero if that is unknown.
  uint64_t file_identity = 0;
  // Precedes the fields as the version of their encoding, so an older release refuses the store.
  FormatVersion cluster_version = kOldestVersion;
  // A restored catalog continues above it. From version 5 on, it follows the fields unless it is 0.
  MemberId highest_deleted_member_id = 0;
  // The highest that a leader has sent. A restored catalog continues above it.
  uint64_t catalog_incarnation = 0;

  STEADYDISK_FIELDS(cluster_id, node_id, start_count, peers)
  STEADYDISK_FIELDS_SINCE(4, file_identity)
  STEADYDISK_FIELDS_SINCE(6, catalog_incarnation)

  // All zero for a store that has not joined a cluster.
  static Result<NodeIdentity> decode_from(const std::string& node_metadata);
  static Result<NodeIdentity> load_from(const BlockStore& store) {
    return decode_from(store.get_node_metadata());
  }
  void save_to(BlockStore& store) const;

  bool is_copy(uint64_t current_file_identity) const {
    return are_different_files(file_identity, current_file_identity);
  }
  NodeId get_highest_peer_id() const { return peers.empty() ? 0 : peers.back().node_id; }
  // Returns true if `peer` is new or different.
  bool set_peer_address(const PeerAddress& peer);
  // Does nothing to the highest id.
  void remove_peer(NodeId peer_id);
  // Returns true if the identity must be saved, which is about once for each leadership.
  bool record_deleted_member(MemberId member_id);
  // Empty if the node is unknown or has no rack label.
  std::string_view get_peer_rack(NodeId peer_id) const;
};

}  // namespace steadydisk
