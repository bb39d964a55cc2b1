#include "cluster/detached_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "posix/files.h"

namespace steadydisk {
namespace {

constexpr Duration kExitTimeout = 30s;

struct ProcessStatus {
  std::string identity;  // The contents of the pid file.
  bool is_exiting = false;
};

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  // The field numbers of proc(5), counted from the state, which follows the command name.
  constexpr size_t kFlagsField = 9 - 3;
  constexpr size_t kStartTimeField = 22 - 3;
  constexpr size_t kPendingSignalsField = 31 - 3;
  constexpr uint64_t kExitingFlags = 0x4 | 0x400;  // PF_EXITING and PF_SIGNALED.

  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  uint64_t flags = 0;
  uint64_t pending_signals = 0;
  if (fields.size() <= kPendingSignalsField || !absl::SimpleAtoi(fields[kFlagsField], &flags) ||
      !absl::SimpleAtoi(fields[kPendingSignalsField], &pending_signals)) {
    return std::nullopt;
  }
  return ProcessStatus{
      .identity = fmt::format("{}\n{}\n{}", pid, fields[kStartTimeField],
                              read_file("/proc/sys/kernel/random/boot_id").value_or("")),
      .is_exiting = (flags & kExitingFlags) != 0 || (pending_signals & (1 << (SIGKILL - 1))) != 0,
  };
}

}  // namespace

Result<pid_t> spawn_child(const std::vector<std::string>& command, const ChildFiles& files,
                          const std::vector<std::string>& variables) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup cleanup = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, files.input_path.c_str(), O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, files.output_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, files.error_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  const auto list_pointers = [](const std::vector<std::string>& texts, char** suffix) {
    std::vector<char*> pointers;
    pointers.reserve(texts.size() + 1);
    for (const std::string& text : texts) {
      pointers.push_back(const_cast<char*>(text.c_str()));
    }
    for (; suffix != nullptr && *suffix != nullptr; ++suffix) {
      pointers.push_back(*suffix);
    }
    pointers.push_back(nullptr);
    return pointers;
  };
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, command[0].c_str(), &actions, &attributes,
                                 list_pointers(command, nullptr).data(),
                                 list_pointers(variables, environ).data());
  if (error != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot run {}: {}", command[0],
                      std::strerror(error));
  }
  return pid;
}

Result<> DetachedProcess::spawn_process(const std::vector<std::string>& command,
                                        const std::filesystem::path& log_path,
                                        const std::filesystem::path& pid_path) {
  const Result<pid_t> child = spawn_child(command, {"/dev/null", log_path, log_path});
  if (!child) {
    return tl::unexpected(child.error());
  }
  const pid_t pid = *child;
  const std::string identity = read_process_status(pid).value_or(ProcessStatus{}).identity;
  Result<> result = replace_file(pid_path, identity, kPublicFileMode);
  if (!result) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
  return result;
}

std::optional<DetachedProcess> DetachedProcess::find_process(
    const std::filesystem::path& pid_path) {
  std::optional<DetachedProcess> process = open_pid_file(pid_path);
  if (!process) {
    process = open_pid_file(get_successor_path(pid_path));
  }
  // The successor's file can have been renamed meanwhile.
  return process ? std::move(process) : open_pid_file(pid_path);
}

std::optional<DetachedProcess> DetachedProcess::open_pid_file(
    const std::filesystem::path& pid_path) {
  const std::string identity = read_file(pid_path).value_or("");
  pid_t pid = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find('\n')), &pid)) {
    return std::nullopt;
  }
  // The pidfd is opened first: if the identity still matches afterwards, it is that process's.
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  const std::optional<ProcessStatus> status = read_process_status(pid);
  if (!pidfd.is_valid() || !status || status->identity != identity) {
    return std::nullopt;
  }
  DetachedProcess process(pid, std::move(pidfd));
  if (process.wait_for_exit(status->is_exiting ? kExitTimeout : 0s)) {
    return std::nullopt;
  }
  return process;
}

void DetachedProcess::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0);
}

bool DetachedProcess::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  const auto timeout_ms = static_cast<int>(std::max(timeout, Duration(0)) / 1ms);
  if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) <= 0) {
    return false;
  }
  siginfo_t information;
  waitid(P_PIDFD, pidfd_.get(), &information, WEXITED | WNOHANG);
  return true;
}

}  // namespace steadydisk
