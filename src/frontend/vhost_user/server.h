#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "frontend/vhost_user/session.h"
#include "frontend/vhost_user/socket_directory.h"

namespace steadydisk::vhost_user {

// Serves each attachment of a directory on the socket of its token, and on its volume's plain path.
class Server {
 public:
  // Each can map up to GuestMemory::kMaxMappedBytes.
  static constexpr size_t kMaxConnectionsPerSocket = 8;

  Server(UringEventLoop& loop, VolumeDirectory& directory, std::filesystem::path socket_directory,
         const QueueScheduler::Limits& limits = {});

 private:
  void apply_change(const VolumeDirectory::AttachmentChange& change);
  void accept_connection(const std::string& export_name, FileDescriptor socket);

  WorkerPool unmap_workers_{"vhost-unmap", 1};
  QueueScheduler scheduler_;
  OwnerTable owners_;
  ExitWatcher exit_watcher_;
  Session::Context context_;
  std::multimap<std::string, std::optional<Session>> sessions_;  // By export name.
  std::map<std::string, size_t> attachment_counts_;  // By volume name, which can be reused.
  SocketDirectory sockets_;
  std::shared_ptr<void> subscription_;
};

}  // namespace steadydisk::vhost_user
