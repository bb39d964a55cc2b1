#pragma once

#include <memory>
#include <optional>

#include "io/network.h"
#include "wire/frame.h"
#include "wire/message.h"

namespace steadydisk {

// Carries Messages over a Connection, in frames with a version and a checksum. A malformed,
// oversized or foreign frame closes the channel. Destroying the channel is allowed from inside a
// handler, and cancels both.
class Channel {
 public:
  struct Handlers {
    Callback<Message&&> on_message;
    Callback<const Error&> on_close;  // At most once.
  };

  Channel(std::unique_ptr<Connection> connection, Handlers handlers);
  ~Channel();

  // Does nothing after a close. Callers bound the queue with get_queued_bytes().
  void send(const Message& message);
  size_t get_queued_bytes() const;

 private:
  // Shared with a running handler, which may destroy the channel.
  struct SharedState {
    Handlers handlers;
    bool is_open = true;
  };

  void receive_bytes(std::span<const std::byte> bytes);
  void refuse_peer(Error error);
  void close_with_error(Error error);

  std::shared_ptr<SharedState> state_;
  FrameParser parser_;
  std::optional<Error> version_error_;  // The channel closes once the peer has been told.
  std::vector<std::byte> encoded_prefix_;
  std::unique_ptr<Connection> connection_;  // Null after a close.
};

}  // namespace steadydisk
