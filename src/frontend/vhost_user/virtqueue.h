#pragma once

#include <optional>
#include <vector>

#include "frontend/vhost_user/inflight_region.h"

namespace steadydisk::vhost_user {

// Takes heads from a split ring and publishes their completions, so that each is published exactly
// once across restarts and migrations. Its whole state can be recovered from the ring and the
// inflight log. It does no I/O. A failed call changes nothing.
class Virtqueue {
 public:
  static constexpr const char* kStaleMemoryText =
      "the guest was migrated or saved while its gateway was down or fenced, so its memory may "
      "lack completed requests: restart the guest in a new QEMU process";

  static bool has_stale_memory(const SplitRing& ring, const std::optional<InflightLog>& log) {
    return ring.needs_recovery() && !(log && log->has_started());
  }
  // `log` is empty if the front end does not keep an inflight region.
  static Result<Virtqueue> open_queue(SplitRing ring, uint16_t size,
                                      std::optional<InflightLog> log);

  SplitRing& get_ring() { return ring_; }
  uint16_t get_used_index() const { return used_index_; }
  // Includes the heads that await their resubmission.
  bool has_unpublished_heads() const { return get_oldest_head() != size_; }
  // Whether a published completion has overtaken an unpublished head.
  bool has_reordered_completions() const;
  bool has_resubmissions() const { return next_resubmitted_head_ != size_; }

  // The heads that an earlier process has left come first, in their original order. After nothing
  // is returned, the driver kicks for the next head.
  Result<std::optional<uint16_t>> find_next_head();
  // Consumes the result of find_next_head().
  void take_head(uint16_t head);
  void complete_head(uint16_t head, uint32_t written_bytes);

  // Call before the first write to guest memory that the dirty log records.
  void set_logging(bool is_logging);
  // With `is_ordered`, a completion waits for those of all earlier heads. Returns true if the
  // driver needs an interrupt.
  bool publish_completions(bool is_ordered);

 private:
  // The unpublished heads form a circular list in sequence order. Index `size_` is its sentinel.
  struct Slot {
    uint64_t sequence = 0;  // Zero unless the head is in the list.
    std::optional<uint32_t> written_bytes;
    uint16_t previous_head = 0;
    uint16_t next_head = 0;
  };

  Virtqueue(SplitRing ring, uint16_t size, std::optional<InflightLog> log);

  uint16_t get_oldest_head() const { return slots_[size_].next_head; }
  void append_slot(InflightLog::Entry entry);
  void move_to_used_ring(uint16_t head);
  bool compute_needs_recovery() const;

  SplitRing ring_;
  uint16_t size_;
  std::optional<InflightLog> log_;
  std::vector<Slot> slots_;
  uint16_t used_index_;
  uint16_t available_index_;
  uint16_t next_resubmitted_head_;
  uint64_t last_sequence_ = 0;
  uint64_t max_published_sequence_ = 0;
  bool is_logging_ = false;
  std::vector<uint16_t> completed_heads_;
};

}  // namespace steadydisk::vhost_user
