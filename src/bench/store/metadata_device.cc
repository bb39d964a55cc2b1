#include "bench/store/metadata_device.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "bench/store/store_host.h"
#include "bench/store/store_load.h"
#include "store/persistence/log_ring.h"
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
      if (volume_.hole_reader_) {
        on_done = [&volume = volume_, offset, destination,
                   report = std::move(on_done)](Result<> result) mutable {
          const std::span<std::byte> start = destination.get_bytes().first(16);
          if (std::ranges::count(start, std::byte{0}) == std::ssize(start)) {
            volume.hole_reader_(offset / kBlockSize, destination.get_bytes());
          }
          report(std::move(result));
        };
      }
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

MetadataVolume::MetadataVolume(const std::filesystem::path& path, uint64_t size_bytes)
    : block_count_(size_bytes / kBlockSize), geometry_(block_count_) {
  const bool is_temporary = std::filesystem::is_directory(path);
  log_file_ =
      FileDescriptor(open(path.c_str(), O_RDWR | (is_temporary ? O_TMPFILE : O_CREAT), 0600));
  const size_t memory_bytes = geometry_.checkpoint_log.first_block * kBlockSize;
  void* memory = mmap(nullptr, memory_bytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | (is_temporary ? MAP_ANONYMOUS : 0), log_file_.get(), 0);
  if (!log_file_.is_valid() || memory == MAP_FAILED ||
      ftruncate(log_file_.get(), int64_t{geometry_.first_slot} * kBlockSize) != 0) {
    unwrap_result<void>(make_system_error(errno, "create a metadata volume in", path.string()));
  }
  memory_ = {static_cast<std::byte*>(memory), memory_bytes};
}

MetadataVolume::~MetadataVolume() { munmap(memory_.data(), memory_.size()); }

Superblock MetadataVolume::read_superblock() const {
  return unwrap_result(decode_superblock(memory_.first(kBlockSize)));
}

void MetadataVolume::discard_released_log(const Superblock& earlier) const {
  const Superblock current = read_superblock();
  const LogRing ring(earlier);
  // A small ring may already be reusing those blocks, and a split gives them to map pages.
  if (current.log_split_position != earlier.log_split_position ||
      current.log_end - earlier.log_start > ring.get_block_count() / 8 * 7) {
    return;
  }
  for (uint64_t position = earlier.log_start; position < current.log_start;) {
    const uint64_t count =
        std::min(ring.count_adjacent_blocks(position), current.log_start - position);
    fallocate(log_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(ring.get_block(position) * kBlockSize),
              static_cast<off_t>(count * kBlockSize));
    position += count;
  }
}

std::unique_ptr<Device> MetadataVolume::open_device(UringEventLoop& loop) const {
  return std::make_unique<OpenDevice>(loop, *this);
}

}  // namespace steadydisk::store_bench
