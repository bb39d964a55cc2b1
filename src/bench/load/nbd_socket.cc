#include "bench/load/nbd_socket.h"

#include <libnbd.h>

namespace steadydisk::bench {

Result<NbdSocket> NbdSocket::connect_uri(const std::string& uri) {
  constexpr int kTimeoutMilliseconds = 30'000;
  const auto make_connect_error = [&](const char* cause) {
    return make_error(ErrorCode::kUnavailable, "cannot connect to uri={}: {}", uri, cause);
  };
  NbdSocket socket;
  socket.handle_.reset(nbd_create(), nbd_close);
  nbd_handle* handle = socket.handle_.get();
  if (handle == nullptr || nbd_set_request_structured_replies(handle, false) < 0 ||
      nbd_set_uri_allow_tls(handle, LIBNBD_TLS_DISABLE) < 0 ||
      nbd_aio_connect_uri(handle, uri.c_str()) < 0) {
    return make_connect_error(nbd_get_error());
  }
  while (nbd_aio_is_connecting(handle) == 1) {
    const int event_count = nbd_poll(handle, kTimeoutMilliseconds);
    if (event_count <= 0) {
      return make_connect_error(event_count == 0 ? "handshake timed out" : nbd_get_error());
    }
  }
  if (nbd_aio_is_ready(handle) != 1) {
    return make_connect_error("the server closed the connection during the handshake");
  }
  socket.uri_ = uri;
  socket.descriptor_ = nbd_aio_get_fd(handle);
  socket.size_bytes_ = nbd_get_size(handle);
  return socket;
}

}  // namespace steadydisk::bench
