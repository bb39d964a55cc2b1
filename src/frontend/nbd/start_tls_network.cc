#include "frontend/nbd/start_tls_network.h"

#include <algorithm>
#include <vector>

#include "frontend/nbd/handshake.h"
#include "frontend/nbd/reply.h"

namespace steadydisk::nbd {
namespace {

// Bounds the replies that a client can leave unread.
constexpr int kMaxOptionCount = 16;

class StartTlsConnection final : public Connection {
 public:
  explicit StartTlsConnection(std::unique_ptr<Connection> transport)
      : transport_(std::move(transport)) {}

  void start(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
    transport_->start({
        .on_data = [this](std::span<const std::byte> bytes) { handle_data(bytes); },
        .on_close = [this](const Error& error) { std::shared_ptr(handlers_)->on_close(error); },
        .on_drain = [this] { std::shared_ptr(handlers_)->on_drain(); },
    });
    // Without kHandshakeNoZeroes, the server behind TLS needs nothing from the client's flags.
    transport_->send(Packet(kGreetingMagic, kOptionMagic, kHandshakeFixedNewstyle).get_bytes());
  }
  void send(std::span<const std::byte> bytes) override { transport_->send(bytes); }
  void send(Buffer buffer) override { transport_->send(std::move(buffer)); }
  void send_at_once(std::span<const std::byte> bytes) override { transport_->send_at_once(bytes); }
  size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }
  void set_receiving_paused(bool is_paused) override {
    transport_->set_receiving_paused(is_paused);
  }
  void set_receive_destination(const Buffer& destination) override {
    transport_->set_receive_destination(destination);
  }
  bool is_closed_by_peer() const override { return transport_->is_closed_by_peer(); }
  ClientAddress get_client_address() const override { return transport_->get_client_address(); }

 private:
  enum class State : uint8_t { kClientFlags, kOptionHeader, kOptionPayload, kTls, kFailed };

  void handle_data(std::span<const std::byte> bytes) {
    const std::shared_ptr<Handlers> handlers = handlers_;  // A handler may destroy this.
    while (state_ < State::kTls) {
      const auto part = bytes.first(std::min(bytes.size(), expected_size_ - input_.size()));
      input_.insert(input_.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (input_.size() < expected_size_) {
        return;
      }
      if (!process_input(PacketReader(std::exchange(input_, {})))) {
        state_ = State::kFailed;
        handlers->on_close({ErrorCode::kInvalidArgument, "the NBD client did not start TLS"});
        return;
      }
    }
    if (state_ == State::kTls && !bytes.empty()) {
      handlers->on_data(bytes);
    }
  }

  // Returns false if the connection must close.
  bool process_input(PacketReader reader) {
    switch (state_) {
      case State::kClientFlags:
        expect_input(State::kOptionHeader, kOptionHeaderSize);
        return reader.read_field<uint32_t>() == kHandshakeFixedNewstyle;
      case State::kOptionHeader: {
        const auto magic = reader.read_field<uint64_t>();
        option_ = reader.read_field<Option>();
        expect_input(State::kOptionPayload, reader.read_field<uint32_t>());
        return magic == kOptionMagic && expected_size_ <= Handshake::kMaxOptionSize &&
               ++option_count_ <= kMaxOptionCount;
      }
      default:
        return answer_option();
    }
  }

  bool answer_option() {
    if (option_ == Option::kExportName) {
      return false;
    }
    if (option_ == Option::kAbort) {
      transport_->send_at_once(encode_option_reply(option_, OptionReply::kAck).get_bytes());
      return false;
    }
    if (option_ != Option::kStartTls) {
      refuse_option(OptionReply::kTlsRequired, "this listener requires TLS");
    } else if (expected_size_ != 0) {
      refuse_option(OptionReply::kInvalid, "the option takes no data");
    } else {
      transport_->send(encode_option_reply(option_, OptionReply::kAck).get_bytes());
      state_ = State::kTls;
    }
    return true;
  }

  void refuse_option(OptionReply type, std::string_view message) {
    transport_->send(encode_option_error(option_, type, message).get_bytes());
    expect_input(State::kOptionHeader, kOptionHeaderSize);
  }

  void expect_input(State state, size_t size) {
    state_ = state;
    expected_size_ = size;
  }

  std::shared_ptr<Handlers> handlers_;
  std::unique_ptr<Connection> transport_;
  State state_ = State::kClientFlags;
  size_t expected_size_ = kClientFlagsSize;
  std::vector<std::byte> input_;
  Option option_{};
  int option_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Listener>> StartTlsNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return transport_.listen(
      address, [on_accept = std::move(on_accept)](std::unique_ptr<Connection> connection) mutable {
        on_accept(std::make_unique<StartTlsConnection>(std::move(connection)));
      });
}

}  // namespace steadydisk::nbd
