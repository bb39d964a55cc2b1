#pragma once

#include <sys/types.h>

#include <filesystem>

#include "posix/descriptor.h"

namespace steadydisk::bench {

// A detached process that stops the cluster in `directory` and deletes it, if this process exits
// before the destructor has run, as after SIGKILL.
class CleanupProcess {
 public:
  explicit CleanupProcess(const std::filesystem::path& directory);
  CleanupProcess(const CleanupProcess&) = delete;
  CleanupProcess& operator=(const CleanupProcess&) = delete;
  ~CleanupProcess();

  // Holds the error if it could not start.
  const Result<pid_t>& get_pid() const { return pid_; }

 private:
  FileDescriptor pipe_;  // The only write end of the process's standard input.
  Result<pid_t> pid_;
};

}  // namespace steadydisk::bench
