#pragma once

#include <filesystem>
#include <functional>

#include "posix/descriptor.h"
#include "store/persistence/superblock.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::store_bench {

// The contents of a device that keeps only a store's metadata. The checkpoint log is a sparse,
// unlinked file, and the superblocks and the journal are in memory. Child processes share both.
class MetadataVolume {
 public:
  // If `path` is not a directory, that file holds all of it, and stays.
  MetadataVolume(const std::filesystem::path& path, uint64_t size_bytes);
  MetadataVolume(const MetadataVolume&) = delete;
  MetadataVolume& operator=(const MetadataVolume&) = delete;
  ~MetadataVolume();

  uint64_t get_block_count() const { return block_count_; }
  bool is_formatted() const { return decode_superblock(memory_.first(kBlockSize)).has_value(); }
  Superblock read_superblock() const;
  // Frees the file's space for the checkpoint log from the start of `earlier` to its current start.
  void discard_released_log(const Superblock& earlier) const;
  // It fills the destination of each read in the checkpoint log's area that starts in a hole.
  void set_hole_reader(std::function<void(uint64_t first_block, std::span<std::byte>)> reader) {
    hole_reader_ = std::move(reader);
  }
  // Writes to data slots are discarded, and reads of them return kConstantDataByte.
  std::unique_ptr<Device> open_device(UringEventLoop& loop) const;

 private:
  class OpenDevice;

  uint64_t block_count_;
  Geometry geometry_;
  FileDescriptor log_file_;
  std::function<void(uint64_t, std::span<std::byte>)> hole_reader_;
  std::span<std::byte> memory_;  // Everything before the checkpoint log.
};

}  // namespace steadydisk::store_bench
