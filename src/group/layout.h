#pragma once

#include <algorithm>
#include <cstdint>

#include "base/interval_set.h"
#include "group/types.h"

namespace steadydisk {

// Each 64 GiB segment of a volume is striped over its own kGroupsPerStripe groups.
inline constexpr uint64_t kExtentsPerSegment = uint64_t{kGroupsPerStripe} * kExtentsPerGroup;
inline constexpr uint64_t kSegmentSize = kExtentsPerSegment * kExtentSize;
// In every layout, an aligned range of this size consists of one extent of each of those groups.
inline constexpr uint64_t kExtentRowSize = kGroupsPerStripe * kExtentSize;

inline constexpr uint32_t kSmallStripeSize = 64 << 10;
// Below this cluster version, the only stripe size is kExtentSize.
inline constexpr FormatVersion kSmallStripeVersion = 4;
inline constexpr FormatVersion kEncryptionVersion = 4;

struct BlockLocation {
  uint32_t group_index = 0;  // Into the volume's list of groups.
  BlockNumber block = 0;
};

// Maps a volume's blocks to those of its groups. It never changes, and a clone inherits it.
//
// A stripe unit is `stripe_size_bytes` of one group, and a row has one unit of each group of its
// segment. A group holds its units in volume order. The first group of a row advances with every
// kExtentSize of the volume, so that offsets with a large alignment do not all share one group.
struct VolumeLayout {
  uint32_t stripe_size_bytes = kExtentSize;
  uint64_t key_check_value = 0;  // Of the key that encrypts the blocks. Zero for none.

  STEADYDISK_FIELDS(stripe_size_bytes, key_check_value)
  bool operator==(const VolumeLayout&) const = default;

  constexpr bool is_encrypted() const { return key_check_value != 0; }
  // The bytes that a transfer of a volume of `size_bytes` covers. Ciphertext has only whole blocks.
  constexpr uint64_t get_stored_size(uint64_t size_bytes) const {
    return is_encrypted() ? (size_bytes + kBlockSize - 1) / kBlockSize * kBlockSize : size_bytes;
  }

  constexpr bool is_valid() const {
    return stripe_size_bytes == kSmallStripeSize || stripe_size_bytes == kExtentSize;
  }

  constexpr BlockLocation locate_block(uint64_t volume_block) const {
    const uint64_t offset = volume_block * kBlockSize;
    const auto group_index = static_cast<uint32_t>(
        offset / kSegmentSize * kGroupsPerStripe +
        (offset / stripe_size_bytes + get_row_rotation(offset)) % kGroupsPerStripe);
    const uint64_t group_offset =
        offset % kSegmentSize / get_row_size() * stripe_size_bytes + offset % stripe_size_bytes;
    return {group_index, static_cast<BlockNumber>(group_offset / kBlockSize)};
  }

  // The inverse of locate_block().
  constexpr uint64_t get_volume_block(BlockLocation location) const {
    const uint64_t group_offset = uint64_t{location.block} * kBlockSize;
    const uint64_t row_offset = location.group_index / kGroupsPerStripe * kSegmentSize +
                                group_offset / stripe_size_bytes * get_row_size();
    return (get_unit_offset(row_offset, location.group_index) + group_offset % stripe_size_bytes) /
           kBlockSize;
  }

  // The number of groups that hold at least one byte of a volume of `size_bytes`.
  constexpr uint32_t get_group_count(uint64_t size_bytes) const {
    const uint64_t unit_count =
        (size_bytes % kSegmentSize + stripe_size_bytes - 1) / stripe_size_bytes;
    return static_cast<uint32_t>(size_bytes / kSegmentSize * kGroupsPerStripe +
                                 std::min<uint64_t>(unit_count, kGroupsPerStripe));
  }

  // How many of the volume's first `size_bytes` the group `group_index` holds. It thus holds the
  // volume's range [a, b) in its contiguous range [get_group_size(a), get_group_size(b)).
  constexpr uint64_t get_group_size(uint64_t size_bytes, uint32_t group_index) const {
    const uint64_t segment_offset = group_index / kGroupsPerStripe * kSegmentSize;
    const uint64_t end = std::clamp(size_bytes, segment_offset, segment_offset + kSegmentSize);
    const uint64_t unit_offset = get_unit_offset(end - end % get_row_size(), group_index);
    return (end - segment_offset) / get_row_size() * stripe_size_bytes +
           std::clamp(end, unit_offset, unit_offset + stripe_size_bytes) - unit_offset;
  }

  // The volume's bytes for the longest prefix of a group's `blocks` that lies in one stripe unit.
  constexpr Interval get_first_volume_range(uint32_t group_index, Interval blocks) const {
    const uint64_t offset =
        get_volume_block({group_index, static_cast<BlockNumber>(blocks.begin)}) * kBlockSize;
    return {offset, offset + std::min((blocks.end - blocks.begin) * kBlockSize,
                                      stripe_size_bytes - offset % stripe_size_bytes)};
  }

 private:
  constexpr uint64_t get_row_size() const { return uint64_t{kGroupsPerStripe} * stripe_size_bytes; }
  constexpr uint64_t get_row_rotation(uint64_t offset) const {
    return (offset - offset % get_row_size()) / kExtentSize % kGroupsPerStripe;
  }
  constexpr uint64_t get_unit_offset(uint64_t row_offset, uint32_t group_index) const {
    return row_offset + (group_index + kGroupsPerStripe - get_row_rotation(row_offset)) %
                            kGroupsPerStripe * stripe_size_bytes;
  }
};

// `message` is a Protobuf message. It omits a stripe size of kExtentSize, as release 0.2.1 does.
template <typename Message>
VolumeLayout get_layout(const Message& message) {
  return {message.stripe_size_bytes() == 0 ? uint32_t{kExtentSize} : message.stripe_size_bytes(),
          message.key().check_value()};
}

template <typename Message>
void set_layout(Message& message, VolumeLayout layout) {
  message.set_stripe_size_bytes(layout.stripe_size_bytes == kExtentSize ? 0
                                                                        : layout.stripe_size_bytes);
  if (layout.is_encrypted()) {
    message.mutable_key()->set_check_value(layout.key_check_value);
  }
}

// Between Protobuf messages. It includes the wrapped key.
template <typename Source, typename Destination>
void copy_layout(const Source& source, Destination& destination) {
  destination.set_stripe_size_bytes(source.stripe_size_bytes());
  if (source.has_key()) {
    *destination.mutable_key() = source.key();
  }
}

}  // namespace steadydisk
