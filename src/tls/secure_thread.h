#pragma once

#include <thread>

#include "io/loop_thread.h"
#include "tls/secure_runtime.h"

namespace steadydisk {

// A thread that runs its own event loop and SecureRuntime.
class SecureThread final : public LoopThread {
 public:
  struct Options {
    std::string name = "loop";  // At most 15 bytes.
    EventLoopOptions loop;
    // The arguments of SecureRuntime.
    tls::Credential::Pointer credential;
    std::vector<PeerRole> client_roles;
    std::optional<NetworkProfile> network_profile;
  };

  // Blocks until the loop exists.
  static Result<std::unique_ptr<SecureThread>> start_thread(Options options);
  // Waits for the callbacks that have been posted.
  ~SecureThread() override;

  // Other threads may use only post() of the result.
  UringEventLoop& get_loop() const { return *loop_; }
  // It takes effect later. The options must have had a profile.
  void set_network_profile(const NetworkProfile& profile);

  Runtime get_runtime() override { return runtime_->get_runtime(); }
  void run_and_wait(absl::FunctionRef<void()> function) override;

 private:
  SecureThread() = default;

  UringEventLoop* loop_ = nullptr;
  SecureRuntime* runtime_ = nullptr;
  std::thread thread_;
};

}  // namespace steadydisk
