#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/request.h"
#include "io/network.h"
#include "volume/volume.h"

namespace steadydisk::nbd {

// The server side of the fixed newstyle negotiation. It takes whole messages and sends its replies
// on the connection. After an error result, the caller must close the connection.
class Handshake {
 public:
  // Holds two strings of the protocol's maximum size, with ample room.
  static constexpr size_t kMaxOptionSize = 16384;

  enum class Progress : uint8_t { kNegotiating, kAborted, kComplete };

  // Sends the greeting, unless the connection has TLS: StartTlsNetwork has then exchanged the
  // greeting and the client flags.
  Handshake(Connection& connection, VolumeDirectory& directory);

  Result<> handle_client_flags(uint32_t flags);
  Result<Progress> handle_option(Option option, std::span<const std::byte> payload);
  // For an option above kMaxOptionSize, whose payload the caller has discarded.
  Result<Progress> reject_oversized_option(Option option, uint32_t size);

  // Call once, after kComplete.
  Export take_export() { return std::move(export_); }

 private:
  Result<Progress> handle_export_name(std::string_view name);
  void handle_list();
  Progress handle_info(Option option, PacketReader reader);
  void handle_meta_context(Option option, PacketReader reader);

  Result<std::unique_ptr<Volume>> open_permitted_volume(std::string_view name);
  // Sends the error reply and returns null if the export cannot be opened.
  std::unique_ptr<Volume> open_export(Option option, std::string_view name);
  Result<> select_export(std::string_view name, std::unique_ptr<Volume> volume);
  uint16_t get_export_flags(const Volume& volume) const;
  void send_reply(Option option, OptionReply type, const Packet& payload = Packet());
  void send_error(Option option, OptionReply type, std::string_view message);

  Connection& connection_;
  VolumeDirectory& directory_;
  bool omits_padding_ = false;
  // The selection holds only for the export that it named.
  std::string context_export_name_;
  std::vector<std::string> selected_contexts_;
  Export export_;
};

}  // namespace steadydisk::nbd
