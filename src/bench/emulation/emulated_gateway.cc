#include "bench/emulation/emulated_gateway.h"

namespace steadydisk::bench {
namespace {

constexpr Duration kGatewayHeartbeatInterval = 500ms;

}  // namespace

void EmulatedGateway::start_process(const std::vector<std::string>& manager_addresses) {
  session_id_ = runtime_.get_random("emulated_gateway").draw_bits() | 1;
  link_.emplace(runtime_, manager_addresses,
                ManagerLink::Handlers{[this] { send_registration(); },
                                      [this](const auto& message) { handle_message(message); }});
}

void EmulatedGateway::kill_process() {
  timer_.cancel();
  link_.reset();
}

void EmulatedGateway::send_registration() {
  timer_.cancel();
  proto::ToManager message;
  message.mutable_register_gateway()->set_name(name_);
  message.mutable_register_gateway()->set_session_id(session_id_);
  link_->send(message);
}

void EmulatedGateway::handle_message(const proto::FromManager& message) {
  if (message.assignment_update().revision() != 0) {
    applied_revision_ = message.assignment_update().revision();
    send_heartbeat();
  }
}

void EmulatedGateway::send_heartbeat() {
  proto::ToManager message;
  message.mutable_gateway_heartbeat()->set_applied_revision(applied_revision_);
  link_->send(message);
  timer_.start(kGatewayHeartbeatInterval, [this] { send_heartbeat(); });
}

}  // namespace steadydisk::bench
