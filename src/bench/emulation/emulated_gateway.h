#pragma once

#include <optional>

#include "control/manager_link.h"

namespace steadydisk::bench {

// A gateway as the manager sees it: it registers, and acknowledges every assignment at once.
class EmulatedGateway {
 public:
  EmulatedGateway(Runtime runtime, std::string name)
      : runtime_(runtime), name_(std::move(name)), timer_(runtime.loop) {}

  void start_process(const std::vector<std::string>& manager_addresses);
  void kill_process();

 private:
  void send_registration();
  void handle_message(const proto::FromManager& message);
  void send_heartbeat();

  Runtime runtime_;
  std::string name_;
  uint64_t session_id_ = 0;
  uint64_t applied_revision_ = 0;
  Timer timer_;
  std::optional<ManagerLink> link_;
};

}  // namespace steadydisk::bench
