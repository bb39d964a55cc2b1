#include "store/reclaimer.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kVersionsPerStep = 256;
constexpr size_t kCostBytesPerVersion = 100;
constexpr size_t kVersionsPerRange = 8;  // The cost of finding a range.

}  // namespace

Reclaimer::Reclaimer(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler,
                     StoreState& state, Journal& journal, DataArea& data_area)
    : loop_(loop),
      device_(device),
      scheduler_(scheduler),
      state_(state),
      journal_(journal),
      data_area_(data_area),
      next_step_timer_(loop) {
  data_area_.set_deferral_handler([this] { schedule_step(); });
}

bool Reclaimer::has_work() const {
  return !scans_.empty() || !state_.deleted_versions.empty() || data_area_.has_deferred_slots();
}

void Reclaimer::schedule_step() {
  for (const MemberId member_id : state_.reclaim_requests) {
    Scan& scan = scans_[member_id];
    scan.must_repeat = scan.next_block > 0;
    scan.freed_slot_count = scan.kept_slot_count = 0;
    update_backlog(member_id, scan);
  }
  state_.reclaim_requests.clear();
  if (!has_work() || std::exchange(is_step_queued_, true)) {
    return;
  }
  scheduler_.submit_step(
      WorkClass::kMaintenance, kVersionsPerStep * kCostBytesPerVersion,
      device_.bind_callback(
          [this](std::unique_ptr<BackgroundScheduler::Permit> permit) { run_step(*permit); }));
}

bool Reclaimer::has_pending_scan(MemberId member_id) const { return scans_.contains(member_id); }

uint64_t Reclaimer::count_backlog_slots() const {
  uint64_t slot_count = scan_backlog_slot_count_;
  for (const DeletedVersions& deleted : state_.deleted_versions) {
    slot_count += deleted.versions.get_usage().slot_count;
  }
  return slot_count;
}

void Reclaimer::update_backlog(MemberId member_id, Scan& scan) {
  const auto replica = state_.get_replicas().find(member_id);
  scan_backlog_slot_count_ -= scan.backlog_slot_count;
  scan.backlog_slot_count = 0;
  if (replica != state_.get_replicas().end()) {
    const uint64_t retained_count = replica->second.get_usage().retained_slot_count;
    const uint64_t unexamined_count =
        retained_count - std::min(retained_count, scan.kept_slot_count);
    const uint64_t examined_count = scan.freed_slot_count + scan.kept_slot_count;
    scan.backlog_slot_count =
        replica->second.get_applied_state().snapshots.empty()
            ? unexamined_count
            : unexamined_count * scan.freed_slot_count / std::max<uint64_t>(examined_count, 1);
  }
  scan_backlog_slot_count_ += scan.backlog_slot_count;
}

void Reclaimer::run_step(BackgroundScheduler::Permit& permit) {
  const Instant start_time = loop_.get_time();
  // The deferred slots come first, so that deletions cannot accumulate them.
  size_t version_count = data_area_.free_deferred_slots(kVersionsPerStep);
  while (version_count < kVersionsPerStep && !(scans_.empty() && state_.deleted_versions.empty())) {
    version_count += kVersionsPerRange +
                     (state_.deleted_versions.empty() ? continue_scan() : free_deleted_range());
  }
  // A cold map takes longer than the estimate. The upper bound excludes a descheduled thread.
  const size_t estimated_cost = version_count * kCostBytesPerVersion;
  const size_t measured_cost = (loop_.get_time() - start_time) / 1ns;
  permit.set_cost(std::max(estimated_cost, std::min(measured_cost, scheduler_.get_step_bytes())));
  permit.set_data_bytes(estimated_cost);
  next_step_timer_.start(0ns, device_.bind_callback([this] {
    is_step_queued_ = false;
    schedule_step();
    if (!is_step_queued_) {
      journal_.request_submission();
    }
  }));
}

size_t Reclaimer::free_deleted_range() {
  auto& [versions, next_block] = state_.deleted_versions.front();
  const std::optional<BlockRange> blocks = versions.find_step_range(next_block, kVersionsPerStep);
  state_.deleted_memory_bytes -= versions.get_usage().memory_bytes;
  if (!blocks) {
    state_.deleted_versions.pop_front();
    return 0;
  }
  std::vector<Slot> slots;
  const size_t version_count = versions.collect_slots(*blocks, slots);
  versions.erase_range(*blocks);
  state_.deleted_memory_bytes += versions.get_usage().memory_bytes;
  next_block = blocks->get_end();
  journal_.release_slots(std::move(slots));
  return version_count;
}

size_t Reclaimer::continue_scan() {
  auto entry = scans_.upper_bound(last_member_id_);
  if (entry == scans_.end()) {
    entry = scans_.begin();
  }
  auto& [member_id, scan] = *entry;
  last_member_id_ = member_id;
  const auto replica = state_.get_replicas().find(member_id);
  const std::optional<BlockRange> blocks =
      replica == state_.get_replicas().end()
          ? std::nullopt
          : replica->second.get_versions().find_step_range(scan.next_block, kVersionsPerStep);
  if (!blocks) {
    if (scan.must_repeat) {
      scan.next_block = 0;
      scan.must_repeat = false;
    } else {
      scan_backlog_slot_count_ -= scan.backlog_slot_count;
      scans_.erase(entry);
    }
    return 0;
  }
  scan.next_block = blocks->get_end();
  const ExtentVersions& extent = *replica->second.get_versions().find_extent(blocks->first);
  const auto [first, end] = get_extent_offsets(*blocks);
  const size_t version_count = std::min(extent.count_retained_versions(), kVersionsPerStep);
  const uint64_t examined_count = extent.count_retained_slots(first, end);
  const VersionUsage& usage = replica->second.get_versions().get_usage();
  const uint64_t retained_count = usage.retained_slot_count;
  if (extent.has_unneeded_version(first, end, replica->second.get_applied_state())) {
    journal_.commit_change(change::ReclaimVersions{member_id, *blocks}, Journal::Commit::kLazy);
  }
  const uint64_t freed_count = retained_count - usage.retained_slot_count;
  scan.freed_slot_count += freed_count;
  scan.kept_slot_count += examined_count - freed_count;
  update_backlog(member_id, scan);
  return version_count;
}

}  // namespace steadydisk
