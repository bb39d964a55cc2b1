#include "group/block_version.h"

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

}  // namespace steadydisk
