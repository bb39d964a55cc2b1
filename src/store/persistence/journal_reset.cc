#include "store/persistence/journal_reset.h"

#include <algorithm>

namespace steadydisk {
namespace {

// A power loss can make a block of each write unreadable, and a failed read can take seconds.
constexpr size_t kMaxWritesInFlight = 16;

void reset_from(StoreDevice& device, const BlockRing& ring, const Buffer& block, uint64_t position,
                Callback<> on_done) {
  std::vector<BlockWrite> writes;
  while (position < ring.block_count && writes.size() < kMaxWritesInFlight) {
    const uint64_t count = std::min(ring.block_count - position, Device::kMaxBuffersPerWrite);
    writes.push_back({ring.get_block(position), count, BufferList(count, block)});
    position += count;
  }
  if (position < ring.block_count) {
    on_done = [&device, ring, block, position, on_done = std::move(on_done)]() mutable {
      reset_from(device, ring, block, position, std::move(on_done));
    };
  }
  device.write_scattered_blocks(std::move(writes), IoClass::kBackground, std::move(on_done));
}

}  // namespace

void reset_journal(StoreDevice& device, const BlockRing& ring, JournalIdentity identity,
                   Callback<> on_done) {
  reset_from(device, ring, encode_unwritten_block(identity), 0, std::move(on_done));
}

}  // namespace steadydisk
