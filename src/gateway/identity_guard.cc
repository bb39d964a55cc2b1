#include "gateway/identity_guard.h"

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A manager refuses a duplicate within 3 s, unless it cannot commit to etcd.
constexpr Duration kManagerTimeout = 5s;
constexpr Duration kPollInterval = 10ms;

}  // namespace

IdentityGuard::IdentityGuard(Runtime runtime, DaemonIdentity identity, Handlers handlers)
    : runtime_(runtime),
      identity_(std::move(identity)),
      handlers_(std::move(handlers)),
      check_(runtime, identity_, handlers_.list_node_addresses(), [this](bool is_duplicate) {
        if (!is_duplicate) {
          wait_for_manager();
          return;
        }
        count_rare_path<"gateway.duplicate_refused">();
        handlers_.on_done(make_error(ErrorCode::kAlreadyExists,
                                     "another running process has the identity '{}'; give a cloned "
                                     "machine its own name and an empty data directory",
                                     identity_.key));
      }) {}

void IdentityGuard::handle_change() {
  if (announcer_) {
    announcer_->schedule_announcement();
  } else if (manager_timer_.is_pending()) {
    manager_timer_.start(0ns, [this] { wait_for_manager(); });
  }
}

void IdentityGuard::wait_for_manager() {
  if (handlers_.is_awaiting_manager() && runtime_.loop.get_time() - start_time_ < kManagerTimeout) {
    manager_timer_.start(kPollInterval, [this] { wait_for_manager(); });
    return;
  }
  announcer_.emplace(runtime_, identity_, handlers_.list_node_addresses);
  handlers_.on_done({});
}

}  // namespace steadydisk
