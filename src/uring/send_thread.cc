#include "uring/send_thread.h"

#include "uring/uring_event_loop.h"

namespace steadydisk {

SendThread::SendThread(UringEventLoop& loop) : loop_(loop), thread_([this] { run_requests(); }) {}

SendThread::~SendThread() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  signal_thread();
}

void SendThread::submit_send(int descriptor, const msghdr* header, Callback<int> on_done) {
  const std::scoped_lock lock(mutex_);
  requests_.push_back({descriptor, header, std::move(on_done)});
  signal_thread();
}

void SendThread::signal_thread() {
  if (is_signaled_.exchange(1) == 0) {
    is_signaled_.notify_one();
  }
}

void SendThread::wait_for_requests() const {
  constexpr Duration kPollDuration = 300us;
  const Instant deadline = loop_.get_time() + kPollDuration;
  while (is_signaled_ == 0 && loop_.get_time() < deadline) {
    std::this_thread::yield();
  }
  is_signaled_.wait(0);
}

void SendThread::run_requests() {
  std::vector<Request> batch;
  while (true) {
    wait_for_requests();
    {
      const std::scoped_lock lock(mutex_);
      if (is_stopping_) {
        return;
      }
      is_signaled_ = 0;
      batch.swap(requests_);
    }
    for (Request& request : batch) {
      const ssize_t size = sendmsg(request.descriptor, request.header, MSG_NOSIGNAL | MSG_DONTWAIT);
      loop_.post([result = static_cast<int>(size < 0 ? -errno : size),
                  on_done = std::move(request.on_done)]() mutable { on_done(result); });
    }
    batch.clear();
  }
}

}  // namespace steadydisk
