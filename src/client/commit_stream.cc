#include "client/commit_stream.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Enough to leave a dead primary, learn the term and follow a hint.
constexpr uint32_t kImmediateRetryCount = 3;
constexpr Duration kInitialRetryDelay = 250us;
constexpr Duration kMaxRetryDelay = 100ms;
// With a longer one, the groups that a busy primary has refused most would starve.
constexpr Duration kMaxBackpressureDelay = 8ms;
constexpr Duration kDelayedTakeoverPollInterval = 1ms;
constexpr Duration kMaxCommitTimeout = 4s;
constexpr int kOverloadTimeoutRatio = 32;
// Of the commit timeout. Backpressure usually means an overload, to which a takeover would add.
constexpr int kBusyTimeoutRatio = 32;

}  // namespace

CommitStream::CommitStream(NodePool& pool, GroupId group_id, std::vector<Member> placement,
                           Duration commit_timeout, Observer& observer)
    : pool_(pool),
      group_id_(group_id),
      observer_(observer),
      locator_(pool, std::move(placement)),
      exchange_(pool, *this),
      timer_(pool.get_runtime().loop),
      minimum_timeout_(commit_timeout),
      timeout_(commit_timeout) {}

void CommitStream::submit(Operation operation, Completion on_done, bool is_deferrable) {
  const auto* mutation = std::get_if<Mutation>(&operation);
  const auto* previous = operations_.empty() ? nullptr : operations_.back().get_mutation();
  // A reply acknowledges all lower sequence numbers, so a gap would acknowledge an unsent write.
  STEADYDISK_CHECK(
      mutation == nullptr || previous == nullptr || mutation->sequence == previous->sequence + 1,
      "group_id={} sequence={} previous_sequence={}", group_id_, mutation->sequence,
      previous->sequence);
  operations_.push_back({std::move(operation), std::move(on_done), is_deferrable});
  if (operations_.size() == 1) {
    leave_slow_primary();
    start_attempt();
  } else if (!is_retry_scheduled_) {
    send_operations();
  }
  check_invariants();
}

void CommitStream::clear() {
  operations_.clear();
  exchange_.close();
  timer_.cancel();
  sent_count_ = 0;
  retry_count_ = 0;
  first_busy_time_.reset();
}

void CommitStream::replace_data(const Buffer& original, const Buffer& copy) {
  for (PendingOperation& pending : operations_) {
    if (Mutation* mutation = pending.get_mutation(); mutation != nullptr &&
                                                     mutation->data.data() == original.data() &&
                                                     mutation->data.size() == original.size()) {
      mutation->data = copy;
    }
  }
}

bool CommitStream::has_pending_barrier() const {
  return std::ranges::any_of(operations_, [](const PendingOperation& pending) {
    return std::holds_alternative<Barrier>(pending.operation);
  });
}

void CommitStream::record_missing_watermark(MemberId member_id) {
  count_rare_path<"gateway.watermark_missing">();
  if (!std::exchange(is_watermark_missing_, true)) {
    spdlog::error("member_id={} of group_id={} lacks the committed entry term={} index={}",
                  member_id, group_id_, watermark_.term, watermark_.index);
  }
}

void CommitStream::start_attempt() {
  exchange_.close();
  sent_count_ = 0;
  is_retry_scheduled_ = false;
  const std::optional<Member> target = locator_.select_target();
  if (!target) {
    schedule_retry(RetryCause::kNoReachableMember);
    return;
  }
  STEADYDISK_CHECK(locator_.get_term() >= replaced_term_, "group_id={} term={} replaced_term={}",
                   group_id_, locator_.get_term(), replaced_term_);
  replaced_term_ = locator_.get_term();
  if (primary_id_ != 0 && target->id != primary_id_) {
    observer_.handle_takeover_request();
  }
  if (*target != target_) {
    first_busy_time_.reset();
  }
  target_ = *target;
  exchange_.open(target_.node_id);
  trace_.attempt_time = progress_time_ = pool_.get_time();
  if (locator_.should_delay_takeover()) {
    delay_takeover();
  } else {
    timer_.start(timeout_, [this] { check_timeout(); });
  }
  send_operations();
}

void CommitStream::send_operations() {
  const LogPosition required_position = std::max(watermark_, secured_position_);
  while (sent_count_ < std::min(operations_.size(), window_size_) &&
         (sent_count_ == 0 ||
          (operations_[0].get_mutation() && operations_[sent_count_].get_mutation()))) {
    const auto tag = static_cast<uint16_t>(first_tag_ + sent_count_);
    const uint64_t request_id =
        exchange_.make_request_id(tag, operations_[sent_count_].is_deferrable && retry_count_ == 0);
    if (!exchange_.send(
            CommitRequest{.header = {group_id_, target_.id, request_id, required_position},
                          .replaced_term = replaced_term_,
                          .attachment = attachment_,
                          .operation = operations_[sent_count_].operation})) {
      schedule_retry(RetryCause::kLostConnection);
      return;
    }
    ++sent_count_;
  }
}

bool CommitStream::leave_slow_primary() {
  // While a write is only secured, no two voters' devices respond, and an election needs two. A
  // primary with a full backlog, which closes the window, secures nothing more.
  const bool is_securing_writes = secured_position_ > watermark_ && window_size_ > 1;
  if (is_securing_writes || !locator_.leave_slow_target()) {
    return false;
  }
  observer_.handle_handoff();
  return true;
}

// A primary that is cut off from its backups never regains its credit, and each refusal restarts
// the commit timeout.
void CommitStream::leave_refusing_primary() {
  const Instant now = pool_.get_time();
  first_busy_time_ = first_busy_time_.value_or(now);
  const Duration busy_timeout = std::min(
      kBusyTimeoutRatio * std::max(timeout_, pool_.get_commit_latency()), kMaxCommitTimeout);
  if (now - *first_busy_time_ >= busy_timeout) {
    first_busy_time_.reset();
    timeout_ = compute_backoff(timeout_, 1, kMaxCommitTimeout);
    locator_.record_failure();
  }
}

void CommitStream::schedule_retry(RetryCause cause) {
  if (retry_count_ == 0) {
    trace_.retry_cause = cause;
    trace_.retry_node_id = cause == RetryCause::kNoReachableMember ? 0 : target_.node_id;
  }
  is_retry_scheduled_ = true;
  Duration delay{};
  if (retry_count_ >= kImmediateRetryCount) {
    delay = compute_backoff(
        kInitialRetryDelay, retry_count_ - kImmediateRetryCount,
        cause == RetryCause::kBackpressure ? kMaxBackpressureDelay : kMaxRetryDelay);
    delay = pool_.get_runtime().get_random("commit_stream").draw_duration(delay / 2, delay);
  }
  ++retry_count_;
  timer_.start(delay, [this] {
    if (observer_.permit_retry()) {
      start_attempt();
    }
  });
}

void CommitStream::handle_reply(uint16_t tag, Message&& message) {
  check_invariants();
  const size_t index = static_cast<uint16_t>(tag - first_tag_);
  if (index >= sent_count_) {
    return;
  }
  if (const auto* reply = std::get_if<CommitReply>(&message)) {
    handle_commit(*reply, index);
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    handle_rejection(*rejection, index);
  }
}

void CommitStream::handle_commit(const CommitReply& reply, size_t index) {
  // Only mutations are pipelined, so only their replies acknowledge earlier operations.
  STEADYDISK_CHECK(
      index == 0 || (operations_[0].get_mutation() && operations_[index].get_mutation()),
      "group_id={} index={}", group_id_, index);
  const size_t count = index + 1;
  absl::InlinedVector<PendingOperation, 1> committed;
  for (; committed.size() < count; operations_.pop_front()) {
    committed.push_back(std::move(operations_.front()));
  }
  first_tag_ += count;
  sent_count_ -= count;
  window_size_ = std::min(window_size_ + count, kMaxWindowSize);
  primary_id_ = target_.id;
  first_busy_time_.reset();
  retry_count_ = 0;
  raise_watermark(reply.position);
  secured_position_ = std::max(secured_position_, reply.secured_position);
  locator_.record_commit(reply);
  trace_.timing = reply.timing;

  const Instant now = pool_.get_time();
  timeout_ = std::clamp(std::max(timeout_ * 7 / 8, 2 * (now - progress_time_)), minimum_timeout_,
                        kMaxCommitTimeout);
  progress_time_ = now;
  if (operations_.empty()) {
    clear();
  } else if (!is_retry_scheduled_ && leave_slow_primary()) {
    schedule_retry(RetryCause::kHandoff);
  } else if (!is_retry_scheduled_) {
    send_operations();
  }
  check_invariants();
  for (PendingOperation& pending : committed) {
    pending.on_done(reply, pending.result);
  }
}

void CommitStream::handle_rejection(const Rejection& rejection, size_t index) {
  if (is_superseded(rejection, operations_[index].operation)) {
    clear();
    observer_.handle_fenced(rejection.attachment);
    return;
  }
  // The reply to a later duplicate must not acknowledge a refused resend of a doubtful write.
  sent_count_ = index;
  if (is_retry_scheduled_) {
    return;
  }
  locator_.adopt_membership(rejection.membership);
  auto* mutation = operations_[index].get_mutation();
  if (rejection.reason == Rejection::Reason::kNoSpace && mutation != nullptr &&
      mutation->kind != Mutation::Kind::kEmpty) {
    count_rare_path<"client.no_space">();
    *mutation = {.sequence = mutation->sequence, .snapshot_epoch = mutation->snapshot_epoch};
    retry_count_ = 0;
    operations_[index].result = make_error(
        ErrorCode::kNoSpace, "{} of group_id={} is full ({})",
        rejection.full_node_id != 0 ? fmt::format("node_id={}", rejection.full_node_id) : "a node",
        group_id_, get_resource_name(rejection.full_resource));
  } else if (rejection.reason == Rejection::Reason::kCorrupt) {
    // The primary stores the resend once its watermark covers the corrupt version. The commit of
    // any earlier operation raises the watermark that far.
    if (index == 0) {
      count_rare_path<"client.barrier_before_resend">();
      operations_.push_front({Barrier{}, [](const CommitReply&, const Result<>&) {}});
    }
  } else if (rejection.reason == Rejection::Reason::kBusy) {
    window_size_ = 1;
    if (leave_slow_primary()) {
      retry_count_ = std::min(retry_count_, 1U);
    } else if (index > 0) {
      // The primary has accepted the earlier operations, and their commit resumes the stream.
      count_rare_path<"client.backpressure_without_retry">();
      return;
    } else {
      leave_refusing_primary();
    }
  } else if (rejection.reason != Rejection::Reason::kNoSpace &&
             (rejection.reason != Rejection::Reason::kOutOfOrder || index == 0)) {
    locator_.record_rejection(rejection, replaced_term_);
  }
  schedule_retry(rejection.reason == Rejection::Reason::kBusy ? RetryCause::kBackpressure
                                                              : RetryCause::kRedirection);
  if (rejection.reason == Rejection::Reason::kWatermarkMissing) {
    record_missing_watermark(rejection.member_id);
  }
}

// A deposed primary can report an older attachment, which proves nothing.
bool CommitStream::is_superseded(const Rejection& rejection, const Operation& operation) const {
  if (rejection.reason != Rejection::Reason::kFenced) {
    return false;
  }
  const auto* fence = std::get_if<Fence>(&operation);
  if (fence != nullptr && rejection.attachment >= fence->attachment) {
    return true;
  }
  return (fence == nullptr || attachment_ != AttachmentEpoch{}) &&
         rejection.attachment > attachment_;
}

void CommitStream::handle_suspicion(bool is_connection_lost) {
  if (is_retry_scheduled_) {
    return;
  }
  if (is_connection_lost) {
    schedule_retry(RetryCause::kLostConnection);
  } else if (locator_.should_delay_takeover()) {
    delay_takeover();
  } else if (locator_.has_alternative()) {
    schedule_retry(RetryCause::kSilentPrimary);
  }
}

// The attempt continues meanwhile.
void CommitStream::delay_takeover() {
  count_rare_path<"client.takeover_delayed">();
  timer_.start(kDelayedTakeoverPollInterval, [this] {
    check_timeout();
    if (locator_.is_target_suspect()) {
      handle_suspicion(/*is_connection_lost=*/false);
    }
  });
}

// Pending operations always have a timer, so that no lost message stalls them for ever.
void CommitStream::check_invariants() const {
  STEADYDISK_CHECK(
      sent_count_ <= operations_.size() && window_size_ >= 1 && sent_count_ <= kMaxWindowSize,
      "group_id={} sent_count={} operation_count={} window_size={}", group_id_, sent_count_,
      operations_.size(), window_size_);
  STEADYDISK_CHECK(
      timer_.is_pending() != operations_.empty() && (sent_count_ == 0 || exchange_.is_open()),
      "group_id={} sent_count={} operation_count={}", group_id_, sent_count_, operations_.size());
}

// The deadline is not moved for each commit. It is extended once, because a client that was
// descheduled may only just have sent the request.
void CommitStream::check_timeout(bool is_extended) {
  const Instant now = pool_.get_time();
  const Duration overload_timeout =
      std::min(kOverloadTimeoutRatio * pool_.get_commit_latency(), kMaxCommitTimeout);
  const Duration remaining_time = progress_time_ + std::max(timeout_, overload_timeout) - now;
  if (remaining_time > Duration::zero()) {
    timer_.start(remaining_time, [this] { check_timeout(); });
  } else if (!is_extended) {
    timer_.start(minimum_timeout_ / 4, [this] { check_timeout(/*is_extended=*/true); });
  } else {
    count_rare_path<"client.commit_timeout">();
    timeout_ = compute_backoff(timeout_, 1, kMaxCommitTimeout);
    locator_.record_timeout();
    schedule_retry(RetryCause::kCommitTimeout);
  }
}

}  // namespace steadydisk
