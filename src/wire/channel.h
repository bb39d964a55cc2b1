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
//
// Data frames announce their sender's versions, so a connection needs no handshake: it starts at
// kMinServingVersion or the cluster version, and uses the newest common version from the peer's
// first frame on. A peer that supports less is refused. A ControlFrame always has kOldestVersion,
// because its Protobuf messages negotiate by themselves.
class Channel {
 public:
  struct Handlers {
    Callback<Message&&> on_message;
    Callback<const Error&> on_close;  // At most once.
  };

  // For a control connection, or another whose owner does not know the cluster version.
  Channel(std::unique_ptr<Connection> connection, Handlers handlers);
  // `versions` outlives the channel.
  Channel(std::unique_ptr<Connection> connection, Handlers handlers, const VersionState& versions);
  ~Channel();

  // Does nothing after a close, or if get_version() cannot express `message`. Callers bound the
  // queue with get_queued_bytes().
  void send(const Message& message);
  size_t get_queued_bytes() const;
  // Grows while a frame arrives in several parts, and is zero between frames.
  size_t get_partial_frame_bytes() const { return partial_frame_bytes_; }
  // As in class Connection.
  PrefetchList* get_prefetch_list() {
    return connection_ ? connection_->get_prefetch_list() : nullptr;
  }

  // The version of the next data frame. It never falls.
  FormatVersion get_version() const {
    return std::max(
        {kMinServingVersion, versions_.get_cluster_version(),
         std::min(peer_versions_.supported_version, versions_.get_supported_version())});
  }
  // What the peer's latest data frame claims. This process supports it.
  FormatVersion get_peer_cluster_version() const { return peer_versions_.cluster_version; }

 private:
  // Shared with a running handler, which may destroy the channel.
  struct SharedState {
    Handlers handlers;
    bool is_open = true;
  };

  void receive_bytes(std::span<const std::byte> bytes);
  Result<> record_peer_versions();
  void refuse_peer(Error error);
  void close_with_error(Error error);

  std::shared_ptr<SharedState> state_;
  const VersionState& versions_;
  SenderVersions peer_versions_;
  FrameParser parser_;
  size_t partial_frame_bytes_ = 0;
  std::optional<Error> version_error_;      // The channel closes once the peer has been told.
  std::unique_ptr<Connection> connection_;  // Null after a close.
};

}  // namespace steadydisk
