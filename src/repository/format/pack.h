#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/interval_set.h"
#include "base/result.h"
#include "group/types.h"
#include "repository/format/object_name.h"

// A pack is its data blocks in ascending order, followed by a PackIndex in an envelope.
// Block numbers are those of the volume.
namespace steadydisk::repository {

// Bounds the sum of a pack's data blocks and zero extents, and thus its data to 32 MiB.
inline constexpr uint32_t kMaxPackEntryCount = 8192;

// What a manifest stores about a pack.
struct PackReference {
  uint64_t job_number = 0;
  uint32_t pack_index = 0;
  Interval blocks;  // From the first extent's begin to the last one's end.
  uint32_t data_block_count = 0;
  uint64_t zero_block_count = 0;
  uint32_t index_size_bytes = 0;
  uint64_t index_hash = 0;
  uint64_t retain_until_unix_seconds = 0;  // A lower bound of the object lock's end.

  STEADYDISK_FIELDS(job_number, pack_index, blocks, data_block_count, zero_block_count,
                    index_size_bytes, index_hash, retain_until_unix_seconds)
  bool operator==(const PackReference&) const = default;
  bool is_valid() const;

  std::string get_key(const std::string& lineage) const {
    return format_object_key({{lineage, job_number}, ObjectKind::kPack, pack_index});
  }
  uint64_t get_index_offset() const { return uint64_t{data_block_count} * kBlockSize; }
  uint64_t get_size_bytes() const { return get_index_offset() + index_size_bytes; }
};

struct PackExtent {
  Interval blocks;
  bool is_zero = false;
  uint32_t data_index = 0;  // The number of data blocks in the preceding extents.

  STEADYDISK_FIELDS(blocks, is_zero, data_index)
  bool operator==(const PackExtent&) const = default;
};

struct PackIndex {
  std::vector<PackExtent> extents;     // Nonempty, ascending and disjoint.
  std::vector<uint64_t> block_hashes;  // One for each data block.

  STEADYDISK_FIELDS(extents, block_hashes)
};

struct Pack {
  PackReference reference;
  std::string bytes;
};

// Blocks must be added in ascending order, up to kMaxPackEntryCount.
class PackBuilder {
 public:
  void add_data_block(uint64_t block, std::string_view data);
  void add_zero_blocks(Interval blocks);
  uint32_t get_entry_count() const { return entry_count_; }

  // Requires at least one entry. The builder is empty afterwards.
  Pack finish_pack(const JobId& job, uint32_t pack_index);

 private:
  // Returns false if it has only extended the last extent.
  bool append_extent(Interval blocks, bool is_zero);

  PackIndex index_;
  std::string data_;
  uint64_t zero_block_count_ = 0;
  uint32_t entry_count_ = 0;
};

// `bytes` are the pack's from get_index_offset() on. The result agrees with `reference`.
Result<PackIndex> decode_pack_index(const std::string& lineage, const PackReference& reference,
                                    std::string_view bytes);

}  // namespace steadydisk::repository
