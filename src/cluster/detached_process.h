#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "posix/descriptor.h"

namespace steadydisk {

// A handle on a background process that is recorded in a pid file. The file also holds the boot id
// and the start time, and signals go through a pidfd, so a reused pid is never mistaken for it.
class DetachedProcess {
 public:
  // Runs `command` in a new session, with default signal handling, no inherited descriptor, and its
  // output appended to `log_path`. `command[0]` is looked up in PATH.
  static Result<> spawn_process(const std::vector<std::string>& command,
                                const std::filesystem::path& log_path,
                                const std::filesystem::path& pid_path);
  // Returns nothing if the process has exited. Waits for one that is exiting.
  static std::optional<DetachedProcess> find_process(const std::filesystem::path& pid_path);

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns whether every thread has exited within `timeout`. Reaps a child of this process.
  bool wait_for_exit(Duration timeout) const;

 private:
  DetachedProcess(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t pid_;
  FileDescriptor pidfd_;
};

}  // namespace steadydisk
