#include "frontend/vhost_user/split_ring.h"

namespace steadydisk::vhost_user {
namespace {

// The event index of a started ring is near its used index. A record is at one of these distances.
// Saved guests hold it, so every later release must use the same values.
constexpr uint16_t kMinRecordDistance = 0x4000;
constexpr uint16_t kRecordCount = 32749;  // A prime.

uint16_t compute_record_distance(uint64_t size_bytes) {
  return kMinRecordDistance + size_bytes % kRecordCount;
}

}  // namespace

Result<SplitRing> SplitRing::map_ring(std::shared_ptr<const GuestMemory> memory,
                                      const RingLayout& layout) {
  Result<> result;
  const auto translate = [&](const char* name, uint64_t address, size_t size_bytes,
                             size_t alignment) {
    std::byte* start = memory->translate_user_range(address, size_bytes);
    if (start == nullptr || reinterpret_cast<uintptr_t>(start) % alignment != 0) {
      result = make_error(ErrorCode::kInvalidArgument,
                          "the {} at user_address={:#x} is misaligned or outside guest memory",
                          name, address);
      return std::span<std::byte>();
    }
    return std::span(start, size_bytes);
  };
  const RingAddresses& addresses = layout.addresses;
  SplitRing ring;
  ring.descriptors_ = translate("descriptor table", addresses.descriptor_user_address,
                                layout.size * sizeof(RingDescriptor), alignof(RingDescriptor));
  ring.available_ = translate("available ring", addresses.available_user_address,
                              get_ring_bytes<uint16_t>(layout.size), alignof(uint16_t))
                        .data();
  ring.used_ = translate("used ring", addresses.used_user_address,
                         get_ring_bytes<UsedEntry>(layout.size), alignof(UsedEntry))
                   .data();
  ring.memory_ = std::move(memory);
  ring.layout_ = layout;
  return result.map([&] { return std::move(ring); });
}

Result<std::optional<uint16_t>> SplitRing::find_available_head(uint16_t available_index) const {
  const auto end_index = load_shared<uint16_t>(available_ + kRingIndexOffset);
  if (end_index == available_index) {
    return std::nullopt;
  }
  if (static_cast<uint16_t>(end_index - available_index) > layout_.size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the available index has moved from {} to {}, beyond queue_size={}",
                      available_index, end_index, layout_.size);
  }
  return load_shared<uint16_t>(available_ +
                               get_slot_offset<uint16_t>(available_index & (layout_.size - 1)));
}

void SplitRing::request_kick(uint16_t available_index) {
  if (layout_.has_event_indexes) {
    store_used_field(get_slot_offset<UsedEntry>(layout_.size), available_index);
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

uint32_t SplitRing::load_used_head(uint16_t used_index) const {
  return load_shared<uint32_t>(get_used_slot(used_index));
}

void SplitRing::store_used_entry(uint16_t used_index, UsedEntry entry) {
  std::byte* slot = get_used_slot(used_index);
  store_shared<uint32_t>(slot + offsetof(UsedEntry, head), entry.head);
  store_shared<uint32_t>(slot + offsetof(UsedEntry, written_bytes), entry.written_bytes);
}

bool SplitRing::publish_used_index(uint16_t old_index, uint16_t new_index) {
  store_used_field(kRingIndexOffset, new_index);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!layout_.has_event_indexes) {
    return (load_shared<uint16_t>(available_ + kRingFlagsOffset) & kNoNotificationFlag) == 0;
  }
  return has_passed_event(
      load_shared<uint16_t>(available_ + get_slot_offset<uint16_t>(layout_.size)), old_index,
      new_index);
}

bool SplitRing::needs_recovery() const {
  return (load_shared<uint16_t>(used_ + kRingFlagsOffset) & kNeedsRecoveryFlag) != 0;
}

void SplitRing::set_needs_recovery(bool needs_recovery) {
  store_used_flags(needs_recovery, load_stop_order());
}

StopOrder SplitRing::load_stop_order() const {
  const auto order =
      static_cast<StopOrder>(load_shared<uint16_t>(used_ + kRingFlagsOffset) & ~kNeedsRecoveryFlag);
  return order == StopOrder::kNotLast || order == StopOrder::kLast ? order : StopOrder::kUnknown;
}

void SplitRing::store_stop_order(StopOrder order) { store_used_flags(needs_recovery(), order); }

void SplitRing::store_used_flags(bool needs_recovery, StopOrder order) {
  store_used_field(kRingFlagsOffset,
                   (needs_recovery ? kNeedsRecoveryFlag : 0) | static_cast<uint16_t>(order));
}

void SplitRing::record_known_size(uint64_t size_bytes) {
  if (layout_.has_event_indexes) {
    store_used_field(get_slot_offset<UsedEntry>(layout_.size),
                     load_used_index() + compute_record_distance(size_bytes));
  }
}

bool SplitRing::has_other_known_size(uint64_t size_bytes) const {
  if (!layout_.has_event_indexes) {
    return false;
  }
  const uint16_t distance =
      load_shared<uint16_t>(used_ + get_slot_offset<UsedEntry>(layout_.size)) - load_used_index();
  return distance >= kMinRecordDistance && distance < kMinRecordDistance + kRecordCount &&
         distance != compute_record_distance(size_bytes);
}

void SplitRing::store_used_field(size_t offset, uint16_t value) {
  if (load_shared<uint16_t>(used_ + offset) != value) {
    store_shared<uint16_t>(used_ + offset, value);
    has_unlogged_change_ = true;
  }
}

Result<> SplitRing::log_changes() {
  if (!std::exchange(has_unlogged_change_, false) ||
      (layout_.addresses.flags & RingAddresses::kLogFlag) == 0) {
    return {};
  }
  // Without event indexes, the ring may end before that field.
  return memory_->mark_dirty(
      {layout_.addresses.used_log_address, layout_.has_event_indexes
                                               ? get_ring_bytes<UsedEntry>(layout_.size)
                                               : get_slot_offset<UsedEntry>(layout_.size)});
}

}  // namespace steadydisk::vhost_user
