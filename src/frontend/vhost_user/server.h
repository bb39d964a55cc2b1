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
class Server final : public reload::FrontEnd {
 public:
  // Each can map up to GuestMemory::kMaxMappedBytes.
  static constexpr size_t kMaxConnectionsPerSocket = 8;

  Server(UringEventLoop& loop, VolumeDirectory& directory, std::filesystem::path socket_directory,
         const QueueScheduler::Limits& limits = {});

  void set_suspended(bool is_suspended) override;
  bool are_listeners_idle() const override { return sockets_.is_idle() && !owners_.is_saving(); }
  Result<> export_listeners(reload::Offer& offer, reload::DescriptorList& descriptors) override;
  reload::VolumeIds drain_connections(const reload::DrainSelection& selection) override;
  void export_connections(const reload::VolumeIds& volume_ids, reload::Transfer& transfer,
                          reload::DescriptorList& descriptors) override;
  void import_listeners(const reload::Offer& offer, reload::DescriptorList& descriptors) override {
    sockets_.import_sockets(offer, descriptors);
  }
  bool import_connections(const reload::Transfer& transfer,
                          reload::DescriptorList& descriptors) override;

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
