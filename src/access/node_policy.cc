#include "access/node_policy.h"

#include <algorithm>

#include "base/callback.h"
#include "control/control_frame.h"
#include "discovery/daemon_identity.h"
#include "discovery/discovery.pb.h"

namespace steadydisk {
namespace {

bool may_hold_tickets(const PeerIdentity& peer) {
  return peer.role == PeerRole::kGateway || peer.role == PeerRole::kWorker;
}

bool is_grant_covered(const AccessTicket& ticket, AttachmentEpoch attachment) {
  // A lower grant is harmless, because the group's fence refuses it.
  return ticket.grant != 0 && attachment.grant <= ticket.grant;
}

// With another identity, a gateway could keep that daemon from starting.
bool is_discovery_permitted(const std::string& gateway_name, const Message& message) {
  const auto parsed = parse_control_frame<proto::DiscoveryMessage>(message);
  return parsed &&
         (parsed->has_group_query() ||
          parsed->identity().identity() == DaemonIdentity::make_gateway_key(gateway_name));
}

bool is_commit_covered(const AccessTicket& ticket, const CommitRequest& request) {
  return std::visit(
      Overloaded{
          [](const Barrier&) { return true; },
          [&](const Mutation&) { return is_grant_covered(ticket, request.attachment); },
          [&](const Fence& fence) {
            return !fence.revert_epoch && !fence.revert_intent &&
                   is_grant_covered(ticket, fence.attachment);
          },
          [](const auto&) { return false; },
      },
      request.operation);
}

}  // namespace

Result<> NodePolicy::authorize_message(ClusterId cluster_id, const Message& message) {
  if (const auto* ticket = std::get_if<AccessTicket>(&message)) {
    return accept_ticket(cluster_id, *ticket);
  }
  if (is_permitted(message)) {
    return {};
  }
  const RequestHeader* header = find_request_header(message);
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: {} may not send a message of type={}{}",
                    peer_.format_identity(), message.index(),
                    header != nullptr ? fmt::format(" to group_id={}", header->group_id) : "");
}

bool NodePolicy::is_permitted(const Message& message) const {
  if (peer_.role == PeerRole::kNode) {
    return true;  // A node holds copies of any volume, so nodes trust one another.
  }
  const bool is_unrestricted_client =
      peer_.role == PeerRole::kManager || peer_.role == PeerRole::kAdmin;
  if (!is_unrestricted_client && !may_hold_tickets(peer_) && peer_.role != PeerRole::kBackup) {
    return false;
  }
  if (const RequestHeader* header = find_request_header(message)) {
    if (peer_.role == PeerRole::kBackup) {
      const auto* read = std::get_if<ReadRequest>(&message);
      return read != nullptr && read->snapshot_epoch != 0 && !read->is_salvage();
    }
    return is_unrestricted_client || is_gateway_request_permitted(header->group_id, message);
  }
  if (std::holds_alternative<ControlFrame>(message)) {
    return peer_.role == PeerRole::kGateway && is_discovery_permitted(peer_.name, message);
  }
  const auto* hello = std::get_if<Hello>(&message);
  return (hello != nullptr && hello->sender_node_id == 0) ||
         std::holds_alternative<Ping>(message) || std::holds_alternative<Echo>(message);
}

bool NodePolicy::is_gateway_request_permitted(GroupId group_id, const Message& message) const {
  const auto entry = permissions_.find(group_id);
  if (entry == permissions_.end()) {
    return false;
  }
  const AccessTicket& ticket = entry->second;
  return std::visit(
      Overloaded{
          [&](const CommitRequest& request) { return is_commit_covered(ticket, request); },
          [&](const ReadRequest& request) {
            if (request.is_salvage()) {
              return false;
            }
            return request.snapshot_epoch != 0
                       ? ticket.snapshot_epochs.contains(request.snapshot_epoch)
                       : is_grant_covered(ticket, request.attachment);
          },
          [](const auto&) { return false; },
      },
      message);
}

Result<> NodePolicy::accept_ticket(ClusterId cluster_id, const AccessTicket& ticket) {
  if (!may_hold_tickets(peer_) ||
      !is_ticket_authentic(keys_, cluster_id, get_ticket_holder(peer_), ticket)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: the ticket of {} for group_id={} has a wrong signature; "
                      "this node's ticket.key must hold the managers' key",
                      peer_.format_identity(), ticket.group_id);
  }
  AccessTicket& permission = permissions_[ticket.group_id];
  permission.grant = std::max(permission.grant, ticket.grant);
  for (const Interval epochs : ticket.snapshot_epochs.get_intervals()) {
    permission.snapshot_epochs.insert(epochs);
  }
  return {};
}

}  // namespace steadydisk
