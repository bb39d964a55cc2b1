#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "frontend/nbd/protocol.h"
#include "frontend/nbd/request.h"
#include "simio/simulated_process.h"

namespace steadydisk::nbd {

// For tests: a client that sends any bytes. Each receive method runs the simulation until its
// bytes arrive, and returns zero fields if they do not.
class ScriptedClient {
 public:
  struct OptionResponse {
    OptionReply type;
    std::string payload;
  };
  struct Reply {
    Status status = Status::kOk;
    uint64_t cookie = 0;
    std::string payload;  // The data, the extent descriptors or the error message.
  };

  ScriptedClient(SimulatedProcess& process, const std::string& address)
      : world_(process.get_world()), connection_(process.connect(address)) {
    connection_->start({.on_data =
                            [this](std::span<const std::byte> bytes) {
                              input_.append(reinterpret_cast<const char*>(bytes.data()),
                                            bytes.size());
                            },
                        .on_close = [this](const Error&) { is_closed_ = true; }});
  }

  static Packet encode_string(std::string_view text) {
    return Packet(static_cast<uint32_t>(text.size()), text);
  }
  static Packet encode_option(Option option, const Packet& payload = Packet()) {
    return Packet(kOptionMagic, option, payload.get_size(), payload);
  }
  static Packet encode_request(const Request& request) {
    return Packet(kRequestMagic, request.flags, request.command, request.cookie, request.offset,
                  request.size);
  }

  Connection& get_connection() { return *connection_; }
  bool wait_for_close(Duration timeout = 1s) {
    return world_.run_until([this] { return is_closed_; }, timeout);
  }
  void send_packet(const Packet& packet) { connection_->send(packet.get_bytes()); }
  std::string receive_bytes(size_t size) {
    world_.run_until([&] { return input_.size() >= size || is_closed_; });
    std::string bytes = input_.substr(0, size);
    input_.erase(0, size);
    return bytes;
  }
  template <Field T>
  T receive_field() {
    const std::string bytes = receive_bytes(sizeof(T));
    return PacketReader(std::as_bytes(std::span(bytes))).read_field<T>();
  }

  // Returns the greeting.
  std::string start_handshake(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes) {
    send_packet(Packet(flags));
    return receive_bytes(18);
  }
  // The last response is the acknowledgement or the error.
  std::vector<OptionResponse> exchange_option(Option option, const Packet& payload = Packet()) {
    send_packet(encode_option(option, payload));
    std::vector<OptionResponse> responses;
    do {
      receive_bytes(12);
      const auto type = receive_field<OptionReply>();
      responses.push_back({type, receive_bytes(receive_field<uint32_t>())});
    } while (responses.back().type > OptionReply::kAck &&
             responses.back().type <= OptionReply::kMetaContext);
    return responses;
  }
  bool open_export(std::string_view name) {
    return exchange_option(Option::kGo, Packet(encode_string(name), uint16_t{0})).back().type ==
           OptionReply::kAck;
  }
  void select_allocation_context(std::string_view name) {
    exchange_option(Option::kStructuredReply);
    exchange_option(Option::kSetMetaContext,
                    Packet(encode_string(name), uint32_t{1}, encode_string(kAllocationContext)));
  }

  // A write's payload repeats `fill`.
  void send_request(const Request& request, char fill = 'x') {
    send_packet(encode_request(request));
    if (request.command == Command::kWrite) {
      const std::string payload(request.size, fill);
      connection_->send(std::as_bytes(std::span(payload)));
    }
  }
  // A successful simple reply is followed by `read_size` bytes.
  Reply receive_reply(size_t read_size = 0) {
    Reply reply;
    const auto magic = receive_field<uint32_t>();
    if (magic != kStructuredReplyMagic) {
      const auto status = receive_field<Status>();
      reply.status = magic == kSimpleReplyMagic ? status : kNoReply;
      reply.cookie = receive_field<uint64_t>();
      reply.payload = receive_bytes(reply.status == Status::kOk ? read_size : 0);
      return reply;
    }
    receive_field<uint16_t>();
    const auto type = receive_field<ChunkType>();
    reply.cookie = receive_field<uint64_t>();
    const auto size = receive_field<uint32_t>();
    if (type == ChunkType::kError) {
      reply.status = receive_field<Status>();
      reply.payload = receive_bytes(receive_field<uint16_t>());
    } else {
      reply.payload = receive_bytes(size).substr(type == ChunkType::kOffsetData ? 8 : 4);
    }
    return reply;
  }
  Reply execute_request(const Request& request, char fill = 'x') {
    send_request(request, fill);
    return receive_reply(request.command == Command::kRead ? request.size : 0);
  }

 private:
  static constexpr Status kNoReply{0xffffffff};

  SimulatedWorld& world_;
  std::unique_ptr<Connection> connection_;
  std::string input_;
  bool is_closed_ = false;
};

}  // namespace steadydisk::nbd
