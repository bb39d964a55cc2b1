#include "uring/tcp_socket_state.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstdint>
#include <cstring>

namespace steadydisk {
namespace {

void copy_endpoint(const sockaddr_storage& address, void* host, __be16& port) {
  if (address.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    std::memcpy(host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    port = ipv4.sin_port;
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    port = ipv6.sin6_port;
  }
}

// Unique within one boot.
std::string get_namespace_cookie(const FileDescriptor& socket) {
  std::string cookie(sizeof(uint64_t), '\0');
  socklen_t size = cookie.size();
  getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, cookie.data(), &size);
  return cookie;
}

}  // namespace

// The id is the request of sock_diag(7) for that socket, followed by its network namespace.
std::string make_socket_id(const FileDescriptor& socket) {
  sockaddr_storage local{};
  sockaddr_storage peer{};
  socklen_t size = sizeof(local);
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size) != 0 ||
      getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
    return "";
  }
  inet_diag_req_v2 request{};
  request.sdiag_family = local.ss_family;
  request.sdiag_protocol = IPPROTO_TCP;
  request.idiag_states = ~0U;
  copy_endpoint(local, request.id.idiag_src, request.id.idiag_sport);
  copy_endpoint(peer, request.id.idiag_dst, request.id.idiag_dport);
  if (peer.ss_family == AF_INET6) {
    request.id.idiag_if = reinterpret_cast<const sockaddr_in6&>(peer).sin6_scope_id;
  }
  request.id.idiag_cookie[0] = request.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  return std::string(reinterpret_cast<const char*>(&request), sizeof(request)) +
         get_namespace_cookie(socket);
}

bool is_socket_open_at_peer(const std::string& socket_id) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr error;
    } body;
  } reply{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  socket_id.copy(reinterpret_cast<char*>(&request.body), sizeof(request.body));
  // The kernel replies within send().
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!socket_id.ends_with(get_namespace_cookie(netlink)) ||
      send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return true;
  }
  if (reply.header.nlmsg_type == NLMSG_ERROR) {
    return reply.body.error.error != -ENOENT;
  }
  const int state = reply.body.socket.idiag_state;
  return state == TCP_ESTABLISHED || state == TCP_FIN_WAIT1 || state == TCP_FIN_WAIT2;
}

}  // namespace steadydisk
