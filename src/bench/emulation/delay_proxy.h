#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/result.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::bench {

// Forwards TCP connections on loopback, on a thread of its own, and delays the clients' bytes.
class DelayProxy {
 public:
  // `get_target_address` runs on that thread, for each connection.
  static Result<std::unique_ptr<DelayProxy>> start_proxy(
      Duration delay, std::function<std::string()> get_target_address);
  ~DelayProxy();

  const std::string& get_address() const { return address_; }

 private:
  std::string address_;
  UringEventLoop* loop_ = nullptr;  // Null if the thread has failed to start.
  std::jthread thread_;
};

}  // namespace steadydisk::bench
