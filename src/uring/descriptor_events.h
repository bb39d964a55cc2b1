#pragma once

#include <memory>

#include "posix/descriptor.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

using SharedDescriptor = std::shared_ptr<const FileDescriptor>;

// Reports that a descriptor is readable or closed: once if it already is, and then after each
// further event. So a socket's owner must read until EAGAIN, and an eventfd need never be read.
// `on_readable` may destroy the watch.
class DescriptorWatch {
 public:
  DescriptorWatch(UringEventLoop& loop, SharedDescriptor descriptor, Callback<> on_readable);
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch();

 private:
  struct State;

  static void start_poll(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

// Increments an eventfd in the loop's next system call. It never blocks, whatever another holder
// of the eventfd does.
class EventNotifier {
 public:
  EventNotifier(UringEventLoop& loop, SharedDescriptor descriptor)
      : loop_(loop), descriptor_(std::move(descriptor)) {}
  ~EventNotifier();

  void send_notification();

 private:
  UringEventLoop& loop_;
  SharedDescriptor descriptor_;
  uint64_t write_operation_ = 0;  // Zero unless a write is in flight.
  bool is_notification_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk
