#include "frontend/vhost_user/migration_check.h"

#include <fcntl.h>

#include <cerrno>
#include <tuple>

#include "frontend/vhost_user/virtqueue.h"

namespace steadydisk::vhost_user {
namespace {

using FileLock = struct flock;

// Running guests hold these locks, so every later release must use the same offsets.
constexpr int64_t kStaleOffset = int64_t{1} << 62;
constexpr int64_t kFirstDeviceOffset = kStaleOffset + 1;
constexpr int64_t kDeviceOffsetCount = int64_t{1} << 61;

}  // namespace

MigrationCheck::MigrationCheck(std::shared_ptr<const GuestMemory> memory, ExportToken token)
    : memory_(std::move(memory)),
      device_offset_(kFirstDeviceOffset + static_cast<int64_t>(token % kDeviceOffsetCount)) {}

MigrationCheck::~MigrationCheck() { std::ignore = set_lock(F_UNLCK, device_offset_); }

Result<std::unique_ptr<MigrationCheck>> MigrationCheck::begin_check(
    std::shared_ptr<const GuestMemory> memory, ExportToken token) {
  std::unique_ptr<MigrationCheck> check = resume_check(std::move(memory), token);
  return check->set_lock(F_RDLCK, check->device_offset_).map([&] { return std::move(check); });
}

std::unique_ptr<MigrationCheck> MigrationCheck::resume_check(
    std::shared_ptr<const GuestMemory> memory, ExportToken token) {
  return std::unique_ptr<MigrationCheck>(new MigrationCheck(std::move(memory), token));
}

Result<> MigrationCheck::record_result(bool is_stale) {
  return (is_stale ? set_lock(F_RDLCK, kStaleOffset) : Result<>()).and_then([this] {
    return set_lock(F_UNLCK, device_offset_);
  });
}

// It tests the locks in the opposite order of record_result(), so it cannot miss both.
Result<bool> MigrationCheck::poll_results() const {
  return has_lock(kFirstDeviceOffset, kDeviceOffsetCount).and_then([this](bool is_undecided) {
    return has_lock(kStaleOffset, 1).and_then([&](bool is_stale) -> Result<bool> {
      if (is_stale) {
        return make_error(ErrorCode::kFailedPrecondition, "{}", Virtqueue::kStaleMemoryText);
      }
      return !is_undecided;
    });
  });
}

Result<> MigrationCheck::set_lock(int16_t type, int64_t offset) const {
  for (const int file : memory_->list_files()) {
    const FileLock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
    if (fcntl(file, F_OFD_SETLK, &lock) != 0) {
      return make_system_error(errno, "lock", "a memory file");
    }
  }
  return {};
}

// Unlike F_OFD_GETLK, F_GETLK reports the locks of the same file description too.
Result<bool> MigrationCheck::has_lock(int64_t offset, int64_t size_bytes) const {
  for (const int file : memory_->list_files()) {
    FileLock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = size_bytes};
    if (fcntl(file, F_GETLK, &lock) != 0) {
      return make_system_error(errno, "test a lock of", "a memory file");
    }
    if (lock.l_type != F_UNLCK) {
      return true;
    }
  }
  return false;
}

}  // namespace steadydisk::vhost_user
