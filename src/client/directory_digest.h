#pragma once

#include <optional>
#include <vector>

#include "group/types.h"

namespace steadydisk {

// The proto::DirectoryDigest that the process of `node_id` has sent.
struct DirectoryDigest {
  NodeId node_id = 0;
  std::vector<uint32_t> address_hashes;
  // Set only while the process has sent none.
  std::optional<uint32_t> dialed_address_hash;

  uint32_t get_hash(NodeId id) const { return id < address_hashes.size() ? address_hashes[id] : 0; }
  // True if this node has another address for the sender of `other` than that one advertises.
  bool is_refusing(const DirectoryDigest& other) const {
    const uint32_t hash = get_hash(other.node_id);
    return hash != 0 && hash != other.dialed_address_hash.value_or(other.get_hash(other.node_id));
  }
};

// True if either process refuses the other's connections.
inline bool has_address_conflict(const DirectoryDigest* first, const DirectoryDigest* second) {
  return first != nullptr && second != nullptr &&
         (first->is_refusing(*second) || second->is_refusing(*first));
}

}  // namespace steadydisk
