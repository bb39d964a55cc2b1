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
  const timeval timeout{.tv_sec = 1};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  setsockopt(probe.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  return operation(probe.get(), target.get_pointer(), target.size) == 0 ? std::move(probe)
                                                                        : FileDescriptor();
}

// Returns fewer than `size` bytes after an error, a timeout or the end of the stream.
std::vector<std::byte> receive_bytes(const FileDescriptor& probe, size_t size) {
  std::vector<std::byte> bytes(size);
  bytes.resize(std::max<ssize_t>(0, recv(probe.get(), bytes.data(), size, MSG_WAITALL)));
  return bytes;
}

// Returns the names in the NBD_REP_SERVER replies.
Result<std::set<std::string>> send_option(const std::filesystem::path& socket_path,
                                          nbd::Option option, std::string_view data) {
  const FileDescriptor probe = open_socket("unix:" + socket_path.string(), connect);
  const nbd::Packet request(uint32_t{nbd::kHandshakeFixedNewstyle}, nbd::kOptionMagic, option,
                            static_cast<uint32_t>(data.size()), data);
  send(probe.get(), request.get_bytes().data(), request.get_size(), MSG_NOSIGNAL);
  std::set<std::string> names;
  bool is_valid = receive_bytes(probe, kGreetingSize).size() == kGreetingSize;
  while (is_valid) {
    const std::vector<std::byte> header_bytes = receive_bytes(probe, kOptionReplyHeaderSize);
    nbd::PacketReader header(header_bytes);
    const bool is_reply = header.read_field<uint64_t>() == nbd::kOptionReplyMagic;
    header.read_bytes(sizeof(nbd::Option));
    const auto type = header.read_field<nbd::OptionReply>();
    if (!is_reply || header.is_truncated()) {
      break;
    }
    if (type == nbd::OptionReply::kAck) {
      return names;
    }
    const std::vector<std::byte> body_bytes = receive_bytes(probe, header.read_field<uint32_t>());
    if (type != nbd::OptionReply::kServer) {
      return make_error(
          type == nbd::OptionReply::kUnknownExport ? ErrorCode::kNotFound
                                                   : ErrorCode::kUnsupportedVersion,
          "{}",
          std::string_view(reinterpret_cast<const char*>(body_bytes.data()), body_bytes.size()));
    }
    nbd::PacketReader body(body_bytes);
    names.emplace(body.read_string());
    is_valid = !body.is_truncated();
  }
  return make_error(ErrorCode::kUnavailable, "{}",
                    probe.is_valid() ? "no complete reply to the NBD option" : "cannot connect");
}

}  // namespace

bool can_bind(const std::string& address) { return open_socket(address, bind).is_valid(); }

bool can_connect(const std::string& address) { return open_socket(address, connect).is_valid(); }

Result<std::set<std::string>> list_nbd_exports(const std::filesystem::path& socket_path) {
  return send_option(socket_path, nbd::Option::kList, "").map_error([&](const Error& error) {
    return Error{ErrorCode::kUnavailable, fmt::format("cannot list the exports of {}: {}",
                                                      socket_path.string(), error.message)};
  });
}

Result<> forget_nbd_clients(const std::filesystem::path& socket_path, const std::string& name) {
  if (const auto reply = send_option(socket_path, nbd::Option::kForgetClients, name); !reply) {
    return make_error(reply.error().code, "cannot forget the clients of '{}' through {}: {}", name,
                      socket_path.string(), reply.error().message);
  }
  return {};
}

}  // namespace steadydisk
