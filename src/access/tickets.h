#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/control.pb.h"
#include "io/peer_identity.h"
#include "wire/access_ticket.h"

// The manager signs tickets, gateways carry them, and nodes verify them. See journal/access.md.
namespace steadydisk {

// Secrets that the managers and nodes share. The first signs, and each verifies.
using TicketKeys = std::vector<std::string>;

// The `gateway_name` in the tickets of `peer`. A worker's is not a valid name of a gateway.
inline std::string get_ticket_holder(const PeerIdentity& peer) {
  return peer.role == PeerRole::kWorker ? peer.format_identity() : peer.name;
}

// What `assignment` permits in each of its groups, or of its origin groups. It has no group_id.
AccessTicket make_permission(const proto::VolumeAssignment& assignment, bool is_origin);
// Returns the encoded ticket, or an empty string if `keys` is empty.
std::string sign_ticket(const TicketKeys& keys, ClusterId cluster_id, std::string_view gateway_name,
                        AccessTicket ticket);
std::optional<AccessTicket> decode_ticket(const std::string& bytes);

bool is_ticket_authentic(const TicketKeys& keys, ClusterId cluster_id,
                         std::string_view gateway_name, const AccessTicket& ticket);

}  // namespace steadydisk
