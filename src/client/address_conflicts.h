#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "group/types.h"

namespace steadydisk {

// Compares a client's node addresses with those of each node. If a node has another address for a
// peer, the client may be talking to the original of a copied store, which that node refuses.
class AddressConflicts {
 public:
  // An empty address conflicts with none.
  void set_own_address(NodeId node_id, std::string_view address);
  // `address_hashes` is the proto::DirectoryDigest of `reporter_id`.
  void set_reported_addresses(NodeId reporter_id, std::vector<uint32_t> address_hashes);
  // Call when the connection that carried the digest has ended. The node may be rolled back to a
  // release that sends no further one.
  void forget_reported_addresses(NodeId reporter_id);

  // True if either node has another address for the other than the client has.
  bool has_conflict(NodeId first_id, NodeId second_id) const {
    return conflicts_.contains({first_id, second_id}) || conflicts_.contains({second_id, first_id});
  }
  // Rises when has_conflict() may no longer cover the replies that have already arrived.
  uint64_t get_revision() const { return revision_; }

 private:
  void compare_address(NodeId reporter_id, const std::vector<uint32_t>& address_hashes,
                       NodeId node_id, uint32_t own_hash);

  std::map<NodeId, uint32_t> own_hashes_;
  std::map<NodeId, std::vector<uint32_t>> reported_hashes_;
  std::set<std::pair<NodeId, NodeId>> conflicts_;  // The reporter and its peer. Usually empty.
  uint64_t revision_ = 0;
};

}  // namespace steadydisk
