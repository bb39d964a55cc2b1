#include "posix/volatile_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <limits>

#include "posix/descriptor.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

// A file has the size of its contents, the contents, and allocated space for growth.
using ContentSize = uint64_t;
constexpr size_t kMinAllocatedBytes = 128 << 10;

Result<> overwrite_file(const std::string& path, std::string_view contents) {
  const FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, kPrivateFileMode));
  if (!file.is_valid()) {
    return make_system_error(errno, "create", path);
  }
  // The present space may suffice if this fails.
  fallocate(file.get(), 0, 0,
            static_cast<off_t>(std::max(kMinAllocatedBytes, 2 * contents.size())));
  const ContentSize size = contents.size();
  return write_bytes(file, path, std::as_bytes(std::span(&size, 1))).and_then([&] {
    return write_bytes(file, path, std::as_bytes(std::span(contents)));
  });
}

}  // namespace

Result<> replace_volatile_file(const std::string& path, std::string_view contents) {
  const std::string spare_path = path + ".spare";
  if (Result<> written = overwrite_file(spare_path, contents); !written) {
    return written;
  }
  std::error_code error;
  if (std::filesystem::is_regular_file(path, error) &&
      renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0) {
    return {};
  }
  if (rename(spare_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "create", path);
  }
  (void)overwrite_file(spare_path, "");  // The next replacement reports a lasting failure.
  return {};
}

Result<std::string> read_volatile_file(const std::string& path) {
  return read_file(path, std::numeric_limits<size_t>::max())
      .and_then([&](const std::string& text) -> Result<std::string> {
        ContentSize size = 0;
        if (text.size() < sizeof(size)) {
          return make_error(ErrorCode::kCorruption, "{} has only {} bytes", path, text.size());
        }
        std::memcpy(&size, text.data(), sizeof(size));
        return text.substr(sizeof(size), size);
      });
}

}  // namespace steadydisk
