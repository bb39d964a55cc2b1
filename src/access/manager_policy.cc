#include "access/manager_policy.h"

#include <algorithm>

#include "control/shard_registration.h"

namespace steadydisk {
namespace {

// The leader then checks that the request concerns a running job of this worker.
bool is_job_request(const proto::AdminRequest& request) {
  return request.job_attempt_id() != 0 && request.retry_key().empty() &&
         (request.has_access_snapshots() || request.has_change_import() ||
          request.has_resize_volume() ||
          (request.has_unwrap_key() && !request.unwrap_key().returns_key()) ||
          (request.has_create_volumes() && !request.create_volumes().has_origin()) ||
          request.create_snapshots().import_grant() != 0);
}

bool is_request_permitted(const PeerIdentity& caller, const proto::AdminRequest& request,
                          const SharingQuery& is_shared) {
  const RequestDescriptor descriptor = describe_request(request);
  switch (caller.role) {
    case PeerRole::kAdmin:
      return true;
    case PeerRole::kReadOnly:
      return descriptor.is_read_only();
    case PeerRole::kBackup:
      return descriptor.required_role <= RequiredRole::kBackup;
    case PeerRole::kProvisioner:
      return is_tenant_request(caller.name, descriptor, is_shared);
    case PeerRole::kWorker:
      return request.has_get_catalog_clock() || is_job_request(request);
    case PeerRole::kApi:
      return request.has_get_catalog_clock();
    default:
      return false;
  }
}

bool is_permitted(const PeerIdentity& peer, const proto::ToManager& message,
                  const SharingQuery& is_shared) {
  switch (message.body_case()) {
    case proto::ToManager::kRegisterNode:
      return peer.role == PeerRole::kNode &&
             std::ranges::all_of(list_shard_registrations(message.register_node()),
                                 [&](const auto* shard) { return shard->name() == peer.name; });
    case proto::ToManager::kRegisterGateway:
      return peer.role == PeerRole::kGateway && peer.name == message.register_gateway().name();
    // These concern only the process that has registered on the connection.
    case proto::ToManager::kNodeHeartbeat:
    case proto::ToManager::kNodeInventory:
    case proto::ToManager::kVersionQuery:
      return peer.role == PeerRole::kNode;
    case proto::ToManager::kGatewayHeartbeat:
    case proto::ToManager::kGatewayInventory:
    case proto::ToManager::kReleaseReply:
      return peer.role == PeerRole::kGateway;
    case proto::ToManager::kWorkerHeartbeat:
      return peer.role == PeerRole::kWorker && peer.name == message.worker_heartbeat().name();
    case proto::ToManager::kAdminRequest:
      return is_request_permitted(peer, message.admin_request(), is_shared);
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

PeerIdentity identify_caller(const PeerIdentity& peer, const proto::AdminRequest& request) {
  const proto::Caller& caller = request.caller();
  const auto* role_name = std::ranges::find(kPeerRoleNames, caller.role());
  if (peer.role != PeerRole::kApi || role_name == kPeerRoleNames.end()) {
    return peer;
  }
  return {static_cast<PeerRole>(role_name - kPeerRoleNames.begin()), caller.name(),
          caller.serial_number()};
}

std::string get_request_name(const proto::ToManager& message) {
  return message.has_admin_request() ? get_body_name(message.admin_request())
                                     : get_body_name(message);
}

Result<> authorize_control_message(const PeerIdentity& peer, const proto::ToManager& message,
                                   const SharingQuery& is_shared) {
  if (is_permitted(peer, message, is_shared)) {
    return {};
  }
  if (const PeerIdentity caller = identify_caller(peer, message.admin_request());
      caller.role == PeerRole::kProvisioner) {
    const RequestDescriptor descriptor = describe_request(message.admin_request());
    if (const auto name = find_foreign_subject(caller.name, descriptor, is_shared);
        descriptor.is_open_to_tenants && name && !name->empty()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "permission denied: {} may not send {} with '{:.256}', which does not "
                        "belong to tenant '{}'",
                        peer.format_identity(), get_request_name(message), *name, caller.name);
    }
  }
  const std::string& claimed_name = message.has_register_node() ? message.register_node().name()
                                                                : message.register_gateway().name();
  return make_error(ErrorCode::kPermissionDenied, "permission denied: {} may not send {}{}",
                    peer.format_identity(), get_request_name(message),
                    claimed_name.empty() ? "" : fmt::format(" with name '{}'", claimed_name));
}

}  // namespace steadydisk
