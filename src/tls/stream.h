#pragma once

#include <list>
#include <memory>
#include <optional>
#include <set>

#include "io/network.h"
#include "io/throttled_warning.h"
#include "tls/handshake_limiter.h"
#include "tls/session.h"
#include "uring/uring_event_loop.h"
#include "uring/worker_pool.h"

namespace steadydisk::tls {

class Stream;

// What the streams of one network share. It outlives them.
struct StreamContext {
  UringEventLoop& loop;
  Credential::Pointer credential;
  std::set<Stream*> streams;
  ThrottledWarning warning;
  HandshakeLimiter handshakes{loop};
  WorkerPool workers{"tls", /*thread_count=*/3};
};

// The state of one TLS Connection: it moves bytes between a Session and the connection below. The
// handshake runs on the workers. A running handler keeps the stream alive after close_silently().
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  // `description` names the peer in errors.
  Stream(StreamContext& context, std::unique_ptr<Connection> transport,
         std::shared_ptr<Session> session, std::string description);
  ~Stream();

  // Call once. A server passes `on_done`, which learns whether the handshake succeeded. A client
  // passes none, and learns of a failure through on_close.
  void start_handshake(Callback<bool> on_done);

  // As in class Connection.
  void start(Connection::Handlers handlers);
  void send_bytes(std::span<const std::byte> bytes);
  void send_buffer(Buffer buffer);
  size_t get_queued_bytes() const;
  void set_receiving_paused(bool is_paused);
  void set_receive_destination(const Buffer& destination);
  bool is_closed_by_peer() const { return !transport_ || transport_->is_closed_by_peer(); }
  ClientAddress get_client_address() const {
    return transport_ ? transport_->get_client_address() : ClientAddress();
  }
  const PeerIdentity& get_peer() const { return session_->get_peer(); }
  PrefetchList* get_prefetch_list() {
    return transport_ ? transport_->get_prefetch_list() : nullptr;
  }

  // Sends close_notify, unless bytes are queued: the close then truncates the stream.
  void send_close_notify();
  // No handler is called afterwards.
  void close_silently();
  void close_if_revoked();

 private:
  enum class State : uint8_t { kHandshaking, kWorking, kRefusing, kOpen, kClosed };
  using Bytes = std::vector<std::byte>;
  struct Plaintext {
    Buffer buffer;
    size_t size = 0;  // A buffer that is not full is this stream's own, and takes further bytes.
  };

  bool is_first_server_step() const { return is_server_ && !has_finished_step_; }
  void submit_handshake_step();
  void finish_handshake_step(const Result<bool>& result, const Bytes& output, Bytes unread);
  void open_stream();
  void refuse_client(const Error& error);
  void handle_data(std::span<const std::byte> bytes);
  void handle_close(const Error& error);
  void handle_drain();
  // Returns the bytes that must wait.
  std::span<const std::byte> decrypt_input(std::span<const std::byte> input);
  void decrypt_backlog();
  void schedule_flush();
  void flush_plaintext();
  void fail_stream(const Error& cause);
  void close_with_error(Error error);  // A copy, because the transport may own the original.

  StreamContext& context_;
  std::unique_ptr<Connection> transport_;  // Null once closed.
  std::shared_ptr<Session> session_;       // A worker uses it in State::kWorking.
  std::string description_;
  State state_ = State::kHandshaking;
  bool is_server_ = false;
  bool has_finished_step_ = false;
  bool has_received_ = false;
  Callback<bool> on_handshake_done_;
  Connection::Handlers handlers_;
  Timer timer_;  // The handshake's timeout, or the end of a pause.

  Bytes backlog_;  // Received and not yet passed to the session.
  bool is_paused_ = false;
  std::optional<Error> transport_error_;  // It came during a step, whose error says more.

  // Nearly always short. Its nodes are recently freed, and so cached, unlike a deque's block.
  std::list<Plaintext> plaintexts_;
  size_t plaintext_bytes_ = 0;
  bool is_flush_scheduled_ = false;
  bool is_last_record_ = false;  // True while the last queued plaintext is being encrypted.
};

}  // namespace steadydisk::tls
