#include "bench/store/metadata_device.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "bench/store/store_host.h"
#include "bench/store/store_load.h"
#include "uring/file_device.h"

namespace steadydisk::store_bench {

class MetadataVolume::OpenDevice final : public Device {
 public:
  OpenDevice(UringEventLoop& loop, const MetadataVolume& volume)
      : loop_(loop),
        volume_(volume),
        log_device_(unwrap_result(
            FileDevice::open(loop, fmt::format("/proc/self/fd/{}", volume.log_file_.get())))) {}

  uint64_t get_size() const override { return volume_.block_count_ * kBlockSize; }

  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    if (offset < volume_.memory_.size()) {
      std::memcpy(destination.data(), &volume_.memory_[offset], destination.size());
    } else if (offset < log_device_->get_size()) {
      log_device_->read(offset, std::move(destination), std::move(on_done));
      return;
    } else {
      std::ranges::fill(destination.get_bytes(), kConstantDataByte);
    }
    flush(std::move(on_done));
  }

  // The volume need only outlive a process, so nothing is flushed.
  void write(uint64_t offset, BufferList buffers, Durability /*durability*/,
             Completion on_done) override {
    if (offset < volume_.memory_.size()) {
      for (const Buffer& buffer : buffers) {
        std::memcpy(&volume_.memory_[offset], buffer.data(), buffer.size());
        offset += buffer.size();
      }
    } else if (offset < log_device_->get_size()) {
      log_device_->write(offset, std::move(buffers), Durability::kVolatile, std::move(on_done));
      return;
    }
    flush(std::move(on_done));
  }

  void flush(Completion on_done) override {
    loop_.post_completion([on_done = std::move(on_done)]() mutable { on_done(Result<>()); });
  }

 private:
  UringEventLoop& loop_;
  const MetadataVolume& volume_;
  std::unique_ptr<Device> log_device_;
};

MetadataVolume::MetadataVolume(const std::filesystem::path& directory, uint64_t size_bytes)
    : block_count_(size_bytes / kBlockSize),
      geometry_(block_count_),
      log_file_(open(directory.c_str(), O_TMPFILE | O_RDWR, 0600)) {
  const size_t memory_bytes = geometry_.checkpoint_log.first_block * kBlockSize;
  void* memory =
      mmap(nullptr, memory_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!log_file_.is_valid() || memory == MAP_FAILED ||
      ftruncate(log_file_.get(), int64_t{geometry_.first_slot} * kBlockSize) != 0) {
    unwrap_result<void>(
        make_system_error(errno, "create a metadata volume in", directory.string()));
  }
  memory_ = {static_cast<std::byte*>(memory), memory_bytes};
}

MetadataVolume::~MetadataVolume() { munmap(memory_.data(), memory_.size()); }

Superblock MetadataVolume::read_superblock() const {
  return unwrap_result(decode_superblock(memory_.first(kBlockSize)));
}

std::unique_ptr<Device> MetadataVolume::open_device(UringEventLoop& loop) const {
  return std::make_unique<OpenDevice>(loop, *this);
}

}  // namespace steadydisk::store_bench
