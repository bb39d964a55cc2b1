#include "posix/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>

#include "base/checksum.h"

namespace steadydisk {

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error(errno, "read", path.string());
  }
  std::string contents;
  std::array<char, 16 << 10> chunk{};
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), chunk.data(), chunk.size()))) {
    if (size < 0) {
      return make_system_error(errno, "read", path.string());
    }
    if (contents.append(chunk.data(), size).size() > max_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "cannot read {}: it exceeds {} bytes",
                        path.string(), max_bytes);
    }
  }
  return contents;
}

Result<> replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  // The name is unique, so that concurrent callers never rename each other's unfinished files.
  std::string temporary_path = path.string() + ".new-XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  struct stat directory {};
  Result<> result;
  // A daemon must still be able to read a credential that root has renewed.
  if (!file.is_valid() || fchmod(file.get(), mode) != 0 ||
      stat((path.parent_path() / ".").c_str(), &directory) != 0 ||
      (geteuid() == 0 && fchown(file.get(), directory.st_uid, directory.st_gid) != 0)) {
    result = make_system_error(errno, "create", path.string());
  }
  result =
      result.and_then([&] { return write_bytes(file, path, std::as_bytes(std::span(contents))); })
          .and_then([&] { return rename_durably(file, temporary_path, path, 0); });
  if (!result && file.is_valid()) {
    unlink(temporary_path.c_str());
  }
  return result;
}

uint64_t read_file_identity(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0) {
    return 0;
  }
  // All block devices share one identity, which differs from the odd ones of files.
  constexpr uint64_t kBlockDeviceIdentity = 2;
  if (!S_ISREG(status.stx_mode)) {
    return kBlockDeviceIdentity;
  }
  // The device number can change at a reboot.
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  const std::array<uint64_t, 3> values{
      status.stx_ino, has_birth_time ? static_cast<uint64_t>(status.stx_btime.tv_sec) : 0,
      has_birth_time ? status.stx_btime.tv_nsec : 0};
  return compute_hash(std::as_bytes(std::span(values))) | 1;
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid() || TEMP_FAILURE_RETRY(flock(directory.get(), LOCK_EX)) != 0) {
    return make_system_error(errno, "lock", path.string());
  }
  return directory;
}

Result<> create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_system_error(error.value(), "create directory", path.string());
  }
  return {};
}

}  // namespace steadydisk
