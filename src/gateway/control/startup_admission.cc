#include "gateway/control/startup_admission.h"

#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A manager refuses a duplicate within 3 s, unless it cannot commit to etcd.
constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kAdmissionPollInterval = 10ms;

}  // namespace

StartupAdmission::StartupAdmission(Runtime runtime, DaemonIdentity identity, Handlers handlers)
    : runtime_(runtime), identity_(std::move(identity)), handlers_(std::move(handlers)) {}

void StartupAdmission::handle_directory_update() {
  if (announcer_) {
    announcer_->schedule_announcement();
  } else if (!identity_check_ && !handlers_.list_node_addresses().empty()) {
    start_identity_check();
  }
}

void StartupAdmission::start_identity_check() {
  const Instant deadline = runtime_.loop.get_time() + kAdmissionTimeout;
  identity_check_.emplace(
      runtime_, identity_, handlers_.list_node_addresses(), [this, deadline](bool is_duplicate) {
        if (!is_duplicate) {
          wait_for_manager(deadline);
          return;
        }
        count_rare_path<"gateway.duplicate_refused">();
        handlers_.on_duplicate(
            {ErrorCode::kAlreadyExists,
             fmt::format("another running process has the identity '{}'; give a cloned "
                         "machine its own name and an empty data directory",
                         identity_.key)});
      });
}

void StartupAdmission::wait_for_manager(Instant deadline) {
  if (handlers_.is_manager_awaited() && runtime_.loop.get_time() < deadline) {
    timer_.start(kAdmissionPollInterval, [this, deadline] { wait_for_manager(deadline); });
    return;
  }
  announcer_.emplace(runtime_, identity_, handlers_.list_node_addresses);
  handlers_.on_admitted();
}

}  // namespace steadydisk
