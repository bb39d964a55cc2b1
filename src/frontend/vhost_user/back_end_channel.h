#pragma once

#include <optional>

#include "frontend/vhost_user/message_channel.h"
#include "uring/descriptor_events.h"

namespace steadydisk::vhost_user {

// The socket for requests to the front end.
class BackEndChannel {
 public:
  // `on_event` follows each reply and the end of the channel.
  BackEndChannel(UringEventLoop& loop, SharedDescriptor socket, const FileDescriptor& connection,
                 Callback<> on_event);

  void send_config_change(bool needs_reply);
  bool is_awaiting_reply() const { return watch_ && pending_reply_count_ > 0; }
  // Whether the front end has closed the channel before `connection`. False in doubt. Call once.
  bool has_closed_first() const;

  // For a reload.
  bool has_partial_reply() const { return watch_ && reader_.has_partial_message(); }
  size_t get_pending_reply_count() const { return pending_reply_count_; }
  void set_pending_reply_count(size_t count) { pending_reply_count_ = count; }

 private:
  void read_replies();

  SharedDescriptor socket_;
  FileDescriptor close_events_;  // An epoll instance, which keeps its events in order.
  MessageReader reader_;
  size_t pending_reply_count_ = 0;
  std::optional<DescriptorWatch> watch_;  // Empty after the end of the channel.
};

}  // namespace steadydisk::vhost_user
