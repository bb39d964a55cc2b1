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
constexpr int64_t kNeedsLastDeviceOffset = kStaleOffset - 1;
constexpr int64_t kLastDeviceOffset = kStaleOffset - 2;
constexpr int64_t kFirstDeviceOffset = kStaleOffset + 1;
constexpr int64_t kDeviceOffsetCount = int64_t{1} << 61;

int64_t compute_device_offset(ExportToken token) {
  return kFirstDeviceOffset + static_cast<int64_t>(token % kDeviceOffsetCount);
}

Result<> set_file_lock(int file, int16_t type, int64_t offset) {
  const FileLock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  if (fcntl(file, F_OFD_SETLK, &lock) != 0) {
    return make_system_error(errno, "lock", "a memory file");
  }
  return {};
}

// Unlike F_OFD_GETLK, F_GETLK reports the locks of the same file description too.
Result<bool> has_file_lock(int file, int64_t offset, int64_t size_bytes) {
  FileLock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = size_bytes};
  if (fcntl(file, F_GETLK, &lock) != 0) {
    return make_system_error(errno, "test a lock of", "a memory file");
  }
  return lock.l_type != F_UNLCK;
}

}  // namespace

Result<> lock_dirty_log(const SharedMapping& dirty_log, ExportToken token) {
  return set_file_lock(dirty_log.file.get(), F_RDLCK, compute_device_offset(token));
}

Result<StopOrder> unlock_dirty_log(const SharedMapping& dirty_log, ExportToken token) {
  const int file = dirty_log.file.get();
  return set_file_lock(file, F_UNLCK, compute_device_offset(token))
      .and_then([&] { return has_file_lock(file, kFirstDeviceOffset, kDeviceOffsetCount); })
      .map([](bool is_shared) { return is_shared ? StopOrder::kNotLast : StopOrder::kLast; });
}

MigrationCheck::MigrationCheck(std::shared_ptr<const GuestMemory> memory, ExportToken token)
    : memory_(std::move(memory)), device_offset_(compute_device_offset(token)) {}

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

Result<> MigrationCheck::record_result(const RingEvidence& evidence) {
  const auto lock_if = [this](bool condition, int64_t offset) {
    return condition ? set_lock(F_RDLCK, offset) : Result<>();
  };
  return lock_if(evidence.is_stale, kStaleOffset)
      .and_then([&] { return lock_if(evidence.is_last_device, kLastDeviceOffset); })
      .and_then([&] { return lock_if(evidence.needs_last_device, kNeedsLastDeviceOffset); })
      .and_then([this] { return set_lock(F_UNLCK, device_offset_); });
}

// It tests the locks in the opposite order of record_result(), so it cannot miss a result.
Result<bool> MigrationCheck::poll_results() const {
  const Result<bool> has_undecided_device = has_lock(kFirstDeviceOffset, kDeviceOffsetCount);
  const Result<bool> needs_last_device = has_lock(kNeedsLastDeviceOffset, 1);
  const Result<bool> has_last_device = has_lock(kLastDeviceOffset, 1);
  const Result<bool> is_stale = has_lock(kStaleOffset, 1);
  for (const Result<bool>& result :
       {has_undecided_device, needs_last_device, has_last_device, is_stale}) {
    if (!result) {
      return result;
    }
  }
  if (*is_stale) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", Virtqueue::kStaleMemoryText);
  }
  return !*has_undecided_device && (!*needs_last_device || *has_last_device);
}

Result<> MigrationCheck::set_lock(int16_t type, int64_t offset) const {
  for (const int file : memory_->list_files()) {
    if (Result<> result = set_file_lock(file, type, offset); !result) {
      return result;
    }
  }
  return {};
}

Result<bool> MigrationCheck::has_lock(int64_t offset, int64_t size_bytes) const {
  for (const int file : memory_->list_files()) {
    if (Result<bool> is_locked = has_file_lock(file, offset, size_bytes);
        is_locked.value_or(true)) {
      return is_locked;
    }
  }
  return false;
}

}  // namespace steadydisk::vhost_user
