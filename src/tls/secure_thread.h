#pragma once

#include <thread>

#include "io/threaded_network.h"
#include "tls/secure_runtime.h"

namespace steadydisk {

// A thread that runs its own event loop and SecureRuntime.
class SecureThread {
 public:
  // `credential` may be null. Blocks until the loop exists.
  static Result<std::unique_ptr<SecureThread>> start_thread(
      EventLoopOptions options, const tls::Credential::Pointer& credential);
  // Waits for the callbacks that have been posted.
  ~SecureThread();

  NetworkThread get_network_thread() const { return {*loop_, *network_}; }

 private:
  SecureThread() = default;

  UringEventLoop* loop_ = nullptr;
  Network* network_ = nullptr;
  std::thread thread_;
};

}  // namespace steadydisk
