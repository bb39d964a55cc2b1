#include "daemon/hang_signal_listener.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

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

void HangSignalListener::block_signals() {
  const sigset_t signals = make_signal_set();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

HangSignalListener::HangSignalListener(UringEventLoop& loop, ProfiledDevice& device)
    : thread_([&loop, &device](const std::stop_token& stop_token) {
        const sigset_t signals = make_signal_set();
        int signal_number = 0;
        while (sigwait(&signals, &signal_number) == 0 && !stop_token.stop_requested()) {
          loop.post([&device, is_hung = signal_number == SIGUSR1] {
            spdlog::warn(is_hung ? "SIGUSR1: hanging the device" : "SIGUSR2: resuming the device");
            device.set_hung(is_hung);
          });
        }
      }) {}

HangSignalListener::~HangSignalListener() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGUSR2);
}

}  // namespace steadydisk
