#include "csi/pause_gate.h"

#include <utility>

namespace steadydisk::csi {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kMinPause = 1s;  // Below the timeout of any practical call.
constexpr Duration kDelayAfterPause = 1s;

}  // namespace

void PauseGate::run_or_defer(std::function<void()> action) {
  actions_.push_back(std::move(action));
  run_due_actions();
}

void PauseGate::run_due_actions() {
  const Clock::time_point now = Clock::now();
  if (now - std::exchange(last_run_time_, now) >= kMinPause) {
    open_time_ = now + kDelayAfterPause;
  }
  if (now >= open_time_) {
    for (const std::function<void()>& action : std::exchange(actions_, {})) {
      action();
    }
  }
}

void PauseGate::handle_tick() {
  run_due_actions();
  timer_.start(kTickInterval, [this] { handle_tick(); });
}

}  // namespace steadydisk::csi
