#include "api/anonymous_connections.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <utility>

#include "posix/descriptor.h"

namespace steadydisk::api {
namespace {

// Zero after a failure.
ino_t read_inode(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

// Returns HOST:PORT without brackets. Like gRPC, it gives a mapped IPv4 address as IPv4.
std::string read_peer_address(int descriptor) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(descriptor, address, &size) != 0 ||
      getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "";
  }
  return std::string(absl::StripPrefix(host.data(), "::ffff:")) + ":" + port.data();
}

}  // namespace

void AnonymousConnections::add_connection(int descriptor) {
  Connection added{descriptor, read_inode(descriptor), read_peer_address(descriptor)};
  const std::lock_guard lock(mutex_);
  std::erase_if(connections_,
                [&](const Connection& connection) { return connection.descriptor == descriptor; });
  connections_.push_back(std::move(added));
}

void AnonymousConnections::remove_connection(const std::string& peer) {
  const std::string address =
      absl::StrReplaceAll(peer, {{"ipv4:", ""}, {"ipv6:", ""}, {"%5B", ""}, {"%5D", ""}});
  const std::lock_guard lock(mutex_);
  std::erase_if(connections_,
                [&](const Connection& connection) { return connection.peer == address; });
}

bool AnonymousConnections::shut_down_oldest() {
  const std::lock_guard lock(mutex_);
  while (!connections_.empty()) {
    // The duplicate keeps its socket between the comparison and the shutdown.
    const FileDescriptor socket(fcntl(connections_.front().descriptor, F_DUPFD_CLOEXEC, 0));
    const ino_t inode = connections_.front().inode;
    connections_.pop_front();
    if (inode != 0 && read_inode(socket.get()) == inode) {
      shutdown(socket.get(), SHUT_RDWR);
      return true;
    }
  }
  return false;
}

}  // namespace steadydisk::api
