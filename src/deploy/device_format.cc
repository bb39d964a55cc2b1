#include "deploy/device_format.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "posix/descriptor.h"
#include "sched/paced_scheduler.h"
#include "store/block_store.h"
#include "store/device_layout.h"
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
  return FileDevice::create_file(path, size - size % Device::kDeviceBlockSize)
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

Result<> clear_signature_areas(const FileDescriptor& file, const std::string& path, uint64_t size,
                               bool is_erase_permitted) {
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

// Runs `start_operation`, which returns its handle and calls its argument at its end.
template <typename Value, typename Function>
Result<Value> run_operation(UringEventLoop& loop, Function start_operation) {
  Result<Value> outcome;
  const std::shared_ptr<void> handle = start_operation([&](Result<Value> result) {
    outcome = std::move(result);
    loop.stop();
  });
  loop.run();
  return outcome;
}

Result<FormattedDevice> write_layout(UringEventLoop& loop, Device& device,
                                     const FormatOptions& options) {
  ProcessRuntime process(loop);
  const Runtime runtime = process.get_runtime();
  PacedScheduler scheduler(loop);
  size_t former_count = 0;
  const Result<DeviceLayout> layout = run_operation<DeviceLayout>(loop, [&](auto finish) {
    if (options.is_extension) {
      return extend_device_layout(
          runtime, device, scheduler, options.shard_count,
          [&former_count, finish](Result<DeviceLayout> result, size_t count) {
            former_count = count;
            finish(std::move(result));
          });
    }
    const uint32_t count = options.shard_count.value_or(get_default_shard_count(device.get_size()));
    return load_device_layout(runtime, device, scheduler, {count, options.is_erase_permitted},
                              finish);
  });
  if (!layout) {
    return tl::unexpected(layout.error());
  }
  // The first recovery writes the signature, and formats a single shard.
  DeviceRange first_shard(device, layout->shards.front());
  if (!options.is_extension) {
    const auto store = run_operation<std::unique_ptr<BlockStore>>(loop, [&](auto finish) {
      return open_block_store(runtime, first_shard, scheduler, {}, finish);
    });
    if (!store) {
      return tl::unexpected(store.error());
    }
  }
  const uint64_t end = layout->shards.back().get_end();
  return FormattedDevice{end, device.get_size() - end, layout->shards.size(), former_count};
}

// Bad arguments must not cost the device's data.
Result<> check_shard_count(const std::string& path, uint64_t size, const FormatOptions& options) {
  return check_data_file_size(path, size).and_then([&] {
    return plan_shards({0, size}, options.shard_count.value_or(1)).map([](const auto&) {});
  });
}

Result<> prepare_blank_device(const std::string& path, const FormatOptions& options) {
  if (options.size_bytes) {
    return check_shard_count(path, *options.size_bytes, options).and_then([&] {
      return create_data_file(path, *options.size_bytes);
    });
  }
  return open_unused_device(path).and_then([&](const FileDescriptor& file) {
    const uint64_t size = std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0);
    return check_shard_count(path, std::min(size, kMaxDeviceBytes), options).and_then([&] {
      return clear_signature_areas(file, path, size, options.is_erase_permitted);
    });
  });
}

}  // namespace

Result<FormattedDevice> format_device(const std::string& path, const FormatOptions& options) {
  return UringEventLoop::create().and_then([&](const std::unique_ptr<UringEventLoop>& loop) {
    return (options.is_extension ? Result<>() : prepare_blank_device(path, options))
        .and_then([&] { return FileDevice::open(*loop, path); })
        .and_then([&](const std::unique_ptr<FileDevice>& device) {
          return write_layout(*loop, *device, options);
        });
  });
}

}  // namespace steadydisk
