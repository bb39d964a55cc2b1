#pragma once

#include <liburing.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/result.h"
#include "base/time.h"

namespace steadydisk {

// An io_uring instance, the handlers of its operations, and the receive buffers that all sockets
// share. A handler lives until its operation's last completion, so it should own whatever the
// kernel refers to: memory, and the file descriptor, whose number could otherwise be reused.
class Ring {
 public:
  using Handler = Callback<const io_uring_cqe&>;
  static constexpr uint16_t kReceiveBufferGroup = 0;

  static Result<std::unique_ptr<Ring>> create(uint16_t receive_buffer_count);
  // Cancels all operations and waits for them, without calling their handlers.
  ~Ring();

  // Queues an entry, which the caller fills at once with an io_uring_prep function.
  io_uring_sqe* add_operation(Handler handler);
  // `user_data` is that of an added entry. Does nothing if the operation has ended.
  void cancel_operation(uint64_t user_data);

  // The kernel ends an operation with ECANCELED if it needs a worker thread and the process is at
  // its thread limit. For some seconds after such a failure, callers do such work themselves.
  void record_worker_failure();
  bool can_use_workers() const {
    return !worker_retry_time_ || std::chrono::steady_clock::now() >= *worker_retry_time_;
  }

  // For a receive that failed with ENOBUFS. Callbacks run in FIFO order, and only as many for each
  // deliver_completions() as the buffers can serve, so that no socket starves.
  void wait_for_receive_buffer(Callback<> on_available) {
    buffer_waiters_.push_back(std::move(on_available));
  }

  // Submits the queued entries, and waits up to `timeout` for a completion, in one system call.
  void submit_and_wait(Duration timeout);
  void deliver_completions();
  bool has_queued_entries() const { return io_uring_sq_ready(&ring_) > 0; }
  bool has_completions() const { return io_uring_cq_ready(&ring_) > 0; }
  // Whether submit_and_wait() would return at once. It makes no system call.
  bool has_pending_events() const;

  // The bytes of a successful receive. Valid until its handler returns.
  std::span<const std::byte> get_received_bytes(const io_uring_cqe& completion) const;

 private:
  struct Operation {
    Handler handler;
    uint32_t generation = 0;
  };

  explicit Ring(uint16_t receive_buffer_count) : receive_buffer_count_(receive_buffer_count) {}

  Result<> register_receive_buffers();
  void provide_receive_buffer(uint16_t buffer_id);
  void move_overflow_entries();
  void resume_buffer_waiters();

  io_uring ring_{};
  bool is_initialized_ = false;
  bool is_closing_ = false;
  std::optional<Instant> worker_retry_time_;
  std::deque<io_uring_sqe> overflow_entries_;  // Entries that the submission queue had no room for.
  std::deque<Operation> operations_;           // A running handler keeps its address.
  std::vector<uint32_t> free_indexes_;
  uint16_t receive_buffer_count_;
  std::deque<Callback<>> buffer_waiters_;
  Buffer buffer_ring_;
  Buffer receive_memory_;
};

}  // namespace steadydisk
