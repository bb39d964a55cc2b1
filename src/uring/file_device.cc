#include "uring/file_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <optional>

#include "base/checksum.h"
#include "io/device_transfer.h"
#include "io/fill_pattern.h"
#include "posix/descriptor.h"
#include "posix/files.h"
#include "uring/ring.h"
#include "uring/sparse_file.h"

namespace steadydisk {
namespace {

constexpr size_t kFillWriteBytes = size_t{4} << 20;
// linux/magic.h of Linux 6.1 has neither.
constexpr uint32_t kZfsMagic = 0x2fc12fc1;
constexpr uint32_t kBcachefsMagic = 0xca451a4e;

bool is_regular_file(const FileDescriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode);
}

Result<FileDescriptor> open_exclusively(const std::string& path, int extra_flags) {
  FileDescriptor file;
  int error_number = 0;
  retry_until_released([&] {
    file = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | extra_flags, 0600));
    error_number = errno;
    return file.is_valid() || error_number != EBUSY;
  });
  if (!file.is_valid()) {
    return make_system_error(error_number, "open", path);
  }
  // O_EXCL already reserves a block device, and udev postpones its events while it has a flock().
  if (is_regular_file(file) &&
      !retry_until_released([&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; })) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is in use by another process", path);
  }
  return file;
}

// The lock of open_exclusively() belongs to one inode or device number, in one running kernel.
Result<uint64_t> read_lock_id(const FileDescriptor& file, const std::string& path) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) {
    return make_system_error(errno, "get the status of", path);
  }
  return read_file("/proc/sys/kernel/random/boot_id").map([&](const std::string& boot_id) {
    const std::string name = S_ISREG(status.st_mode)
                                 ? fmt::format("{} {} {}", boot_id, status.st_dev, status.st_ino)
                                 : fmt::format("{} {}", boot_id, status.st_rdev);
    return compute_hash(std::as_bytes(std::span(name)));
  });
}

// Zero for a block device, whose node's file system does not hold its data.
uint32_t get_file_system_type(const FileDescriptor& file) {
  struct statfs file_system {};
  return is_regular_file(file) && fstatfs(file.get(), &file_system) == 0 ? file_system.f_type : 0;
}

bool is_on_tmpfs(const FileDescriptor& file) { return get_file_system_type(file) == TMPFS_MAGIC; }

// Copy-on-write allocates space for every overwrite, however much the file has preallocated.
std::optional<Error> find_copy_on_write_error(const FileDescriptor& file, const std::string& path) {
  const uint32_t type = get_file_system_type(file);
  int flags = 0;
  if (type != kZfsMagic && type != kBcachefsMagic &&
      (type != BTRFS_SUPER_MAGIC ||
       (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_NOCOW_FL) != 0))) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is a copy-on-write file, whose writes are slow and fail once its file "
                    "system is full: use a block device, a file on ext4 or XFS, or a file that "
                    "`steadydisk format --size` creates on btrfs",
                    path)
      .value();
}

// `file` is empty, since btrfs ignores FS_NOCOW_FL otherwise.
Result<> disable_copy_on_write(const FileDescriptor& file, const std::string& path) {
  const int flags = FS_NOCOW_FL;
  if (get_file_system_type(file) == BTRFS_SUPER_MAGIC &&
      ioctl(file.get(), FS_IOC_SETFLAGS, &flags) != 0) {
    return make_system_error(errno, "disable copy-on-write for", path);
  }
  if (const std::optional<Error> error = find_copy_on_write_error(file, path)) {
    return tl::unexpected(*error);
  }
  return {};
}

bool is_blank(const FileDescriptor& file) {
  const Buffer block = Buffer::allocate(Device::kDeviceBlockSize);
  return pread(file.get(), block.data(), block.size(), 0) == std::ssize(block) &&
         std::ranges::count(block.get_bytes(), std::byte{0}) == std::ssize(block);
}

// tmpfs has no cache to bypass, and rejects the flag before Linux 6.6.
Result<> enable_direct_io(const FileDescriptor& file, const std::string& path) {
  if (!is_on_tmpfs(file) && fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return make_system_error(errno, "enable O_DIRECT on", path);
  }
  return {};
}

Result<> fill_new_file(const FileDescriptor& file, const std::string& path, uint64_t size) {
  if (ftruncate(file.get(), 0) != 0) {
    return make_system_error(errno, "truncate", path);
  }
  if (Result<> result = disable_copy_on_write(file, path); !result) {
    return result;
  }
  if (const int error_number = posix_fallocate(file.get(), 0, size); error_number != 0) {
    return make_system_error(error_number, fmt::format("allocate {} bytes for", size), path);
  }
  Result<> result = enable_direct_io(file, path);
  const Buffer zeros = Buffer::allocate_zeroed(kFillPatternOffset);
  const Buffer pattern = Buffer::allocate(kFillWriteBytes);
  for (size_t offset = 0; offset < pattern.size(); offset += kFillPatternBlock.size()) {
    std::ranges::copy(kFillPatternBlock, pattern.data() + offset);
  }
  for (uint64_t offset = 0; result && offset < size;) {
    const Buffer& data = offset == 0 ? zeros : pattern;
    result = write_bytes(file, path, data.get_bytes().first(std::min(data.size(), size - offset)));
    offset += data.size();
  }
  return result;
}

}  // namespace

struct FileDevice::Request {
  enum class Kind : uint8_t { kRead, kWrite, kFlush };

  Kind kind;
  DeviceTransfer transfer;
  int write_flags = 0;
  Completion on_done;
  absl::InlinedVector<iovec, 4> vectors;
  bool is_resubmitted = false;
};

Result<> FileDevice::create_file(const std::string& path, uint64_t size) {
  if (size == 0 || size % kDeviceBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot create {}: size={} is not a positive multiple of {}", path, size,
                      kDeviceBlockSize);
  }
  if (access(path.c_str(), F_OK) == 0) {
    return make_system_error(EEXIST, "create", path);
  }
  const std::string temporary_path = path + ".tmp";
  const auto file = open_exclusively(temporary_path, O_CREAT | O_NOFOLLOW);
  if (!file) {
    return tl::unexpected(file.error());
  }
  // While this call waited for the lock, its holder may have renamed the same file to `path`.
  if (access(path.c_str(), F_OK) == 0) {
    return make_system_error(EEXIST, "create", path);
  }
  Result<> result = fill_new_file(*file, temporary_path, size).and_then([&] {
    return rename_durably(*file, temporary_path, path, RENAME_NOREPLACE);
  });
  if (!result) {
    unlink(temporary_path.c_str());
  }
  return result;
}

Result<> FileDevice::check_sector_size(const FileDescriptor& file, const std::string& path) {
  unsigned int sector_size = 0;
  if (ioctl(file.get(), BLKSSZGET, &sector_size) == 0 && sector_size > kDeviceBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has logical sectors of {} bytes, and a store needs at most {}", path,
                      sector_size, kDeviceBlockSize);
  }
  return {};
}

Result<std::unique_ptr<FileDevice>> FileDevice::open(UringEventLoop& loop,
                                                     const std::string& path) {
  // Without O_CREAT, O_EXCL keeps a block device from being mounted, and is otherwise ignored.
  auto file = open_exclusively(path, O_EXCL);
  if (!file) {
    return tl::unexpected(file.error());
  }
  if (const Result<> result = check_sector_size(*file, path); !result) {
    return tl::unexpected(result.error());
  }
  if (const Result<> result = enable_direct_io(*file, path); !result) {
    return tl::unexpected(result.error());
  }
  if (const std::optional<Error> error = find_copy_on_write_error(*file, path)) {
    if (is_blank(*file)) {
      return tl::unexpected(*error);
    }
    // An existing store must open, if only to be drained.
    spdlog::warn("{}", error->message);
  }
  const off_t size = lseek(file->get(), 0, SEEK_END);
  if (size < 0) {
    return make_system_error(errno, "get the size of", path);
  }
  const Result<uint64_t> lock_id = read_lock_id(*file, path);
  if (!lock_id) {
    return tl::unexpected(lock_id.error());
  }
  const bool is_memory_backed = is_on_tmpfs(*file);
  if (is_memory_backed) {
    spdlog::warn("{} is on tmpfs, so its data does not survive a reboot", path);
  }
  return std::unique_ptr<FileDevice>(
      new FileDevice(loop, path, std::make_shared<FileDescriptor>(std::move(*file)),
                     size - size % kDeviceBlockSize, *lock_id, is_memory_backed));
}

FileDevice::FileDevice(UringEventLoop& loop, std::string path, std::shared_ptr<FileDescriptor> file,
                       uint64_t size, uint64_t lock_id, bool is_memory_backed)
    : loop_(loop),
      path_(std::move(path)),
      file_(std::move(file)),
      size_(size),
      lock_id_(lock_id),
      is_memory_backed_(is_memory_backed) {}

void FileDevice::read(uint64_t offset, Buffer destination, Completion on_done) {
  start_request(std::make_unique<Request>(Request{.kind = Request::Kind::kRead,
                                                  .transfer = {offset, {std::move(destination)}},
                                                  .on_done = std::move(on_done)}));
}

void FileDevice::write(uint64_t offset, BufferList buffers, Durability durability,
                       Completion on_done) {
  start_request(std::make_unique<Request>(
      Request{.kind = Request::Kind::kWrite,
              .transfer = {offset, std::move(buffers)},
              .write_flags = durability == Durability::kDurable ? RWF_DSYNC : 0,
              .on_done = std::move(on_done)}));
}

void FileDevice::flush(Completion on_done) {
  start_request(std::make_unique<Request>(
      Request{.kind = Request::Kind::kFlush, .on_done = std::move(on_done)}));
}

void FileDevice::start_request(std::unique_ptr<Request> request) {
  const DeviceTransfer& transfer = request->transfer;
  uint64_t address_bits = transfer.offset;
  for (const Buffer& buffer : transfer.buffers) {
    address_bits |= reinterpret_cast<uintptr_t>(buffer.data()) | buffer.size();
  }
  // tmpfs would accept a misaligned request, and any file would grow.
  if (address_bits % kDeviceBlockSize == 0 && transfer.offset <= size_ &&
      transfer.count_bytes() <= size_ - transfer.offset) {
    start_attempt(std::move(request));
  } else {
    post_result(std::move(request), -EINVAL);
  }
}

void FileDevice::start_attempt(std::unique_ptr<Request> request) {
  request->vectors.clear();
  for (const Buffer& buffer : request->transfer.buffers) {
    request->vectors.push_back({buffer.data(), buffer.size()});
  }
  if (is_memory_backed_ || !loop_.get_ring().can_use_workers()) {
    const int64_t result = execute_request(*request);
    post_result(std::move(request), result);
  } else {
    submit_request(std::move(request));
  }
}

void FileDevice::post_result(std::unique_ptr<Request> request, int64_t result) {
  loop_.post_completion(lifetime_.bind([this, result, request = std::move(request)]() mutable {
    finish_attempt(std::move(request), result);
  }));
}

// io_uring hands every tmpfs operation to a kernel thread, whose wake-up costs far more than the
// copy. See journal/event-loop.md.
int64_t FileDevice::execute_request(const Request& request) const {
  const auto& vectors = request.vectors;
  ssize_t result = 0;
  switch (request.kind) {
    case Request::Kind::kRead:
      result = preadv(file_->get(), vectors.data(), vectors.size(), request.transfer.offset);
      break;
    case Request::Kind::kWrite:
      if (const std::optional<ssize_t> sparse_result =
              is_memory_backed_
                  ? write_sparse_blocks(file_->get(), size_, vectors, request.transfer.offset)
                  : std::nullopt) {
        result = *sparse_result;
      } else {
        result = pwritev2(file_->get(), vectors.data(), vectors.size(), request.transfer.offset,
                          request.write_flags);
      }
      break;
    case Request::Kind::kFlush:
      result = fdatasync(file_->get());
      break;
  }
  return result < 0 ? -errno : result;
}

void FileDevice::submit_request(std::unique_ptr<Request> owned_request) {
  const Request& request = *owned_request;
  io_uring_sqe* entry = loop_.get_ring().add_operation(
      lifetime_.bind([this, file = file_,
                      request = std::move(owned_request)](const io_uring_cqe& completion) mutable {
        if (completion.res == -ECANCELED) {
          loop_.get_ring().record_worker_failure();
          start_attempt(std::move(request));
        } else {
          finish_attempt(std::move(request), completion.res);
        }
      }));
  const auto& vectors = request.vectors;
  switch (request.kind) {
    case Request::Kind::kRead:
      io_uring_prep_readv(entry, file_->get(), vectors.data(), vectors.size(),
                          request.transfer.offset);
      break;
    case Request::Kind::kWrite:
      io_uring_prep_writev2(entry, file_->get(), vectors.data(), vectors.size(),
                            request.transfer.offset, request.write_flags);
      break;
    case Request::Kind::kFlush:
      io_uring_prep_fsync(entry, file_->get(), IORING_FSYNC_DATASYNC);
      break;
  }
  // A kernel thread waits for room in a full device queue, where another nonblocking attempt would
  // return EAGAIN again.
  if (request.is_resubmitted) {
    entry->flags |= IOSQE_ASYNC;
  }
}

void FileDevice::finish_attempt(std::unique_ptr<Request> request, int64_t result) {
  const DeviceTransfer::State state = request->transfer.record_result(result);
  if (state == DeviceTransfer::State::kComplete) {
    request->on_done(Result<>());
    return;
  }
  if (state == DeviceTransfer::State::kNeedsResubmission) {
    request->is_resubmitted = true;
    start_attempt(std::move(request));
    return;
  }
  constexpr std::array kActions = {"read", "write", "flush"};
  request->on_done(
      make_error(ErrorCode::kIoError, "cannot {} {} at offset={} size={}: {}",
                 kActions.at(static_cast<size_t>(request->kind)), path_, request->transfer.offset,
                 request->transfer.count_bytes(),
                 result < 0 ? std::generic_category().message(-result) : "unexpected end of file"));
}

}  // namespace steadydisk
