#include "frontend/nbd/handshake.h"

#include <algorithm>
#include <array>
#include <utility>

#include "access/export_policy.h"
#include "base/export_token.h"
#include "frontend/nbd/block_status.h"
#include "frontend/nbd/reply.h"

namespace steadydisk::nbd {
namespace {

constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr uint32_t kPreferredBlockSize = 4096;
constexpr std::array<std::byte, 124> kExportNamePadding{};

}  // namespace

Handshake::Handshake(Connection& connection, VolumeDirectory& directory)
    : connection_(connection), directory_(directory) {
  if (connection_.get_peer_identity() == nullptr) {
    connection_.send(Packet(kGreetingMagic, kOptionMagic, kHandshakeFlags).get_bytes());
  }
}

Result<> Handshake::handle_client_flags(uint32_t flags) {
  if ((flags & ~uint32_t{kHandshakeFlags}) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "client flags={:#x} are unknown", flags);
  }
  omits_padding_ = (flags & kHandshakeNoZeroes) != 0;
  return {};
}

Result<Handshake::Progress> Handshake::handle_option(Option option,
                                                     std::span<const std::byte> payload) {
  if ((option == Option::kList || option == Option::kStructuredReply) && !payload.empty()) {
    send_error(option, OptionReply::kInvalid,
               fmt::format("length={}, but the option takes no data", payload.size()));
    return Progress::kNegotiating;
  }
  switch (option) {
    case Option::kExportName:
      return handle_export_name({reinterpret_cast<const char*>(payload.data()), payload.size()});
    case Option::kAbort:
      send_reply(option, OptionReply::kAck);
      return Progress::kAborted;
    case Option::kInfo:
    case Option::kGo:
      return handle_info(option, PacketReader(payload));
    case Option::kList:
      handle_list();
      break;
    case Option::kStartTls:
      send_error(option,
                 connection_.get_peer_identity() != nullptr ? OptionReply::kInvalid
                                                            : OptionReply::kUnsupported,
                 "TLS starts once, and only on the TCP listener");
      break;
    case Option::kStructuredReply:
      export_.has_structured_replies = true;
      send_reply(option, OptionReply::kAck);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      handle_meta_context(option, PacketReader(payload));
      break;
    default:
      send_error(option, OptionReply::kUnsupported,
                 fmt::format("option={} is not supported", static_cast<uint32_t>(option)));
  }
  return Progress::kNegotiating;
}

Result<Handshake::Progress> Handshake::reject_oversized_option(Option option, uint32_t size) {
  auto error =
      make_error(ErrorCode::kInvalidArgument, "option length={} exceeds {}", size, kMaxOptionSize);
  if (option == Option::kExportName) {
    return error;
  }
  if (option == Option::kSetMetaContext) {
    selected_contexts_.clear();
  }
  send_error(option, OptionReply::kTooBig, error.value().message);
  return Progress::kNegotiating;
}

// This option has no error reply.
Result<Handshake::Progress> Handshake::handle_export_name(std::string_view name) {
  Result<> selected = open_permitted_volume(name).and_then(
      [&](std::unique_ptr<Volume> volume) { return select_export(name, std::move(volume)); });
  if (!selected) {
    return tl::unexpected(std::move(selected.error()));
  }
  Packet reply(export_.volume->get_size(), get_export_flags(*export_.volume));
  if (!omits_padding_) {
    reply.append(std::span<const std::byte>(kExportNamePadding));
  }
  connection_.send(reply.get_bytes());
  return Progress::kComplete;
}

void Handshake::handle_list() {
  for (const std::string& name : directory_.list_names()) {
    if (is_export_permitted(connection_.get_peer_identity(), get_plain_name(name))) {
      send_reply(Option::kList, OptionReply::kServer,
                 Packet(static_cast<uint32_t>(name.size()), name));
    }
  }
  send_reply(Option::kList, OptionReply::kAck);
}

Handshake::Progress Handshake::handle_info(Option option, PacketReader reader) {
  const std::string_view name = reader.read_string();
  bool is_name_requested = false;
  for (auto count = reader.read_field<uint16_t>(); count > 0 && !reader.is_truncated(); --count) {
    is_name_requested |= reader.read_field<InfoType>() == InfoType::kName;
  }
  if (!reader.is_complete()) {
    send_error(option, OptionReply::kInvalid,
               "the option length does not match the name length and request count");
    return Progress::kNegotiating;
  }
  auto volume = open_export(option, name);
  if (!volume) {
    return Progress::kNegotiating;
  }
  const Packet description(InfoType::kExport, volume->get_size(), get_export_flags(*volume));
  if (option == Option::kGo) {
    if (const Result<> selected = select_export(name, std::move(volume)); !selected) {
      send_error(option, OptionReply::kUnknownExport, selected.error().message);
      return Progress::kNegotiating;
    }
  }
  const Packet block_sizes(InfoType::kBlockSize, kSectorSize, kPreferredBlockSize,
                           kMaxRequestBytes);
  Packet replies(encode_option_reply(option, OptionReply::kInfo, description),
                 encode_option_reply(option, OptionReply::kInfo, block_sizes));
  if (is_name_requested) {
    replies.append(encode_option_reply(option, OptionReply::kInfo, Packet(InfoType::kName, name)));
  }
  replies.append(encode_option_reply(option, OptionReply::kAck, Packet()));
  connection_.send(replies.get_bytes());
  return option == Option::kGo ? Progress::kComplete : Progress::kNegotiating;
}

void Handshake::handle_meta_context(Option option, PacketReader reader) {
  const bool is_selection = option == Option::kSetMetaContext;
  if (is_selection) {
    selected_contexts_.clear();  // Even a failed selection replaces the previous one.
  }
  const std::string_view name = reader.read_string();
  const auto query_count = reader.read_field<uint32_t>();
  std::vector<std::string_view> queries;
  for (uint32_t index = 0; index < query_count && !reader.is_truncated(); ++index) {
    queries.push_back(reader.read_string());
  }
  if (!reader.is_complete()) {
    send_error(option, OptionReply::kInvalid,
               "the option length does not match the name length and queries");
    return;
  }
  if (is_selection && !export_.has_structured_replies) {
    send_error(option, OptionReply::kInvalid, "metadata contexts require structured replies");
    return;
  }
  const auto volume = open_export(option, name);
  if (!volume) {
    return;
  }
  std::vector<std::string> contexts = match_contexts(*volume, queries, is_selection);
  for (uint32_t index = 0; index < contexts.size(); ++index) {
    send_reply(option, OptionReply::kMetaContext,
               Packet(is_selection ? index + 1 : 0, contexts[index]));
  }
  if (is_selection) {
    context_export_name_ = name;
    selected_contexts_ = std::move(contexts);
  }
  send_reply(option, OptionReply::kAck);
}

Result<std::unique_ptr<Volume>> Handshake::open_permitted_volume(std::string_view name) {
  const PeerIdentity* peer = connection_.get_peer_identity();
  if (!is_export_permitted(peer, get_plain_name(name))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: {} may not open this export", peer->format_identity());
  }
  return directory_.open_volume(std::string(name));
}

std::unique_ptr<Volume> Handshake::open_export(Option option, std::string_view name) {
  auto volume = open_permitted_volume(name);
  if (!volume) {
    send_error(option, OptionReply::kUnknownExport, volume.error().message);
    return nullptr;
  }
  return std::move(*volume);
}

Result<> Handshake::select_export(std::string_view name, std::unique_ptr<Volume> volume) {
  // The server orders the connections of one volume, whether or not they use its token.
  Export selected{std::string(get_plain_name(name)), std::move(volume),
                  export_.has_structured_replies};
  selected.geometry = {selected.volume->get_size(), selected.volume->is_read_only()};
  if (context_export_name_ == name) {
    select_contexts(selected, selected_contexts_);
  }
  const ClientAddress address = connection_.get_client_address();
  return selected.volume->admit_client().map([&] {
    selected.volume->record_client_process(address);
    directory_.record_open("open_nbd", std::string(name), address, connection_.get_peer_identity());
    export_ = std::move(selected);
  });
}

uint16_t Handshake::get_export_flags(const Volume& volume) const {
  // Over TCP, a connection's first write closes the older connections. Linux's driver, which has no
  // structured replies, waits through a stall only if it has one connection: with more, it closes
  // one every 30 s and resends its writes on the next.
  const bool is_exclusive =
      (connection_.get_peer_identity() != nullptr && !volume.is_read_only()) ||
      !export_.has_structured_replies;
  return kExportHasFlags | kExportSendFlush | kExportSendFua |
         (is_exclusive ? 0 : kExportCanMultiConn) |
         (export_.has_structured_replies ? kExportSendDontFragment : 0) |
         (volume.is_read_only() ? kExportReadOnly
                                : kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero);
}

void Handshake::send_reply(Option option, OptionReply type, const Packet& payload) {
  connection_.send(encode_option_reply(option, type, payload).get_bytes());
}

void Handshake::send_error(Option option, OptionReply type, std::string_view message) {
  connection_.send(encode_option_error(option, type, message).get_bytes());
}

}  // namespace steadydisk::nbd
