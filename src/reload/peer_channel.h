#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"
#include "uring/descriptor_events.h"

namespace steadydisk::reload {

using proto::reload::Message;

// Raise kMaxVersion for a change that the previous release must not ignore, and keep its version.
inline constexpr uint32_t kMinVersion = 1;
inline constexpr uint32_t kMaxVersion = 1;

// Returns a pidfd of the calling process.
FileDescriptor open_own_process();

// Carries messages with file descriptors over a SOCK_SEQPACKET socket, and watches the peer. A
// packet's first byte is 1 if it ends a message, and else 0.
class PeerChannel {
 public:
  // None may destroy the channel.
  struct Handlers {
    Callback<const Message&, DescriptorList&> on_message;
    // The peer is silent. The channel stays open.
    Callback<> on_timeout;
    // A message was lost or invalid. Only on_close follows.
    Callback<const Error&> on_error;
    Callback<> on_close;
  };

  PeerChannel(UringEventLoop& loop, FileDescriptor socket, Handlers handlers);

  void send_message(const Message& message, DescriptorList descriptors = {});
  bool has_unsent_messages() const { return !unsent_messages_.empty(); }

  void set_peer_process(FileDescriptor process) { peer_process_ = std::move(process); }
  // Returns false if the peer's process is unknown, or cannot be signaled.
  bool kill_peer() const;
  bool has_peer_exited() const;

 private:
  struct UnsentMessage {
    std::string bytes;
    DescriptorList list;
    size_t sent_bytes = 0;
    size_t sent_descriptor_count = 0;
  };

  void send_packets();
  void receive_packets();
  void handle_packet(std::string_view packet);
  void report_error(const Error& error);
  void send_keepalive();

  SharedDescriptor socket_;
  Handlers handlers_;
  FileDescriptor peer_process_;
  std::deque<UnsentMessage> unsent_messages_;
  std::string packet_buffer_;
  std::string received_bytes_;
  DescriptorList received_descriptors_;
  int silent_interval_count_ = 0;
  bool has_failed_ = false;
  std::optional<DescriptorWatch> watch_;
  Timer send_timer_;
  Timer keepalive_timer_;
};

}  // namespace steadydisk::reload
