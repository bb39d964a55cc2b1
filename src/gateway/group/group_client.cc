#include "gateway/group/group_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Well above the 20 ms for which a healthy device can stall.
constexpr Duration kCommitTimeout = 50ms;
// Spreads a burst of reads over members that look equally fast.
constexpr Duration kCostPerExchange = 20us;

}  // namespace

GroupClient::GroupClient(GatewayContext& context, Owner& owner, GroupId group_id)
    : context_(context),
      owner_(owner),
      stream_(context.pool, group_id, {}, kCommitTimeout, *this) {}

void GroupClient::set_placement(std::vector<Member> placement) {
  // A failover must not wait for a connection to open.
  for (const Member& member : placement) {
    context_.pool.poll_health(member.node_id);
  }
  stream_.get_locator().set_placement(std::move(placement));
}

void GroupClient::commit_fence(const Fence& fence) {
  cancel_operations();
  fence_attachment_ = fence.attachment;
  pending_operations_.push_back({[this](const Result<>&) {
    stream_.set_attachment(fence_attachment_);
    owner_.handle_fence_commit();
  }});
  stream_.submit(fence);
}

bool GroupClient::check_superseded(AttachmentEpoch attachment) {
  context_.is_replaced |= stream_.get_attachment() == fence_attachment_ &&
                          attachment.grant == fence_attachment_.grant &&
                          attachment > fence_attachment_;
  return attachment > std::max(stream_.get_attachment(), fence_attachment_);
}

void GroupClient::commit_barrier(Callback<AttachmentEpoch> on_done) {
  pending_operations_.push_back({.on_barrier = std::move(on_done)});
  stream_.submit(Barrier{});
}

void GroupClient::commit_mutation(Mutation mutation, Callback<Result<>> on_done) {
  mutation.sequence = ++last_sequence_;
  mutation.snapshot_epoch = *owner_.snapshot_clock;
  pending_operations_.push_back({std::move(on_done)});
  stream_.submit(std::move(mutation));
}

void GroupClient::request_barrier() {
  // A pending mutation is no substitute, because its reply has no membership.
  if (std::ranges::all_of(pending_operations_, [](const PendingOperation& operation) {
        return operation.on_done != nullptr;
      })) {
    count_rare_path<"gateway.read_barrier">();
    pending_operations_.emplace_back();
    stream_.submit(Barrier{});
  }
}

void GroupClient::cancel_operations() {
  stream_.clear();
  pending_operations_.clear();
  last_sequence_ = 0;  // Only a new fence lets this client write again.
}

void GroupClient::handle_commit(const CommitReply& reply, size_t operation_count) {
  // A barrier also commits after the volume has been fenced and has left the consistency group,
  // when its epochs no longer belong on this clock.
  if (pending_operations_.front().on_done) {
    owner_.raise_snapshot_clock(reply.snapshot_epoch);
  }
  is_watermark_missing_ = false;
  secured_position_ = std::max(secured_position_, reply.secured_position);
  for (size_t index = 0; index < operation_count; ++index) {
    PendingOperation operation = std::move(pending_operations_.front());
    pending_operations_.pop_front();
    if (operation.is_emptied) {
      operation.on_done(
          make_error(ErrorCode::kNoSpace, "a node of group_id={} is full", stream_.get_group_id()));
    } else if (operation.on_done) {
      operation.on_done({});
    } else if (operation.on_barrier) {
      operation.on_barrier(reply.attachment.value_or(AttachmentEpoch{}));
    }
  }
}

void GroupClient::handle_fenced(AttachmentEpoch attachment) {
  check_superseded(attachment);
  pending_operations_.clear();
  owner_.handle_newer_attachment(attachment);
}

void GroupClient::handle_retry(const Rejection* rejection) {
  if (rejection != nullptr && rejection->reason == Rejection::Reason::kWatermarkMissing) {
    record_missing_watermark(rejection->member_id);
  }
}

void GroupClient::handle_no_space(size_t index) { pending_operations_[index].is_emptied = true; }

void GroupClient::handle_takeover_request() { context_.metrics.count_takeover_request(); }

void GroupClient::handle_handoff() { context_.metrics.count_handoff(); }

absl::InlinedVector<Member, kReplicaCount> GroupClient::rank_read_members(bool is_snapshot) {
  struct Candidate {
    std::tuple<bool, Instant, bool, Duration, MemberId> rank;
    Member member;
  };
  std::erase_if(avoided_members_, [&](const AvoidedMember& avoided) {
    return avoided.end_time <= context_.pool.get_time();
  });
  absl::InlinedVector<Candidate, kReplicaCount> candidates;
  const auto add_candidate = [&](const Member& member) {
    const NodeHealth health = context_.pool.poll_health(member.node_id);
    const auto avoided = std::ranges::find(avoided_members_, member.id, &AvoidedMember::member_id);
    candidates.push_back(
        {{health.is_suspect, avoided == avoided_members_.end() ? Instant::min() : avoided->end_time,
          health.is_slow,
          health.device_delay + health.round_trip + health.exchange_count * kCostPerExchange,
          member.id},
         member});
  };
  if (is_snapshot) {
    std::ranges::for_each(stream_.get_locator().list_members(), add_candidate);
  } else {
    std::ranges::for_each(stream_.get_locator().get_membership().voters, add_candidate);
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);

  absl::InlinedVector<Member, kReplicaCount> members;
  for (size_t index = 0; index < std::min<size_t>(candidates.size(), kReplicaCount); ++index) {
    members.push_back(candidates[index].member);
  }
  return members;
}

void GroupClient::avoid_member(MemberId member_id, Duration duration) {
  std::erase_if(avoided_members_,
                [&](const AvoidedMember& avoided) { return avoided.member_id == member_id; });
  avoided_members_.push_back({member_id, context_.pool.get_time() + duration});
}

void GroupClient::record_read(const ReadReply& reply) {
  stream_.raise_watermark(reply.position);
  owner_.raise_snapshot_clock(reply.snapshot_epoch);
  is_watermark_missing_ = false;
}

void GroupClient::record_missing_watermark(MemberId member_id) {
  count_rare_path<"gateway.watermark_missing">();
  if (!std::exchange(is_watermark_missing_, true)) {
    spdlog::error("member_id={} of group_id={} lacks the committed entry term={} index={}",
                  member_id, stream_.get_group_id(), stream_.get_watermark().term,
                  stream_.get_watermark().index);
  }
}

}  // namespace steadydisk
