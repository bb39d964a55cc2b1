#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/version.h"
#include "posix/descriptor.h"
#include "uring/uring_event_loop.h"
#include "volume/volume.h"

namespace steadydisk {

// Serves a gateway's attachments over vhost-user, once the cluster version has export tokens.
class VhostUserService {
 public:
  // An empty `directory` selects one beside `nbd_socket`. If it is unusable, the service logs why
  // and does nothing, so that the NBD clients keep their gateway.
  VhostUserService(std::filesystem::path directory, const std::filesystem::path& nbd_socket);

  // Empty if it is unusable.
  const std::string& get_directory() const { return directory_; }
  // The result holds the sockets and their connections.
  [[nodiscard]] std::shared_ptr<void> start_server(UringEventLoop& loop, VersionState& versions,
                                                   VolumeDirectory& volumes) const;

 private:
  std::string directory_;
  FileDescriptor lock_;
};

}  // namespace steadydisk
