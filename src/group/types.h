#pragma once

#include <compare>
#include <cstdint>

#include "base/codec.h"

namespace steadydisk {

// The manager assigns all identifiers from 1 and never reuses one. Zero means none.
using ClusterId = uint64_t;
using NodeId = uint32_t;
using GroupId = uint64_t;
using MemberId = uint64_t;

using Term = uint64_t;
using LogIndex = uint64_t;
using SnapshotEpoch = uint64_t;

// Numbers the blocks of one group, whose stripe units are concatenated in volume order.
using BlockNumber = uint32_t;

inline constexpr uint32_t kBlockSize = 4096;
inline constexpr uint32_t kBlocksPerExtent = 1024;
inline constexpr uint64_t kExtentSize = uint64_t{kBlockSize} * kBlocksPerExtent;
inline constexpr uint32_t kGroupsPerStripe = 8;
inline constexpr uint32_t kExtentsPerGroup = 2048;
inline constexpr uint32_t kBlocksPerGroup = kExtentsPerGroup * kBlocksPerExtent;
inline constexpr uint32_t kReplicaCount = 3;

// The most blocks in one write entry, read or background step: 128 KiB.
inline constexpr uint32_t kMaxTransferBlocks = 32;

// Identifies a log entry. Of two logs, the one with the higher last position is the better.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  STEADYDISK_FIELDS(term, index)
  auto operator<=>(const LogPosition&) const = default;
};

// Identifies a volume's one writer. A group refuses requests of a lower attachment.
struct AttachmentEpoch {
  uint64_t grant = 0;          // Issued by the manager.
  uint64_t restart_count = 0;  // Raised by the gateway. Zero in the manager's own fences.

  STEADYDISK_FIELDS(grant, restart_count)
  auto operator<=>(const AttachmentEpoch&) const = default;
};

struct BlockRange {
  BlockNumber first = 0;
  uint32_t count = 0;

  STEADYDISK_FIELDS(first, count)
  bool operator==(const BlockRange&) const = default;

  BlockNumber get_end() const { return first + count; }
  bool overlaps(BlockRange other) const {
    return first < other.get_end() && other.first < get_end();
  }
  // True if the range has 1 to `max_count` blocks, all in one extent of a group.
  bool is_valid(uint32_t max_count) const {
    return count > 0 && count <= max_count && first < kBlocksPerGroup &&
           first % kBlocksPerExtent + count <= kBlocksPerExtent;
  }
};

}  // namespace steadydisk
