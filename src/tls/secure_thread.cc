#include "tls/secure_thread.h"

#include <pthread.h>

#include <future>

namespace steadydisk {

Result<std::unique_ptr<SecureThread>> SecureThread::start_thread(Options options) {
  std::unique_ptr<SecureThread> thread(new SecureThread);
  std::promise<Result<>> promise;
  std::future<Result<>> started = promise.get_future();
  auto run_loop = [&self = *thread, options = std::move(options),
                   promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), options.name.c_str());
    const auto loop = UringEventLoop::create(options.loop);
    if (!loop) {
      promise.set_value(tl::unexpected(loop.error()));
      return;
    }
    SecureRuntime runtime(**loop, options.credential, options.client_roles,
                          options.network_profile);
    self.loop_ = loop->get();
    self.runtime_ = &runtime;
    promise.set_value({});
    (*loop)->run();
  };
  try {
    thread->thread_ = std::thread(std::move(run_loop));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start a thread: {}", error.what());
  }
  return started.get().map([&] { return std::move(thread); });
}

void SecureThread::set_network_profile(const NetworkProfile& profile) {
  loop_->post([this, profile] { runtime_->set_network_profile(profile); });
}

void SecureThread::run_and_wait(absl::FunctionRef<void()> function) {
  std::promise<void> promise;
  const std::future<void> finished = promise.get_future();
  loop_->post([function, promise = std::move(promise)]() mutable {
    function();
    promise.set_value();
  });
  finished.wait();
}

SecureThread::~SecureThread() {
  if (loop_ != nullptr) {
    loop_->post([this] { loop_->stop(); });
  }
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace steadydisk
