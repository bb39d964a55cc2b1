#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/network.h"
#include "posix/descriptor.h"

// Moves the sockets of a UringNetwork between processes. Its connections and listeners have these
// types.
namespace steadydisk {

class TransferableConnection : public Connection {
 public:
  // Repeat the call with true until is_releasable().
  virtual void set_sending_paused(bool is_paused) = 0;
  // True if no receive is pending, which requires a pause, and no send, which may.
  virtual bool is_releasable() const = 0;
  // Returns a part of the unsent bytes. Call it only while is_releasable().
  virtual std::string copy_output(size_t offset, size_t max_size) const = 0;
  // Closes the connection without its peer noticing. Appends the bytes that it has received, and
  // that on_data has yet to get, to `input`. Discards the unsent bytes.
  virtual FileDescriptor release_socket(std::string& input) = 0;
};

class TransferableListener : public Listener {
 public:
  virtual const FileDescriptor& get_socket() const = 0;
  // A suspended listener accepts nothing, and leaves its socket and file alone when destroyed.
  virtual void set_suspended(bool is_suspended) = 0;
  // An inherited socket and its file outlive the listener.
  virtual bool is_inherited() const = 0;
  virtual void set_inherited(bool is_inherited) = 0;
};

// `loop` is a UringEventLoop, and `socket` an accepted Unix socket.
std::unique_ptr<Connection> adopt_unix_connection(EventLoop& loop, FileDescriptor socket);

}  // namespace steadydisk
