#include "replication/consensus/append_stream.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr LogIndex kWindowEntryCount = 256;
// At 10 ms, notices and their replies were a ninth of a node's packets in the storm.
constexpr Duration kTickInterval = 20ms;
constexpr Duration kMinProbeInterval = 30ms;
constexpr Duration kMaxProbeInterval = 250ms;
constexpr Duration kPauseTimeout = 250ms;
constexpr Duration kLagTimeout = 1s;

}  // namespace

AppendStream::AppendStream(MemberContext& context, Term term, Member backup, LogIndex next_index)
    : context_(&context),
      term_(term),
      backup_(backup),
      next_index_(next_index),
      window_start_index_(next_index - 1) {}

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
         next_index_ <= window_start_index_ + kWindowEntryCount &&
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
      send_message(std::move(request));
    }
  }
}

void AppendStream::announce_commit() {
  const ReplicaLog& log = context_->log;
  if (!is_paused_ && next_index_ > log.get_base_index() &&
      (announced_commit_index_ < std::min(log.get_commit_index(), next_index_ - 1) ||
       announced_release_index_ < release_index_) &&
      context_->node.transport.has_send_capacity(backup_.node_id)) {
    AppendRequest request = make_request();
    // No later request would repeat an idle group's last notice if its connection lost it.
    request.needs_reply = is_idle_;
    send_message(std::move(request));
  }
}

void AppendStream::handle_reply(const AppendReply& reply) {
  if (reply.stream_id != stream_id_ || reply.index > context_->log.get_last_index()) {
    return;
  }
  switch (reply.status) {
    case AppendReply::Status::kDurable:
      is_paused_ = false;
      confirmed_commit_index_ = std::max(confirmed_commit_index_, reply.commit_index);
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

bool AppendStream::awaits_reply() const {
  return !is_idle_ || is_paused_ || confirmed_commit_index_ < context_->log.get_commit_index();
}

// All streams between two nodes tick together, so that their notices share a packet. Other pairs
// have other phases, or the loop would stall for all of them at once. See journal/tls.md.
Instant AppendStream::get_tick_time_after(Instant time) const {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;  // Spreads consecutive integers evenly.
  const auto fraction =
      static_cast<uint32_t>((context_->self.node_id * 1021 + backup_.node_id) * kGoldenRatio);
  const Duration phase = kTickInterval * fraction / (int64_t{1} << 32);
  return time + kTickInterval - (time.time_since_epoch() + phase) % kTickInterval;
}

void AppendStream::handle_tick() {
  const Instant now = context_->node.get_time();
  if (awaits_reply()) {
    is_lagging_ = !is_idle_ && now - progress_time_ > kLagTimeout;
    if (now >= probe_time_) {
      is_paused_ = is_paused_ || now - progress_time_ > kPauseTimeout;
      probe_interval_ = std::min(probe_interval_ * 2, kMaxProbeInterval);
      probe_time_ = now + probe_interval_;
      send_probe();
    }
    send_entries();
  }
  announce_commit();
}

AppendRequest AppendStream::make_request() {
  const ReplicaLog& log = context_->log;
  announced_commit_index_ = std::min(log.get_commit_index(), next_index_ - 1);
  announced_release_index_ = release_index_;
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
  confirmed_commit_index_ = 0;
}

void AppendStream::record_progress() {
  progress_time_ = context_->node.get_time();
  probe_interval_ = kMinProbeInterval;
  probe_time_ = progress_time_ + probe_interval_;
}

}  // namespace steadydisk
