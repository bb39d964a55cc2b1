#include "tls/stream.h"

#include <algorithm>

namespace steadydisk::tls {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// A refused client normally closes first. Closing earlier would discard the unsent alert.
constexpr Duration kRefusalLinger = 1s;
constexpr size_t kMaxHandshakeBacklogBytes = 64 << 10;
// Encrypting this much takes about 0.1 ms, which bounds the delay of other connections.
constexpr size_t kMaxQueuedRecordBytes = 256 << 10;
// Of one large payload, in one iteration of the loop.
constexpr size_t kMaxDecryptedPayloadBytes = kMaxQueuedRecordBytes / 4;

// A fatal unexpected_message alert, and text for a person or a parser that needs a whole header.
constexpr std::string_view kPlaintextRefusal(
    "\x15\x03\x03\x00\x02\x02\x0a this listener requires TLS\n", 35);
constexpr std::byte kHandshakeRecordType{0x16};

}  // namespace

Stream::Stream(StreamContext& context, std::unique_ptr<Connection> transport,
               std::shared_ptr<Session> session, std::string description)
    : context_(context),
      transport_(std::move(transport)),
      session_(std::move(session)),
      description_(std::move(description)),
      timer_(context.loop) {
  context_.streams.insert(this);
}

Stream::~Stream() { context_.streams.erase(this); }

void Stream::start_handshake(Callback<bool> on_done) {
  is_server_ = on_done != nullptr;
  on_handshake_done_ = std::move(on_done);
  transport_->start({
      .on_data = [this](auto bytes) { shared_from_this()->handle_data(bytes); },
      .on_close = [this](const Error& error) { shared_from_this()->handle_close(error); },
      .on_drain = [this] { shared_from_this()->handle_drain(); },
      // Not earlier, since each attempt to reach a dead host would then generate a key.
      .on_connect =
          [this] { context_.handshakes.acquire_slot(this, [this] { submit_handshake_step(); }); },
  });
  timer_.start(kHandshakeTimeout, [this] {
    shared_from_this()->fail_stream({ErrorCode::kUnavailable, "the handshake timed out"});
  });
}

void Stream::submit_handshake_step() {
  state_ = State::kWorking;
  auto job = [&loop = context_.loop, weak_self = weak_from_this(), session = session_,
              input = std::exchange(backlog_, {})] {
    if (weak_self.expired()) {
      return;
    }
    Bytes output;
    session->set_output(
        [&](auto bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); });
    std::span<const std::byte> unread = input;
    Result<bool> result = session->advance_handshake(unread);
    loop.post([weak_self, result = std::move(result), output = std::move(output),
               unread = Bytes(unread.begin(), unread.end())]() mutable {
      if (const auto self = weak_self.lock(); self && self->state_ == State::kWorking) {
        self->finish_handshake_step(result, output, std::move(unread));
      }
    });
  };
  // Under overload, the handshakes that have begun finish first. The newest client follows, since
  // the oldest would time out before its handshake ends.
  context_.workers.submit_job(std::move(job), /*is_urgent=*/!is_first_server_step());
}

void Stream::finish_handshake_step(const Result<bool>& result, const Bytes& output, Bytes unread) {
  state_ = State::kHandshaking;
  has_finished_step_ = true;
  backlog_.insert(backlog_.begin(), unread.begin(), unread.end());
  transport_->send(output);
  transport_->set_receiving_paused(false);
  if (!result) {
    is_server_ ? refuse_client(result.error()) : fail_stream(result.error());
    return;
  }
  if (*result) {
    open_stream();
  } else if (!backlog_.empty()) {
    submit_handshake_step();
    return;
  }
  if (transport_error_ && state_ != State::kClosed) {
    handle_close(*transport_error_);
  }
}

void Stream::open_stream() {
  state_ = State::kOpen;
  timer_.cancel();
  context_.handshakes.release_slot(this);
  session_->set_output([this](std::span<const std::byte> bytes) {
    is_last_record_ ? transport_->send_at_once(bytes) : transport_->send(bytes);
  });
  if (PrefetchList* list = get_prefetch_list()) {
    list->add_object(*this);
    session_->list_state(*list);
  }
  transport_->set_receiving_paused(is_paused_);
  close_if_revoked();  // The credential may have been reloaded during the handshake.
  if (state_ == State::kOpen && is_server_) {
    std::exchange(on_handshake_done_, nullptr)(true);
  }
  if (plaintext_bytes_ > 0) {
    schedule_flush();
  }
  decrypt_backlog();
}

void Stream::refuse_client(const Error& error) {
  state_ = State::kRefusing;
  backlog_ = {};
  context_.warning.log_warning(context_.loop.get_time(),
                               fmt::format("TLS connection {}: {}", description_, error.message));
  timer_.start(kRefusalLinger, [this, error] { shared_from_this()->close_with_error(error); });
}

void Stream::handle_data(std::span<const std::byte> bytes) {
  if (state_ == State::kRefusing) {
    return;
  }
  if (is_server_ && !has_received_ && bytes.front() != kHandshakeRecordType) {
    transport_->send(std::as_bytes(std::span(kPlaintextRefusal)));
    refuse_client({ErrorCode::kInvalidArgument, "the client does not use TLS"});
    return;
  }
  has_received_ = true;
  if (backlog_.empty()) {
    bytes = decrypt_input(bytes);
  }
  backlog_.insert(backlog_.end(), bytes.begin(), bytes.end());
  if (state_ == State::kHandshaking) {
    submit_handshake_step();
  } else if (state_ == State::kWorking && backlog_.size() > kMaxHandshakeBacklogBytes) {
    transport_->set_receiving_paused(true);
  }
}

void Stream::handle_close(const Error& error) {
  // An overloaded server would otherwise spend all its time on clients that have timed out.
  if (state_ == State::kWorking && !is_first_server_step()) {
    transport_error_ = error;
    return;
  }
  decrypt_backlog();
  close_with_error(error);
}

void Stream::handle_drain() {
  flush_plaintext();
  if (state_ == State::kOpen && get_queued_bytes() == 0 && handlers_.on_drain) {
    handlers_.on_drain();
  }
}

std::span<const std::byte> Stream::decrypt_input(std::span<const std::byte> input) {
  std::array<std::byte, Session::kMaxRecordBytes> plaintext;
  while (state_ == State::kOpen && !is_paused_ && handlers_.on_data && !input.empty()) {
    const Result<size_t> size = session_->decrypt_record(input, plaintext);
    if (!size) {
      if (size.error().code == ErrorCode::kUnavailable) {
        send_close_notify();  // The answer to the peer's.
      }
      fail_stream(size.error());
    } else if (*size > 0) {
      handlers_.on_data(std::span(plaintext).first(*size));
    }
  }
  return state_ == State::kClosed ? input.first(0) : input;
}

void Stream::decrypt_backlog() {
  const Bytes input = std::exchange(backlog_, {});
  const auto unread = decrypt_input(input);
  backlog_.assign(unread.begin(), unread.end());
}

void Stream::start(Connection::Handlers handlers) { handlers_ = std::move(handlers); }

void Stream::set_receive_destination(const Buffer& destination) {
  if (state_ == State::kOpen) {
    transport_->set_receive_destination(
        Buffer::allocate(std::min(destination.size(), kMaxDecryptedPayloadBytes)));
  }
}

void Stream::set_receiving_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (state_ != State::kOpen) {
    return;
  }
  // The end of the transport's stream closes it, so it must not overtake the backlog.
  transport_->set_receiving_paused(is_paused || !backlog_.empty());
  if (!is_paused && !backlog_.empty()) {
    timer_.start(0ns, [this] {
      const std::shared_ptr<Stream> self = shared_from_this();
      decrypt_backlog();
      set_receiving_paused(is_paused_);
    });
  }
}

// Small sends share records, because each record costs about as much as encrypting 2 KiB.
void Stream::send_bytes(std::span<const std::byte> bytes) {
  while (state_ != State::kClosed && !bytes.empty()) {
    if (plaintexts_.empty() || plaintexts_.back().size == plaintexts_.back().buffer.size()) {
      plaintexts_.push_back({Buffer::allocate(Session::kMaxRecordBytes)});
    }
    auto& [buffer, size] = plaintexts_.back();
    const size_t copied_size = std::min(bytes.size(), buffer.size() - size);
    std::memcpy(buffer.data() + size, bytes.data(), copied_size);
    size += copied_size;
    plaintext_bytes_ += copied_size;
    bytes = bytes.subspan(copied_size);
  }
  schedule_flush();
}

void Stream::send_buffer(Buffer buffer) {
  if (buffer.size() < 2 * Session::kMaxRecordBytes || state_ == State::kClosed) {
    send_bytes(buffer.get_bytes());
    return;
  }
  const size_t size = buffer.size();
  plaintext_bytes_ += size;
  plaintexts_.push_back({std::move(buffer), size});
  schedule_flush();
}

size_t Stream::get_queued_bytes() const {
  return transport_ ? plaintext_bytes_ + transport_->get_queued_bytes() : 0;
}

void Stream::schedule_flush() {
  if (state_ == State::kOpen && !std::exchange(is_flush_scheduled_, true)) {
    context_.loop.defer_submission([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) {
        self->is_flush_scheduled_ = false;
        self->handle_drain();
      }
    });
  }
}

// handle_drain() continues with what remains.
void Stream::flush_plaintext() {
  while (state_ == State::kOpen && !plaintexts_.empty() &&
         transport_->get_queued_bytes() < kMaxQueuedRecordBytes) {
    auto& [buffer, size] = plaintexts_.front();
    const size_t record_size = std::min(size, Session::kMaxRecordBytes);
    is_last_record_ = record_size == plaintext_bytes_;
    const Result<> result = session_->encrypt_record(buffer.get_bytes().first(record_size));
    is_last_record_ = false;
    if (!result) {
      fail_stream(result.error());
      return;
    }
    plaintext_bytes_ -= record_size;
    size -= record_size;
    if (size == 0) {
      plaintexts_.pop_front();
    } else {
      buffer = buffer.get_slice(record_size, size);
    }
  }
}

void Stream::close_if_revoked() {
  if (state_ == State::kOpen && !session_->is_peer_trusted(*context_.credential)) {
    fail_stream({ErrorCode::kPermissionDenied,
                 fmt::format("the certificate of {} is revoked, or its authority has been removed",
                             get_peer().format_identity())});
  }
}

void Stream::fail_stream(const Error& cause) {
  const Error error{cause.code, fmt::format("TLS connection {}: {}", description_, cause.message)};
  if (cause.code != ErrorCode::kUnavailable) {
    context_.warning.log_warning(context_.loop.get_time(), error.message);
  }
  close_with_error(error);
}

void Stream::close_with_error(Error error) {  // NOLINT(performance-unnecessary-value-param)
  if (state_ == State::kClosed) {
    return;
  }
  close_silently();
  if (on_handshake_done_) {
    std::exchange(on_handshake_done_, nullptr)(false);
  } else if (handlers_.on_close) {
    handlers_.on_close(error);
  }
}

void Stream::send_close_notify() {
  if (state_ == State::kOpen && get_queued_bytes() == 0) {
    is_last_record_ = true;
    session_->send_close_notify();
  }
}

void Stream::close_silently() {
  state_ = State::kClosed;
  timer_.cancel();
  context_.handshakes.release_slot(this);
  transport_.reset();
  plaintexts_.clear();
}

}  // namespace steadydisk::tls
