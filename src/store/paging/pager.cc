#include "store/paging/pager.h"

#include <algorithm>
#include <limits>

#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

// Slots that buffered versions hide stay below this part of the store.
constexpr uint64_t kBufferDivisor = 32;
// A start replays the buffers, so they do not grow with a larger store.
constexpr uint64_t kMaxBufferSlotCount = uint64_t{16} << 20;
constexpr size_t kMaxActiveStepCount = 16;
constexpr size_t kMaxVisitsPerStep = 64;
constexpr size_t kCostBytesPerVisit = 200;
constexpr size_t kEstimatedStepCostBytes = size_t{48} << 10;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Pager::Pager(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler,
             const StoreState& state, Journal& journal, Checkpointer& checkpointer,
             const DataArea& data_area, PageArea& area, const ExtentPins& pins,
             const PagedMapOptions& options, uint64_t memory_bytes)
    : device_(device),
      scheduler_(scheduler),
      state_(state),
      data_area_(data_area),
      geometry_(checkpointer.get_superblock().block_count),
      memory_bytes_(memory_bytes),
      max_cache_bytes_(options.max_cache_bytes.value_or(std::numeric_limits<uint64_t>::max())),
      cache_(area),
      writer_(device, state, journal, checkpointer, area, cache_, pins, options.min_page_bytes),
      buffer_sweep_(state, writer_,
                    options.buffer_slot_count.value_or(
                        std::min(geometry_.slot_count / kBufferDivisor, kMaxBufferSlotCount))),
      scrubber_(device, state, journal, area, cache_, writer_),
      next_step_timer_(loop),
      pause_timer_(loop),
      retry_timer_(loop) {
  for (const auto& [map_id, map] : state.get_pages().get_maps()) {
    (map.get_label().is_deleted ? deletions_ : scans_).insert_map(map_id);
  }
  schedule_steps();
}

bool Pager::is_idle() const {
  return active_step_count_ == 0 && std::ranges::count(is_queued_, true) == 0 &&
         !next_step_timer_.is_pending() && !pause_timer_.is_pending() && !retry_timer_.is_pending();
}

void Pager::record_deletion(MemberId member_id) {
  writer_.abort_flushes(member_id);
  if (const PagedMap* map = state_.get_pages().find_live_map(member_id)) {
    deletions_.insert_map(map->get_label().map_id);
  }
}

void Pager::record_trim(MemberId member_id, BlockRange blocks) {
  const Interval numbers = get_extent_numbers(blocks);
  if (const PagedMap* map = state_.get_pages().find_live_map(member_id);
      map != nullptr && map->find_next_number(numbers.begin) < numbers.end) {
    trims_.insert_extents(map->get_label().map_id, numbers);
  }
}

void Pager::start_scrub() {
  scrubber_.start_scrub();
  schedule_steps();
}

BufferSweep::Urgency Pager::update_urgency() {
  const uint64_t used_count = geometry_.slot_count - data_area_.get_free_slot_count();
  const uint64_t limit_count = geometry_.get_write_limit_slot_count();
  return buffer_sweep_.update_urgency(limit_count - std::min(limit_count, used_count));
}

void Pager::schedule_steps() {
  for (const MemberId member_id : state_.reclaim_requests) {
    writer_.abort_flushes(member_id);
    if (const PagedMap* map = state_.get_pages().find_live_map(member_id)) {
      scans_.insert_map(map->get_label().map_id);
    }
  }
  cache_.set_capacity(std::min(max_cache_bytes_,
                               memory_bytes_ - std::min(memory_bytes_, state_.get_memory_bytes())));
  if (next_step_timer_.is_pending() || active_step_count_ >= kMaxActiveStepCount) {
    return;
  }
  using Urgency = BufferSweep::Urgency;
  const Urgency urgency = update_urgency();
  if (urgency == Urgency::kUnpaced) {
    next_step_timer_.start(0ns, device_.bind_callback([this] { run_step(kOverdue, nullptr); }));
  } else if (urgency == Urgency::kOverdue) {
    submit_step(kOverdue, WorkClass::kCriticalRebuild);
  }
  if (urgency != Urgency::kNone || has_reclaim_work()) {
    submit_step(kMaintenance, WorkClass::kMaintenance);
  }
  scrubber_.check_orphaned_slots();
  if (scrubber_.has_step()) {
    submit_step(kScrub, scrubber_.is_sweeping() ? WorkClass::kMaintenance : WorkClass::kScrub);
  }
  if (buffer_sweep_.is_paused() && !pause_timer_.is_pending()) {
    pause_timer_.start(buffer_sweep_.get_pause_duration(), device_.bind_callback([this] {
      buffer_sweep_.resume();
      schedule_steps();
    }));
  }
  if ((!retries_.empty() || scrubber_.has_retries()) && !retry_timer_.is_pending()) {
    retry_timer_.start(kRetryDelay, device_.bind_callback([this] {
      trims_.take_extents(retries_);
      scrubber_.queue_retries();
      schedule_steps();
    }));
  }
}

void Pager::submit_step(Lane lane, WorkClass work_class) {
  if (!std::exchange(is_queued_[lane], true)) {
    scheduler_.submit_step(work_class, kEstimatedStepCostBytes,
                           device_.bind_callback([this, lane](Permit permit) {
                             is_queued_[lane] = false;
                             run_step(lane, std::move(permit));
                           }));
  }
}

void Pager::run_step(Lane lane, Permit permit) {
  // One iteration of the loop starts one step of a lane at most.
  next_step_timer_.start(0ns, device_.bind_callback([this] { schedule_steps(); }));
  if (lane == kScrub) {
    if (scrubber_.has_step()) {
      ++active_step_count_;
      scrubber_.run_step(std::move(permit), [this] { finish_step(); });
    }
    return;
  }
  is_buffer_turn_ = !is_buffer_turn_;
  size_t visit_count = 0;
  for (; visit_count < kMaxVisitsPerStep; ++visit_count) {
    const bool is_flush_due = update_urgency() != BufferSweep::Urgency::kNone;
    const bool is_flush_next =
        is_flush_due && (lane == kOverdue || is_buffer_turn_ || !has_reclaim_work());
    if (!is_flush_next && (lane == kOverdue || !has_reclaim_work())) {
      break;
    }
    if (is_flush_next ? flush_next_buffer(permit) : reclaim_next_page(permit)) {
      return;
    }
  }
  if (permit) {
    permit->set_cost(visit_count * kCostBytesPerVisit);
  }
}

bool Pager::flush_next_buffer(Permit& permit) {
  const std::optional<ExtentKey> key = buffer_sweep_.select_extent();
  if (key) {
    ++active_step_count_;
    writer_.flush_extent(*key, PageWriter::Purpose::kBuffer, std::move(permit),
                         [this](PageWriter::Outcome outcome) {
                           buffer_sweep_.record_outcome(outcome);
                           finish_step();
                         });
  }
  return key.has_value();
}

bool Pager::reclaim_next_page(Permit& permit) {
  const bool is_deletion = !deletions_.empty();
  const std::optional<PageQueue::Entry> entry =
      (is_deletion ? deletions_ : (trims_.empty() ? scans_ : trims_)).take_page(state_.get_pages());
  if (!entry || entry->map.get_label().is_deleted != is_deletion) {
    return false;
  }
  const PagedMapLabel& label = entry->map.get_label();
  const uint32_t number = entry->extent_number;
  if (is_deletion) {
    ++active_step_count_;
    writer_.release_page(entry->map, number, std::move(permit), [this] { finish_step(); });
    return true;
  }
  const MapPage& page = *entry->map.find_page(number);
  const ExtentVersions* buffer = state_.get_replicas()
                                     .at(label.member_id)
                                     .get_versions()
                                     .find_extent(number * kBlocksPerExtent);
  const bool is_prefetch_useful = page.cached == nullptr && cache_.has_free_space();
  if (page.descriptor.retained_version_count == 0 && !is_prefetch_useful &&
      (buffer == nullptr || !has_tombstone(*buffer))) {
    return false;
  }
  ++active_step_count_;
  writer_.flush_extent({label.member_id, number}, PageWriter::Purpose::kReclaim, std::move(permit),
                       [this, map_id = label.map_id, number](PageWriter::Outcome outcome) {
                         if (outcome == PageWriter::Outcome::kConflict) {
                           retries_.insert_extents(map_id, {number, number + 1});
                         }
                         finish_step();
                       });
  return true;
}

void Pager::finish_step() {
  --active_step_count_;
  schedule_steps();
}

}  // namespace steadydisk
