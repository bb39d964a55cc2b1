#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "io/network.h"
#include "posix/descriptor.h"
#include "uring/send_queue.h"
#include "uring/socket_address.h"
#include "uring/uring_event_loop.h"

struct io_uring_cqe;  // NOLINT(readability-identifier-naming): of liburing.

namespace steadydisk {

class Connector;

// The state of one Connection. Its operations in flight keep it alive after close_silently().
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  // `description` names the peer in errors.
  Socket(UringEventLoop& loop, std::string description)
      : loop_(loop), description_(std::move(description)) {
    prefetch_list_.add_object(*this);
  }

  // Call exactly one of these two.
  void adopt_descriptor(FileDescriptor descriptor, const SocketAddress& address);
  void connect_to_address(const std::string& address);

  void start(Connection::Handlers handlers);
  void send_bytes(std::span<const std::byte> bytes);
  void send_buffer(Buffer buffer);
  void send_at_once(std::span<const std::byte> bytes);
  size_t get_queued_bytes() const { return state_ == State::kClosed ? 0 : send_queue_.get_size(); }
  void set_receiving_paused(bool is_paused);
  void set_receive_destination(const Buffer& destination);
  std::optional<std::vector<std::byte>> peek_input() const;
  bool is_closed_by_peer() const;
  ClientAddress get_client_address() const;
  PrefetchList& get_prefetch_list() { return prefetch_list_; }
  // As in TransferableConnection.
  void set_sending_paused(bool is_paused);
  bool is_releasable() const;
  const SendQueue& get_send_queue() const { return send_queue_; }
  FileDescriptor release_descriptor(std::string& input);
  // No handler is called afterwards.
  void close_silently();

 private:
  enum class State : uint8_t { kConnecting, kConnected, kClosed };

  void handle_resolution(const std::string& name, Result<std::vector<SocketAddress>> addresses);
  void handle_connect(FileDescriptor descriptor, int error_number);
  // Returns how many bytes the kernel has accepted. An error counts as none.
  size_t try_send(const void* data, size_t size) const;
  void schedule_send();
  const msghdr* prepare_send_header();
  bool should_copy_on_worker(size_t size) const;
  bool should_send_on_worker() const;
  void flush_send_queue();
  bool try_offload_send();
  void submit_send();
  void handle_send(int result);
  void submit_receive();
  void handle_receive(const io_uring_cqe& completion);
  void cancel_receive();
  void deliver_backlog();
  void close_with_error(const Error& error);
  Error make_socket_error(int error_number) const;

  PrefetchList prefetch_list_;
  UringEventLoop& loop_;
  std::string description_;
  State state_ = State::kConnecting;
  FileDescriptor descriptor_;
  bool is_local_client_ = false;  // Accepted on a Unix socket.
  std::weak_ptr<Connector> connector_;
  Connection::Handlers handlers_;

  SendQueue send_queue_;
  bool is_sending_ = false;  // Scheduled or in flight.
  bool is_sending_paused_ = false;
  bool has_cancelled_send_ = false;
  std::optional<uint64_t> send_operation_;
  std::vector<iovec> send_vectors_;
  msghdr send_header_{};

  std::optional<uint64_t> receive_operation_;
  bool is_receiving_on_worker_ = false;  // False once this socket has cancelled the receive.
  bool is_waiting_for_buffer_ = false;
  bool is_paused_ = false;
  Buffer receive_destination_;    // Valid until the next on_data.
  Buffer submitted_destination_;  // Of `receive_operation_`, unless the ring selects its buffer.
  // Set by a large destination. A multishot receive would also take the payloads after it.
  bool is_receiving_payloads_ = false;
  // What the kernel had received before a pause took effect.
  std::deque<Buffer> backlog_;
  std::optional<Error> receive_error_;  // Reported after the backlog.
};

}  // namespace steadydisk
