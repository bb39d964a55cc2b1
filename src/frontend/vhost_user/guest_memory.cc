#include "frontend/vhost_user/guest_memory.h"

#include <algorithm>
#include <cstring>

namespace steadydisk::vhost_user {

Result<> GuestMemory::add_region(const MemoryMapper& mapper, const RegionDescription& description,
                                 FileDescriptor file) {
  const uint64_t start = description.guest_address;
  uint64_t available_bytes = kMaxMappedBytes;
  bool has_overlap = description.size_bytes > UINT64_MAX - start;
  for (const Region& region : regions_) {
    available_bytes -= region.size_bytes;
    has_overlap |= start < region.guest_address + region.size_bytes &&
                   region.guest_address < start + description.size_bytes;
  }
  if (regions_.size() == kMaxRegionCount || description.size_bytes > available_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "guest memory exceeds {} regions or {} bytes",
                      kMaxRegionCount, kMaxMappedBytes);
  }
  if (has_overlap) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the region at guest_address={:#x} size_bytes={} overflows or overlaps",
                      start, description.size_bytes);
  }
  return mapper.map_file(std::move(file), {description.size_bytes, description.file_offset})
      .map([&](MappingPointer mapping) {
        regions_.insert(std::ranges::upper_bound(regions_, start, {}, &Region::guest_address),
                        Region{description, std::move(mapping)});
      });
}

Result<> GuestMemory::remove_region(const RegionDescription& description) {
  const size_t removed_count = std::erase_if(regions_, [&](const Region& region) {
    return region.guest_address == description.guest_address &&
           region.size_bytes == description.size_bytes;
  });
  if (removed_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no region has guest_address={:#x} size_bytes={}", description.guest_address,
                      description.size_bytes);
  }
  return {};
}

std::vector<int> GuestMemory::list_files() const {
  std::vector<int> files(regions_.size());
  std::ranges::transform(regions_, files.begin(),
                         [](const Region& region) { return region.mapping->file.get(); });
  return files;
}

std::byte* GuestMemory::translate_user_range(uint64_t user_address, size_t size_bytes) const {
  for (const Region& region : regions_) {
    const uint64_t offset = user_address - region.user_address;
    if (offset < region.size_bytes && size_bytes <= region.size_bytes - offset) {
      return region.mapping->bytes.data() + offset;
    }
  }
  return nullptr;
}

Result<> GuestMemory::visit_range(GuestRange range,
                                  absl::FunctionRef<void(std::span<std::byte>)> visit) const {
  while (range.size_bytes > 0) {
    auto region =
        std::ranges::upper_bound(regions_, range.guest_address, {}, &Region::guest_address);
    if (region == regions_.begin() ||
        range.guest_address - std::prev(region)->guest_address >= std::prev(region)->size_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "guest_address={:#x} is outside guest memory",
                        range.guest_address);
    }
    --region;
    const uint64_t offset = range.guest_address - region->guest_address;
    const uint64_t part_bytes = std::min(range.size_bytes, region->size_bytes - offset);
    visit(region->mapping->bytes.subspan(offset, part_bytes));
    range = {range.guest_address + part_bytes, range.size_bytes - part_bytes};
  }
  return {};
}

Result<> GuestMemory::check_range(GuestRange range) const {
  return visit_range(range, [](std::span<std::byte>) {});
}

Result<> GuestMemory::read_bytes(uint64_t guest_address, std::span<std::byte> destination) const {
  return visit_range({guest_address, destination.size()}, [&](std::span<std::byte> part) {
    std::memcpy(destination.data(), part.data(), part.size());
    // Keeps the compiler from replacing a later read of the copy with one of guest memory.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    destination = destination.subspan(part.size());
  });
}

Result<> GuestMemory::write_bytes(uint64_t guest_address, std::span<const std::byte> source) const {
  const GuestRange range{guest_address, source.size()};
  const auto copy_part = [&](std::span<std::byte> part) {
    std::memcpy(part.data(), source.data(), part.size());
    source = source.subspan(part.size());
  };
  return visit_range(range, copy_part).and_then([&] { return mark_dirty(range); });
}

Result<> GuestMemory::mark_dirty(GuestRange range) const {
  if (!dirty_log_ || range.size_bytes == 0) {
    return {};
  }
  const uint64_t last_page = (range.guest_address + range.size_bytes - 1) / kLogPageBytes;
  uint64_t page = range.guest_address / kLogPageBytes;
  if (last_page < page || last_page / 8 >= dirty_log_->bytes.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "guest_address={:#x} size_bytes={} is outside the dirty log of {} bytes",
                      range.guest_address, range.size_bytes, dirty_log_->bytes.size());
  }
  while (page <= last_page) {
    std::byte* address = dirty_log_->bytes.data() + page / 8;
    if (const uint64_t byte_count = (last_page + 1 - page) / 8; page % 8 == 0 && byte_count > 0) {
      // Setting all bits of a byte cannot undo a concurrent update.
      std::atomic_thread_fence(std::memory_order_seq_cst);
      std::memset(address, 0xff, byte_count);
      page += 8 * byte_count;
    } else {
      std::atomic_ref(*reinterpret_cast<uint8_t*>(address)).fetch_or(1U << (page++ % 8));
    }
  }
  return {};
}

Result<> GuestMemory::mark_all_dirty() const {
  for (const Region& region : regions_) {
    if (Result<> marked = mark_dirty({region.guest_address, region.size_bytes}); !marked) {
      return marked;
    }
  }
  return {};
}

}  // namespace steadydisk::vhost_user
