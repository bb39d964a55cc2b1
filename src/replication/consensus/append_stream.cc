#include "replication/consensus/append_stream.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr LogIndex kWindowEntryCount = 256;
// Until its notice, a backup keeps an entry's data in memory, and the replaced blocks on its
// device. So this is divided by the number of blocks.
constexpr Duration kMaxNoticeDelay = 8s;
constexpr Duration kMinProbeInterval = 30ms;
constexpr Duration kMaxProbeInterval = 250ms;
constexpr Duration kPauseTimeout = 250ms;
constexpr Duration kLagTimeout = 1s;
// An acknowledgement takes up to this many iterations of the follower's event loop.
constexpr int kIterationsPerAcknowledgement = 4;
constexpr Duration kMaxHostAllowance = 2s;
constexpr Duration kHostAllowanceHoldTime = 5s;
constexpr Duration kHostAllowanceDecayTime = 5s;

// A follower confirms a hedge only for entries in its log. So while the group commits no faster
// than it, the window covers all that may be hedged.
bool is_in_window(const MemberContext& context, LogIndex start_index, LogIndex index) {
  const LogIndex end_index = start_index + kWindowEntryCount;
  const LogIndex commit_index = context.log.get_commit_index();
  return index <= end_index ||
         (commit_index <= end_index && context.node.may_hedge_entries(index - commit_index));
}

}  // namespace

AppendStream::AppendStream(MemberContext& context, Term term, Member backup, LogIndex next_index)
    : context_(&context),
      term_(term),
      backup_(backup),
      next_index_(next_index),
      window_start_index_(next_index - 1),
      is_paused_(context.must_await_reply(backup.id)) {}

void AppendStream::send_entries() {
  const ReplicaLog& log = context_->log;
  STEADYDISK_CHECK(match_index_ < next_index_ && next_index_ <= log.get_last_index() + 1,
                   "match_index={} next_index={} last_index={}", match_index_, next_index_,
                   log.get_last_index());
  if (is_idle_ && match_index_ < log.get_last_index()) {
    is_idle_ = false;
    record_progress();
  }
  while (!is_paused_ && next_index_ <= log.get_last_index() &&
         is_in_window(*context_, window_start_index_, next_index_) &&
         context_->node.transport.has_send_capacity(backup_.node_id)) {
    if (next_index_ <= log.get_base_index()) {
      count_rare_path<"replication.install_sent">();
      send_message(InstallRequest{context_->make_header(backup_.id), term_, stream_id_,
                                  log.get_applied_state()});
      window_start_index_ = log.get_applied_index();
      next_index_ = window_start_index_ + 1;
    } else {
      AppendRequest request = make_request();
      request.may_use_reserve =
          next_index_ > log.get_commit_index() && next_index_ <= refused_index_;
      request.entry = log.get_entry(next_index_++);
      if (request.commit_index == request.previous.index) {
        unannounced_block_count_ = 0;
      }
      if (const Mutation* mutation = request.entry->get_mutation()) {
        unannounced_block_count_ += mutation->blocks.count;
      }
      send_message(std::move(request));
    }
  }
}

// A stream with unacknowledged entries calls this again, or sends a probe with the same indexes.
void AppendStream::handle_commit(LogIndex release_index) {
  release_index_ = release_index;
  if (is_idle_) {
    announce_commit(kMaxNoticeDelay / std::max<int64_t>(unannounced_block_count_, 1));
  }
}

void AppendStream::announce_commit(Duration max_delay) {
  const ReplicaLog& log = context_->log;
  const LogIndex commit_index = std::min(log.get_commit_index(), next_index_ - 1);
  if (!is_paused_ && next_index_ > log.get_base_index() &&
      (announced_commit_index_ < commit_index || announced_release_index_ < release_index_)) {
    AppendRequest notice = make_request();
    notice.needs_reply = false;
    announced_commit_index_ = commit_index;
    announced_release_index_ = release_index_;
    context_->node.transport.send_commit_notice(backup_.node_id, notice, max_delay);
  }
}

void AppendStream::handle_reply(const AppendReply& reply) {
  if (reply.stream_id != stream_id_ || reply.index > context_->log.get_last_index()) {
    return;
  }
  record_probe_reply();
  switch (reply.status) {
    case AppendReply::Status::kDurable:
      is_paused_ = false;
      applied_index_ = std::max(applied_index_, std::min(reply.index, reply.commit_index));
      if (reply.index > match_index_) {
        match_index_ = reply.index;
        window_start_index_ = std::max(window_start_index_, match_index_);
        next_index_ = std::max(next_index_, match_index_ + 1);
        is_idle_ = match_index_ == context_->log.get_last_index();
        is_lagging_ = false;
        record_progress();
      }
      break;
    case AppendReply::Status::kMismatch:
      count_rare_path<"replication.stream_rewound">();
      is_paused_ = false;
      rewind_to(reply.index);
      break;
    case AppendReply::Status::kRefused:
      count_rare_path<"replication.stream_refused">();
      is_paused_ = true;
      refused_index_ = context_->log.get_last_index();
      ++stream_id_;
      break;
  }
  send_entries();
}

void AppendStream::reset_after_restart(uint64_t nonce) {
  if (std::exchange(restart_nonce_, nonce) == nonce) {
    return;
  }
  match_index_ = 0;
  rewind_to(context_->log.get_last_index());
  is_paused_ = true;
  is_idle_ = false;
  probe_interval_ = kMinProbeInterval;
  probe_time_ = context_->node.get_time();
  if (!is_lagging_) {
    progress_time_ = probe_time_;
  }
}

void AppendStream::handle_tick() {
  const Instant now = context_->node.get_time();
  // A primary that is starved itself sends and reads late.
  const Duration own_stall_duration =
      context_->node.runtime.loop.get_stall_detector().get_stall_overlap(now - kMaxHostAllowance,
                                                                         now);
  const Duration allowance = std::max(get_host_allowance(now), own_stall_duration);
  delay_.record_indexes(match_index_, context_->log.get_commit_index(), now, allowance);
  if (is_idle_ && !is_paused_) {
    return;
  }
  is_lagging_ = !is_idle_ && now - progress_time_ > kLagTimeout + allowance;
  if (now >= probe_time_) {
    is_paused_ = is_paused_ || now - progress_time_ > kPauseTimeout;
    probe_interval_ = std::min(probe_interval_ * 2, kMaxProbeInterval);
    probe_time_ = now + probe_interval_;
    unanswered_probe_time_ = unanswered_probe_time_.value_or(now);
    send_probe();
  }
  send_entries();
}

AppendRequest AppendStream::make_request() {
  const ReplicaLog& log = context_->log;
  announced_commit_index_ = announced_release_index_ = 0;
  return {.header = context_->make_header(backup_.id),
          .term = term_,
          .stream_id = stream_id_,
          .previous = log.get_position(next_index_ - 1),
          .commit_index = log.get_commit_index(),
          .release_index = release_index_};
}

void AppendStream::send_message(const Message& message) {
  if (!context_->node.transport.send_to_peer(backup_.node_id, message)) {
    is_paused_ = true;
  }
}

void AppendStream::send_probe() {
  if (context_->node.transport.has_send_capacity(backup_.node_id)) {
    next_index_ = std::max(next_index_, context_->log.get_base_index() + 1);
    send_message(make_request());
  }
}

void AppendStream::rewind_to(LogIndex index) {
  ++stream_id_;
  next_index_ = index + 1;
  window_start_index_ = index;
  match_index_ = std::min(match_index_, index);
  announced_commit_index_ = 0;
}

// A probe needs no device, so a late reply shows a starved host. A gap would only add a fill to its
// load. A follower that is silent, or whose device hangs, gets no allowance.
void AppendStream::record_probe_reply() {
  if (const auto probe_time = std::exchange(unanswered_probe_time_, std::nullopt)) {
    const Instant now = context_->node.get_time();
    const Duration allowance =
        std::min(kIterationsPerAcknowledgement * (now - *probe_time), kMaxHostAllowance);
    if (!is_lagging_ && allowance >= get_host_allowance(now)) {
      host_allowance_ = allowance;
      host_allowance_time_ = now;
    }
  }
}

// Only the largest sample is kept. It decays gradually, so that a smaller one replaces it before a
// follower that is still starved has no allowance.
Duration AppendStream::get_host_allowance(Instant now) const {
  const Duration remaining_time =
      std::clamp(host_allowance_time_ + kHostAllowanceHoldTime + kHostAllowanceDecayTime - now,
                 Duration::zero(), kHostAllowanceDecayTime);
  return host_allowance_ * (remaining_time / 1ms) / (kHostAllowanceDecayTime / 1ms);
}

void AppendStream::record_progress() {
  progress_time_ = context_->node.get_time();
  probe_interval_ = kMinProbeInterval;
  probe_time_ = progress_time_ + probe_interval_;
}

}  // namespace steadydisk
