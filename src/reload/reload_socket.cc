#include "reload/reload_socket.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <utility>

#include "posix/files.h"
#include "uring/socket_address.h"

namespace steadydisk::reload {
namespace {

constexpr const char* kSocketName = "reload.sock";
constexpr Duration kMaxFailureLogDelay = 1s;
constexpr Duration kSavePollInterval = 1ms;

// `use_address` returns false with errno set.
Result<FileDescriptor> open_socket(const std::filesystem::path& data_directory,
                                   std::string_view action,
                                   absl::FunctionRef<bool(int, const SocketAddress&)> use_address) {
  // The directory's own path can be too long for an address.
  const FileDescriptor directory(open(data_directory.c_str(), O_PATH | O_CLOEXEC));
  return resolve_address(fmt::format("unix:/proc/self/fd/{}/{}", directory.get(), kSocketName),
                         NameLookup::kForbidden)
      .and_then([&](const auto& addresses) -> Result<FileDescriptor> {
        FileDescriptor result(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
        if (!directory.is_valid() || !result.is_valid() ||
            !use_address(result.get(), addresses.front())) {
          return make_system_error(errno, action, (data_directory / kSocketName).string());
        }
        return result;
      });
}

// The channel carries guests' memory, and each process must be able to kill the other.
Result<> check_peer(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.uid != geteuid() || peer.pid == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "both processes of a reload must have one user and PID namespace, but this "
                      "one has uid={}, and the other uid={} pid={}",
                      geteuid(), peer.uid, peer.pid);
  }
  return {};
}

}  // namespace

Result<FileDescriptor> listen_for_successors(const std::filesystem::path& data_directory) {
  unlink((data_directory / kSocketName).c_str());
  return open_socket(data_directory, "listen on", [](int socket, const SocketAddress& address) {
    return fchmod(socket, kPrivateFileMode) == 0 &&
           bind(socket, address.get_pointer(), address.size) == 0 && listen(socket, SOMAXCONN) == 0;
  });
}

Result<FileDescriptor> connect_to_predecessor(const std::filesystem::path& data_directory) {
  const auto connect_socket = [](int socket, const SocketAddress& address) {
    return connect(socket, address.get_pointer(), address.size) == 0;
  };
  return open_socket(data_directory, "reach a running gateway through", connect_socket)
      .and_then([](FileDescriptor socket) {
        return check_peer(socket).map([&] { return std::move(socket); });
      });
}

SuccessorAcceptor::SuccessorAcceptor(UringEventLoop& loop, std::filesystem::path data_directory,
                                     FileDescriptor listener, Handlers handlers)
    : loop_(loop),
      data_directory_(std::move(data_directory)),
      listener_(std::make_shared<FileDescriptor>(std::move(listener))),
      handlers_(std::move(handlers)) {}

SuccessorAcceptor::~SuccessorAcceptor() {
  log_pending_failure();
  if (!predecessor_) {
    unlink((data_directory_ / kSocketName).c_str());
  }
}

void SuccessorAcceptor::accept_successors() {
  while (true) {
    FileDescriptor socket(accept4(listener_->get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_valid()) {
      return;
    }
    if (predecessor_ || !check_peer(socket)) {
      continue;
    }
    Predecessor::Handlers handlers{.is_saving = handlers_.is_saving,
                                   .on_transferred = handlers_.on_transferred};
    handlers.fill_offer = [this](Offer& offer, DescriptorList& descriptors) {
      offer.set_reload_listener_descriptor(descriptors.add_duplicate(*listener_));
      handlers_.fill_offer(offer, descriptors);
      has_filled_offer_ = true;
    };
    handlers.on_finished = [this] { loop_.stop(); };
    handlers.on_failed = [this](const Error& error) {
      if (std::exchange(has_filled_offer_, false)) {
        handlers_.on_offer_failed();
      }
      log_pending_failure();
      pending_failure_ = error;
      log_failure_after_save(loop_.get_time() + kMaxFailureLogDelay);
      cleanup_timer_.start(0s, [this] { predecessor_.reset(); });
    };
    predecessor_.emplace(loop_, std::move(socket), handlers_.get_participants(),
                         std::move(handlers));
  }
}

// An operator may restart the gateway on this message, so it follows the write of on_offer_failed.
void SuccessorAcceptor::log_failure_after_save(Instant deadline) {
  if (handlers_.is_saving && handlers_.is_saving() && loop_.get_time() < deadline) {
    failure_log_timer_.start(kSavePollInterval,
                             [this, deadline] { log_failure_after_save(deadline); });
  } else {
    log_pending_failure();
  }
}

void SuccessorAcceptor::log_pending_failure() {
  if (const std::optional<Error> error = std::exchange(pending_failure_, std::nullopt)) {
    spdlog::error("reload: failed, so this gateway continues: {}", error->message);
  }
}

}  // namespace steadydisk::reload
