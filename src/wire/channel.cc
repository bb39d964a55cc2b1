#include "wire/channel.h"

#include "io/throttled_warning.h"

namespace steadydisk {

Channel::Channel(std::unique_ptr<Connection> connection, Handlers handlers)
    : state_(std::make_shared<SharedState>()), connection_(std::move(connection)) {
  state_->handlers = std::move(handlers);
  connection_->start({
      .on_data = [this](std::span<const std::byte> bytes) { receive_bytes(bytes); },
      .on_close = [this](const Error& error) { close_with_error(version_error_.value_or(error)); },
      .on_drain =
          [this] {
            if (version_error_) {
              close_with_error(*version_error_);
            }
          },
  });
}

Channel::~Channel() { state_->is_open = false; }

void Channel::send(const Message& message) {
  if (!connection_) {
    return;
  }
  const Buffer* payload = encode_frame(message, encoded_prefix_);
  connection_->send(encoded_prefix_);
  if (payload != nullptr) {
    connection_->send(*payload);
  }
}

size_t Channel::get_queued_bytes() const {
  return connection_ ? connection_->get_queued_bytes() : 0;
}

void Channel::receive_bytes(std::span<const std::byte> bytes) {
  const std::shared_ptr<SharedState> state = state_;
  while (state->is_open && !version_error_ && !bytes.empty()) {
    Message message;
    Result<bool> is_complete = parser_.parse_message(bytes, message);
    if (!is_complete) {
      refuse_peer(std::move(is_complete.error()));
    } else if (*is_complete) {
      state->handlers.on_message(std::move(message));
    }
  }
}

void Channel::refuse_peer(Error error) {
  thread_local ThrottledWarning warning;
  warning.log_warning(std::chrono::steady_clock::now(), "closing a connection: " + error.message);
  if (error.code != ErrorCode::kUnsupportedVersion) {
    close_with_error(std::move(error));
    return;
  }
  send(Pong{});  // Its header names this side's version, so the peer can report the cause too.
  version_error_ = std::move(error);
}

// `error` is a copy because the connection may own the original.
void Channel::close_with_error(Error error) {  // NOLINT(performance-unnecessary-value-param)
  const std::shared_ptr<SharedState> state = state_;
  state->is_open = false;
  connection_.reset();
  state->handlers.on_close(error);
}

}  // namespace steadydisk
