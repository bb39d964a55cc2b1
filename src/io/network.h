#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/client_address.h"
#include "base/prefetch.h"
#include "base/result.h"
#include "io/peer_identity.h"

namespace steadydisk {

// An ordered byte stream. Destroying it closes it, discards unsent bytes and cancels its
// callbacks; that is allowed from inside one of them.
class Connection {
 public:
  struct Handlers {
    // The bytes are valid only during the call.
    Callback<std::span<const std::byte>> on_data;
    // Called at most once: the connect failed, the peer closed, or the stream broke.
    Callback<const Error&> on_close;
    // Optional. Called when get_queued_bytes() has fallen to zero.
    Callback<> on_drain;
    // Optional, and only for the transport below TLS. Called when connect() has succeeded.
    Callback<> on_connect;
  };

  virtual ~Connection() = default;

  // Begins receiving. Call once, before returning to the event loop.
  virtual void start(Handlers handlers) = 0;

  // Both overloads queue without limit, also while connecting, and do nothing after a close.
  // Callers bound the queue with get_queued_bytes(). One loop iteration's sends go out together.
  virtual void send(std::span<const std::byte> bytes) = 0;
  virtual void send(Buffer buffer) = 0;
  // For a caller that has already batched an iteration's bytes. It may pass them to the operating
  // system inside the call, and then does not call on_drain.
  virtual void send_at_once(std::span<const std::byte> bytes) { send(bytes); }
  // Bytes that the operating system has not yet accepted.
  virtual size_t get_queued_bytes() const = 0;

  // While paused, on_data is not called and the peer is subject to flow control.
  virtual void set_receiving_paused(bool is_paused) = 0;
  // Tells, from inside on_data, that the next bytes belong in `destination`. The next on_data may
  // then pass a prefix of that memory, filled without holding up the loop's other connections.
  virtual void set_receive_destination(const Buffer& /*destination*/) {}

  // A copy of the bytes that have arrived, and that on_data has yet to get. Nothing if they are
  // unknown, as while a receive is in flight.
  virtual std::optional<std::vector<std::byte>> peek_input() const { return std::nullopt; }

  // Whether the peer has closed both directions, even if bytes before its close are still unread.
  // On a Unix socket this is true as soon as the peer's close() or shutdown() has returned.
  virtual bool is_closed_by_peer() const = 0;

  // The authenticated peer of an accepted connection, for as long as the connection exists. Null
  // without TLS: such a connection is local to the machine, and has every permission.
  virtual const PeerIdentity* get_peer_identity() const { return nullptr; }
  virtual ClientAddress get_client_address() const { return {}; }

  // The state that a message uses in all layers, to which each layer adds its own. The connection
  // prefetches it when bytes arrive. Null if it does not, or has been closed.
  virtual PrefetchList* get_prefetch_list() { return nullptr; }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound address, with the chosen port if port 0 was requested.
  virtual std::string get_address() const = 0;
};

// An address is "HOST:PORT" or "unix:PATH". TlsNetwork adds TLS to any implementation.
class Network {
 public:
  virtual ~Network() = default;

  // Never fails directly: an error, including a malformed address, arrives through on_close.
  // With TLS, the server must be a node.
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;
  // With TLS, the server must be a manager.
  virtual std::unique_ptr<Connection> connect_to_manager(const std::string& address) {
    return connect(address);
  }
  // Resolves the host name in the background, so that a later connect() needs no name server.
  // Until a lookup succeeds, the numeric `fallback_addresses` stand in for a failed or slow one.
  virtual void prefetch_address(const std::string& /*address*/,
                                const std::vector<std::string>& /*fallback_addresses*/) {}
  // The sorted result of the last successful lookup, without starting one. Empty if there is none.
  virtual std::vector<std::string> list_resolved_addresses(const std::string& /*address*/) const {
    return {};
  }
  virtual Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) = 0;

  // When this process's certificate expires, in Unix seconds. Zero without TLS.
  virtual int64_t get_certificate_expiry() const { return 0; }
};

}  // namespace steadydisk
