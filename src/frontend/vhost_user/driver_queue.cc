#include "frontend/vhost_user/driver_queue.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "volume/block_device.h"

namespace steadydisk::vhost_user {
namespace {

constexpr uint16_t kChainLength = 3;
constexpr uint8_t kUnwrittenStatus = 0xff;

struct Slot {
  std::array<RingDescriptor, kChainLength> indirect_table;
  virtio_blk_outhdr header;
  uint8_t status;
};

}  // namespace

DriverQueue::DriverQueue(std::span<std::byte> memory, uint64_t address, uint16_t size,
                         uint64_t features)
    : memory_(memory),
      size_(size),
      descriptors_per_slot_((features & kIndirectFeature) != 0 ? 1 : kChainLength),
      has_event_indexes_((features & kEventIndexFeature) != 0),
      kick_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      call_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  std::ranges::fill(memory.subspan(address, compute_memory_bytes(size)), std::byte{0});
  const auto allocate_bytes = [&](size_t size_bytes) {
    return std::exchange(address, address + (size_bytes + 63) / 64 * 64);
  };
  addresses_.descriptor_user_address = allocate_bytes(size * sizeof(RingDescriptor));
  addresses_.available_user_address = allocate_bytes(get_ring_bytes<uint16_t>(size));
  addresses_.used_user_address = allocate_bytes(get_ring_bytes<UsedEntry>(size));
  addresses_.used_log_address = addresses_.used_user_address;
  slots_address_ = allocate_bytes(size * sizeof(Slot));
}

uint16_t DriverQueue::load_used_index() const {
  return load_shared<uint16_t>(get_pointer(addresses_.used_user_address + kRingIndexOffset));
}

std::span<RingDescriptor> DriverQueue::add_request(const Request& request) {
  const uint64_t slot_address = slots_address_ + request.slot * sizeof(Slot);
  Slot& slot = *reinterpret_cast<Slot*>(get_pointer(slot_address));
  slot.header = {.type = request.type, .sector = request.offset / kSectorSize};
  slot.status = kUnwrittenStatus;

  const uint16_t head = request.slot * descriptors_per_slot_;
  auto* table = reinterpret_cast<RingDescriptor*>(get_pointer(addresses_.descriptor_user_address));
  const bool is_indirect = descriptors_per_slot_ == 1;
  RingDescriptor* chain = is_indirect ? slot.indirect_table.data() : table + head;
  uint32_t length = 0;
  const auto append_descriptor = [&](uint64_t address, uint32_t size_bytes, uint16_t flags) {
    const uint16_t next_index = (is_indirect ? 0 : head) + length + 1;
    chain[length++] = {address, size_bytes, flags, next_index};
  };
  append_descriptor(slot_address + offsetof(Slot, header), sizeof(slot.header),
                    RingDescriptor::kNextFlag);
  if (request.data.size_bytes > 0) {
    const bool is_output = request.type == VIRTIO_BLK_T_IN || request.type == VIRTIO_BLK_T_GET_ID;
    append_descriptor(request.data.guest_address, request.data.size_bytes,
                      RingDescriptor::kNextFlag | (is_output ? RingDescriptor::kWritableFlag : 0));
  }
  append_descriptor(slot_address + offsetof(Slot, status), 1, RingDescriptor::kWritableFlag);
  if (is_indirect) {
    table[head] = {slot_address, static_cast<uint32_t>(length * sizeof(RingDescriptor)),
                   RingDescriptor::kIndirectFlag};
  }
  store_shared<uint16_t>(get_pointer(addresses_.available_user_address +
                                     get_slot_offset<uint16_t>(available_index_++ & (size_ - 1))),
                         head);
  return {chain, length};
}

void DriverQueue::publish_requests() {
  const uint16_t old_index = std::exchange(published_index_, available_index_);
  store_shared<uint16_t>(get_pointer(addresses_.available_user_address + kRingIndexOffset),
                         available_index_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::byte* used = get_pointer(addresses_.used_user_address);
  if (has_event_indexes_
          ? has_passed_event(load_shared<uint16_t>(used + get_slot_offset<UsedEntry>(size_)),
                             old_index, available_index_)
          : (load_shared<uint16_t>(used + kRingFlagsOffset) & kNoNotificationFlag) == 0) {
    eventfd_write(kick_.get(), 1);
  }
}

std::optional<DriverQueue::Completion> DriverQueue::take_completion() {
  if (load_used_index() == used_index_) {
    store_shared<uint16_t>(
        get_pointer(addresses_.available_user_address + get_slot_offset<uint16_t>(size_)),
        used_index_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (load_used_index() == used_index_) {
      return std::nullopt;
    }
  }
  const UsedEntry entry = *reinterpret_cast<UsedEntry*>(get_pointer(
      addresses_.used_user_address + get_slot_offset<UsedEntry>(used_index_++ & (size_ - 1))));
  const uint16_t slot = entry.head / descriptors_per_slot_;
  return Completion{slot, reinterpret_cast<Slot*>(get_pointer(slots_address_))[slot].status,
                    entry.written_bytes};
}

}  // namespace steadydisk::vhost_user
