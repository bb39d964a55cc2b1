#include "uring/sparse_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

#include "io/device.h"
#include "posix/descriptor.h"

namespace steadydisk {
namespace {

constexpr size_t kBlockBytes = Device::kDeviceBlockSize;
constexpr std::string_view kMarker = "steadydisk: sparse store of a benchmark\n";

bool is_zero_block(const iovec& vector, size_t offset) {
  static constexpr std::array<std::byte, kBlockBytes> kZeros{};
  return std::memcmp(static_cast<const std::byte*>(vector.iov_base) + offset, kZeros.data(),
                     kBlockBytes) == 0;
}

// The end of the blocks from `offset` on that are all zeros, or all not.
size_t find_run_end(const iovec& vector, size_t offset, bool is_zero) {
  while (offset < vector.iov_len && is_zero_block(vector, offset) == is_zero) {
    offset += kBlockBytes;
  }
  return offset;
}

bool has_marker(int descriptor, uint64_t size_bytes) {
  std::array<char, kMarker.size()> text{};
  return pread(descriptor, text.data(), text.size(), static_cast<off_t>(size_bytes)) ==
             std::ssize(text) &&
         std::ranges::equal(text, kMarker);
}

}  // namespace

Result<> create_sparse_file(const std::string& path, uint64_t size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  struct statfs file_system {};
  if (!file.is_valid() || fstatfs(file.get(), &file_system) != 0) {
    return make_system_error(errno, "create", path);
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    unlink(path.c_str());
    return make_error(ErrorCode::kInvalidArgument, "the sparse store {} must be on tmpfs", path);
  }
  if (pwrite(file.get(), kMarker.data(), kMarker.size(), static_cast<off_t>(size_bytes)) < 0) {
    return make_system_error(errno, "write", path);
  }
  return {};
}

std::optional<ssize_t> write_sparse_blocks(int descriptor, uint64_t size_bytes,
                                           std::span<const iovec> vectors, uint64_t offset) {
  const auto has_zero_block = [](const iovec& vector) {
    return find_run_end(vector, 0, /*is_zero=*/false) < vector.iov_len;
  };
  if (std::ranges::none_of(vectors, has_zero_block) || !has_marker(descriptor, size_bytes)) {
    return std::nullopt;
  }
  ssize_t written_bytes = 0;
  for (const iovec& vector : vectors) {
    for (size_t first = 0, end = 0; first < vector.iov_len; first = end) {
      const bool is_zero = is_zero_block(vector, first);
      end = find_run_end(vector, first + kBlockBytes, is_zero);
      const auto position = static_cast<off_t>(offset) + written_bytes;
      const auto length = static_cast<ssize_t>(end - first);
      const bool is_written =
          is_zero ? fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, position,
                              length) == 0
                  : pwrite(descriptor, static_cast<const std::byte*>(vector.iov_base) + first,
                           end - first, position) == length;
      if (!is_written) {
        return written_bytes > 0 ? written_bytes : -1;
      }
      written_bytes += length;
    }
  }
  return written_bytes;
}

}  // namespace steadydisk
