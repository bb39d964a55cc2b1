#include "frontend/vhost_user/socket_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/vhost_user_path.h"
#include "posix/files.h"
#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"
#include "uring/socket_address.h"

namespace steadydisk::vhost_user {
namespace {

constexpr Duration kRetryInterval = 1s;

void remove_sockets(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".sock" && entry->is_socket(error)) {
      unlink(entry->path().c_str());
    }
  }
}

Result<FileDescriptor> create_socket(const std::filesystem::path& path) {
  const auto addresses = create_private_directory(path.parent_path()).and_then([&] {
    return resolve_address("unix:" + path.string(), NameLookup::kForbidden);
  });
  if (!addresses) {
    return tl::unexpected(addresses.error());
  }
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  struct stat directory {};
  // On Linux, bind() gives the file the descriptor's mode, less the umask.
  if (!descriptor.is_valid() || stat(path.parent_path().c_str(), &directory) != 0 ||
      fchmod(descriptor.get(), kPrivateFileMode) != 0 ||
      bind(descriptor.get(), addresses->front().get_pointer(), addresses->front().size) != 0 ||
      listen(descriptor.get(), SOMAXCONN) != 0 ||
      ((directory.st_mode & S_ISGID) != 0 && chmod(path.c_str(), 0660) != 0)) {
    return make_system_error(errno, "listen on", path.string());
  }
  return descriptor;
}

}  // namespace

class SocketDirectory::Acceptor {
 public:
  Acceptor(SocketDirectory& directory, std::string export_name, FileDescriptor socket)
      : directory_(directory),
        export_name_(std::move(export_name)),
        socket_(std::make_shared<FileDescriptor>(std::move(socket))) {}

  const FileDescriptor& get_socket() const { return *socket_; }
  void resume_accepting() {
    if (std::exchange(has_skipped_event_, false)) {
      timer_.start(0s, [this] { accept_connection(); });
    }
  }

 private:
  void accept_connection() {
    if (directory_.is_suspended_) {
      has_skipped_event_ = true;
      return;
    }
    FileDescriptor connection(accept4(socket_->get(), nullptr, nullptr, SOCK_CLOEXEC));
    const int error_number = connection.is_valid() ? 0 : errno;
    if (error_number == EAGAIN) {
      return;
    }
    timer_.start(error_number == 0 ? 0s : kRetryInterval, [this] { accept_connection(); });
    if (error_number == 0) {
      directory_.on_accept_(export_name_, std::move(connection));
      return;
    }
    directory_.warning_.log_warning(
        directory_.loop_.get_time(),
        make_system_error(error_number, "accept a vhost-user client of", export_name_)
            .value()
            .message);
  }

  SocketDirectory& directory_;
  std::string export_name_;
  SharedDescriptor socket_;
  bool has_skipped_event_ = false;
  DescriptorWatch watch_{directory_.loop_, socket_, [this] { accept_connection(); }};
  Timer timer_{directory_.loop_};
};

Result<FileDescriptor> SocketDirectory::acquire_directory(const std::filesystem::path& path) {
  if (make_vhost_user_path(path.native(), append_export_token("volume", 0)).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is too long for the path of a socket",
                      path.string());
  }
  return create_private_directory(path).and_then([&]() -> Result<FileDescriptor> {
    FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!lock.is_valid() ||
        !retry_until_released([&] { return flock(lock.get(), LOCK_EX | LOCK_NB) == 0; })) {
      return make_system_error(errno, "lock", path.string() + " against other gateways");
    }
    remove_sockets(path);
    return lock;
  });
}

SocketDirectory::SocketDirectory(UringEventLoop& loop, std::filesystem::path path,
                                 AcceptHandler on_accept)
    : loop_(loop), path_(std::move(path)), on_accept_(std::move(on_accept)) {}

SocketDirectory::~SocketDirectory() {
  worker_.reset();
  if (!is_suspended_) {
    remove_sockets(path_);
  }
}

void SocketDirectory::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  for (const auto& [export_name, acceptor] : acceptors_) {
    if (acceptor) {
      acceptor->resume_accepting();
    }
  }
  for (const auto& [export_name, socket] : std::exchange(imported_sockets_, {})) {
    pending_changes_[export_name].is_listening = false;
  }
  start_changes();
}

void SocketDirectory::export_sockets(reload::Offer& offer,
                                     reload::DescriptorList& descriptors) const {
  for (const auto& [export_name, acceptor] : acceptors_) {
    if (acceptor) {
      proto::reload::VhostUserListener& listener = *offer.add_vhost_user_listeners();
      listener.set_export_name(export_name);
      listener.set_socket_descriptor(descriptors.add_duplicate(acceptor->get_socket()));
    }
  }
}

void SocketDirectory::import_sockets(const reload::Offer& offer,
                                     reload::DescriptorList& descriptors) {
  for (const proto::reload::VhostUserListener& listener : offer.vhost_user_listeners()) {
    imported_sockets_.emplace(listener.export_name(),
                              descriptors.take_descriptor(listener.socket_descriptor()));
  }
}

void SocketDirectory::set_listening(const std::string& export_name, bool is_listening,
                                    std::shared_ptr<void> reference) {
  if (make_vhost_user_path(path_.native(), export_name).empty()) {
    return;
  }
  if (auto imported = imported_sockets_.extract(export_name)) {
    acceptors_[export_name] =
        std::make_unique<Acceptor>(*this, export_name, std::move(imported.mapped()));
  }
  if (is_listening ? acceptors_.try_emplace(export_name).second
                   : acceptors_.erase(export_name) > 0) {
    pending_changes_[export_name].is_listening = is_listening;
    pending_references_.push_back(std::move(reference));
    start_changes();
  }
}

void SocketDirectory::start_changes() {
  if (is_suspended_ || pending_changes_.empty() || std::exchange(is_worker_busy_, true)) {
    return;
  }
  running_references_ = std::exchange(pending_references_, {});
  auto on_done = lifetime_.bind([this](Changes& changes) { finish_changes(changes); });
  worker_->submit_job(
      [this, changes = std::exchange(pending_changes_, {}), on_done]() mutable {
        for (auto& [export_name, change] : changes) {
          const std::string path = make_vhost_user_path(path_.native(), export_name);
          unlink(path.c_str());
          if (change.is_listening) {
            change.socket = create_socket(path);
          }
        }
        loop_.post([changes = std::move(changes), on_done]() mutable { on_done(changes); });
      },
      /*is_urgent=*/false);
}

void SocketDirectory::finish_changes(Changes& changes) {
  for (auto& [export_name, change] : changes) {
    if (!change.is_listening || pending_changes_.contains(export_name)) {
      continue;
    }
    if (change.socket) {
      acceptors_.at(export_name) =
          std::make_unique<Acceptor>(*this, export_name, std::move(*change.socket));
      continue;
    }
    warning_.log_warning(loop_.get_time(), change.socket.error().message);
    retry_timer_.start(kRetryInterval, [this] {
      for (const auto& [name, acceptor] : acceptors_) {
        if (!acceptor) {
          pending_changes_[name].is_listening = true;
        }
      }
      start_changes();
    });
  }
  const auto references = std::exchange(running_references_, {});
  is_worker_busy_ = false;
  start_changes();
}

}  // namespace steadydisk::vhost_user
