#include "tls/secure_thread.h"

#include <pthread.h>

#include <future>

namespace steadydisk {

Result<std::unique_ptr<SecureThread>> SecureThread::start_thread(
    EventLoopOptions options, const tls::Credential::Pointer& credential) {
  std::unique_ptr<SecureThread> thread(new SecureThread);
  std::promise<Result<>> promise;
  std::future<Result<>> started = promise.get_future();
  auto run_loop = [&self = *thread, options, credential, promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), "network");
    const auto loop = UringEventLoop::create(options);
    if (!loop) {
      promise.set_value(tl::unexpected(loop.error()));
      return;
    }
    SecureRuntime runtime(**loop, credential);
    self.loop_ = loop->get();
    self.network_ = &runtime.get_runtime().network;
    promise.set_value({});
    (*loop)->run();
  };
  try {
    thread->thread_ = std::thread(std::move(run_loop));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start a network thread: {}", error.what());
  }
  return started.get().map([&] { return std::move(thread); });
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
