#include "frontend/vhost_user/back_end_channel.h"

#include <sys/epoll.h>

namespace steadydisk::vhost_user {

BackEndChannel::BackEndChannel(UringEventLoop& loop, SharedDescriptor socket,
                               const FileDescriptor& connection, Callback<> on_event)
    : socket_(std::move(socket)), close_events_(epoll_create1(EPOLL_CLOEXEC)) {
  for (const int descriptor : {connection.get(), socket_->get()}) {
    epoll_event event{.events = EPOLLRDHUP, .data = {.fd = descriptor}};
    if (epoll_ctl(close_events_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      break;
    }
  }
  watch_.emplace(loop, socket_, [this, on_event = std::move(on_event)]() mutable {
    read_replies();
    on_event();
  });
}

void BackEndChannel::send_config_change(bool needs_reply) {
  // A full channel already holds such a message.
  if (send_message(*socket_, kConfigChangeMessage, needs_reply ? kNeedsReplyFlag : 0, {}) &&
      needs_reply) {
    ++pending_reply_count_;
  }
}

bool BackEndChannel::has_closed_first() const {
  epoll_event event{};
  return epoll_wait(close_events_.get(), &event, 1, 0) == 1 && event.data.fd == socket_->get();
}

void BackEndChannel::read_replies() {
  while (watch_) {
    const auto reply = reader_.read_message(*socket_);
    if (reply && !*reply) {
      return;
    }
    if (reply && pending_reply_count_ > 0) {
      --pending_reply_count_;
    } else {
      watch_.reset();
    }
  }
}

}  // namespace steadydisk::vhost_user
