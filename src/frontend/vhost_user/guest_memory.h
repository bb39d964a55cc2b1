#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "frontend/vhost_user/shared_mapping.h"

namespace steadydisk::vhost_user {

struct GuestRange {
  uint64_t guest_address = 0;
  uint64_t size_bytes = 0;
};

// A guest's memory regions and, during a migration, its dirty log. Queues share an immutable copy.
class GuestMemory {
 public:
  static constexpr size_t kMaxRegionCount = 256;
  static constexpr uint64_t kMaxMappedBytes = uint64_t{8} << 40;
  static constexpr uint64_t kMaxDirtyLogBytes = (uint64_t{1} << 48) / kLogPageBytes / 8;

  struct Region : RegionDescription {
    MappingPointer mapping;
  };

  const std::vector<Region>& get_regions() const { return regions_; }
  Result<> add_region(const MemoryMapper& mapper, const RegionDescription& description,
                      FileDescriptor file);
  Result<> remove_region(const RegionDescription& description);
  // Null stops the logging.
  void set_dirty_log(MappingPointer log) { dirty_log_ = std::move(log); }
  bool is_logging() const { return dirty_log_ != nullptr; }
  // The file descriptor of each region.
  std::vector<int> list_files() const;

  // Null unless one region holds the whole range.
  std::byte* translate_user_range(uint64_t user_address, size_t size_bytes) const;

  // A range may span adjacent regions.
  Result<> check_range(GuestRange range) const;
  Result<> read_bytes(uint64_t guest_address, std::span<std::byte> destination) const;
  // Also marks the pages dirty.
  Result<> write_bytes(uint64_t guest_address, std::span<const std::byte> source) const;

  // Call after the write. Does nothing without a dirty log.
  Result<> mark_dirty(GuestRange range) const;
  Result<> mark_all_dirty() const;

 private:
  Result<> visit_range(GuestRange range, absl::FunctionRef<void(std::span<std::byte>)> visit) const;

  std::vector<Region> regions_;  // Ordered by guest_address, without overlap.
  MappingPointer dirty_log_;
};

}  // namespace steadydisk::vhost_user
