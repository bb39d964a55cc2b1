#include "frontend/vhost_user/socket_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/vhost_user_path.h"
#include "posix/files.h"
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

 private:
  void accept_connection() {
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
  remove_sockets(path_);
}

void SocketDirectory::set_listening(const std::string& export_name, bool is_listening,
                                    std::shared_ptr<void> reference) {
  if (make_vhost_user_path(path_.native(), export_name).empty()) {
    return;
  }
  if (is_listening ? acceptors_.try_emplace(export_name).second
                   : acceptors_.erase(export_name) > 0) {
    pending_changes_[export_name].is_listening = is_listening;
    pending_references_.push_back(std::move(reference));
    start_changes();
  }
}

void SocketDirectory::start_changes() {
  if (pending_changes_.empty() || std::exchange(is_worker_busy_, true)) {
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
