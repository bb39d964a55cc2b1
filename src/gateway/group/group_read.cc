#include "gateway/group/group_read.h"

#include <algorithm>
#include <functional>

#include "base/backoff.h"
#include "base/rare_path.h"
#include "gateway/group/origin_group.h"

namespace steadydisk {
namespace {

using Kind = ReadRequest::Kind;
using Reason = Rejection::Reason;

constexpr Duration kInitialRoundTimeout = 100ms;
constexpr Duration kMaxRoundTimeout = 4s;
constexpr Duration kInitialRetryDelay = 200us;
constexpr Duration kMaxRetryDelay = 50ms;
// Longer than a commit or a membership change takes while the group has a primary.
constexpr Duration kBarrierDelay = 5ms;
// A retired member can still repair a block that is corrupt on all three voters.
constexpr Duration kRepairTimeout = 3s;
// A late answer must not restart kRepairTimeout, or it never expires on a network with jitter.
constexpr Duration kMaxCorruptionGap = kRepairTimeout / 2;
constexpr Duration kMinRepairWait = 200ms;
constexpr Duration kLaggingMemberAvoidance = 5ms;
constexpr Duration kUnusableMemberAvoidance = 200ms;
constexpr Duration kInitialOriginTimeout = 250ms;
constexpr Duration kMaxOriginTimeout = 4 * kRepairTimeout;

}  // namespace

void GroupRead::Source::update_digest() {
  if (!has_confirmed && digest != exchange.get_directory_digest()) {
    digest = exchange.get_directory_digest();
  }
}

void GroupRead::Source::handle_reply(uint16_t tag, Message&& message) {
  update_digest();
  const bool is_confirm = tag == static_cast<uint16_t>(Kind::kConfirm);
  (is_confirm ? confirm : data) = Progress::kEnded;
  if (!is_pending()) {
    exchange.close();
  }
  if (auto* reply = std::get_if<ReadReply>(&message)) {
    read.handle_read_reply(*this, is_confirm, std::move(*reply));
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    read.handle_rejection(*this, *rejection);
  }
}

void GroupRead::Source::handle_suspicion(bool is_connection_lost) {
  is_suspect = true;
  if (is_connection_lost) {
    data = confirm = Progress::kEnded;
    exchange.close();
  }
  read.advance_round();
}

GroupRead::GroupRead(GroupClient& group, Kind kind, BlockRange blocks, SnapshotEpoch snapshot_epoch,
                     Callback<Result<ReadReply>> on_done, Options options,
                     ReadDestination destination)
    : group_(group),
      pool_(group.get_context().pool),
      kind_(kind),
      blocks_(blocks),
      snapshot_epoch_(snapshot_epoch),
      options_(options),
      on_done_(std::move(on_done)),
      watermark_(group.get_stream().get_watermark()),
      secured_position_(group.get_stream().get_secured_position()),
      start_time_(pool_.get_time()),
      timer_(pool_.get_runtime().loop),
      sources_{Source(*this), Source(*this), Source(*this)} {
  if (try_start_remote_read(std::move(destination))) {
    return;
  }
  if (!options_.starts_with_barrier) {
    start_round();
    return;
  }
  group_.commit_barrier(barrier_lifetime_.emplace().bind([this](AttachmentEpoch) {
    watermark_ = group_.get_stream().get_watermark();
    start_round();
  }));
}

bool GroupRead::is_waiting_for_repair() const {
  return (has_met_missing_copy_ && pool_.get_time() - start_time_ >= kMinRepairWait) ||
         std::ranges::any_of(
             origin_reads_, [](const auto& read) { return read && read->is_waiting_for_repair(); });
}

HedgeDelay& GroupRead::get_hedge_delay() const {
  if (options_.is_background) {
    return group_.get_context().background_read_hedge;
  }
  if (options_.is_deferrable) {
    return group_.get_context().deferrable_read_hedge;
  }
  return group_.get_context().read_hedges.at(kind_ == Kind::kData ? std::bit_width(blocks_.count)
                                                                  : 0);
}

// The original of a copied store is no quorum with a voter that has accepted the copy.
template <typename Predicate>
bool GroupRead::has_quorum(Predicate is_counted) const {
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& first = sources_[index];
    const Source& second = sources_[(index + 1) % sources_.size()];
    if (is_counted(first) && is_counted(second) &&
        !has_address_conflict(first.digest.get(), second.digest.get())) {
      return true;
    }
  }
  return false;
}

bool GroupRead::is_confirmed() const {
  return has_quorum([](const Source& source) { return source.has_confirmed; });
}

// With the same membership, a round inherits the requests whose replies may be in transit, and data
// that lacks only a confirmation. On a slow link, their repetitions would never arrive in time.
void GroupRead::start_round() {
  const uint64_t version = group_.get_stream().get_locator().get_membership().get_version();
  const bool has_same_membership = std::exchange(membership_version_, version) == version;
  // Two confirmations that are no quorum have an address conflict, which a new round may not.
  if (!has_same_membership || is_snapshot() ||
      std::ranges::count(sources_, true, &Source::has_confirmed) > 1) {
    data_reply_.reset();
  }
  auto members = group_.rank_read_members(is_snapshot());
  absl::InlinedVector<Source*, kReplicaCount> free_sources;
  for (Source& source : sources_) {
    const bool is_inherited =
        (data_reply_ && source.member.id == data_member_id_) ||
        (has_same_membership && source.is_pending() && source.exchange.may_have_reply_in_transit());
    if (!is_inherited) {
      free_sources.push_back(&source);
    } else if (const auto ranked = std::ranges::find(members, source.member);
               ranked != members.end()) {
      source.is_suspect = false;
      members.erase(ranked);
    }
  }
  for (size_t index = 0; index < free_sources.size(); ++index) {
    Source& source = *free_sources[index];
    source.exchange.close();
    source.member = index < members.size() ? members[index] : Member{};
    source.data = source.confirm = index < members.size() ? Progress::kUnsent : Progress::kEnded;
    source.is_suspect = source.has_confirmed = source.is_corrupt = false;
  }
  // The hedge delay must learn the whole latency of an inherited request.
  if (free_sources.size() == sources_.size()) {
    round_start_time_ = pool_.get_time();
  }
  needs_barrier_ = is_round_ended_ = false;
  timer_.start(get_hedge_delay().get_delay(), [this] { hedge_requests(); });
  send_missing_requests();
}

// Replies to the round still count until the next one starts.
void GroupRead::end_round() {
  const Instant now = pool_.get_time();
  // Under overload, rounds at a fixed rate would alone keep the members busy with refusing them.
  const Duration hedge_delay = options_.is_background ? 0ns : get_hedge_delay().get_delay();
  const Duration initial_delay = std::max(kInitialRetryDelay, hedge_delay / 4);
  // The short rounds from before a rise of the hedge delay must not multiply the new one.
  const Duration max_delay =
      std::min(initial_delay + (now - start_time_),
               std::clamp(16 * hedge_delay, kMaxRetryDelay, kMaxRoundTimeout));
  const Duration retry_delay = compute_backoff(initial_delay, round_count_++, max_delay);
  is_every_copy_corrupt_ = std::ranges::all_of(sources_, &Source::is_corrupt);
  if (is_every_copy_corrupt_) {
    if (!corruption_ || now - corruption_->latest_time > kMaxCorruptionGap) {
      corruption_ = Corruption{.start_time = now};
    }
    corruption_->latest_time = now + retry_delay;  // The read's own backoff is no gap.
  }
  needs_barrier_ |= !is_confirmed();
  if (needs_barrier_ && now - start_time_ >= kBarrierDelay) {
    group_.request_barrier();
  }
  is_round_ended_ = true;
  timer_.start(retry_delay, [this] { retry_round(); });
}

// Keeps one request for data, and enough for two confirmations, pending at members that are not
// suspect. Ends the round if that is impossible.
void GroupRead::send_missing_requests() {
  const auto is_fetching = [](const Source& source) {
    return source.data == Progress::kPending && !source.is_suspect;
  };
  const auto has_enough_voters = [&] {
    return is_snapshot() || has_quorum([](const Source& source) {
             return source.has_confirmed || (source.is_pending() && !source.is_suspect);
           });
  };
  const bool can_get_data =
      data_reply_ || std::ranges::any_of(sources_, is_fetching) || request_data_from_next_source();
  for (Source& source : sources_) {
    if (source.confirm == Progress::kUnsent && !has_enough_voters()) {
      send_request(source, Kind::kConfirm);
    }
  }
  if (!can_get_data || !has_enough_voters()) {
    end_round();
  }
}

void GroupRead::send_request(Source& source, Kind kind) {
  if (!source.exchange.is_open()) {
    source.exchange.open(source.member.node_id);
  }
  source.update_digest();
  // A reply with data is a confirmation too.
  if (source.confirm == Progress::kUnsent) {
    source.confirm = Progress::kEnded;
  }
  (kind == Kind::kConfirm ? source.confirm : source.data) = Progress::kPending;
  const CommitStream& stream = group_.get_stream();
  const uint64_t request_id = source.exchange.make_request_id(
      static_cast<uint16_t>(kind), options_.is_deferrable && kind != Kind::kConfirm);
  if (!source.exchange.send(
          ReadRequest{.header = {stream.get_group_id(), source.member.id, request_id, watermark_},
                      .kind = kind,
                      .blocks = blocks_,
                      .snapshot_epoch = snapshot_epoch_,
                      .attachment = stream.get_attachment(),
                      .membership_version = membership_version_,
                      .is_background = options_.is_background,
                      .base_epoch = options_.base_epoch,
                      .secured_position = secured_position_})) {
    source.data = source.confirm = Progress::kEnded;
    source.exchange.close();
  }
}

bool GroupRead::request_data_from_next_source() {
  for (Source& source : sources_) {
    if (source.data == Progress::kUnsent && !source.is_suspect) {
      send_request(source, kind_);
      if (source.data == Progress::kPending) {
        return true;
      }
    }
  }
  return false;
}

void GroupRead::hedge_requests() {
  bool has_sent = !data_reply_ && request_data_from_next_source();
  for (Source& source : sources_) {
    // The last member is also asked if the first has stopped, and then confirms in its stead.
    if (source.confirm == Progress::kUnsent && !is_snapshot()) {
      send_request(source, Kind::kConfirm);
      has_sent = true;
    }
  }
  if (has_sent) {
    if (!std::exchange(is_hedged_, true)) {
      group_.get_context().metrics.count_hedged_read();
    }
    timer_.start(2 * get_hedge_delay().get_delay(), [this] { hedge_requests(); });
    return;
  }
  // A new round discards the replies that are on their way, which would add to an overload.
  const Duration timeout = std::max(kInitialRoundTimeout, 4 * get_hedge_delay().get_delay());
  timer_.start(compute_backoff(timeout, round_count_, kMaxRoundTimeout), [this] {
    count_rare_path<"gateway.read_timeout">();
    needs_barrier_ = true;
    end_round();
  });
}

void GroupRead::retry_round() {
  if (is_every_copy_corrupt_ && kind_ == Kind::kData && blocks_.count > 1) {
    read_blocks_separately();
  } else if (is_every_copy_corrupt_ &&
             pool_.get_time() - corruption_->start_time >= kRepairTimeout && round_count_ > 8) {
    count_rare_path<"gateway.all_copies_corrupt">();
    on_done_(make_error(ErrorCode::kCorruption,
                        "every copy of first_block={} block_count={} in group_id={} is corrupt",
                        blocks_.first, blocks_.count, group_.get_stream().get_group_id()));
  } else {
    start_round();
  }
}

void GroupRead::handle_read_reply(Source& source, bool is_confirm, ReadReply&& reply) {
  source.has_confirmed = true;
  if (is_confirm) {
    if (!is_hedged_ && !data_reply_ && !is_round_ended_ && is_data_source_stalled(source)) {
      hedge_requests();
    }
  } else if (!is_reply_valid(reply)) {
    count_rare_path<"gateway.invalid_read_reply">();
    source.is_corrupt = true;
  } else if (options_.needs_applied_watermark && reply.position.index < watermark_.index) {
    group_.avoid_member(source.member.id, kLaggingMemberAvoidance);
  } else if (!reply.uncopied_blocks.empty() && !group_.get_origin()) {
    count_rare_path<"gateway.member_missed_end_of_copy">();
    group_.avoid_member(source.member.id, kUnusableMemberAvoidance);
  } else if (!data_reply_) {
    data_member_id_ = source.member.id;
    data_reply_ = std::move(reply);
  }
  advance_round();
}

void GroupRead::handle_rejection(Source& source, const Rejection& rejection) {
  CommitStream& stream = group_.get_stream();
  stream.get_locator().adopt_membership(rejection.membership);
  if (rejection.reason == Reason::kFenced && !is_snapshot() &&
      group_.check_superseded(rejection.attachment)) {
    on_done_(make_error(ErrorCode::kFenced, "group_id={} has grant={} restart_count={}",
                        stream.get_group_id(), rejection.attachment.grant,
                        rejection.attachment.restart_count));
    return;
  }
  if (rejection.reason == Reason::kNoSnapshot && (is_snapshot() || options_.base_epoch != 0)) {
    on_done_(make_error(ErrorCode::kNotFound,
                        "a snapshot has been deleted (group_id={} snapshot_epoch={} base_epoch={})",
                        stream.get_group_id(), snapshot_epoch_, options_.base_epoch));
    return;
  }
  if (stream.get_locator().get_membership().get_version() != membership_version_) {
    count_rare_path<"gateway.read_membership_changed">();
    start_round();
    return;
  }
  if (source.data == Progress::kUnsent && rejection.reason != Reason::kBehind) {
    source.data = Progress::kEnded;
  }
  switch (rejection.reason) {
    case Reason::kCorrupt:
      source.has_confirmed = source.is_corrupt = has_met_missing_copy_ = true;
      break;
    case Reason::kIncomplete:
      corruption_.reset();
      is_every_copy_corrupt_ = false;
      source.has_confirmed = has_met_missing_copy_ = true;
      group_.avoid_member(source.member.id, kUnusableMemberAvoidance);
      break;
    case Reason::kBehind:
      source.has_confirmed = true;
      [[fallthrough]];
    case Reason::kStaleMembership:
    case Reason::kBusy:
      needs_barrier_ |= rejection.reason != Reason::kBusy;
      group_.avoid_member(source.member.id, kLaggingMemberAvoidance);
      break;
    case Reason::kWatermarkMissing:
      stream.record_missing_watermark(source.member.id);
      [[fallthrough]];
    default:
      group_.avoid_member(source.member.id, kUnusableMemberAvoidance);
  }
  advance_round();
}

bool GroupRead::is_reply_valid(const ReadReply& reply) const {
  if (!reply.uncopied_blocks.is_valid()) {
    return false;
  }
  if (kind_ == Kind::kAllocation) {
    return reply.kind == kind_ && reply.allocated_blocks.is_valid();
  }
  if (kind_ != Kind::kData) {
    return reply.kind == kind_ && reply.changes && reply.changes->is_valid(blocks_);
  }
  return reply.kind == kind_ &&
         (reply.data.empty() || reply.data.size() == size_t{blocks_.count} * kBlockSize) &&
         reply.checksums == compute_block_checksums(reply.data);
}

// The first source's replies to other reads may have reported a stall since this read was sent.
bool GroupRead::is_data_source_stalled(const Source& alternative) const {
  return pool_.poll_health(sources_[0].member.node_id).device_delay >
         pool_.poll_health(alternative.member.node_id).device_delay + get_hedge_delay().get_delay();
}

void GroupRead::advance_round() {
  if (!data_reply_ || (!is_snapshot() && !is_confirmed())) {
    if (!is_round_ended_) {
      send_missing_requests();
    }
    return;
  }
  if (!is_snapshot()) {
    group_.get_stream().raise_watermark(data_reply_->position);
    group_.raise_snapshot_clock(data_reply_->snapshot_epoch);
  }
  // Later rounds count too, because under overload no first round may succeed.
  get_hedge_delay().record_latency(pool_.get_time() - round_start_time_);
  if (kind_ == Kind::kData && data_reply_->data.empty()) {
    data_reply_->data = group_.get_context().get_zeroes(size_t{blocks_.count} * kBlockSize);
  }
  if (const auto ranges = list_origin_ranges(*data_reply_, blocks_); !ranges.empty()) {
    read_origin(ranges);
    return;
  }
  deliver_reply();
}

void GroupRead::deliver_reply() {
  if (kind_ == Kind::kData && !options_.keeps_ciphertext) {
    data_reply_->data = group_.cipher.decrypt_blocks(blocks_.first, std::move(data_reply_->data));
  }
  on_done_(std::move(*data_reply_));
}

// A member refuses the whole range for one corrupt block, and each may have another.
void GroupRead::read_blocks_separately() {
  for (Source& source : sources_) {
    source.exchange.close();
  }
  data_reply_ =
      ReadReply{.kind = kind_, .data = Buffer::allocate(size_t{blocks_.count} * kBlockSize)};
  for (uint32_t index = 0; index < blocks_.count; ++index) {
    block_reads_.push_back(std::make_unique<GroupRead>(
        group_, kind_, BlockRange{blocks_.first + index, 1}, snapshot_epoch_,
        [this, index](Result<ReadReply> reply) { handle_block_reply(index, std::move(reply)); },
        Options{.is_background = options_.is_background, .keeps_ciphertext = true}));
  }
}

void GroupRead::handle_block_reply(uint32_t index, Result<ReadReply> reply) {
  if (!reply) {
    on_done_(std::move(reply));
    return;
  }
  std::ranges::copy(reply->data.get_bytes(), data_reply_->data.data() + size_t{index} * kBlockSize);
  block_reads_[index].reset();
  if (std::ranges::all_of(block_reads_, std::logical_not())) {
    deliver_reply();
  }
}

void GroupRead::read_origin(const std::vector<BlockRange>& ranges) {
  for (Source& source : sources_) {
    source.exchange.close();
  }
  origin_ = group_.get_origin();
  if (!origin_) {
    end_round();  // The copy has ended since the reply arrived.
    return;
  }
  count_rare_path<"gateway.origin_read">();
  timer_.start(compute_backoff(kInitialOriginTimeout, round_count_, kMaxOriginTimeout), [this] {
    count_rare_path<"gateway.origin_read_timeout">();
    abandon_origin_read();
  });
  for (const BlockRange range : ranges) {
    origin_reads_.push_back(std::make_unique<GroupRead>(
        origin_->client, kind_, range, origin_->snapshot_epoch,
        [this, index = origin_reads_.size(), range](Result<ReadReply> reply) {
          handle_origin_reply(index, range, std::move(reply));
        },
        Options{options_.is_background, options_.base_epoch}));
  }
}

void GroupRead::handle_origin_reply(size_t index, BlockRange origin_blocks,
                                    Result<ReadReply> reply) {
  if (!reply) {
    reply.error().code == ErrorCode::kCorruption ? on_done_(std::move(reply))
                                                 : abandon_origin_read();
    return;
  }
  merge_origin_reply(*reply, origin_blocks, blocks_, *data_reply_);
  origin_reads_[index].reset();
  if (std::ranges::all_of(origin_reads_, std::logical_not())) {
    deliver_reply();
  }
}

// The clone's copy may have ended, and the origin been deleted, since the member answered.
void GroupRead::abandon_origin_read() {
  origin_reads_.clear();
  group_.avoid_member(data_member_id_, kUnusableMemberAvoidance);
  end_round();
}

}  // namespace steadydisk
