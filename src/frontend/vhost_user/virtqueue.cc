#include "frontend/vhost_user/virtqueue.h"

#include <algorithm>

namespace steadydisk::vhost_user {

Virtqueue::Virtqueue(SplitRing ring, uint16_t size, std::optional<InflightLog> log)
    : ring_(std::move(ring)),
      size_(size),
      log_(std::move(log)),
      slots_(size + 1, {.previous_head = size, .next_head = size}),
      used_index_(ring_.load_used_index()),
      available_index_(used_index_),
      next_resubmitted_head_(size) {}

Result<Virtqueue> Virtqueue::open_queue(SplitRing ring, uint16_t size,
                                        std::optional<InflightLog> log) {
  const bool needs_recovery = ring.needs_recovery();
  if (has_stale_memory(ring, log)) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", kStaleMemoryText);
  }
  const auto entries = log ? log->recover_entries(ring, size) : std::vector<InflightLog::Entry>();
  if (!entries) {
    return tl::unexpected(entries.error());
  }
  ring.store_stop_order(StopOrder::kUnknown);
  Virtqueue queue(std::move(ring), size, std::move(log));
  for (const InflightLog::Entry& entry : *entries) {
    queue.append_slot(entry);
  }
  queue.next_resubmitted_head_ = queue.get_oldest_head();
  queue.max_published_sequence_ = needs_recovery ? queue.last_sequence_ : 0;
  queue.is_logging_ = needs_recovery;  // The first set_logging() then corrects the flag.
  return queue;
}

Result<std::optional<uint16_t>> Virtqueue::find_next_head() {
  if (has_resubmissions()) {
    return next_resubmitted_head_;
  }
  auto head = ring_.find_available_head(available_index_);
  if (head && !*head) {
    ring_.request_kick(available_index_);
    head = ring_.find_available_head(available_index_);
  }
  if (head && *head && (**head >= size_ || slots_[**head].sequence != 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "head={} is already in flight, or exceeds queue_size={}", **head, size_);
  }
  return head;
}

void Virtqueue::take_head(uint16_t head) {
  if (has_resubmissions()) {
    next_resubmitted_head_ = slots_[head].next_head;
    return;
  }
  // The front end can have written any sequence to the log.
  const InflightLog::Entry entry{std::max<uint64_t>(last_sequence_ + 1, 1), head};
  append_slot(entry);
  if (log_) {
    log_->add_entry(entry);
  }
}

void Virtqueue::append_slot(InflightLog::Entry entry) {
  const uint16_t newest_head = std::exchange(slots_[size_].previous_head, entry.head);
  slots_[newest_head].next_head = entry.head;
  slots_[entry.head] = {
      .sequence = entry.sequence, .previous_head = newest_head, .next_head = size_};
  last_sequence_ = entry.sequence;
  ++available_index_;
}

void Virtqueue::complete_head(uint16_t head, uint32_t written_bytes) {
  slots_[head].written_bytes = written_bytes;
  completed_heads_.push_back(head);
}

void Virtqueue::set_logging(bool is_logging) {
  if (std::exchange(is_logging_, is_logging) != is_logging) {
    ring_.set_needs_recovery(compute_needs_recovery());
  }
}

// A successor without the log resumes at the used index, which is right only if no completion has
// overtaken an unpublished head. During a migration, QEMU also drops the dirty log of a back end
// that disconnects.
bool Virtqueue::compute_needs_recovery() const {
  return is_logging_ || has_reordered_completions();
}

bool Virtqueue::has_reordered_completions() const {
  return has_unpublished_heads() && slots_[get_oldest_head()].sequence <= max_published_sequence_;
}

bool Virtqueue::publish_completions(bool is_ordered) {
  const uint16_t old_index = used_index_;
  if (is_ordered) {
    while (slots_[get_oldest_head()].written_bytes) {
      move_to_used_ring(get_oldest_head());
    }
  } else {
    for (const uint16_t head : completed_heads_) {
      move_to_used_ring(head);
    }
  }
  if (used_index_ == old_index) {
    return false;
  }
  const bool needs_recovery = compute_needs_recovery();
  if (needs_recovery) {
    ring_.set_needs_recovery(true);
  }
  const bool needs_interrupt = ring_.publish_used_index(old_index, used_index_);
  ring_.set_needs_recovery(needs_recovery);
  std::erase_if(completed_heads_, [this](uint16_t head) {
    const bool is_published = slots_[head].sequence == 0;
    if (is_published && log_) {
      log_->remove_entry(head);
    }
    return is_published;
  });
  if (log_) {
    log_->record_used_index(used_index_);
  }
  return needs_interrupt;
}

void Virtqueue::move_to_used_ring(uint16_t head) {
  const Slot slot = std::exchange(slots_[head], {});
  slots_[slot.previous_head].next_head = slot.next_head;
  slots_[slot.next_head].previous_head = slot.previous_head;
  max_published_sequence_ = std::max(max_published_sequence_, slot.sequence);
  ring_.store_used_entry(used_index_++, {head, *slot.written_bytes});
}

}  // namespace steadydisk::vhost_user
