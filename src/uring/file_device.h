#pragma once

#include <memory>
#include <string>

#include "io/device.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

class FileDescriptor;

// A regular file or block device, accessed with O_DIRECT and locked against other processes.
class FileDevice final : public Device {
 public:
  // Creates a file of `size` bytes with mode 0600, atomically and durably. Every block is
  // written as io/fill_pattern.h describes, so that later writes change no file system metadata.
  // Blocks. Fails with kAlreadyExists if `path` exists, and kFailedPrecondition if copy-on-write
  // cannot be disabled.
  static Result<> create_file(const std::string& path, uint64_t size);
  // Fails if `file` is a block device whose logical sectors are larger than kDeviceBlockSize.
  static Result<> check_sector_size(const FileDescriptor& file, const std::string& path);
  // Fails with kNotFound if `path` is missing, and kFailedPrecondition if it is in use or is a
  // blank copy-on-write file.
  static Result<std::unique_ptr<FileDevice>> open(UringEventLoop& loop, const std::string& path);

  // A handle for the thread of `loop`, which shares the file and its lock. Any thread may call it.
  std::unique_ptr<FileDevice> share_with(UringEventLoop& loop) const {
    return std::unique_ptr<FileDevice>(
        new FileDevice(loop, path_, file_, size_, lock_id_, is_memory_backed_));
  }

  uint64_t get_size() const override { return size_; }
  uint64_t get_lock_id() const override { return lock_id_; }
  void read(uint64_t offset, Buffer destination, Completion on_done) override;
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override;
  void flush(Completion on_done) override;

 private:
  struct Request;

  FileDevice(UringEventLoop& loop, std::string path, std::shared_ptr<FileDescriptor> file,
             uint64_t size, uint64_t lock_id, bool is_memory_backed);

  void start_request(std::unique_ptr<Request> request);
  void start_attempt(std::unique_ptr<Request> request);
  void post_result(std::unique_ptr<Request> request, int64_t result);
  void submit_request(std::unique_ptr<Request> owned_request);
  int64_t execute_request(const Request& request) const;
  void finish_attempt(std::unique_ptr<Request> request, int64_t result);

  UringEventLoop& loop_;
  std::string path_;
  // Requests in flight share it, so the lock outlasts the last write.
  std::shared_ptr<FileDescriptor> file_;
  uint64_t size_;
  uint64_t lock_id_;
  bool is_memory_backed_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
