#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/throttled_warning.h"
#include "reload/participants.h"
#include "uring/descriptor_events.h"
#include "uring/worker_pool.h"

namespace steadydisk::vhost_user {

// A listening socket for each export name, at make_vhost_user_path(). A worker thread creates and
// removes the files. They get mode 0660 if the directory has the set-group-ID bit, and else 0600.
class SocketDirectory {
 public:
  using AcceptHandler = Callback<const std::string& /*export_name*/, FileDescriptor>;

  // Creates the directory, and removes the sockets of an earlier process. Blocks. Fails if another
  // process has the lock, which the caller must hold for as long as it uses the directory.
  static Result<FileDescriptor> acquire_directory(const std::filesystem::path& path);

  SocketDirectory(UringEventLoop& loop, std::filesystem::path path, AcceptHandler on_accept);
  // Blocks to remove the sockets.
  ~SocketDirectory();

  // `reference` is released once the change has been attempted. A failed one is repeated.
  void set_listening(const std::string& export_name, bool is_listening,
                     std::shared_ptr<void> reference = nullptr);

  // As in reload::FrontEnd. Only an idle directory can be exported.
  void set_suspended(bool is_suspended);
  bool is_idle() const { return !is_worker_busy_; }
  void export_sockets(reload::Offer& offer, reload::DescriptorList& descriptors) const;
  // Call before set_listening().
  void import_sockets(const reload::Offer& offer, reload::DescriptorList& descriptors);

 private:
  struct Change {
    bool is_listening = false;
    Result<FileDescriptor> socket = FileDescriptor();
  };
  using Changes = std::map<std::string, Change>;
  class Acceptor;

  void start_changes();
  void finish_changes(Changes& changes);

  UringEventLoop& loop_;
  std::filesystem::path path_;
  AcceptHandler on_accept_;
  std::map<std::string, std::unique_ptr<Acceptor>> acceptors_;  // Null until the socket exists.
  std::map<std::string, FileDescriptor> imported_sockets_;      // Until set_listening() uses them.
  Changes pending_changes_;
  std::vector<std::shared_ptr<void>> pending_references_;
  std::vector<std::shared_ptr<void>> running_references_;
  bool is_worker_busy_ = false;
  bool is_suspended_ = false;
  ThrottledWarning warning_;
  Timer retry_timer_{loop_};
  Lifetime lifetime_;
  std::unique_ptr<WorkerPool> worker_ = std::make_unique<WorkerPool>("vhost-sockets", 1);
};

}  // namespace steadydisk::vhost_user
