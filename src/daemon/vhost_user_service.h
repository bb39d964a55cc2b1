#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/version.h"
#include "posix/descriptor.h"
#include "reload/participants.h"
#include "uring/uring_event_loop.h"
#include "volume/volume.h"

namespace steadydisk {

// Serves a gateway's attachments over vhost-user, once the cluster version has export tokens.
class VhostUserService {
 public:
  // An empty `setting` selects one beside `nbd_socket`. If it is unusable, the service logs why
  // and does nothing, so that the NBD clients keep their gateway.
  void acquire_directory(const std::filesystem::path& setting,
                         const std::filesystem::path& nbd_socket);
  // Replaces acquire_directory() in a reload. Fails if a restart would use another directory.
  Result<> inherit_directory(const std::filesystem::path& setting,
                             const std::filesystem::path& nbd_socket, const reload::Offer& offer,
                             reload::DescriptorList& descriptors);
  void fill_offer(reload::Offer& offer, reload::DescriptorList& descriptors) const;
  void add_front_end(reload::Participants& participants) const;

  // Empty if it is unusable.
  const std::string& get_directory() const { return directory_; }
  // The result holds the sockets and their connections.
  [[nodiscard]] std::shared_ptr<void> start_server(UringEventLoop& loop, VersionState& versions,
                                                   VolumeDirectory& volumes);

 private:
  std::string directory_;
  FileDescriptor lock_;
  reload::FrontEnd* front_end_ = nullptr;  // Once the server runs.
};

}  // namespace steadydisk
