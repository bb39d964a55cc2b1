#include "uring/connector.h"

#include <cerrno>
#include <utility>

#include "uring/name_cache.h"
#include "uring/ring.h"

namespace steadydisk {
namespace {

// Leaves time for a second address within the callers' timeouts, of which the shortest is 500 ms.
constexpr Duration kAttemptDelay = 100ms;

}  // namespace

Connector::Connector(UringEventLoop& loop, std::string name, std::vector<SocketAddress> addresses,
                     Handlers handlers)
    : loop_(loop),
      name_(std::move(name)),
      addresses_(std::move(addresses)),
      handlers_(std::move(handlers)) {}

void Connector::start_next_attempt() {
  const std::shared_ptr<Connector> self = shared_from_this();
  const size_t index = next_index_++;
  const SocketAddress& address = addresses_[index];
  timer_.cancel();
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) {
    finish_attempt(index, FileDescriptor(), errno);
    return;
  }
  const int descriptor_number = descriptor.get();
  handlers_.on_socket(descriptor_number, address);
  io_uring_sqe* entry = loop_.get_ring().add_operation(
      [self, index, descriptor = std::move(descriptor)](const io_uring_cqe& completion) mutable {
        if (self->operations_.erase(index) > 0) {
          self->finish_attempt(index, std::move(descriptor), -completion.res);
        }
      });
  io_uring_prep_connect(entry, descriptor_number, address.get_pointer(), address.size);
  operations_[index] = entry->user_data;
  if (next_index_ < addresses_.size()) {
    timer_.start(kAttemptDelay, [this, index] {
      record_result(index, false);
      start_next_attempt();
    });
  }
}

void Connector::finish_attempt(size_t index, FileDescriptor descriptor, int error_number) {
  record_result(index, error_number == 0);
  if (error_number != 0 && next_index_ < addresses_.size()) {
    start_next_attempt();
  } else if (error_number == 0 || operations_.empty()) {
    cancel_attempts();
    handlers_.on_done(error_number == 0 ? std::move(descriptor) : FileDescriptor(), error_number);
  }
}

void Connector::record_result(size_t index, bool is_connected) const {
  if (addresses_.size() > 1) {
    record_connect_result(name_, addresses_[index], is_connected);
  }
}

void Connector::cancel_attempts() {
  timer_.cancel();
  for (const auto& [index, operation] : std::exchange(operations_, {})) {
    loop_.get_ring().cancel_operation(operation);
  }
}

}  // namespace steadydisk
