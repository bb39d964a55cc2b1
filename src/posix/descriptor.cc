#include "posix/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <filesystem>
#include <system_error>
#include <thread>

#include "base/time.h"

namespace steadydisk {
namespace {

ErrorCode get_error_code(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case EADDRINUSE:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kNoSpace;
    default:
      return ErrorCode::kIoError;
  }
}

}  // namespace

tl::unexpected<Error> make_system_error(int error_number, std::string_view action,
                                        std::string_view subject) {
  return make_error(get_error_code(error_number), "cannot {} {}: {}", action, subject,
                    std::generic_category().message(error_number));
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

bool retry_until_released(absl::FunctionRef<bool()> try_acquire) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  while (!try_acquire()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

Result<> write_bytes(const FileDescriptor& file, const std::string& path,
                     std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size()));
    if (size < 0) {
      return make_system_error(errno, "write", path);
    }
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<> rename_durably(const FileDescriptor& file, const std::string& temporary_path,
                        const std::string& path, unsigned rename_flags) {
  if (fsync(file.get()) != 0) {
    return make_system_error(errno, "sync", temporary_path);
  }
  if (renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), rename_flags) != 0) {
    return make_system_error(errno, "create", path);
  }
  return sync_parent_directory(path);
}

Result<> sync_parent_directory(const std::string& path) {
  const std::string directory_path = std::filesystem::path(path).parent_path() / ".";
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.is_valid() || fsync(directory.get()) != 0) {
    return make_system_error(errno, "sync", directory_path);
  }
  return {};
}

}  // namespace steadydisk
