#include "gateway/control/manager_session.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace steadydisk {

GatewayManagerSession::GatewayManagerSession(Runtime runtime,
                                             const std::vector<std::string>& manager_addresses,
                                             proto::RegisterGateway identity, Handlers handlers)
    : runtime_(runtime),
      manager_addresses_(manager_addresses),
      identity_(std::move(identity)),
      handlers_(std::move(handlers)) {}

void GatewayManagerSession::start_session() {
  if (!link_) {
    link_.emplace(
        runtime_, manager_addresses_,
        ManagerLink::Handlers{
            .on_connect = [this] { send_registration(); },
            .on_message = [this](const proto::FromManager& message) { handle_message(message); }});
  }
}

void GatewayManagerSession::stop_session() {
  link_ = std::nullopt;
  is_registered_ = false;
}

void GatewayManagerSession::send_registration() {
  is_registered_ = false;
  handlers_.on_connect();
  proto::ToManager message;
  proto::RegisterGateway& registration = *message.mutable_register_gateway() = identity_;
  handlers_.fill_registration(registration);
  const proto::GatewayInventory inventory = handlers_.collect_inventory(/*with_groups=*/false);
  registration.set_export_mark_sequence(inventory.export_marks().sequence());
  for (const proto::VolumeAssignment& assignment : inventory.volumes()) {
    proto::RegisterGateway::AssignmentVersion& version = *registration.add_assignments();
    version.set_volume_id(assignment.volume_id());
    version.set_grant(assignment.grant());
    version.set_snapshot_epoch(assignment.snapshot_epoch());
    version.set_limit_stamp_id(assignment.limit_stamp_id());
    version.set_overriding_limit_stamp_id(assignment.overriding_limit_stamp_id());
  }
  link_->send(message);
}

void GatewayManagerSession::handle_message(const proto::FromManager& message) {
  if (message.has_registration_failure()) {
    handle_refusal(message.registration_failure());
  } else if (message.has_gateway_registered()) {
    if (const Result<> result = handlers_.on_registered(message.gateway_registered())) {
      is_registered_ = true;
    } else {
      handlers_.on_fatal_error(result.error());
    }
  } else if (message.has_inventory_request()) {
    proto::ToManager reply;
    *reply.mutable_gateway_inventory() = handlers_.collect_inventory(/*with_groups=*/true);
    link_->send(reply);
  } else if (is_registered_) {
    handlers_.on_message(message);
  }
}

// Managers that have lost their catalog must not stop a gateway, nor prevent its restart.
void GatewayManagerSession::handle_refusal(const proto::Failure& failure) {
  if (const auto code = static_cast<ErrorCode>(failure.code());
      code == ErrorCode::kFailedPrecondition) {
    spdlog::error("serving without a manager, which refuses this gateway: {}", failure.message());
  } else {
    handlers_.on_fatal_error({code, failure.message()});
  }
}

}  // namespace steadydisk
