#pragma once

#include <absl/container/flat_hash_map.h>

#include "access/tickets.h"
#include "base/result.h"
#include "io/peer_identity.h"
#include "wire/message.h"

namespace steadydisk {

// Decides what the peer of one accepted connection may ask of a node. Whatever no rule permits is
// denied.
class NodePolicy {
 public:
  // The referents outlive the policy.
  NodePolicy(const PeerIdentity& peer, const TicketKeys& keys) : peer_(peer), keys_(keys) {}

  // Call for every message, in order: an authentic AccessTicket widens the permissions.
  Result<> authorize_message(ClusterId cluster_id, const Message& message);
  // Whether the node may adopt the cluster version that the peer announces.
  bool may_raise_cluster_version() const {
    return peer_.role == PeerRole::kNode || peer_.role == PeerRole::kManager;
  }
  size_t count_permitted_groups() const { return permissions_.size(); }

 private:
  bool is_permitted(const Message& message) const;
  bool is_gateway_request_permitted(GroupId group_id, const Message& message) const;
  Result<> accept_ticket(ClusterId cluster_id, const AccessTicket& ticket);

  const PeerIdentity& peer_;
  const TicketKeys& keys_;
  // The union of each group's authentic tickets.
  absl::flat_hash_map<GroupId, AccessTicket> permissions_;
};

}  // namespace steadydisk
