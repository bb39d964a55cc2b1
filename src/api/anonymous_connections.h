#pragma once

#include <sys/types.h>

#include <deque>
#include <mutex>
#include <string>

namespace steadydisk::api {

// The connections on which no call has shown a valid credential yet. gRPC owns their descriptors,
// and may have closed and reused any of them. Thread-safe.
class AnonymousConnections {
 public:
  // Call before gRPC gets `descriptor`.
  void add_connection(int descriptor);
  // `peer` is a grpc::ServerContext::peer().
  void remove_connection(const std::string& peer);
  // Returns false if none is open.
  bool shut_down_oldest();

 private:
  struct Connection {
    int descriptor = -1;
    ino_t inode = 0;
    std::string peer;
  };

  std::mutex mutex_;
  std::deque<Connection> connections_;  // Oldest first, and at most one for each descriptor.
};

}  // namespace steadydisk::api
