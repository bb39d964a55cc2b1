#include "bench/harness/cleanup_process.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "cluster/detached_process.h"
#include "cluster/program_paths.h"

namespace steadydisk::bench {

CleanupProcess::CleanupProcess(const std::filesystem::path& directory) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    pid_ = make_system_error(errno, "create", "a pipe");
    return;
  }
  const FileDescriptor read_end(descriptors[0]);
  pipe_ = FileDescriptor(descriptors[1]);
  pid_ = spawn_child({"/bin/sh", "-c", R"(read -r _; "$0" cluster down "$1"; rm -rf -- "$1")",
                      get_main_program_path(), directory},
                     {fmt::format("/proc/self/fd/{}", read_end.get()), "/dev/null", "/dev/null"});
}

CleanupProcess::~CleanupProcess() {
  if (pid_) {
    kill(*pid_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(*pid_, nullptr, 0));
  }
}

}  // namespace steadydisk::bench
