#include "daemon/service_manager.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <string>
#include <utility>

#include "uring/socket_address.h"

namespace steadydisk {
namespace {

constexpr std::string_view kSuccessText = "ok";

}  // namespace

Result<std::optional<FileDescriptor>> detach_process() {
  std::array<int, 2> ends{-1, -1};
  const pid_t child_id = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  if (child_id < 0) {
    return make_system_error(errno, "fork", "a detached process");
  }
  if (child_id == 0) {
    // systemd waits only for a main process that is its own child.
    if (fork() != 0) {
      _exit(0);
    }
    setsid();
    std::signal(SIGPIPE, SIG_IGN);
    return std::optional(std::move(writer));
  }
  writer = FileDescriptor();
  waitpid(child_id, nullptr, 0);
  std::string text(PIPE_BUF, '\0');
  text.resize(
      std::max<ssize_t>(0, TEMP_FAILURE_RETRY(read(reader.get(), text.data(), text.size()))));
  if (text == kSuccessText) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kUnavailable, "{}",
                    text.empty() ? "the detached process has exited" : text);
}

void report_detached_result(FileDescriptor pipe, const Result<>& result) {
  const std::string_view text = result ? kSuccessText : result.error().message;
  std::ignore = write_bytes(pipe, "a pipe", std::as_bytes(std::span(text)));
}

void announce_main_process(uint32_t process_id) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return;
  }
  const std::string text = fmt::format("MAINPID={}", process_id);
  const auto addresses = resolve_address(fmt::format("unix:{}", path), NameLookup::kForbidden);
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!addresses || sendto(sender.get(), text.data(), text.size(), 0,
                           addresses->front().get_pointer(), addresses->front().size) < 0) {
    spdlog::error("cannot send {} to NOTIFY_SOCKET={}", text, path);
  }
}

}  // namespace steadydisk
