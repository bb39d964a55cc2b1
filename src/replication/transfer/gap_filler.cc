#include "replication/transfer/gap_filler.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kReviewInterval = 500ms;

}  // namespace

GapFiller::GapFiller(MemberContext& context)
    : context_(context),
      retry_delay_(kMinRetryDelay),
      timer_(context.node.runtime.loop),
      review_timer_(context.node.runtime.loop) {
  const FillProgress& saved = context.get_metadata().fill;
  if (!saved.indexes.empty()) {
    start_scan(saved);
  }
}

GapFiller::~GapFiller() { context_.node.fill_queue.remove(context_.self.id); }

void GapFiller::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) == is_suspended) {
    return;
  }
  if (is_suspended) {
    count_rare_path<"replication.fill_suspended">();
    leave_queue();
    timer_.cancel();
    if (scan_) {
      scan_->suspend_steps();
    }
  } else if (!scan_ || !scan_->is_finished()) {
    probe_sources();
  }
}

void GapFiller::send_probes() {
  nonce_ = context_.node.runtime.random.draw_bits() | 1;
  answers_.clear();
  expected_reply_count_ = 0;
  for (const Member& member : context_.list_version_sources()) {
    expected_reply_count_ += context_.send_fill_probe(member, nonce_) ? 1 : 0;
  }
}

void GapFiller::probe_sources() {
  send_probes();
  timer_.start(2 * retry_delay_, [this] { start_fill(); });
}

void GapFiller::handle_probe_reply(const ProbeReply& reply) {
  if (nonce_ == 0 || reply.nonce != nonce_ || !reply.gaps.is_valid()) {
    return;
  }
  const IntervalSet& gaps = context_.get_metadata().gaps;
  IntervalSet indexes = gaps.get_intersection({{1, reply.commit_position.index + 1}});
  indexes.erase_all(reply.gaps);
  if (context_.log.contradicts_commit(reply.commit_position)) {
    indexes = {};  // The member has diverged, and awaits its replacement.
  }
  const bool is_complete = reply.gaps.empty() && indexes == gaps;
  answers_.push_back({reply.header.sender, std::move(indexes), is_complete});
  if (!review_timer_.is_pending() && answers_.size() >= expected_reply_count_) {
    start_fill();
  }
}

void GapFiller::handle_fetch_reply(FetchReply& reply) {
  if (scan_) {
    scan_->handle_reply(reply);
  }
}

void GapFiller::start_fill() {
  timer_.cancel();
  sources_ = answers_;
  std::erase_if(sources_, [](const Source& source) { return source.indexes.empty(); });
  const bool can_resume = !list_usable_sources().empty();
  // A scan of other indexes starts at block 0, so a short silence does not end the current one.
  const bool awaits_source =
      scan_ && scan_->get_progress().cursor.block > 0 && retry_delay_ < kMaxRetryDelay;
  if (sources_.empty() || (!can_resume && awaits_source)) {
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
  is_critical_ = has_single_copy();
  review_timer_.start(kReviewInterval, [this] { review_sources(); });
  context_.node.fill_queue.enqueue(context_.self.id, is_critical_, [this] {
    timer_.start(0s, [this] {
      is_admitted_ = true;
      list_usable_sources().empty() ? retry_later() : update_scan();
    });
  });
}

std::vector<Member> GapFiller::list_usable_sources() const {
  std::vector<Member> members;
  for (const Source& source : sources_) {
    if (scan_ && source.indexes.contains_all(scan_->get_progress().indexes)) {
      members.push_back(source.member);
    }
  }
  return members;
}

void GapFiller::start_scan(FillProgress progress) {
  scan_.emplace(context_, std::move(progress), [this] { handle_idle_scan(); });
}

// Without any answer the scan keeps its sources, whose link may only be slow.
void GapFiller::update_scan() {
  std::vector<Member> members = list_usable_sources();
  if (is_admitted_ && !members.empty()) {
    // The first step goes to the first source, so this spreads small groups over all survivors.
    std::ranges::shuffle(members, context_.node.runtime.random.get_engine());
    scan_->set_sources(std::move(members),
                       is_critical_ ? WorkClass::kCriticalRebuild : WorkClass::kRebuild);
  }
}

bool GapFiller::has_single_copy() const {
  return std::ranges::count(sources_, true, &Source::is_complete) <= 1;
}

// A fill can wait and run for minutes, during which its group may lose or regain a copy.
void GapFiller::review_sources() {
  sources_ = answers_;
  if (has_single_copy() != is_critical_) {
    count_rare_path<"replication.fill_priority_changed">();
    is_critical_ = !is_critical_;
    context_.node.fill_queue.set_critical(context_.self.id, is_critical_);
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
  scan_.reset();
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
