#include "daemon/fault_signal_listener.h"

#include <pthread.h>

#include <csignal>

namespace steadydisk {
namespace {

sigset_t make_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigaddset(&signals, SIGUSR2);
  return signals;
}

}  // namespace

void FaultSignalListener::block_signals() {
  const sigset_t signals = make_signal_set();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

FaultSignalListener::FaultSignalListener(UringEventLoop& loop, Callback<bool> set_fault_active)
    : set_fault_active_(std::move(set_fault_active)),
      thread_([this, &loop](const std::stop_token& stop_token) {
        const sigset_t signals = make_signal_set();
        int signal_number = 0;
        while (sigwait(&signals, &signal_number) == 0 && !stop_token.stop_requested()) {
          loop.post([this, is_active = signal_number == SIGUSR1] { set_fault_active_(is_active); });
        }
      }) {}

FaultSignalListener::~FaultSignalListener() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGUSR2);
}

}  // namespace steadydisk
