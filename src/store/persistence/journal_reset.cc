#include "store/persistence/journal_reset.h"

#include <algorithm>

namespace steadydisk {

void reset_journal(StoreDevice& device, const BlockRing& ring, JournalIdentity identity,
                   Callback<> on_done) {
  const Buffer block = encode_unwritten_block(identity);
  std::vector<BlockWrite> writes;
  for (uint64_t position = 0; position < ring.block_count; position += writes.back().block_count) {
    const uint64_t count = std::min(ring.block_count - position, Device::kMaxBuffersPerWrite);
    writes.push_back({ring.get_block(position), count, BufferList(count, block)});
  }
  device.write_scattered_blocks(std::move(writes), IoClass::kBackground, std::move(on_done));
}

}  // namespace steadydisk
