#include "daemon/vhost_user_service.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "catalog/record_text.h"
#include "control/export_marks.h"
#include "frontend/vhost_user/server.h"

namespace steadydisk {

VhostUserService::VhostUserService(std::filesystem::path directory,
                                   const std::filesystem::path& nbd_socket) {
  if (directory.empty()) {
    // Two gateways must never share the directory, since each knows only its own former clients.
    directory = nbd_socket.filename() == "nbd.sock"
                    ? nbd_socket.parent_path() / "vhost"
                    : std::filesystem::path(nbd_socket.string() + ".vhost");
  }
  directory = std::filesystem::absolute(directory);
  auto lock = convert_to_utf8(directory.native()) == directory.native()
                  ? vhost_user::SocketDirectory::acquire_directory(directory)
                  : make_error(ErrorCode::kInvalidArgument, "its path is not UTF-8");
  if (!lock) {
    spdlog::warn("serving no vhost-user sockets; set another vhost_user_directory: {}",
                 lock.error().message);
    return;
  }
  directory_ = directory;
  lock_ = std::move(*lock);
}

std::shared_ptr<void> VhostUserService::start_server(UringEventLoop& loop, VersionState& versions,
                                                     VolumeDirectory& volumes) const {
  struct State {
    std::optional<vhost_user::Server> server;
    std::shared_ptr<void> version_subscription;
  };
  auto state = std::make_shared<State>();
  const auto start_if_supported = [this, &loop, &versions, &volumes, server = &state->server] {
    if (!*server && !directory_.empty() && versions.get_cluster_version() >= kExportTokenVersion) {
      server->emplace(loop, volumes, directory_);
    }
  };
  state->version_subscription = versions.subscribe_to_rise(start_if_supported);
  start_if_supported();
  return state;
}

}  // namespace steadydisk
