#pragma once

#include <memory>
#include <optional>

#include "frontend/vhost_user/descriptor_chain.h"

namespace steadydisk::vhost_user {

struct RingLayout {
  uint16_t size = 0;  // A power of two.
  RingAddresses addresses;
  bool has_event_indexes = false;
};

// Whether a device was the last to stop of those that shared a dirty log. QEMU reads that log for
// the last time at the last stop. The values are bits of a stopped ring's used flags. Saved guests
// hold them, so every later release must use the same.
enum class StopOrder : uint16_t { kUnknown = 0, kNotLast = 0x2, kLast = 0x4 };

// The device's view of a split virtqueue. The caller holds the indexes, which wrap at 2^16.
class SplitRing {
 public:
  // A bit of the used ring's flags that drivers ignore, and that migrates with the guest. It is set
  // while only the holder of the inflight region can resume the queue. See journal/vhost-user.md.
  static constexpr uint16_t kNeedsRecoveryFlag = 0x8000;

  static Result<SplitRing> map_ring(std::shared_ptr<const GuestMemory> memory,
                                    const RingLayout& layout);

  // Nothing if the driver has not yet filled `available_index`.
  Result<std::optional<uint16_t>> find_available_head(uint16_t available_index) const;
  // Asks for a kick when the driver fills `available_index`. It may already have, so look again.
  void request_kick(uint16_t available_index);
  Result<DescriptorChain> parse_chain(uint16_t head) const {
    return parse_descriptor_chain(*memory_, descriptors_, head);
  }

  uint16_t load_used_index() const { return load_shared<uint16_t>(used_ + kRingIndexOffset); }
  uint32_t load_used_head(uint16_t used_index) const;
  void store_used_entry(uint16_t used_index, UsedEntry entry);
  // Returns true if the driver needs an interrupt.
  bool publish_used_index(uint16_t old_index, uint16_t new_index);

  bool needs_recovery() const;
  void set_needs_recovery(bool needs_recovery);
  // The byte of the used ring's flags whose only bit is kNeedsRecoveryFlag.
  std::span<std::byte> get_recovery_flag_byte() const { return {used_ + kRingFlagsOffset + 1, 1}; }

  StopOrder load_stop_order() const;
  void store_stop_order(StopOrder order);

  // A stopped ring carries a hash of the disk size that its guest knows, because QEMU migrates no
  // such size. It is in the event index, which each start rewrites.
  void record_known_size(uint64_t size_bytes);
  // False if the ring has no record.
  bool has_other_known_size(uint64_t size_bytes) const;

  // Marks the used ring dirty if it has changed since the last call.
  Result<> log_changes();

 private:
  SplitRing() = default;

  std::byte* get_used_slot(uint16_t used_index) const {
    return used_ + get_slot_offset<UsedEntry>(used_index & (layout_.size - 1));
  }
  void store_used_flags(bool needs_recovery, StopOrder order);
  void store_used_field(size_t offset, uint16_t value);

  std::shared_ptr<const GuestMemory> memory_;
  RingLayout layout_;
  std::span<std::byte> descriptors_;
  std::byte* available_ = nullptr;
  std::byte* used_ = nullptr;
  bool has_unlogged_change_ = false;
};

}  // namespace steadydisk::vhost_user
