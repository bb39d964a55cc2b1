#pragma once

#include <absl/functional/function_ref.h>
#include <unistd.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace steadydisk {

// Owns a file descriptor. A negative value is none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) {
      close(value_);
    }
  }

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

 private:
  int value_;
};

// "cannot <action> <subject>: <description of error_number>", with the matching ErrorCode.
tl::unexpected<Error> make_system_error(int error_number, std::string_view action,
                                        std::string_view subject);

// Raises the soft limit to the hard one.
void raise_descriptor_limit();

// Repeats `try_acquire` for a short time, blocking, until it returns true. The kernel releases the
// locks and ports of a killed process's io_uring only after the process has exited.
bool retry_until_released(absl::FunctionRef<bool()> try_acquire);

// Writes all of `bytes` at the file position. Blocks. `path` is for the error message.
Result<> write_bytes(const FileDescriptor& file, const std::string& path,
                     std::span<const std::byte> bytes);

// Syncs `file`, renames it with the flags of renameat2(), and syncs the directory. Blocks.
Result<> rename_durably(const FileDescriptor& file, const std::string& temporary_path,
                        const std::string& path, unsigned rename_flags);
// Blocks.
Result<> sync_parent_directory(const std::string& path);

}  // namespace steadydisk
