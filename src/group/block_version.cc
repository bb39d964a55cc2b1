#include "group/block_version.h"

#include <algorithm>

#include "base/check.h"

namespace steadydisk {

bool VersionBatch::is_valid() const {
  size_t offset = 0;
  for (const BlockVersion& version : versions) {
    if (version.index == 0 ||
        !version.blocks.is_valid(version.is_tombstone ? kBlocksPerExtent : 1)) {
      return false;
    }
    if (!version.is_tombstone) {
      if (offset + kBlockSize > data.size() ||
          compute_checksum(data.get_bytes().subspan(offset, kBlockSize)) != version.checksum) {
        return false;
      }
      offset += kBlockSize;
    }
  }
  return offset == data.size() && offset <= size_t{kMaxTransferBlocks} * kBlockSize;
}

void VersionBatch::append_placeholders(std::span<const BlockVersion> corrupt_versions) {
  size_t offset = data.size();
  Buffer extended = Buffer::allocate_zeroed(offset + corrupt_versions.size() * kBlockSize);
  std::ranges::copy(data.get_bytes(), extended.data());
  for (const BlockVersion& version : corrupt_versions) {
    STEADYDISK_CHECK(!version.is_tombstone && version.blocks.count == 1,
                     "is_tombstone={} block_count={}", version.is_tombstone, version.blocks.count);
    const auto bytes = extended.get_bytes().subspan(offset, kBlockSize);
    // With the complement, the zeros would pass for the previous contents of a doubtful write.
    if (const Checksum checksum = compute_checksum(bytes);
        checksum == version.checksum || checksum == ~version.checksum) {
      bytes.front() = std::byte{1};
    }
    versions.push_back(version);
    offset += kBlockSize;
  }
  data = std::move(extended);
}

}  // namespace steadydisk
