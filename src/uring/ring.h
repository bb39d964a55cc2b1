#pragma once

#include <liburing.h>

#include <deque>
#include <memory>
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

  static Result<std::unique_ptr<Ring>> create();
  // Cancels all operations and waits for them, without calling their handlers.
  ~Ring();

  // Queues an entry, which the caller fills at once with an io_uring_prep function.
  io_uring_sqe* add_operation(Handler handler);
  // `user_data` is that of an added entry. Does nothing if the operation has ended.
  void cancel_operation(uint64_t user_data);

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

  Ring() = default;

  Result<> register_receive_buffers();
  void provide_receive_buffer(uint16_t buffer_id);
  void move_overflow_entries();

  io_uring ring_{};
  bool is_initialized_ = false;
  bool is_closing_ = false;
  std::deque<io_uring_sqe> overflow_entries_;  // Entries that the submission queue had no room for.
  std::deque<Operation> operations_;           // A running handler keeps its address.
  std::vector<uint32_t> free_indexes_;
  Buffer buffer_ring_;
  Buffer receive_memory_;
};

}  // namespace steadydisk
