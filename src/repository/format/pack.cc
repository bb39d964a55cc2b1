#include "repository/format/pack.h"

#include "repository/format/envelope.h"

namespace steadydisk::repository {
namespace {

constexpr uint32_t kMaxIndexBytes = 256 << 10;

bool is_valid_index(const PackIndex& index, const PackReference& reference) {
  uint64_t previous_end = 0;
  uint64_t data_block_count = 0;
  uint64_t zero_block_count = 0;
  for (const auto& [blocks, is_zero, data_index] : index.extents) {
    if (blocks.begin < previous_end || blocks.begin >= blocks.end ||
        data_index != data_block_count) {
      return false;
    }
    (is_zero ? zero_block_count : data_block_count) += blocks.end - blocks.begin;
    previous_end = blocks.end;
  }
  return !index.extents.empty() &&
         reference.blocks == Interval{index.extents.front().blocks.begin, previous_end} &&
         reference.data_block_count == data_block_count &&
         reference.zero_block_count == zero_block_count &&
         index.block_hashes.size() == data_block_count;
}

}  // namespace

bool PackReference::is_valid() const {
  const uint64_t block_count = blocks.end - blocks.begin;
  return job_number != 0 && blocks.begin < blocks.end && data_block_count <= kMaxPackEntryCount &&
         data_block_count <= block_count && zero_block_count <= block_count - data_block_count &&
         index_size_bytes != 0 && index_size_bytes <= kMaxIndexBytes;
}

void PackBuilder::add_data_block(uint64_t block, std::string_view data) {
  append_extent({block, block + 1}, /*is_zero=*/false);
  index_.block_hashes.push_back(compute_string_hash(data));
  // Untouched pages cost nothing, whereas growth would copy the pack. The index needs far less than
  // the extra 16th.
  data_.reserve(size_t{kMaxPackEntryCount} * (kBlockSize + kBlockSize / 16));
  data_ += data;
  ++entry_count_;
}

void PackBuilder::add_zero_blocks(Interval blocks) {
  zero_block_count_ += blocks.end - blocks.begin;
  if (append_extent(blocks, /*is_zero=*/true)) {
    ++entry_count_;
  }
}

bool PackBuilder::append_extent(Interval blocks, bool is_zero) {
  std::vector<PackExtent>& extents = index_.extents;
  if (!extents.empty() && extents.back().blocks.end == blocks.begin &&
      extents.back().is_zero == is_zero) {
    extents.back().blocks.end = blocks.end;
    return false;
  }
  extents.push_back({blocks, is_zero, static_cast<uint32_t>(index_.block_hashes.size())});
  return true;
}

Pack PackBuilder::finish_pack(const JobId& job, uint32_t pack_index) {
  Pack pack{{.job_number = job.number,
             .pack_index = pack_index,
             .blocks = {index_.extents.front().blocks.begin, index_.extents.back().blocks.end},
             .data_block_count = static_cast<uint32_t>(index_.block_hashes.size()),
             .zero_block_count = zero_block_count_},
            std::move(data_)};
  const std::string index_bytes = encode_envelope(
      pack.reference.get_key(job.lineage), [&](Encoder& encoder) { encoder.encode(index_); });
  pack.reference.index_size_bytes = index_bytes.size();
  pack.reference.index_hash = compute_string_hash(index_bytes);
  pack.bytes += index_bytes;
  *this = {};
  return pack;
}

Result<PackIndex> decode_pack_index(const std::string& lineage, const PackReference& reference,
                                    std::string_view bytes) {
  const std::string key = reference.get_key(lineage);
  PackIndex index;
  const Result<> result = decode_envelope(key, bytes, [&](Decoder& decoder) {
    return decoder.decode(index) && is_valid_index(index, reference);
  });
  if (!result) {
    return tl::unexpected(result.error());
  }
  if (compute_string_hash(bytes) != reference.index_hash) {
    return make_error(ErrorCode::kCorruption,
                      "{} is foreign: its index does not have the manifest's index_hash", key);
  }
  return index;
}

}  // namespace steadydisk::repository
