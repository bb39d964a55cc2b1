#include "uring/ring.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"

namespace steadydisk {
namespace {

constexpr unsigned kSubmissionQueueSize = 256;
constexpr unsigned kCompletionQueueSize = 2048;
// Untouched pages cost no memory.
constexpr size_t kReceiveBufferSize = 32 << 10;
constexpr Duration kWorkerRetryDelay = 10s;

// Without this flag of Linux 6.15, a loop that waits with a receive pending counts as iowait.
constexpr unsigned kFeatureNoIowait = 1U << 17;
constexpr unsigned kEnterNoIowait = 1U << 7;

uint16_t get_buffer_id(const io_uring_cqe& completion) {
  return completion.flags >> IORING_CQE_BUFFER_SHIFT;
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create(uint16_t receive_buffer_count) {
  std::unique_ptr<Ring> ring(new Ring(receive_buffer_count));
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = kCompletionQueueSize;
  const int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring->ring_, &parameters);
  if (result < 0) {
    return make_error(ErrorCode::kUnavailable,
                      "io_uring is unavailable: {}. It needs Linux 6.1 or later, "
                      "kernel.io_uring_disabled=0, a seccomp profile that allows it, and "
                      "enough RLIMIT_MEMLOCK",
                      std::strerror(-result));
  }
  ring->is_initialized_ = true;
  return ring->register_receive_buffers().map([&] { return std::move(ring); });
}

Ring::~Ring() {
  if (!is_initialized_) {
    return;
  }
  is_closing_ = true;
  while (free_indexes_.size() < operations_.size()) {
    io_uring_prep_cancel64(add_operation(nullptr), 0, IORING_ASYNC_CANCEL_ANY);
    submit_and_wait(0s);
    deliver_completions();
    if (free_indexes_.size() < operations_.size()) {
      submit_and_wait(10ms);
      deliver_completions();
    }
  }
  io_uring_queue_exit(&ring_);
}

Result<> Ring::register_receive_buffers() {
  buffer_ring_ = Buffer::allocate_zeroed(receive_buffer_count_ * sizeof(io_uring_buf));
  receive_memory_ = Buffer::allocate(receive_buffer_count_ * kReceiveBufferSize);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data()),
                                .ring_entries = receive_buffer_count_,
                                .bgid = kReceiveBufferGroup};
  if (const int result = io_uring_register_buf_ring(&ring_, &registration, 0); result < 0) {
    return make_error(ErrorCode::kUnavailable, "cannot register io_uring receive buffers: {}",
                      std::strerror(-result));
  }
  for (uint16_t buffer_id = 0; buffer_id < receive_buffer_count_; ++buffer_id) {
    provide_receive_buffer(buffer_id);
  }
  return {};
}

void Ring::provide_receive_buffer(uint16_t buffer_id) {
  // Not io_uring_buf_ring_add(): in C++, the header's flexible array `bufs` has the wrong offset.
  auto* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
  auto* entries = reinterpret_cast<io_uring_buf*>(buffer_ring_.data());
  io_uring_buf& entry = entries[buffer_ring->tail & (receive_buffer_count_ - 1)];
  entry.addr = reinterpret_cast<uintptr_t>(receive_memory_.data() + buffer_id * kReceiveBufferSize);
  entry.len = kReceiveBufferSize;
  entry.bid = buffer_id;
  io_uring_buf_ring_advance(buffer_ring, 1);
}

std::span<const std::byte> Ring::get_received_bytes(const io_uring_cqe& completion) const {
  return receive_memory_.get_bytes().subspan(get_buffer_id(completion) * kReceiveBufferSize,
                                             completion.res);
}

io_uring_sqe* Ring::add_operation(Handler handler) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(operations_.size());
    operations_.emplace_back();
  }
  const uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  Operation& operation = operations_[index];
  operation.handler = std::move(handler);

  io_uring_sqe* entry = overflow_entries_.empty() ? io_uring_get_sqe(&ring_) : nullptr;
  if (entry == nullptr) {
    entry = &overflow_entries_.emplace_back();
  }
  entry->user_data = uint64_t{++operation.generation} << 32 | index;
  return entry;
}

void Ring::cancel_operation(uint64_t user_data) {
  io_uring_prep_cancel64(add_operation(nullptr), user_data, 0);
}

void Ring::record_worker_failure() {
  if (can_use_workers()) {
    worker_retry_time_ = std::chrono::steady_clock::now() + kWorkerRetryDelay;
    spdlog::warn(
        "io_uring cannot create a worker thread, so its work delays the event loop: raise the "
        "thread limit (TasksMax, pids.max or RLIMIT_NPROC)");
  }
}

void Ring::move_overflow_entries() {
  while (!overflow_entries_.empty() && io_uring_sq_space_left(&ring_) > 0) {
    std::memcpy(io_uring_get_sqe(&ring_), &overflow_entries_.front(), sizeof(io_uring_sqe));
    overflow_entries_.pop_front();
  }
}

// liburing's wrappers can enter the kernel twice, or not at all, for one wait.
void Ring::submit_and_wait(Duration timeout) {
  const bool should_wait = timeout > 0s && overflow_entries_.empty() && buffer_waiters_.empty();
  const __kernel_timespec timespec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const io_uring_getevents_arg argument{.ts = should_wait ? reinterpret_cast<uintptr_t>(&timespec)
                                                          : 0};
  ring_.sq.sqe_head = ring_.sq.sqe_tail;
  io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
  const unsigned flags = IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG |
                         ((ring_.features & kFeatureNoIowait) != 0 ? kEnterNoIowait : 0);
  const long result = syscall(__NR_io_uring_enter, ring_.ring_fd, io_uring_sq_ready(&ring_),
                              should_wait ? 1 : 0, flags, &argument, sizeof(argument));
  STEADYDISK_CHECK(
      result >= 0 || errno == ETIME || errno == EINTR || errno == EAGAIN || errno == EBUSY,
      "io_uring_enter: {}", std::strerror(errno));
  move_overflow_entries();
}

bool Ring::has_pending_events() const {
  return has_completions() || !buffer_waiters_.empty() ||
         (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void Ring::deliver_completions() {
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    const io_uring_cqe& completion = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
    const auto index = static_cast<uint32_t>(completion.user_data);
    Operation& operation = operations_[index];
    if (operation.handler && !is_closing_) {
      operation.handler(completion);
    }
    if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
      provide_receive_buffer(get_buffer_id(completion));
    }
    if ((completion.flags & IORING_CQE_F_MORE) == 0) {
      // Destroyed last, because the destructors of its captures may add operations.
      const Handler finished_handler = std::exchange(operation.handler, nullptr);
      free_indexes_.push_back(index);
    }
    io_uring_cq_advance(&ring_, 1);
  }
  resume_buffer_waiters();
}

// New receives take their buffers before armed ones, which keep the other half.
void Ring::resume_buffer_waiters() {
  for (int count = receive_buffer_count_ / 2; count > 0 && !buffer_waiters_.empty(); --count) {
    Callback<> on_available = std::move(buffer_waiters_.front());
    buffer_waiters_.pop_front();
    if (!is_closing_) {
      on_available();
    }
  }
}

}  // namespace steadydisk
