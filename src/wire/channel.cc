#include "wire/channel.h"

#include <map>

#include "io/throttled_warning.h"

namespace steadydisk {
namespace {

const VersionState kInitialVersions;

}  // namespace

Channel::Channel(std::unique_ptr<Connection> connection, Handlers handlers)
    : Channel(std::move(connection), std::move(handlers), kInitialVersions) {}

Channel::Channel(std::unique_ptr<Connection> connection, Handlers handlers,
                 const VersionState& versions)
    : state_(std::make_shared<SharedState>()),
      versions_(versions),
      connection_(std::move(connection)) {
  state_->handlers = std::move(handlers);
  if (PrefetchList* list = get_prefetch_list()) {
    list->add_object(*this);
    list->add_object(*state_);
  }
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
  const FormatVersion version =
      std::holds_alternative<ControlFrame>(message) ? kOldestVersion : get_version();
  if (!connection_ ||
      (version < kNewestVersion && get_required_version<AddedFields::kOmit>(message) > version)) {
    return;
  }
  thread_local std::vector<std::byte> encoded_prefix;  // Shared, so that it stays cached.
  Buffer payload =
      encode_frame(message, encoded_prefix, version,
                   {versions_.get_supported_version(), versions_.get_cluster_version()});
  connection_->send(encoded_prefix);
  if (!payload.empty()) {
    connection_->send(std::move(payload));
  }
}

size_t Channel::get_queued_bytes() const {
  return connection_ ? connection_->get_queued_bytes() : 0;
}

void Channel::receive_bytes(std::span<const std::byte> bytes) {
  const std::shared_ptr<SharedState> state = state_;
  while (state->is_open && !version_error_ && !bytes.empty()) {
    Message message;
    const size_t size = bytes.size();
    Result<bool> is_complete = parser_.parse_message(bytes, message);
    partial_frame_bytes_ = is_complete.value_or(true) ? 0 : partial_frame_bytes_ + size;
    if (is_complete.value_or(false) && !std::holds_alternative<ControlFrame>(message)) {
      is_complete = record_peer_versions().map([] { return true; });
    }
    if (!is_complete) {
      refuse_peer(std::move(is_complete.error()));
    } else if (*is_complete) {
      state->handlers.on_message(std::move(message));
    }
  }
}

Result<> Channel::record_peer_versions() {
  const SenderVersions peer = parser_.get_sender_versions();
  const FormatVersion common_version =
      std::clamp(peer.supported_version, kOldestVersion, versions_.get_supported_version());
  const FormatVersion cluster_version =
      std::max(peer.cluster_version, versions_.get_cluster_version());
  if (common_version < cluster_version) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer runs an incompatible release: the newest common version={} is "
                      "below cluster_version={}",
                      common_version, cluster_version);
  }
  if (common_version < kMinServingVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer runs an incompatible release: it supports version={}, which is "
                      "below {}; upgrade it to release 0.4.0 first",
                      common_version, kMinServingVersion);
  }
  peer_versions_ = peer;
  return {};
}

void Channel::refuse_peer(Error error) {
  // One for each code, so that a client of another protocol does not hide an incompatible release.
  thread_local std::map<ErrorCode, ThrottledWarning> warnings;
  warnings[error.code].log_warning(std::chrono::steady_clock::now(),
                                   "closing a connection: " + error.message);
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
