#include "uring/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <array>
#include <cstring>

#include "base/host_and_port.h"

namespace steadydisk {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

Result<std::vector<SocketAddress>> parse_unix_path(const std::string& path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(unix_address.sun_path) ||
      path.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "socket path '{}' must have 1 to {} characters",
                      path, sizeof(unix_address.sun_path) - 1);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.size = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return std::vector{address};
}

}  // namespace

std::string SocketAddress::get_unix_path() const {
  return reinterpret_cast<const sockaddr_un*>(&storage)->sun_path;
}

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET) {
    const in_addr host = reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr;
    return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return is_unix() ||
         IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
}

std::string SocketAddress::format_address() const {
  if (is_unix()) {
    return fmt::format("{}{}", kUnixPrefix, get_unix_path());
  }
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get_pointer(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup) {
  if (address.starts_with(kUnixPrefix)) {
    return parse_unix_path(address.substr(kUnixPrefix.size()));
  }
  const std::optional<HostAndPort> parsed = parse_host_and_port(address);
  if (!parsed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address '{}' is not HOST:PORT, with a port up to 65535, or unix:PATH",
                      address);
  }
  const std::string& host = parsed->host;
  const std::string port = std::to_string(parsed->port);

  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kForbidden ? AI_NUMERICHOST : 0),
      .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &entries); error != 0) {
    return make_error(ErrorCode::kNotFound, "cannot resolve host '{}' through DNS: {}", host,
                      gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back(SocketAddress{.size = entry->ai_addrlen});
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

}  // namespace steadydisk
