#pragma once

#include <sys/socket.h>

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace steadydisk {

// Makes the sendmsg() calls of a loop's sockets on another thread, which then pays for the copy and
// for waking the reader. The sockets and their queues stay with the loop.
class SendOffloader {
 public:
  // After this time, `loop` itself makes the calls that the thread has not begun.
  static constexpr Duration kStartTimeout = 500us;

  // The thread must have stopped before the offloader is destroyed.
  SendOffloader(EventLoop& loop, EventLoop& thread_loop, std::function<bool()> should_offload)
      : loop_(loop), thread_loop_(thread_loop), should_offload_(std::move(should_offload)) {}

  bool should_offload() const { return should_offload_(); }
  // Sends without blocking. `on_sent` runs on `loop` with the number of accepted bytes, which is
  // zero after an error. Until then, `descriptor`, `header` and its bytes must not change.
  void submit_send(int descriptor, const msghdr& header, Callback<size_t> on_sent);

 private:
  class Batch;
  struct Call {
    int descriptor;
    const msghdr* header;
  };
  // The callbacks own sockets, so the thread never holds them.
  struct PostedBatch {
    std::shared_ptr<Batch> batch;
    std::vector<Callback<size_t>> callbacks;
    Instant post_time;
    size_t delivered_count = 0;
  };

  void post_batch();
  void run_overdue_batches();
  void deliver_results();

  EventLoop& loop_;
  EventLoop& thread_loop_;
  std::function<bool()> should_offload_;
  std::vector<Call> unposted_calls_;
  std::vector<Callback<size_t>> unposted_callbacks_;
  std::vector<PostedBatch> posted_batches_;
  Timer timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace steadydisk
