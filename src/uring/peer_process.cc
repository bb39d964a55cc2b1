#include "uring/peer_process.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>

namespace steadydisk {
namespace {

// The system headers may be older than the kernel.
constexpr int kPeerPidfdOption = 77;
constexpr int64_t kPidFileSystemMagic = 0x50494446;

pid_t get_peer_process_id(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.pid : 0;
}

int open_peer_pidfd(const FileDescriptor& socket) {
  int pidfd = -1;
  socklen_t size = sizeof(pidfd);
  return getsockopt(socket.get(), SOL_SOCKET, kPeerPidfdOption, &pidfd, &size) == 0 ? pidfd : -1;
}

}  // namespace

ClientAddress identify_peer_process(const FileDescriptor& socket) {
  ClientAddress client;
  client.process_id = get_peer_process_id(socket);
  const FileDescriptor process(open_peer_pidfd(socket));
  struct statfs file_system {};
  struct stat status {};
  // Before Linux 6.9, all pidfds share one inode of another file system.
  if (process.is_valid() && fstatfs(process.get(), &file_system) == 0 &&
      file_system.f_type == kPidFileSystemMagic && fstat(process.get(), &status) == 0) {
    client.process_inode = status.st_ino;
  }
  return client;
}

Result<FileDescriptor> open_peer_process(const FileDescriptor& socket) {
  // A process outside this PID namespace has no id.
  const pid_t process_id = get_peer_process_id(socket);
  const int pidfd = process_id != 0 ? static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))
                                    : open_peer_pidfd(socket);
  if (pidfd >= 0) {
    return FileDescriptor(pidfd);
  }
  if (errno == ESRCH || errno == EINVAL) {
    return make_error(ErrorCode::kNotFound, "process_id={} has exited", process_id);
  }
  return make_system_error(errno, "open", "the peer's pidfd");
}

}  // namespace steadydisk
