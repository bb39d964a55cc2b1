#include "cluster/socket_probe.h"

#include <libnbd.h>
#include <sys/socket.h>

#include <memory>

#include "posix/descriptor.h"
#include "uring/socket_address.h"

namespace steadydisk {
namespace {

// `operation` is bind or connect.
bool try_operation(const std::string& address, int (*operation)(int, const sockaddr*, socklen_t)) {
  const auto resolved = resolve_address(address, NameLookup::kForbidden);
  if (!resolved) {
    return false;
  }
  const SocketAddress& target = resolved->front();
  const FileDescriptor probe(socket(target.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  // A paused process's backlog can be full.
  const timeval timeout{.tv_sec = 1};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  return operation(probe.get(), target.get_pointer(), target.size) == 0;
}

}  // namespace

bool can_bind(const std::string& address) { return try_operation(address, bind); }

bool can_connect(const std::string& address) { return try_operation(address, connect); }

Result<std::set<std::string>> list_nbd_exports(const std::filesystem::path& socket_path) {
  std::set<std::string> names;
  const nbd_list_callback add_name = {
      .callback =
          [](void* user_data, const char* name, const char* /*description*/) {
            static_cast<std::set<std::string>*>(user_data)->insert(name);
            return 0;
          },
      .user_data = &names};
  const std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle(nbd_create(), nbd_close);
  if (!handle || nbd_set_opt_mode(handle.get(), true) != 0 ||
      nbd_connect_unix(handle.get(), socket_path.c_str()) != 0 ||
      nbd_opt_list(handle.get(), add_name) < 0) {
    return make_error(ErrorCode::kUnavailable, "cannot list the exports of {}: {}",
                      socket_path.string(), nbd_get_error());
  }
  nbd_opt_abort(handle.get());
  return names;
}

}  // namespace steadydisk
