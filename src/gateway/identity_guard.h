#pragma once

#include <functional>
#include <optional>

#include "discovery/identity_announcer.h"
#include "discovery/identity_check.h"

namespace steadydisk {

// Keeps a starting gateway from fencing a running one with the same name. It asks both the nodes
// and the manager, because the running one may be reachable from only one of them. Neither has to
// answer: fences alone ensure that a volume has one writer.
class IdentityGuard {
 public:
  struct Handlers {
    std::function<std::vector<std::string>()> list_node_addresses;
    // False once a manager has admitted this process, or none can be reached.
    std::function<bool()> is_awaiting_manager;
    Callback<Result<>> on_done;  // Once, and never inside the constructor.
  };

  IdentityGuard(Runtime runtime, DaemonIdentity identity, Handlers handlers);

  bool is_verified() const { return announcer_.has_value(); }
  // Call when the result of one of the handlers may have changed.
  void handle_change();
  std::string get_duplicate_location() const {
    return announcer_ ? announcer_->get_duplicate_location() : "";
  }

 private:
  void wait_for_manager();

  Runtime runtime_;
  DaemonIdentity identity_;
  Handlers handlers_;
  Instant start_time_ = runtime_.loop.get_time();
  IdentityCheck check_;
  Timer manager_timer_{runtime_.loop};  // Pending between the check and the verification.
  std::optional<IdentityAnnouncer> announcer_;
};

}  // namespace steadydisk
