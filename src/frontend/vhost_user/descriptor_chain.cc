#include "frontend/vhost_user/descriptor_chain.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/check.h"

namespace steadydisk::vhost_user {

template <typename Byte, typename Copy>
Result<> ScatterList::copy_bytes(uint64_t offset, std::span<Byte> bytes, Copy copy) const {
  STEADYDISK_CHECK(offset + bytes.size() <= size_bytes_);
  for (auto range = ranges_.begin(); !bytes.empty(); ++range) {
    if (offset >= range->size_bytes) {
      offset -= range->size_bytes;
      continue;
    }
    const size_t part_bytes = std::min<uint64_t>(bytes.size(), range->size_bytes - offset);
    if (Result<> copied = copy(range->guest_address + offset, bytes.first(part_bytes)); !copied) {
      return copied;
    }
    bytes = bytes.subspan(part_bytes);
    offset = 0;
  }
  return {};
}

ScatterList::Part ScatterList::measure_part(uint64_t offset, Part limit) const {
  Part part;
  uint64_t end_offset = 0;
  for (const GuestRange& range : ranges_) {
    end_offset += range.size_bytes;
    if (end_offset > offset) {
      part = {std::min<uint64_t>(end_offset - offset, limit.size_bytes), part.range_count + 1};
    }
    if (part.size_bytes == limit.size_bytes || part.range_count == limit.range_count) {
      break;
    }
  }
  return part;
}

Result<> ScatterList::read_bytes(const GuestMemory& memory, uint64_t offset,
                                 std::span<std::byte> destination) const {
  return copy_bytes(offset, destination, [&](uint64_t address, std::span<std::byte> part) {
    return memory.read_bytes(address, part);
  });
}

Result<> ScatterList::write_bytes(const GuestMemory& memory, uint64_t offset,
                                  std::span<const std::byte> source) const {
  return copy_bytes(offset, source, [&](uint64_t address, std::span<const std::byte> part) {
    return memory.write_bytes(address, part);
  });
}

Result<DescriptorChain> parse_descriptor_chain(const GuestMemory& memory,
                                               std::span<std::byte> table, uint16_t head) {
  const auto make_chain_error = [head](const std::string& cause) {
    return make_error(ErrorCode::kInvalidArgument, "descriptor chain head={}: {}", head, cause);
  };
  DescriptorChain chain;
  std::optional<uint64_t> indirect_address;
  size_t table_size = table.size() / sizeof(RingDescriptor);
  size_t index = head;
  for (size_t length = 0; length < DescriptorChain::kMaxLength; ++length) {
    if (index >= table_size) {
      return make_chain_error(fmt::format("index={} exceeds table_size={}", index, table_size));
    }
    const size_t offset = index * sizeof(RingDescriptor);
    RingDescriptor descriptor;
    Result<> result;
    if (indirect_address) {
      result = memory.read_bytes(*indirect_address + offset, get_writable_object_bytes(descriptor));
    } else {
      descriptor = std::bit_cast<RingDescriptor>(std::array{
          load_shared<uint64_t>(&table[offset]), load_shared<uint64_t>(&table[offset + 8])});
    }
    const GuestRange range{descriptor.guest_address, descriptor.size_bytes};
    if (result = result.and_then([&] { return memory.check_range(range); }); !result) {
      return make_chain_error(result.error().message);
    }
    const bool has_next = (descriptor.flags & RingDescriptor::kNextFlag) != 0;
    if ((descriptor.flags & RingDescriptor::kIndirectFlag) != 0) {
      if (indirect_address || has_next || range.size_bytes % sizeof(RingDescriptor) != 0) {
        return make_chain_error(fmt::format(
            "an indirect descriptor is nested, or has invalid flags={} or size_bytes={}",
            descriptor.flags, range.size_bytes));
      }
      indirect_address = range.guest_address;
      table_size = range.size_bytes / sizeof(RingDescriptor);
      index = 0;
      continue;
    }
    if ((descriptor.flags & RingDescriptor::kWritableFlag) != 0) {
      chain.writable.append_range(range);
    } else if (chain.writable.get_range_count() == 0) {
      chain.readable.append_range(range);
    } else {
      return make_chain_error("a readable descriptor follows a writable one");
    }
    if (!has_next) {
      return chain;
    }
    index = descriptor.next_index;
  }
  return make_chain_error(
      fmt::format("it has a cycle or more than {} descriptors", DescriptorChain::kMaxLength));
}

}  // namespace steadydisk::vhost_user
