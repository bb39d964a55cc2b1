#pragma once

#include <optional>

#include "frontend/vhost_user/guest_memory.h"

namespace steadydisk::vhost_user {

// The driver's side of one split ring, for tests and benchmarks. It trusts the device. Each request
// occupies a slot, which the caller chooses.
class DriverQueue {
 public:
  struct Request {
    uint16_t slot = 0;
    uint32_t type = VIRTIO_BLK_T_IN;
    uint64_t offset = 0;
    GuestRange data;
  };
  struct Completion {
    uint16_t slot = 0;
    uint8_t status = 0;
    uint32_t written_bytes = 0;

    bool operator==(const Completion&) const = default;
  };

  static constexpr size_t compute_memory_bytes(size_t size) { return 128 * size + 4096; }

  // Guest and user addresses are offsets into `memory`. The queue's own part starts at `address`.
  DriverQueue(std::span<std::byte> memory, uint64_t address, uint16_t size, uint64_t features);

  const RingAddresses& get_addresses() const { return addresses_; }
  const FileDescriptor& get_kick_descriptor() const { return kick_; }
  // Readable after an interrupt.
  const FileDescriptor& get_call_descriptor() const { return call_; }
  uint16_t get_slot_count() const { return size_ / descriptors_per_slot_; }
  uint16_t load_used_index() const;

  // The device sees the request after publish_requests(). Returns its descriptors.
  std::span<RingDescriptor> add_request(const Request& request);
  // Kicks the device if it has asked for that.
  void publish_requests();
  // After nothing is returned, the next completion raises an interrupt.
  std::optional<Completion> take_completion();

 private:
  std::byte* get_pointer(uint64_t address) const { return memory_.data() + address; }

  std::span<std::byte> memory_;
  uint16_t size_;
  uint16_t descriptors_per_slot_;
  bool has_event_indexes_;
  RingAddresses addresses_;
  uint64_t slots_address_;
  FileDescriptor kick_;
  FileDescriptor call_;
  uint16_t available_index_ = 0;
  uint16_t published_index_ = 0;
  uint16_t used_index_ = 0;
};

}  // namespace steadydisk::vhost_user
