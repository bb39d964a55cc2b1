#pragma once

#include <filesystem>

#include "posix/descriptor.h"
#include "store/persistence/superblock.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::store_bench {

// The contents of a device that keeps only a store's metadata. The checkpoint log is a sparse,
// unlinked file, and the superblocks and the journal are in memory. Child processes share both.
class MetadataVolume {
 public:
  MetadataVolume(const std::filesystem::path& directory, uint64_t size_bytes);
  MetadataVolume(const MetadataVolume&) = delete;
  MetadataVolume& operator=(const MetadataVolume&) = delete;
  ~MetadataVolume();

  uint64_t get_block_count() const { return block_count_; }
  Superblock read_superblock() const;
  // Writes to data slots are discarded, and reads of them return kConstantDataByte.
  std::unique_ptr<Device> open_device(UringEventLoop& loop) const;

 private:
  class OpenDevice;

  uint64_t block_count_;
  Geometry geometry_;
  FileDescriptor log_file_;
  std::span<std::byte> memory_;  // Everything before the checkpoint log.
};

}  // namespace steadydisk::store_bench
