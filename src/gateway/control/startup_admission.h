#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "discovery/identity_announcer.h"
#include "discovery/identity_check.h"

namespace steadydisk {

// A starting gateway must not fence a running one with the same name. It asks the nodes and then
// waits for the manager, because the running one may be reachable from only one of them. Neither
// has to answer: fences alone ensure that a volume has one writer.
class StartupAdmission {
 public:
  struct Handlers {
    std::function<std::vector<std::string>()> list_node_addresses;
    // False once a manager has registered this process, or none can be reached.
    std::function<bool()> is_manager_awaited;
    // These two must only schedule work.
    Callback<> on_admitted;
    Callback<const Error&> on_duplicate;
  };

  StartupAdmission(Runtime runtime, DaemonIdentity identity, Handlers handlers);

  // The check starts once a node is known.
  void handle_directory_update();
  // For the successor of a reload, before any other call.
  void skip_checks() { announcer_.emplace(runtime_, identity_, handlers_.list_node_addresses); }
  // True once this process may send fences.
  bool is_admitted() const { return announcer_.has_value(); }
  // Requires is_admitted().
  IdentityAnnouncer& get_announcer() { return *announcer_; }

 private:
  void start_identity_check();
  void wait_for_manager(Instant deadline);

  Runtime runtime_;
  DaemonIdentity identity_;
  Handlers handlers_;
  std::optional<IdentityCheck> identity_check_;
  Timer timer_{runtime_.loop};
  std::optional<IdentityAnnouncer> announcer_;
};

}  // namespace steadydisk
