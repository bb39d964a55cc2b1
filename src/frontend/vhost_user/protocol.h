#pragma once

#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

// The messages of QEMU's docs/interop/vhost-user.rst, and the split ring of virtio 1.2.
namespace steadydisk::vhost_user {

static_assert(std::endian::native == std::endian::little);

enum class MessageType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnabled = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightRegion = 31,
  kSetInflightRegion = 32,
  kGetMaxMemoryRegions = 36,
  kAddMemoryRegion = 37,
  kRemoveMemoryRegion = 38,
};
// The back-end channel has its own message numbers.
inline constexpr MessageType kConfigChangeMessage{2};

inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kVersionFlag = 1;
inline constexpr uint32_t kReplyFlag = 4;
inline constexpr uint32_t kNeedsReplyFlag = 8;

constexpr uint64_t make_feature(int bit) { return uint64_t{1} << bit; }

inline constexpr uint64_t kLoggingFeature = make_feature(26);
inline constexpr uint64_t kIndirectFeature = make_feature(28);
inline constexpr uint64_t kEventIndexFeature = make_feature(29);
inline constexpr uint64_t kProtocolFeaturesFeature = make_feature(30);

inline constexpr uint64_t kMultiQueueProtocolFeature = make_feature(0);
inline constexpr uint64_t kLogFileProtocolFeature = make_feature(1);
inline constexpr uint64_t kReplyAckProtocolFeature = make_feature(3);
inline constexpr uint64_t kBackEndChannelProtocolFeature = make_feature(5);
inline constexpr uint64_t kConfigProtocolFeature = make_feature(9);
inline constexpr uint64_t kInflightProtocolFeature = make_feature(12);
inline constexpr uint64_t kMemorySlotsProtocolFeature = make_feature(15);

// The payload of kSetRingKick, kSetRingCall and kSetRingError is a queue index and this flag.
inline constexpr uint64_t kNoDescriptorFlag = 0x100;
inline constexpr uint32_t kMaxQueueCount = 256;
inline constexpr uint32_t kMaxQueueSize = 1024;  // QEMU's limit.
inline constexpr uint64_t kLogPageBytes = 4096;

struct MessageHeader {
  MessageType type{};
  uint32_t flags = kVersionFlag;
  uint32_t payload_bytes = 0;
};

struct RingState {
  uint32_t queue_index = 0;
  uint32_t value = 0;
};

struct RingAddresses {
  static constexpr uint32_t kLogFlag = 1;

  uint32_t queue_index = 0;
  uint32_t flags = 0;
  uint64_t descriptor_user_address = 0;
  uint64_t used_user_address = 0;
  uint64_t available_user_address = 0;
  uint64_t used_log_address = 0;
};

// Descriptors hold guest addresses. RingAddresses holds the front end's user addresses.
struct RegionDescription {
  uint64_t guest_address = 0;
  uint64_t size_bytes = 0;
  uint64_t user_address = 0;
  uint64_t file_offset = 0;
};

// Precedes the RegionDescriptions of a message. Only kSetMemoryTable sets the count.
struct RegionListHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct FileRange {
  uint64_t size_bytes = 0;
  uint64_t offset = 0;
};

struct ConfigHeader {
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  uint32_t flags = 0;
};

struct InflightDescription {
  FileRange range;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

struct RingDescriptor {
  static constexpr uint16_t kNextFlag = 1;
  static constexpr uint16_t kWritableFlag = 2;
  static constexpr uint16_t kIndirectFlag = 4;

  uint64_t guest_address = 0;
  uint32_t size_bytes = 0;
  uint16_t flags = 0;
  uint16_t next_index = 0;
};

struct UsedEntry {
  uint32_t head = 0;
  uint32_t written_bytes = 0;
};

// The available ring and the used ring each have flags, an index, their entries and an event index.
inline constexpr size_t kRingFlagsOffset = 0;
inline constexpr size_t kRingIndexOffset = 2;
inline constexpr uint16_t kNoNotificationFlag = 1;

// With `slot` equal to the queue size, this is the offset of the event index.
template <typename Entry>
constexpr size_t get_slot_offset(size_t slot) {
  return 4 + slot * sizeof(Entry);
}
template <typename Entry>
constexpr size_t get_ring_bytes(size_t queue_size) {
  return get_slot_offset<Entry>(queue_size) + sizeof(uint16_t);
}

// Whether `event_index` is in [old_index, new_index), modulo 2^16.
constexpr bool has_passed_event(uint16_t event_index, uint16_t old_index, uint16_t new_index) {
  return static_cast<uint16_t>(event_index - old_index) <
         static_cast<uint16_t>(new_index - old_index);
}

template <typename T>
std::span<const std::byte> get_object_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}
template <typename T>
std::span<std::byte> get_writable_object_bytes(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace steadydisk::vhost_user
