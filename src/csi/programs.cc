#include "csi/programs.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>

#include "cluster/detached_process.h"
#include "posix/files.h"

namespace steadydisk::csi {

Result<ProgramResult> run_program(const std::vector<std::string>& command,
                                  const ProgramOptions& options) {
  const FileDescriptor input(memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  if (write(input.get(), options.input.data(), options.input.size()) != std::ssize(options.input)) {
    return make_system_error(errno, "write the input of", command[0]);
  }
  // The child opens these paths before it closes the descriptors that it has inherited.
  const std::string input_path = fmt::format("/proc/self/fd/{}", input.get());
  const std::string path = fmt::format("/proc/self/fd/{}", output.get());
  return spawn_child(command, {input_path, path, path}, options.variables).map([&](pid_t pid) {
    int status = 0;
    const bool has_exited =
        TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && WIFEXITED(status);
    return ProgramResult{has_exited ? WEXITSTATUS(status) : -1,
                         std::string(absl::StripAsciiWhitespace(read_file(path).value_or("")))};
  });
}

Result<> run_checked(const std::vector<std::string>& command, int max_exit_code,
                     const ProgramOptions& options) {
  // A gRPC client accepts 8 KiB of metadata, and a program names the cause of its failure last.
  constexpr size_t kMaxOutputBytes = 1024;
  return run_program(command, options).and_then([&](const ProgramResult& result) -> Result<> {
    if (result.exit_code < 0 || result.exit_code > max_exit_code) {
      const size_t size = result.output.size();
      return make_error(ErrorCode::kIoError, "{} has failed with exit_code={}: {}", command[0],
                        result.exit_code,
                        result.output.substr(size > kMaxOutputBytes ? size - kMaxOutputBytes : 0));
    }
    return {};
  });
}

}  // namespace steadydisk::csi
