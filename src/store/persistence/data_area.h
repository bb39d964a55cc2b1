#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "store/persistence/store_device.h"
#include "store/versions/slot_allocator.h"

namespace steadydisk {

// Appends the device writes that store the blocks of `data` in `slots`. It extends the last one
// while the slots are adjacent.
void append_slot_writes(std::span<const Slot> slots, Buffer data, std::vector<BlockWrite>& writes);

struct SlotData {
  Buffer data;  // One block for each version. A version without data reads as zero.
  std::bitset<kMaxTransferBlocks> is_corrupt;
  bool has_read_error = false;  // The data of the corrupt blocks is then undefined.
};

// The data slots: their allocation, and their reads, which join adjacent slots.
class DataArea {
 public:
  using VersionList = absl::InlinedVector<StoredVersion, 4>;

  DataArea(StoreDevice& device, Slot first_slot, uint64_t slot_count)
      : device_(device), first_slot_(first_slot), allocator_(first_slot, slot_count) {}

  SlotAllocator& get_allocator() { return allocator_; }
  const SlotAllocator& get_allocator() const { return allocator_; }

  // Includes the slots that wait for free_deferred_slots().
  uint64_t get_free_slot_count() const { return allocator_.get_free_count() + deferred_count_; }
  // `count` is at most get_free_slot_count(). It first frees as many deferred slots, so those
  // never refuse a write, and overwrites cannot accumulate them on a saturated thread.
  SlotList allocate_slots(size_t count, AllocationHint hint = {});

  // Reads and verifies up to kMaxTransferBlocks. `on_done` never runs inside the call.
  void read_slots(VersionList versions, IoClass io_class, Callback<SlotData> on_done) {
    start_read(std::move(versions), io_class, /*must_verify=*/true, std::move(on_done));
  }
  // The same, but only an unreadable block counts as corrupt. The caller verifies the others, and
  // calls start_read_back_check() if one is corrupt.
  void read_unverified_slots(VersionList versions, IoClass io_class, Callback<SlotData> on_done) {
    start_read(std::move(versions), io_class, /*must_verify=*/false, std::move(on_done));
  }
  void start_read_back_check() { device_.get_read_back_check().start_check(first_slot_); }
  // Writes data that is already durable in the journal, without a flush, and after the requests
  // that are ready. Until `on_done`, reads of its slots are served from memory.
  void write_back_slots(std::vector<BlockWrite> writes, Callback<> on_done);
  // Frees each of `slots` once no read or write-back of that slot is in flight. Updating the
  // allocator takes up to 100 ns a slot, so a long list is deferred, and `on_deferral` is called.
  void free_slots(std::vector<Slot> slots);
  void set_deferral_handler(Callback<> on_deferral) { on_deferral_ = std::move(on_deferral); }
  bool has_deferred_slots() const { return deferred_count_ > 0; }
  // Passes up to `max_count` deferred slots to the allocator, and returns their number.
  size_t free_deferred_slots(size_t max_count);
  // Until unpin_slot(), free_slots() does not make the allocated `slot` available.
  void pin_slot(Slot slot) { ++pins_[slot].operation_count; }
  void unpin_slot(Slot slot);
  void collect_pending_slots(std::vector<Slot>& slots) const;

 private:
  struct Read;
  // Keeps a slot from being reused during device operations.
  struct Pin {
    uint32_t operation_count = 0;
    bool is_freed = false;
  };

  void start_read(VersionList versions, IoClass io_class, bool must_verify,
                  Callback<SlotData> on_done);
  void finish_read(Read& read);

  StoreDevice& device_;
  Slot first_slot_;
  SlotAllocator allocator_;
  // Nothing owns or pins them. Each takes a third of the memory that its version has released.
  std::deque<std::vector<Slot>> deferred_slots_;
  uint64_t deferred_count_ = 0;
  Callback<> on_deferral_;
  std::map<Slot, Buffer> unwritten_blocks_;
  absl::flat_hash_map<Slot, Pin> pins_;
};

}  // namespace steadydisk
