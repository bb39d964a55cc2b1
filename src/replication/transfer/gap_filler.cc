#include "replication/transfer/gap_filler.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kReviewInterval = 500ms;
// By then, the fills of a large cluster have ended, except those of its largest groups.
constexpr Duration kLongFillDuration = 30s;
constexpr size_t kMaxExpeditedFillCount = 2;
// Covers the steps that a node has in flight.
constexpr uint64_t kMinSpaceMarginBytes = 4 << 20;

}  // namespace

GapFiller::GapFiller(MemberContext& context)
    : context_(context),
      initial_used_bytes_(context.node.fill_queue.update_initial_used_bytes(
          context.node.store.get_statistics().used_bytes)),
      retry_delay_(kMinRetryDelay),
      timer_(context.node.runtime.loop),
      review_timer_(context.node.runtime.loop) {
  const FillProgress& saved = context.get_metadata().fill;
  if (!saved.indexes.empty()) {
    start_scan(saved);
  }
}

GapFiller::~GapFiller() {
  set_trims_pending(false);
  context_.node.fill_queue.remove(context_.self.id);
}

void GapFiller::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) == is_suspended) {
    return;
  }
  if (is_suspended) {
    count_rare_path<"replication.fill_suspended">();
    leave_queue();
    set_trims_pending(false);
    timer_.cancel();
    if (scan_) {
      get_active_scan().suspend_steps();
    }
  } else if (!scan_ || !scan_->is_finished()) {
    probe_sources();
  }
}

void GapFiller::send_probes() {
  nonce_ = context_.node.runtime.get_random("gap_filler").draw_bits() | 1;
  answers_.clear();
  expected_reply_count_ = 0;
  for (const Member& member : context_.list_version_sources()) {
    expected_reply_count_ += context_.send_fill_query(member, nonce_) ? 1 : 0;
  }
}

void GapFiller::probe_sources() {
  send_probes();
  timer_.start(2 * retry_delay_, [this] { start_fill(); });
}

void GapFiller::handle_probe_reply(const FillReply& reply) {
  if (nonce_ == 0 || reply.nonce != nonce_ || !reply.gaps.is_valid()) {
    return;
  }
  const IntervalSet& gaps = context_.get_metadata().gaps;
  IntervalSet indexes = gaps.get_intersection({{1, reply.commit_position.index + 1}});
  indexes.erase_all(reply.gaps);
  const LogIndex commit_index = reply.commit_position.index;
  const bool is_term_unknown =
      commit_index <= context_.log.get_applied_index() &&
      !find_term(context_.log.get_applied_state().list_known_terms(), commit_index);
  if (is_term_unknown || context_.log.contradicts_commit(reply.commit_position)) {
    indexes = {};  // The member may have diverged, and awaits its replacement.
  }
  const bool is_complete = reply.gaps.empty() && indexes == gaps;
  answers_.push_back({reply.header.sender, std::move(indexes), is_complete});
  if (!review_timer_.is_pending() && answers_.size() >= expected_reply_count_) {
    start_fill();
  }
}

void GapFiller::handle_fetch_reply(FetchReply& reply) {
  if (scan_) {
    get_active_scan().handle_reply(reply);
  }
}

void GapFiller::start_fill() {
  timer_.cancel();
  sources_ = answers_;
  std::erase_if(sources_, [](const Source& source) { return source.indexes.empty(); });
  const bool can_resume = scan_ && !list_usable_sources(*scan_).empty();
  // A scan of other indexes starts at block 0, so a short silence does not end the current one.
  const bool awaits_source =
      scan_ && scan_->get_progress().cursor.block > 0 && retry_delay_ < kMaxRetryDelay;
  if (sources_.empty() || (!can_resume && awaits_source)) {
    set_trims_pending(false);
    retry_later();
    return;
  }
  if (can_resume) {
    count_rare_path<"replication.fill_resumed">();
  } else {
    const Source& source = *std::ranges::max_element(sources_, {}, &Source::is_complete);
    if (source.indexes != context_.get_metadata().gaps) {
      count_rare_path<"replication.partial_fill">();
    }
    start_scan({.indexes = source.indexes});
  }
  plan_trim_scan();
  is_critical_ = has_single_copy();
  review_timer_.start(kReviewInterval, [this] { review_sources(); });
  context_.node.fill_queue.enqueue(context_.self.id, is_critical_, [this] {
    timer_.start(0s, [this] {
      is_admitted_ = true;
      admission_time_ = std::min(admission_time_, context_.node.get_time());
      list_usable_sources(get_active_scan()).empty() ? retry_later() : update_scan();
    });
  });
}

std::vector<Member> GapFiller::list_usable_sources(const ParallelScan& scan) const {
  std::vector<Member> members;
  for (const Source& source : sources_) {
    if (source.indexes.contains_all(scan.get_progress().indexes)) {
      members.push_back(source.member);
    }
  }
  return members;
}

void GapFiller::start_scan(FillProgress progress) {
  scan_.emplace(context_, std::move(progress),
                ParallelScan::Options{.is_paused = [this] { return should_wait_for_trims(); }},
                [this] { handle_idle_scan(); });
}

IntervalSet GapFiller::list_trim_indexes() const {
  for (const Source& source : sources_) {
    IntervalSet indexes = source.indexes;
    indexes.erase_all(trim_scanned_indexes_);
    // A new member holds nothing from before its first gap, but that gap may since have grown.
    if (const Interval first = source.indexes.get_intervals().front();
        first.begin <= kBaseIndex + 1 &&
        context_.node.store.get_space_level() < SpaceLevel::kCritical) {
      indexes.erase(first);
    }
    if (!indexes.empty()) {
      return indexes;
    }
  }
  return {};
}

// A trim scan discards the data that it receives. So it starts only just before writes are refused,
// or before snapshots are if the store has grown, which overwrites do not cause. A second copy
// does not wait for the sake of snapshots.
bool GapFiller::is_space_scarce() const {
  const BlockStore& store = context_.node.store;
  const StoreStatistics statistics = store.get_statistics();
  const uint64_t margin_bytes = std::max(statistics.write_limit_bytes / 100, kMinSpaceMarginBytes);
  const auto is_near_limit = [](uint64_t used_bytes, uint64_t limit_bytes) {
    return used_bytes + limit_bytes / 100 >= limit_bytes;
  };
  return store.get_space_level() != SpaceLevel::kAvailable ||
         statistics.used_bytes + margin_bytes >= statistics.write_limit_bytes ||
         is_near_limit(statistics.metadata_bytes, statistics.metadata_limit_bytes) ||
         is_near_limit(statistics.memory_bytes, statistics.memory_limit_bytes) ||
         (!has_single_copy() && statistics.used_bytes >= initial_used_bytes_ + margin_bytes &&
          static_cast<double>(statistics.used_bytes) >=
              kMaxUsedFractionForCopy * static_cast<double>(statistics.capacity_bytes));
}

void GapFiller::plan_trim_scan() {
  if (trim_scan_ && list_usable_sources(*trim_scan_).empty()) {
    trim_scan_.reset();
  }
  IntervalSet indexes = list_trim_indexes();
  set_trims_pending(!indexes.empty());
  if (has_pending_trims_ && !trim_scan_ && is_space_scarce()) {
    count_rare_path<"replication.trim_scan">();
    const FillProgress& progress = scan_->get_progress();
    const VersionCursor start =
        progress.indexes.contains_all(indexes) ? progress.cursor : VersionCursor{};
    trim_scan_.emplace(context_, FillProgress{.indexes = std::move(indexes), .cursor = start},
                       ParallelScan::Options{.is_trim_only = true},
                       [this] { handle_idle_trim_scan(); });
  }
}

// The trims of the node's other members free space too, but a second copy does not wait for them.
bool GapFiller::should_wait_for_trims() const {
  return (has_pending_trims_ || (!is_critical_ && context_.node.fill_queue.has_pending_trims())) &&
         is_space_scarce();
}

void GapFiller::handle_idle_trim_scan() {
  has_trim_scan_failed_ = !trim_scan_->is_finished();
  if (trim_scan_->is_finished()) {
    for (const Interval interval : trim_scan_->get_progress().indexes.get_intervals()) {
      trim_scanned_indexes_.insert(interval);
    }
    trim_scan_.reset();
    retry_delay_ = kMinRetryDelay;
  }
  set_trims_pending(false);
  retry_later();
}

// No other member waits for a trim scan that may never finish.
void GapFiller::set_trims_pending(bool is_pending) {
  has_pending_trims_ = is_pending;
  context_.node.fill_queue.set_trims_pending(context_.self.id,
                                             is_pending && !has_trim_scan_failed_);
}

// Without any answer the scan keeps its sources, whose link may only be slow.
void GapFiller::update_scan() {
  std::vector<Member> members = list_usable_sources(get_active_scan());
  if (is_admitted_ && !members.empty()) {
    // The first step goes to the first source, so this spreads small groups over all survivors.
    std::ranges::shuffle(members, context_.node.runtime.get_random("gap_filler").get_engine());
    get_active_scan().set_sources(std::move(members),
                                  is_critical_ ? WorkClass::kCriticalRebuild : WorkClass::kRebuild);
  }
}

bool GapFiller::has_single_copy() const {
  return std::ranges::count(sources_, true, &Source::is_complete) <= 1;
}

// The node receives from two sources, so it limits a large group, and with it the whole rebuild.
// A move has a third complete source, and can wait.
bool GapFiller::should_expedite_fill() const {
  const FillQueue& queue = context_.node.fill_queue;
  return is_admitted_ && context_.node.get_time() - admission_time_ >= kLongFillDuration &&
         std::ranges::count(sources_, true, &Source::is_complete) < kReplicaCount &&
         queue.count_active_fills(false) + queue.count_active_fills(true) <= kMaxExpeditedFillCount;
}

// A fill can wait and run for minutes, during which its group may lose or regain a copy.
void GapFiller::review_sources() {
  sources_ = answers_;
  if (has_single_copy() != is_critical_) {
    count_rare_path<"replication.fill_priority_changed">();
    is_critical_ = !is_critical_;
    context_.node.fill_queue.set_critical(context_.self.id, is_critical_);
  }
  if (should_expedite_fill()) {
    count_rare_path<"replication.fill_expedited">();
    context_.node.scheduler.expedite_work();
  }
  update_scan();
  send_probes();
  review_timer_.start(kReviewInterval, [this] { review_sources(); });
}

void GapFiller::handle_idle_scan() {
  if (const VersionCursor cursor = scan_->get_progress().cursor;
      std::exchange(retry_cursor_, cursor) != cursor || scan_->is_finished()) {
    retry_delay_ = kMinRetryDelay;
  }
  if (scan_->is_finished()) {
    set_trims_pending(false);
    leave_queue();
    context_.on_change();
  } else {
    retry_later();
  }
}

void GapFiller::leave_queue() {
  nonce_ = 0;
  is_admitted_ = false;
  review_timer_.cancel();
  context_.node.fill_queue.remove(context_.self.id);
}

void GapFiller::close_scanned_gaps() {
  const FillProgress& saved = context_.get_metadata().fill;
  if (saved.cursor.block < kBlocksPerGroup ||
      context_.log.get_applied_index() < saved.required_index) {
    return;
  }
  context_.update_metadata([](ReplicaMetadata& metadata) {
    metadata.gaps.erase_all(metadata.fill.indexes);
    metadata.fill = {};
  });
  trim_scanned_indexes_ = trim_scanned_indexes_.get_intersection(context_.get_metadata().gaps);
  scan_.reset();
  trim_scan_.reset();
  set_trims_pending(false);
  leave_queue();
  if (!context_.get_metadata().gaps.empty()) {
    probe_sources();
  }
}

void GapFiller::retry_later() {
  leave_queue();
  timer_.start(retry_delay_, [this] { probe_sources(); });
  retry_delay_ = std::min(retry_delay_ * 2, kMaxRetryDelay);
}

}  // namespace steadydisk
