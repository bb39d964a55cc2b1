#include "replication/transfer/gap_filler.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
// Covers the wait in the source's scheduler at its floor rate.
constexpr Duration kFetchTimeout = 3s;
constexpr Duration kPriorityInterval = 500ms;
constexpr size_t kStepsPerSave = 64;
constexpr uint32_t kSlowDeviceMarginUs = 2000;

}  // namespace

GapFiller::GapFiller(MemberContext& context)
    : context_(context),
      transfer_(context),
      progress_(context.get_metadata().fill),
      retry_delay_(kMinRetryDelay),
      timer_(context.node.runtime.loop),
      priority_timer_(context.node.runtime.loop) {
  if (progress_.cursor.block < kBlocksPerGroup) {
    probe_sources();
  }
}

GapFiller::~GapFiller() { context_.node.fill_queue.remove(context_.self.id); }

void GapFiller::send_probes() {
  nonce_ = context_.node.runtime.random.draw_bits() | 1;
  sources_.clear();
  expected_reply_count_ = 0;
  for (const Member& member : context_.list_version_sources()) {
    expected_reply_count_ += context_.send_fill_probe(member, nonce_) ? 1 : 0;
  }
}

void GapFiller::probe_sources() {
  send_probes();
  timer_.start(2 * retry_delay_, [this] { choose_source(); });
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
  sources_.push_back(
      {reply.header.sender, std::move(indexes), is_complete,
       reply.device_delay_us > context_.node.get_device_delay_us() + kSlowDeviceMarginUs});
  if (!priority_timer_.is_pending() && sources_.size() >= expected_reply_count_) {
    choose_source();
  }
}

void GapFiller::choose_source() {
  nonce_ = 0;
  timer_.cancel();
  std::erase_if(sources_, [](const Source& source) { return source.indexes.empty(); });
  if (sources_.empty()) {
    retry_later();
    return;
  }
  const auto can_resume = [&](const Source& source) {
    return !progress_.indexes.empty() && source.indexes.contains_all(progress_.indexes);
  };
  // Ties are broken at random, which spreads a rebuild over all survivors.
  std::ranges::shuffle(sources_, context_.node.runtime.random.get_engine());
  const bool is_retry = retry_delay_ > kMinRetryDelay;
  const Source& source = *std::ranges::max_element(sources_, {}, [&](const Source& candidate) {
    return std::tuple(can_resume(candidate), !is_retry || candidate.member != source_,
                      candidate.is_complete, !candidate.is_slow);
  });
  if (can_resume(source)) {
    count_rare_path<"replication.fill_resumed">();
  } else {
    if (source.indexes != context_.get_metadata().gaps) {
      count_rare_path<"replication.partial_fill">();
    }
    progress_ = {.indexes = source.indexes};
  }
  source_ = source.member;
  has_other_source_ = sources_.size() > 1;
  is_critical_ = has_single_copy();
  priority_timer_.start(kPriorityInterval, [this] { review_priority(); });
  context_.node.fill_queue.enqueue(context_.self.id, is_critical_,
                                   [this] { timer_.start(0s, [this] { fetch_next_step(); }); });
}

bool GapFiller::has_single_copy() const {
  return std::ranges::count(sources_, true, &Source::is_complete) <= 1;
}

// A fill can wait and run for minutes, during which its group may lose or regain a copy.
void GapFiller::review_priority() {
  if (has_single_copy() != is_critical_) {
    count_rare_path<"replication.fill_priority_changed">();
    is_critical_ = !is_critical_;
    context_.node.fill_queue.set_critical(context_.self.id, is_critical_);
  }
  send_probes();
  priority_timer_.start(kPriorityInterval, [this] { review_priority(); });
}

void GapFiller::leave_queue() {
  nonce_ = 0;
  priority_timer_.cancel();
  context_.node.fill_queue.remove(context_.self.id);
}

void GapFiller::fetch_next_step() {
  if (progress_.cursor.block >= kBlocksPerGroup) {
    leave_queue();
    save_progress();
    context_.on_change();
    return;
  }
  const auto step_blocks =
      static_cast<uint32_t>(context_.node.scheduler.get_step_bytes() / kBlockSize);
  transfer_.start_step(
      {.source = source_,
       .query = {.indexes = progress_.indexes,
                 .start = progress_.cursor,
                 .max_data_blocks = step_blocks},
       .work_class = is_critical_ ? WorkClass::kCriticalRebuild : WorkClass::kRebuild,
       // A retry has preferred the other source.
       .accepts_placeholders = !has_other_source_ || retry_delay_ > kMinRetryDelay,
       .timeout = kFetchTimeout},
      [this](const std::optional<VersionTransfer::Outcome>& outcome) {
        if (outcome) {
          record_step(*outcome);
        } else {
          retry_later();
        }
      });
}

void GapFiller::record_step(const VersionTransfer::Outcome& outcome) {
  context_.node.statistics.rebuild_received_bytes += outcome.data_bytes;
  retry_delay_ = kMinRetryDelay;
  progress_.cursor = outcome.next;
  progress_.required_index = std::max(progress_.required_index, outcome.source_applied_index);
  if (++unsaved_step_count_ >= kStepsPerSave) {
    save_progress();
  }
  // The last step can destroy this object, so it must not run inside the transfer's callback.
  if (progress_.cursor.block >= kBlocksPerGroup) {
    timer_.start(0s, [this] { fetch_next_step(); });
  } else {
    fetch_next_step();
  }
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
  progress_ = {};
  if (!context_.get_metadata().gaps.empty()) {
    probe_sources();
  }
}

void GapFiller::save_progress() {
  unsaved_step_count_ = 0;
  context_.update_metadata([&](ReplicaMetadata& metadata) { metadata.fill = progress_; });
}

void GapFiller::retry_later() {
  leave_queue();
  timer_.start(retry_delay_, [this] { probe_sources(); });
  retry_delay_ = std::min(retry_delay_ * 2, kMaxRetryDelay);
}

}  // namespace steadydisk
