#include "cluster/socket_probe.h"

#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "frontend/nbd/protocol.h"
#include "posix/descriptor.h"
#include "uring/socket_address.h"

namespace steadydisk {
namespace {

constexpr size_t kGreetingSize = 18;
constexpr size_t kOptionReplyHeaderSize = 20;
constexpr time_t kHandshakeTimeoutSeconds = 10;

void set_timeout(const FileDescriptor& probe, time_t seconds) {
  const timeval timeout{.tv_sec = seconds};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  setsockopt(probe.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
}

// `operation` is bind or connect. The result is invalid if it fails.
FileDescriptor open_socket(const std::string& address,
                           int (*operation)(int, const sockaddr*, socklen_t)) {
  const auto resolved = resolve_address(address, NameLookup::kForbidden);
  if (!resolved) {
    return FileDescriptor();
  }
  const SocketAddress& target = resolved->front();
  FileDescriptor probe(socket(target.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  // A paused process's backlog can be full.
  set_timeout(probe, 1);
  return operation(probe.get(), target.get_pointer(), target.size) == 0 ? std::move(probe)
                                                                        : FileDescriptor();
}

// Returns fewer than `size` bytes after an error, a timeout or the end of the stream.
std::vector<std::byte> receive_bytes(const FileDescriptor& probe, size_t size) {
  std::vector<std::byte> bytes(size);
  bytes.resize(std::max<ssize_t>(0, recv(probe.get(), bytes.data(), size, MSG_WAITALL)));
  return bytes;
}

FileDescriptor connect_unix_socket(const std::filesystem::path& path) {
  return open_socket("unix:" + path.string(), connect);
}

// Returns the bodies of the replies before the acknowledgement.
Result<std::vector<std::vector<std::byte>>> send_option(const FileDescriptor& probe,
                                                        nbd::Option option,
                                                        const nbd::Packet& data) {
  const nbd::Packet request(uint32_t{nbd::kHandshakeFixedNewstyle}, nbd::kOptionMagic, option,
                            data.get_size(), data);
  send(probe.get(), request.get_bytes().data(), request.get_size(), MSG_NOSIGNAL);
  std::vector<std::vector<std::byte>> bodies;
  bool is_valid = receive_bytes(probe, kGreetingSize).size() == kGreetingSize;
  while (is_valid) {
    const std::vector<std::byte> header_bytes = receive_bytes(probe, kOptionReplyHeaderSize);
    nbd::PacketReader header(header_bytes);
    const bool is_reply = header.read_field<uint64_t>() == nbd::kOptionReplyMagic;
    header.read_bytes(sizeof(nbd::Option));
    const auto type = header.read_field<nbd::OptionReply>();
    const auto size = header.read_field<uint32_t>();
    if (!is_reply || header.is_truncated()) {
      break;
    }
    if (type == nbd::OptionReply::kAck) {
      return bodies;
    }
    const std::vector<std::byte>& body = bodies.emplace_back(receive_bytes(probe, size));
    if (type != nbd::OptionReply::kServer && type != nbd::OptionReply::kInfo) {
      return make_error(type == nbd::OptionReply::kUnknownExport ? ErrorCode::kNotFound
                                                                 : ErrorCode::kUnsupportedVersion,
                        "{}",
                        std::string_view(reinterpret_cast<const char*>(body.data()), body.size()));
    }
    is_valid = body.size() == size;
  }
  return make_error(ErrorCode::kUnavailable, "{}",
                    probe.is_valid() ? "no complete reply to the NBD option" : "cannot connect");
}

}  // namespace

bool can_bind(const std::string& address) { return open_socket(address, bind).is_valid(); }

bool can_connect(const std::string& address) { return open_socket(address, connect).is_valid(); }

Result<std::set<std::string>> list_nbd_exports(const std::filesystem::path& socket_path) {
  const auto bodies =
      send_option(connect_unix_socket(socket_path), nbd::Option::kList, nbd::Packet());
  if (!bodies) {
    return make_error(ErrorCode::kUnavailable, "cannot list the exports of {}: {}",
                      socket_path.string(), bodies.error().message);
  }
  std::set<std::string> names;
  for (const std::vector<std::byte>& body : *bodies) {
    names.emplace(nbd::PacketReader(body).read_string());
  }
  return names;
}

Result<NbdConnection> connect_nbd_export(const std::filesystem::path& socket_path,
                                         const std::string& name) {
  NbdConnection connection{connect_unix_socket(socket_path)};
  set_timeout(connection.socket, kHandshakeTimeoutSeconds);
  const auto bodies =
      send_option(connection.socket, nbd::Option::kGo,
                  nbd::Packet(static_cast<uint32_t>(name.size()), name, uint16_t{0}));
  if (!bodies) {
    return make_error(bodies.error().code, "cannot open '{}' through {}: {}", name,
                      socket_path.string(), bodies.error().message);
  }
  for (const std::vector<std::byte>& body : *bodies) {
    if (nbd::PacketReader reader(body);
        reader.read_field<nbd::InfoType>() == nbd::InfoType::kExport) {
      connection.size_bytes = reader.read_field<uint64_t>();
      connection.flags = reader.read_field<uint16_t>();
    }
  }
  set_timeout(connection.socket, 0);
  return connection;
}

}  // namespace steadydisk
