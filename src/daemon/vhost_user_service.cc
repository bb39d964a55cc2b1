#include "daemon/vhost_user_service.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "catalog/record_text.h"
#include "frontend/vhost_user/server.h"
#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"

namespace steadydisk {
namespace {

std::filesystem::path resolve_directory(std::filesystem::path directory,
                                        const std::filesystem::path& nbd_socket) {
  if (directory.empty()) {
    // Two gateways must never share the directory, since each knows only its own former clients.
    directory = nbd_socket.filename() == "nbd.sock"
                    ? nbd_socket.parent_path() / "vhost"
                    : std::filesystem::path(nbd_socket.string() + ".vhost");
  }
  return std::filesystem::absolute(directory);
}

}  // namespace

void VhostUserService::acquire_directory(const std::filesystem::path& setting,
                                         const std::filesystem::path& nbd_socket) {
  const std::filesystem::path directory = resolve_directory(setting, nbd_socket);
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

Result<> VhostUserService::inherit_directory(const std::filesystem::path& setting,
                                             const std::filesystem::path& nbd_socket,
                                             const reload::Offer& offer,
                                             reload::DescriptorList& descriptors) {
  directory_ = offer.vhost_user_directory();
  lock_ = descriptors.take_descriptor(offer.vhost_user_lock_descriptor());
  // A predecessor that could not use its directory offers none.
  if (const std::filesystem::path directory = resolve_directory(setting, nbd_socket);
      directory != directory_ && !(setting.empty() && directory_.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "changing vhost_user_directory from \"{}\" to \"{}\" requires a restart",
                      directory_, directory.string());
  }
  return {};
}

void VhostUserService::fill_offer(reload::Offer& offer, reload::DescriptorList& descriptors) const {
  if (lock_.is_valid()) {
    offer.set_vhost_user_directory(directory_);
    offer.set_vhost_user_lock_descriptor(descriptors.add_duplicate(lock_));
  }
}

void VhostUserService::add_front_end(reload::Participants& participants) const {
  if (front_end_ != nullptr) {
    participants.front_ends.push_back(front_end_);
  }
}

std::shared_ptr<void> VhostUserService::start_server(UringEventLoop& loop, VersionState& versions,
                                                     VolumeDirectory& volumes) {
  struct State {
    std::optional<vhost_user::Server> server;
    std::shared_ptr<void> version_subscription;
  };
  auto state = std::make_shared<State>();
  const auto start_if_supported = [this, &loop, &versions, &volumes, server = &state->server] {
    if (!*server && !directory_.empty() && versions.get_cluster_version() >= kMinServingVersion) {
      front_end_ = &server->emplace(loop, volumes, directory_);
    }
  };
  state->version_subscription = versions.subscribe_to_rise(start_if_supported);
  start_if_supported();
  return state;
}

}  // namespace steadydisk
