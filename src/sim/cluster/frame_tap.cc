#include "sim/cluster/frame_tap.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/rare_path.h"
#include "sim/cluster/message_format.h"
#include "wire/frame.h"

namespace steadydisk::sim {

bool is_group_message(MessageType type) {
  return type != get_message_type<Hello>() && type != get_message_type<Ping>() &&
         type != get_message_type<Pong>() && type != get_message_type<Echo>() &&
         type != get_message_type<SpaceNotice>() && type != get_message_type<ControlFrame>() &&
         type != get_message_type<AccessTicket>() && type != get_message_type<Echo>();
}

class FrameTap::TappedConnection final : public Connection {
 public:
  TappedConnection(FrameTap& tap, std::unique_ptr<Connection> connection)
      : tap_(tap), connection_(std::move(connection)) {}

  void start(Handlers handlers) override {
    handlers.on_data =
        [this, on_data = std::move(handlers.on_data)](std::span<const std::byte> bytes) mutable {
          scan_frames(bytes);
          auto deliver_duplicate = lifetime_.bind([&] {
            if (frame_.empty() && !is_paused_ && !duplicates_.empty() &&
                (tap_.duplication_probability_ > 0 && tap_.random_.draw_chance(0.3))) {
              count_rare_path<"sim.duplicated_frame">();
              on_data(take_duplicate());
            }
          });
          on_data(bytes);
          deliver_duplicate();
        };
    connection_->start(std::move(handlers));
  }
  void send(std::span<const std::byte> bytes) override {
    observe_sent_frame(bytes);
    connection_->send(bytes);
  }
  void send(Buffer buffer) override { connection_->send(std::move(buffer)); }
  size_t get_queued_bytes() const override { return connection_->get_queued_bytes(); }
  bool is_closed_by_peer() const override { return connection_->is_closed_by_peer(); }
  const PeerIdentity* get_peer_identity() const override {
    return connection_->get_peer_identity();
  }
  void set_receiving_paused(bool is_paused) override {
    is_paused_ = is_paused;
    connection_->set_receiving_paused(is_paused);
  }

 private:
  using Bytes = std::vector<std::byte>;
  // The header, and the first byte of the body, which is the message's type.
  static constexpr size_t kPrefixSize = sizeof(FrameHeader) + 1;

  // A Channel sends all of a frame except its payload in one call.
  void observe_sent_frame(std::span<const std::byte> bytes) {
    if (!tap_.on_election_message_ || bytes.size() < kPrefixSize) {
      return;
    }
    const auto type = static_cast<MessageType>(bytes[kPrefixSize - 1]);
    if (type != get_message_type<VoteRequest>() && type != get_message_type<VoteReply>() &&
        type != get_message_type<AppendRequest>() && type != get_message_type<AppendReply>()) {
      return;
    }
    if (Message message; FrameParser().parse_message(bytes, message).value_or(false)) {
      tap_.on_election_message_(message);
    }
  }

  void scan_frames(std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      const bool is_in_prefix = frame_.size() < kPrefixSize;
      const auto part = bytes.first(std::min(bytes.size(), remaining_size_));
      bytes = bytes.subspan(part.size());
      remaining_size_ -= part.size();
      if (is_in_prefix || is_duplicated_ || is_logged_ || write_size_ > 0) {
        frame_.insert(frame_.end(), part.begin(), part.end());
      }
      if (remaining_size_ == 0 && is_in_prefix) {
        begin_frame();
      }
      if (remaining_size_ == 0) {
        if (is_logged_) {
          log_frame();
        }
        if (write_size_ > 0) {
          report_commit_request();
          tap_.on_write_(static_cast<MessageType>(frame_[kPrefixSize - 1]),
                         std::span(frame_).last(write_size_));
        }
        if (is_duplicated_) {
          duplicates_.push_back(frame_);
        }
        frame_.clear();
        remaining_size_ = kPrefixSize;
      }
    }
  }

  void begin_frame() {
    FrameHeader header;
    std::memcpy(&header, frame_.data(), sizeof(header));
    remaining_size_ = header.body_size + header.payload_size - 1;
    const auto type = static_cast<MessageType>(frame_.back());
    is_duplicated_ = tap_.duplication_probability_ > 0 && is_group_message(type) &&
                     tap_.random_.draw_chance(tap_.duplication_probability_);
    is_logged_ = spdlog::should_log(spdlog::level::trace) && is_group_message(type);
    const bool is_write =
        type == get_message_type<CommitRequest>() || type == get_message_type<AppendRequest>() ||
        type == get_message_type<SpareOffer>() || type == get_message_type<PartialEntry>();
    write_size_ = is_write && tap_.on_write_ ? header.payload_size : 0;
    tap_.on_message_(type);
  }

  void report_commit_request() const {
    if (tap_.on_commit_ &&
        static_cast<MessageType>(frame_[kPrefixSize - 1]) == get_message_type<CommitRequest>()) {
      std::span<const std::byte> input = frame_;
      if (Message message; FrameParser().parse_message(input, message).value_or(false)) {
        tap_.on_commit_(std::get<CommitRequest>(message));
      }
    }
  }

  void log_frame() const {
    std::span<const std::byte> input = frame_;
    if (Message message; FrameParser().parse_message(input, message).value_or(false)) {
      spdlog::trace("receive {}", format_message(message));
    }
  }

  Bytes take_duplicate() {
    std::swap(duplicates_[tap_.random_.draw_below(duplicates_.size())], duplicates_.back());
    Bytes frame = std::move(duplicates_.back());
    duplicates_.pop_back();
    // To the node, this is a resend.
    FrameHeader header;
    std::memcpy(&header, frame.data(), sizeof(header));
    if (const auto type = static_cast<MessageType>(frame[kPrefixSize - 1]);
        type == get_message_type<CommitRequest>() && header.payload_size > 0 && tap_.on_write_) {
      tap_.on_write_(type, std::span(frame).last(header.payload_size));
    }
    return frame;
  }

  FrameTap& tap_;
  std::unique_ptr<Connection> connection_;
  // Only the prefix, unless the frame is duplicated, logged or observed. Empty between frames.
  Bytes frame_;
  size_t write_size_ = 0;
  size_t remaining_size_ = kPrefixSize;
  bool is_duplicated_ = false;
  bool is_logged_ = false;
  bool is_paused_ = false;
  std::vector<Bytes> duplicates_;
  Lifetime lifetime_;
};

class FrameTap::TappedNetwork final : public Network {
 public:
  TappedNetwork(FrameTap& tap, Network& network) : tap_(tap), network_(network) {}

  std::unique_ptr<Connection> connect(const std::string& address) override {
    return std::make_unique<TappedConnection>(tap_, network_.connect(address));
  }
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override {
    return network_.listen(address, [&tap = tap_, on_accept = std::move(on_accept)](
                                        std::unique_ptr<Connection> connection) mutable {
      on_accept(std::make_unique<TappedConnection>(tap, std::move(connection)));
    });
  }

 private:
  FrameTap& tap_;
  Network& network_;
};

std::unique_ptr<Connection> FrameTap::connect(const std::string& address) {
  return TappedNetwork(*this, network_).connect(address);
}

Result<std::unique_ptr<Listener>> FrameTap::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  return TappedNetwork(*this, network_).listen(address, std::move(on_accept));
}

std::unique_ptr<Network> FrameTap::wrap_network(Network& network) {
  return std::make_unique<TappedNetwork>(*this, network);
}

}  // namespace steadydisk::sim
