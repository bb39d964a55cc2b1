#include "uring/descriptor_events.h"

#include <poll.h>

#include "uring/ring.h"

namespace steadydisk {

struct DescriptorWatch::State {
  UringEventLoop& loop;
  SharedDescriptor descriptor;
  Callback<> on_readable;
  uint64_t poll_operation = 0;
  bool is_cancelled = false;
};

DescriptorWatch::DescriptorWatch(UringEventLoop& loop, SharedDescriptor descriptor,
                                 Callback<> on_readable)
    : state_(std::make_shared<State>(State{loop, std::move(descriptor), std::move(on_readable)})) {
  start_poll(state_);
}

DescriptorWatch::~DescriptorWatch() {
  state_->is_cancelled = true;
  state_->loop.get_ring().cancel_operation(state_->poll_operation);
}

void DescriptorWatch::start_poll(const std::shared_ptr<State>& state) {
  io_uring_sqe* entry =
      state->loop.get_ring().add_operation([state](const io_uring_cqe& completion) {
        if (state->is_cancelled) {
          return;
        }
        // The kernel ends a multishot poll when the completion queue overflows.
        if ((completion.flags & IORING_CQE_F_MORE) == 0) {
          start_poll(state);
        }
        state->on_readable();
      });
  io_uring_prep_poll_multishot(entry, state->descriptor->get(), POLLIN);
  state->poll_operation = entry->user_data;
}

EventNotifier::~EventNotifier() {
  if (write_operation_ != 0) {
    loop_.get_ring().cancel_operation(write_operation_);
  }
}

void EventNotifier::send_notification() {
  static constexpr uint64_t kIncrement = 1;
  if (write_operation_ != 0) {
    is_notification_pending_ = true;
    return;
  }
  io_uring_sqe* entry = loop_.get_ring().add_operation(
      lifetime_.bind([this, descriptor = descriptor_](const io_uring_cqe&) {
        write_operation_ = 0;
        if (std::exchange(is_notification_pending_, false)) {
          send_notification();
        }
      }));
  io_uring_prep_write(entry, descriptor_->get(), &kIncrement, sizeof(kIncrement), 0);
  write_operation_ = entry->user_data;
}

}  // namespace steadydisk
