#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/manager_link.h"

namespace steadydisk {

// A gateway's connection to the leading manager, and its registration there.
class GatewayManagerSession {
 public:
  struct Handlers {
    // Sets `cluster_id` and `is_starting`.
    std::function<void(proto::RegisterGateway&)> fill_registration;
    std::function<proto::GatewayInventory(bool with_groups)> collect_inventory;
    Callback<> on_connect;
    // An error is fatal.
    std::function<Result<>(const proto::GatewayRegistered&)> on_registered;
    Callback<const proto::FromManager&> on_message;  // Only after the registration.
    Callback<const Error&> on_fatal_error;           // Must only schedule work.
  };

  // `identity` has the fields of the registration that never change.
  GatewayManagerSession(Runtime runtime, const std::vector<std::string>& manager_addresses,
                        proto::RegisterGateway identity, Handlers handlers);

  bool is_registered() const { return is_registered_; }
  // A new session is stopped. Starting a started one does nothing.
  void start_session();
  void stop_session();
  // The session must be started.
  ManagerLink& get_link() { return *link_; }

 private:
  void send_registration();
  void handle_message(const proto::FromManager& message);
  void handle_refusal(const proto::Failure& failure);

  Runtime runtime_;
  std::vector<std::string> manager_addresses_;
  proto::RegisterGateway identity_;
  Handlers handlers_;
  bool is_registered_ = false;
  std::optional<ManagerLink> link_;
};

}  // namespace steadydisk
