#include "access/manager_policy.h"

namespace steadydisk {
namespace {

bool is_permitted(const PeerIdentity& peer, const proto::ToManager& message) {
  switch (message.body_case()) {
    case proto::ToManager::kRegisterNode:
      return peer.role == PeerRole::kNode && peer.name == message.register_node().name();
    case proto::ToManager::kRegisterGateway:
      return peer.role == PeerRole::kGateway && peer.name == message.register_gateway().name();
    // These concern only the process that has registered on the connection.
    case proto::ToManager::kNodeHeartbeat:
    case proto::ToManager::kNodeInventory:
      return peer.role == PeerRole::kNode;
    case proto::ToManager::kGatewayHeartbeat:
    case proto::ToManager::kGatewayInventory:
    case proto::ToManager::kReleaseReply:
      return peer.role == PeerRole::kGateway;
    case proto::ToManager::kAdminRequest:
      return peer.role == PeerRole::kAdmin ||
             (peer.role == PeerRole::kReadOnly && is_read_only_request(message.admin_request()));
    default:
      return false;
  }
}

std::string get_body_name(const google::protobuf::Message& message) {
  const auto* field = message.GetReflection()->GetOneofFieldDescriptor(
      message, message.GetDescriptor()->FindOneofByName("body"));
  return field != nullptr ? field->name() : "an unknown request";
}

}  // namespace

bool is_read_only_request(const proto::AdminRequest& request) {
  switch (request.body_case()) {
    case proto::AdminRequest::kCheckNodeStop:
    case proto::AdminRequest::kGetCatalogClock:
    case proto::AdminRequest::kGetStatus:
    case proto::AdminRequest::kListSnapshots:
    case proto::AdminRequest::kListVolumes:
      return true;
    case proto::AdminRequest::kChangeSchedules:
      return request.change_schedules().ByteSizeLong() == 0;
    default:
      return false;
  }
}

std::string get_request_name(const proto::ToManager& message) {
  return message.has_admin_request() ? get_body_name(message.admin_request())
                                     : get_body_name(message);
}

Result<> authorize_control_message(const PeerIdentity& peer, const proto::ToManager& message) {
  if (is_permitted(peer, message)) {
    return {};
  }
  const std::string& claimed_name = message.has_register_node() ? message.register_node().name()
                                                                : message.register_gateway().name();
  return make_error(ErrorCode::kPermissionDenied, "permission denied: {} may not send {}{}",
                    peer.format_identity(), get_request_name(message),
                    claimed_name.empty() ? "" : fmt::format(" with name '{}'", claimed_name));
}

}  // namespace steadydisk
