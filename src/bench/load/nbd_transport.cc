#include "bench/load/nbd_transport.h"

#include <libnbd.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "frontend/nbd/protocol.h"

namespace steadydisk::bench {
namespace {

constexpr size_t kReplyHeaderBytes = 16;

nbd::Command get_command(Operation operation) {
  switch (operation) {
    case Operation::kRead:
      return nbd::Command::kRead;
    case Operation::kWrite:
      return nbd::Command::kWrite;
    case Operation::kDiscard:
      return nbd::Command::kTrim;
    default:
      return nbd::Command::kFlush;
  }
}

// A connection in the transmission phase, with simple replies.
class NbdTransport final : public DiskTransport {
 public:
  NbdTransport(std::string uri, std::shared_ptr<nbd_handle> handle)
      : DiskTransport(std::move(uri), nbd_get_size(handle.get())), handle_(std::move(handle)) {}

  std::vector<int> list_descriptors() const override { return {descriptor_}; }

  std::span<std::byte> add_request(uint64_t cookie, Operation operation, uint64_t offset,
                                   uint32_t size_bytes) override {
    const nbd::Packet header(nbd::kRequestMagic, uint16_t{0}, get_command(operation), cookie,
                             offset, size_bytes);
    const size_t payload_start = output_end_ + header.get_size();
    const size_t payload_bytes = operation == Operation::kWrite ? size_bytes : 0;
    output_.resize(std::max(output_.size(), payload_start + payload_bytes));
    std::ranges::copy(header.get_bytes(), &output_[output_end_]);
    output_end_ = payload_start + payload_bytes;
    return std::span(output_).subspan(payload_start, payload_bytes);
  }

  Result<bool> send_requests() override {
    const ssize_t size = send(descriptor_, &output_[output_start_], output_end_ - output_start_,
                              MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size < 0 && errno != EAGAIN) {
      return make_error(ErrorCode::kUnavailable, "{}", std::strerror(errno));
    }
    output_start_ += std::max<ssize_t>(size, 0);
    if (output_start_ == output_end_) {
      output_start_ = output_end_ = 0;
    }
    return output_end_ == 0;
  }

  Result<> receive_replies(std::span<std::byte> buffer, ReplyHandler& handler) override {
    const ssize_t size = recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) {
      return {};
    }
    if (size <= 0) {
      return make_error(ErrorCode::kUnavailable, "{}",
                        size == 0 ? "closed by the server" : std::strerror(errno));
    }
    const Instant now = get_time();
    const auto input = buffer.first(size);
    if (partial_reply_.empty()) {
      return decode_replies(input, handler, now).map([&](size_t consumed_bytes) {
        partial_reply_.assign(input.begin() + consumed_bytes, input.end());
      });
    }
    partial_reply_.insert(partial_reply_.end(), input.begin(), input.end());
    return decode_replies(partial_reply_, handler, now).map([&](size_t consumed_bytes) {
      partial_reply_.erase(partial_reply_.begin(), partial_reply_.begin() + consumed_bytes);
    });
  }

  void release_buffers() override {
    output_.resize(output_end_);
    output_.shrink_to_fit();
    partial_reply_.shrink_to_fit();
  }

 private:
  // Returns the number of bytes consumed.
  static Result<size_t> decode_replies(std::span<const std::byte> input, ReplyHandler& handler,
                                       Instant now) {
    size_t position = 0;
    while (input.size() - position >= kReplyHeaderBytes) {
      nbd::PacketReader reader(input.subspan(position));
      const auto magic = reader.read_field<uint32_t>();
      const auto error = reader.read_field<uint32_t>();
      const auto cookie = reader.read_field<uint64_t>();
      const std::optional<uint32_t> read_bytes = handler.find_read_bytes(cookie);
      if (magic != nbd::kSimpleReplyMagic || !read_bytes) {
        return make_error(ErrorCode::kIoError, "unexpected reply with magic={:#x}, cookie={}",
                          magic, cookie);
      }
      const auto data = reader.read_bytes(error == 0 ? *read_bytes : 0);
      if (reader.is_truncated()) {
        break;
      }
      position += kReplyHeaderBytes + data.size();
      handler.handle_reply(cookie, static_cast<int>(error), data, now);
    }
    return position;
  }

  std::shared_ptr<nbd_handle> handle_;  // Owns descriptor_.
  int descriptor_ = nbd_aio_get_fd(handle_.get());
  std::vector<std::byte> output_;  // Only grows. The unsent bytes are [output_start_, output_end_).
  size_t output_start_ = 0;
  size_t output_end_ = 0;
  std::vector<std::byte> partial_reply_;
};

}  // namespace

Result<std::unique_ptr<DiskTransport>> connect_nbd_uri(const std::string& uri) {
  constexpr int kTimeoutMilliseconds = 30'000;
  const auto make_connect_error = [&](const char* cause) {
    return make_error(ErrorCode::kUnavailable, "cannot connect to uri={}: {}", uri, cause);
  };
  std::shared_ptr<nbd_handle> owner(nbd_create(), nbd_close);
  nbd_handle* handle = owner.get();
  if (handle == nullptr || nbd_set_request_structured_replies(handle, false) < 0 ||
      nbd_set_uri_allow_tls(handle, LIBNBD_TLS_DISABLE) < 0 ||
      nbd_aio_connect_uri(handle, uri.c_str()) < 0) {
    return make_connect_error(nbd_get_error());
  }
  while (nbd_aio_is_connecting(handle) == 1) {
    const int event_count = nbd_poll(handle, kTimeoutMilliseconds);
    if (event_count <= 0) {
      return make_connect_error(event_count == 0 ? "handshake timed out" : nbd_get_error());
    }
  }
  if (nbd_aio_is_ready(handle) != 1) {
    return make_connect_error("the server closed the connection during the handshake");
  }
  return std::make_unique<NbdTransport>(uri, std::move(owner));
}

}  // namespace steadydisk::bench
