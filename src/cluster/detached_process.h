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

// The files of a child's standard streams. Both outputs are appended.
struct ChildFiles {
  std::filesystem::path input_path;
  std::filesystem::path output_path;
  std::filesystem::path error_path;
};

// Runs `command` in a new session, with default signal handling and no inherited descriptor.
// `command[0]` is looked up in PATH. Each NAME=VALUE of `variables` precedes the environment.
Result<pid_t> spawn_child(const std::vector<std::string>& command, const ChildFiles& files,
                          const std::vector<std::string>& variables = {});

// A handle on a background process that is recorded in a pid file. The file also holds the boot id
// and the start time, and signals go through a pidfd, so a reused pid is never mistaken for it.
class DetachedProcess {
 public:
  // Starts it with spawn_child(), and appends its output to `log_path`.
  static Result<> spawn_process(const std::vector<std::string>& command,
                                const std::filesystem::path& log_path,
                                const std::filesystem::path& pid_path);
  // Returns the process, or after its exit its successor, or nothing. Waits for one that is
  // exiting.
  static std::optional<DetachedProcess> find_process(const std::filesystem::path& pid_path);
  // The pid file of a process that is about to replace that of `pid_path`.
  static std::filesystem::path get_successor_path(std::filesystem::path pid_path) {
    return pid_path += ".successor";
  }

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns whether every thread has exited within `timeout`. Reaps a child of this process.
  bool wait_for_exit(Duration timeout) const;

 private:
  static std::optional<DetachedProcess> open_pid_file(const std::filesystem::path& pid_path);
  DetachedProcess(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t pid_;
  FileDescriptor pidfd_;
};

}  // namespace steadydisk
