#pragma once

#include <sys/socket.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/callback.h"

namespace steadydisk {

class UringEventLoop;

// Calls sendmsg() for a saturated event loop. See journal/data-path.md.
class SendThread {
 public:
  explicit SendThread(UringEventLoop& loop);
  ~SendThread();

  // `on_done` runs on the loop with the count of sent bytes or a negated error number. It must own
  // `descriptor` and the memory of `header`.
  void submit_send(int descriptor, const msghdr* header, Callback<int> on_done);

 private:
  struct Request {
    int descriptor;
    const msghdr* header;
    Callback<int> on_done;
  };

  void run_requests();
  void wait_for_requests() const;
  void signal_thread();

  UringEventLoop& loop_;
  std::mutex mutex_;
  std::vector<Request> requests_;
  bool is_stopping_ = false;
  std::atomic<int> is_signaled_ = 0;
  std::jthread thread_;
};

}  // namespace steadydisk
