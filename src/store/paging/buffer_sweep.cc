#include "store/paging/buffer_sweep.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr Duration kMinPauseDuration = 100us;
constexpr Duration kMaxPauseDuration = 200ms;

}  // namespace

BufferSweep::Urgency BufferSweep::update_urgency(uint64_t writable_slot_count) {
  const uint64_t slot_count = state_.get_buffered_slot_count();
  slot_limit_ = std::min(max_slot_limit_, writable_slot_count);
  unflushable_slot_count_ = std::min(unflushable_slot_count_, slot_count);
  const uint64_t excess_count =
      slot_count - std::min(slot_count, unflushable_slot_count_ + slot_limit_);
  lowest_excess_count_ = std::min(lowest_excess_count_, excess_count);
  if (excess_count == 0 || is_paused_) {
    return Urgency::kNone;
  }
  const uint64_t growth_count = excess_count - lowest_excess_count_;
  if (growth_count > slot_limit_) {
    return Urgency::kUnpaced;
  }
  return growth_count > slot_limit_ / 4 ? Urgency::kOverdue : Urgency::kDue;
}

std::optional<ExtentKey> BufferSweep::select_extent() {
  ExtentKey& next = cycle_.next;
  const auto entry = state_.get_replicas().lower_bound(next.member_id);
  if (entry == state_.get_replicas().end()) {
    finish_cycle();
    return std::nullopt;
  }
  const ExtentTable& extents = entry->second.get_versions().get_extents();
  const ExtentKey key{entry->first, extents.find_next_number(
                                        entry->first == next.member_id ? next.extent_number : 0)};
  if (key.extent_number == kExtentsPerGroup) {
    next = {key.member_id + 1, 0};
    return std::nullopt;
  }
  const ExtentRun& run = *extents.find_run(key.extent_number);
  next = {key.member_id, run.end};
  return is_selected(key, run.versions) ? std::optional(key) : std::nullopt;
}

bool BufferSweep::is_selected(ExtentKey key, const ExtentVersions& buffer) {
  const PagedMap* map = state_.get_pages().find_live_map(key.member_id);
  const MapPage* page = map != nullptr ? map->find_page(key.extent_number) : nullptr;
  const uint64_t slot_count = buffer.get_usage().slot_count;
  if (page != nullptr ? page->is_damaged : !writer_.can_create_page(buffer)) {
    cycle_.unflushable_slot_count += slot_count;
    return false;
  }
  // Above the limit, some buffer exceeds its page's share of that.
  return page == nullptr ||
         (slot_count > 0 && slot_count * state_.get_pages().get_usage().slot_count >=
                                slot_limit_ * page->descriptor.slot_count);
}

void BufferSweep::record_outcome(PageWriter::Outcome outcome) {
  cycle_.has_flush |= outcome == PageWriter::Outcome::kDone;
  cycle_.has_conflict |= outcome == PageWriter::Outcome::kConflict;
}

void BufferSweep::finish_cycle() {
  unflushable_slot_count_ = cycle_.unflushable_slot_count;
  is_paused_ = cycle_.has_conflict && !cycle_.has_flush;
  if (cycle_.has_flush) {
    pause_duration_ = {};
  } else if (is_paused_) {
    pause_duration_ = std::clamp(2 * pause_duration_, kMinPauseDuration, kMaxPauseDuration);
  }
  cycle_ = {};
}

}  // namespace steadydisk
