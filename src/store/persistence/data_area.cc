#include "store/persistence/data_area.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxWriteBlocks = 256;
static_assert(kMaxWriteBlocks <= Device::kMaxBuffersPerWrite);
constexpr size_t kMaxUndeferredSlotCount = 128;

}  // namespace

struct DataArea::Read {
  VersionList versions;
  SlotData result;
  bool must_verify = true;
  size_t pending_count = 0;
  Callback<SlotData> on_done;

  bool has_expected_checksum(size_t block) const {
    const auto bytes = result.data.get_bytes().subspan(block * kBlockSize, kBlockSize);
    return !must_verify || compute_checksum(bytes) == versions[block].checksum;
  }
};

void append_slot_writes(std::span<const Slot> slots, Buffer data, std::vector<BlockWrite>& writes) {
  if (reinterpret_cast<uintptr_t>(data.data()) % Buffer::kAlignment != 0) {
    data = Buffer::copy_from(data.get_bytes());
  }
  for (size_t first = 0, end = 1; first < slots.size(); first = end++) {
    while (end < slots.size() && slots[end] == slots[end - 1] + 1) {
      ++end;
    }
    if (writes.empty() || writes.back().first_block + writes.back().block_count != slots[first] ||
        writes.back().block_count + (end - first) > kMaxWriteBlocks) {
      writes.push_back({.first_block = slots[first]});
    }
    writes.back().block_count += end - first;
    writes.back().buffers.push_back(data.get_slice(first * kBlockSize, (end - first) * kBlockSize));
  }
}

void DataArea::start_read(VersionList versions, IoClass io_class, bool must_verify,
                          Callback<SlotData> on_done) {
  const size_t count = versions.size();
  const auto read = std::make_shared<Read>(Read{.versions = std::move(versions),
                                                .result = {Buffer::allocate(count * kBlockSize)},
                                                .must_verify = must_verify,
                                                .on_done = std::move(on_done)});
  for (size_t first = 0, end = 1; first < count; first = end++) {
    const Slot slot = read->versions[first].slot;
    if (slot == kNoSlot) {
      std::memset(read->result.data.data() + first * kBlockSize, 0, kBlockSize);
      continue;
    }
    if (const auto block = unwritten_blocks_.find(slot); block != unwritten_blocks_.end()) {
      count_rare_path<"store.read_during_write_back">();
      std::memcpy(read->result.data.data() + first * kBlockSize, block->second.data(), kBlockSize);
      read->result.is_corrupt[first] = !read->has_expected_checksum(first);
      continue;
    }
    while (end < count && read->versions[end].slot == slot + (end - first) &&
           !unwritten_blocks_.contains(read->versions[end].slot)) {
      ++end;
    }
    for (size_t block = first; block < end; ++block) {
      ++pins_[read->versions[block].slot].operation_count;
    }
    ++read->pending_count;
    device_.read_blocks(
        slot, read->result.data.get_slice(first * kBlockSize, (end - first) * kBlockSize), io_class,
        [this, read, first, end](const Result<>& result) {
          read->result.has_read_error |= !result;
          for (size_t block = first; block < end; ++block) {
            read->result.is_corrupt[block] = !result || !read->has_expected_checksum(block);
            unpin_slot(read->versions[block].slot);
          }
          if (--read->pending_count == 0) {
            finish_read(*read);
          }
        });
  }
  if (read->pending_count == 0) {
    device_.defer_callback([this, read] { finish_read(*read); });
  }
}

void DataArea::write_back_slots(std::vector<BlockWrite> writes, Callback<> on_done) {
  SlotList slots;
  for (const BlockWrite& write : writes) {
    Slot slot = write.first_block;
    for (const Buffer& buffer : write.buffers) {
      for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize, ++slot) {
        unwritten_blocks_[slot] = buffer.get_slice(offset, kBlockSize);
        slots.push_back(slot);
        // A slot that was reused meanwhile could be overwritten by this older data.
        ++pins_[slot].operation_count;
      }
    }
  }
  auto finish_writes = [this, slots = std::move(slots), on_done = std::move(on_done)]() mutable {
    for (const Slot slot : slots) {
      unwritten_blocks_.erase(slot);
      unpin_slot(slot);
    }
    on_done();
  };
  device_.run_after_foreground(
      [this, writes = std::move(writes), finish_writes = std::move(finish_writes)]() mutable {
        device_.write_volatile_blocks(std::move(writes), std::move(finish_writes));
      });
}

void DataArea::free_slots(std::vector<Slot> slots) {
  std::erase_if(slots, [&](Slot slot) {
    const auto pin = pins_.find(slot);
    if (pin != pins_.end()) {
      pin->second.is_freed = true;
    }
    return pin != pins_.end();
  });
  // The recovery has no handler, and no request to delay.
  if (slots.size() <= kMaxUndeferredSlotCount || !on_deferral_) {
    allocator_.free_slots(slots);
    return;
  }
  count_rare_path<"store.slots_deferred">();
  deferred_count_ += slots.size();
  deferred_slots_.push_back(std::move(slots));
  on_deferral_();
}

size_t DataArea::free_deferred_slots(size_t max_count) {
  const size_t total_count = std::min<uint64_t>(max_count, deferred_count_);
  for (size_t missing_count = total_count; missing_count > 0;) {
    std::vector<Slot>& slots = deferred_slots_.front();
    const size_t count = std::min(missing_count, slots.size());
    allocator_.free_slots(std::span(slots).last(count));
    slots.resize(slots.size() - count);
    missing_count -= count;
    if (slots.empty()) {
      deferred_slots_.pop_front();
    }
  }
  deferred_count_ -= total_count;
  return total_count;
}

SlotList DataArea::allocate_slots(size_t count, AllocationHint hint) {
  free_deferred_slots(count);
  return allocator_.allocate_slots(count, hint);
}

void DataArea::collect_pending_slots(std::vector<Slot>& slots) const {
  for (const std::vector<Slot>& deferred : deferred_slots_) {
    slots.insert(slots.end(), deferred.begin(), deferred.end());
  }
  for (const auto& [slot, pin] : pins_) {
    if (pin.is_freed) {
      slots.push_back(slot);
    }
  }
}

void DataArea::finish_read(Read& read) {
  if (read.result.is_corrupt.any()) {
    count_rare_path<"store.corrupt_slot">();
    start_read_back_check();
  }
  read.on_done(std::move(read.result));
}

void DataArea::unpin_slot(Slot slot) {
  const auto pin = pins_.find(slot);
  if (--pin->second.operation_count > 0) {
    return;
  }
  if (pin->second.is_freed) {
    allocator_.free_slots({&slot, 1});
  }
  pins_.erase(pin);
}

}  // namespace steadydisk
