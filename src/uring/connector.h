#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "posix/descriptor.h"
#include "uring/socket_address.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// Connects to the first of a name's addresses that answers, as in RFC 8305. The next attempt starts
// when one fails or is slow, and the earlier ones continue. Its operations in flight keep it alive.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  struct Handlers {
    // Sets the options of a new socket.
    Callback<int, const SocketAddress&> on_socket;
    // Receives the connected socket and zero, or the errno of the last failed attempt.
    Callback<FileDescriptor, int> on_done;
  };

  // `addresses` is the result of find_cached_addresses(name).
  Connector(UringEventLoop& loop, std::string name, std::vector<SocketAddress> addresses,
            Handlers handlers);

  // Call once. on_done may run inside this call.
  void start_next_attempt();
  // No handler is called afterwards.
  void cancel_attempts();

 private:
  void finish_attempt(size_t index, FileDescriptor descriptor, int error_number);
  void record_result(size_t index, bool is_connected) const;

  UringEventLoop& loop_;
  std::string name_;
  std::vector<SocketAddress> addresses_;
  Handlers handlers_;
  size_t next_index_ = 0;
  std::map<size_t, uint64_t> operations_;  // In flight, by the index of their address.
  Timer timer_{loop_};
};

}  // namespace steadydisk
