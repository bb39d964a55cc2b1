#include "deploy/device_format.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "posix/descriptor.h"
#include "sched/paced_scheduler.h"
#include "store/block_store.h"
#include "store/persistence/superblock.h"
#include "store/store_size.h"
#include "uring/file_device.h"
#include "uring/process_runtime.h"

namespace steadydisk {
namespace {

// Partition tables, file systems, RAID members and encrypted volumes all have a signature within
// this distance of one end.
constexpr uint64_t kSignatureAreaBytes = 8 << 20;
static_assert(kSignatureAreaBytes <= kMinStoreBytes);

Result<> create_data_file(const std::string& path, uint64_t size) {
  const std::filesystem::path directory = std::filesystem::path(path).parent_path() / ".";
  return check_data_file_size(path, size)
      .and_then(
          [&] { return FileDevice::create_file(path, size - size % Device::kDeviceBlockSize); })
      .and_then([&]() -> Result<> {
        // The node's user must be able to open a file that root has created in its directory.
        struct stat status {};
        if (geteuid() == 0 && (stat(directory.c_str(), &status) != 0 ||
                               lchown(path.c_str(), status.st_uid, status.st_gid) != 0)) {
          return make_system_error(errno, "change the owner of", path);
        }
        return {};
      });
}

Result<FileDescriptor> open_unused_device(const std::string& path) {
  // Without O_CREAT, O_EXCL refuses a block device that the kernel uses, and is otherwise ignored.
  FileDescriptor file(open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC));
  if (!file.is_valid() && errno == ENOENT) {
    return make_error(ErrorCode::kNotFound, "{} does not exist: pass --size to create a file",
                      path);
  }
  // udev holds a shared lock while it probes a new or changed device.
  if (!file.is_valid() ||
      !retry_until_released([&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; })) {
    return errno == EBUSY || errno == EWOULDBLOCK
               ? make_error(ErrorCode::kFailedPrecondition, "{} is mounted or in use", path)
               : make_system_error(errno, "open", path);
  }
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode))) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a file or block device", path);
  }
  return FileDevice::check_sector_size(file, path).map([&] { return std::move(file); });
}

std::string describe_contents(const FileDescriptor& file, const std::string& path) {
  std::string description = fmt::format("data, which `file -sL {}` may identify", path);
  std::vector<std::byte> block(kBlockSize);
  for (uint64_t copy = 0; copy < kSuperblockCopyCount; ++copy) {
    if (pread(file.get(), block.data(), block.size(),
              copy * kBlocksPerSuperblockCopy * kBlockSize) != std::ssize(block)) {
      continue;
    }
    const Result<Superblock> superblock = decode_superblock(block);
    if (superblock) {
      return fmt::format("a steadydisk store (store_id={})", superblock->store_id);
    }
    if (superblock.error().code != ErrorCode::kInvalidArgument) {
      description = fmt::format("a steadydisk store ({})", superblock.error().message);
    }
  }
  return description;
}

Result<> clear_signature_areas(const FileDescriptor& file, const std::string& path,
                               bool is_erase_permitted) {
  const uint64_t size = std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0);
  if (Result<> result = check_data_file_size(path, std::min(size, kMaxStoreBytes)); !result) {
    return result;
  }
  const std::vector<std::byte> zeroes(kSignatureAreaBytes);
  std::vector<std::byte> area(zeroes.size());
  for (const uint64_t offset : {size - area.size(), uint64_t{0}}) {
    if (is_erase_permitted) {
      if (pwrite(file.get(), zeroes.data(), zeroes.size(), offset) != std::ssize(zeroes) ||
          fsync(file.get()) != 0) {
        return make_system_error(errno, "erase", path);
      }
    } else if (pread(file.get(), area.data(), area.size(), offset) != std::ssize(area)) {
      return make_system_error(errno, "read", path);
    } else if (area != zeroes) {
      return make_error(ErrorCode::kAlreadyExists, "{} holds {}: pass --erase to destroy it", path,
                        describe_contents(file, path));
    }
  }
  return {};
}

Result<FormattedSize> write_empty_store(UringEventLoop& loop, const std::string& path) {
  const auto device = FileDevice::open(loop, path);
  if (!device) {
    return tl::unexpected(device.error());
  }
  ProcessRuntime process(loop);
  PacedScheduler scheduler(loop);
  Result<std::unique_ptr<BlockStore>> store;
  const auto finish = [&](Result<std::unique_ptr<BlockStore>> result) {
    store = std::move(result);
    loop.stop();
  };
  const auto opening = open_block_store(
      process.get_runtime(), **device, scheduler,
      {.on_failure = [&](const Error& error) { finish(tl::unexpected(error)); }}, finish);
  loop.run();
  return store.map([&](const auto&) {
    const uint64_t store_bytes = std::min((*device)->get_size(), kMaxStoreBytes);
    return FormattedSize{store_bytes, (*device)->get_size() - store_bytes};
  });
}

}  // namespace

Result<FormattedSize> format_device(const std::string& path, const FormatOptions& options) {
  return UringEventLoop::create().and_then([&](const std::unique_ptr<UringEventLoop>& loop) {
    const Result<> blank =
        options.size_bytes ? create_data_file(path, *options.size_bytes)
                           : open_unused_device(path).and_then([&](const FileDescriptor& file) {
                               return clear_signature_areas(file, path, options.is_erase_permitted);
                             });
    return blank.and_then([&] { return write_empty_store(*loop, path); });
  });
}

}  // namespace steadydisk
