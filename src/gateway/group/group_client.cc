#include "gateway/group/group_client.h"

#include <algorithm>
#include <tuple>

#include "base/rare_path.h"
#include "gateway/group/group_router.h"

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

GroupClient::~GroupClient() = default;

void GroupClient::enable_routing(uint64_t loop_selector) {
  if (RequestLoops* loops = context_.request_loops) {
    router_ = std::make_unique<GroupRouter>(*this, *loops, loop_selector);
  }
}

void GroupClient::set_placement(std::vector<Member> placement) {
  // A failover must not wait for a connection to open.
  for (const Member& member : placement) {
    context_.pool.poll_health(member.node_id);
  }
  if (router_) {
    router_->set_placement(placement);
  }
  stream_.get_locator().set_placement(std::move(placement));
}

void GroupClient::commit_fence(const Fence& fence) {
  cancel_operations();
  fence_attachment_ = fence.attachment;
  stream_.submit(fence, [this](const CommitReply& reply, const Result<>&) {
    raise_snapshot_clock(reply.snapshot_epoch);
    stream_.set_attachment(fence_attachment_);
    needs_fence_ = false;
    owner_.handle_fence_commit();
  });
}

bool GroupClient::check_superseded(AttachmentEpoch attachment) {
  context_.is_replaced |= stream_.get_attachment() == fence_attachment_ &&
                          attachment.grant == fence_attachment_.grant &&
                          attachment > fence_attachment_;
  return !owner_.is_opening() && attachment > std::max(stream_.get_attachment(), fence_attachment_);
}

// A barrier leaves the snapshot clock alone: it also commits after the volume has been fenced and
// has left the consistency group.
void GroupClient::commit_barrier(Callback<AttachmentEpoch> on_done) {
  stream_.submit(Barrier{}, [on_done = std::move(on_done)](const auto& reply, const auto&) mutable {
    on_done(reply.attachment.value_or(AttachmentEpoch{}));
  });
}

void GroupClient::query_snapshot_epoch(Callback<SnapshotEpoch> on_done) {
  stream_.submit(Barrier{}, [on_done = std::move(on_done)](const auto& reply, const auto&) mutable {
    on_done(reply.snapshot_epoch);
  });
}

void GroupClient::commit_mutation(Mutation mutation, MutationCallback on_done, bool is_deferrable) {
  STEADYDISK_CHECK(!needs_fence_, "group_id={}", stream_.get_group_id());
  mutation.sequence = ++last_sequence_;
  mutation.snapshot_epoch = *owner_.snapshot_clock;
  if (router_) {
    router_->commit_mutation(std::move(mutation), std::move(on_done), is_deferrable);
    return;
  }
  submit_mutation(
      std::move(mutation),
      [this, on_done = std::move(on_done)](const auto& reply, const auto& result) mutable {
        on_done(describe_commit(reply, result));
      },
      is_deferrable);
}

void GroupClient::submit_mutation(Mutation mutation, CommitStream::Completion on_done,
                                  bool is_deferrable) {
  mutation.checksums = compute_block_checksums(mutation.data);
  stream_.submit(std::move(mutation), std::move(on_done), is_deferrable);
}

MutationOutcome GroupClient::describe_commit(const CommitReply& reply, const Result<>& result) {
  return {result, reply.snapshot_epoch, stream_.get_locator().get_likely_primary().node_id,
          stream_.get_trace()};
}

void GroupClient::replace_data(const Buffer& original, const Buffer& copy) {
  stream_.replace_data(original, copy);
  if (router_) {
    router_->replace_data(original, copy);
  }
}

void GroupClient::request_barrier() {
  // A pending mutation is no substitute, because its reply has no membership.
  if (!stream_.has_pending_barrier()) {
    count_rare_path<"gateway.read_barrier">();
    commit_barrier([](AttachmentEpoch) {});
  }
}

void GroupClient::cancel_operations() {
  stream_.clear();
  if (router_) {
    router_->cancel_operations();
  }
  last_sequence_ = 0;
  needs_fence_ = true;
}

void GroupClient::handle_fenced(AttachmentEpoch attachment) {
  if (router_) {
    // Either loop's stream has dropped its operations, and the other's share their fate.
    stream_.clear();
    router_->cancel_operations();
  }
  check_superseded(attachment);
  owner_.handle_newer_attachment(attachment);
}

absl::InlinedVector<Member, kReplicaCount> GroupClient::rank_read_members(bool is_snapshot) {
  std::erase_if(avoidance_end_times_,
                [&](const auto& entry) { return entry.second <= context_.pool.get_time(); });
  absl::InlinedVector<std::tuple<Instant, bool, Duration, MemberId, NodeId>, kReplicaCount> ranks;
  const auto add_candidate = [&](const Member& member) {
    const auto avoided = avoidance_end_times_.find(member.id);
    if (const NodeHealth health = context_.pool.poll_health(member.node_id); !health.is_suspect) {
      ranks.emplace_back(
          avoided == avoidance_end_times_.end() ? Instant::min() : avoided->second, health.is_slow,
          health.device_delay + health.round_trip + health.exchange_count * kCostPerExchange,
          member.id, member.node_id);
    }
  };
  if (is_snapshot) {
    std::ranges::for_each(stream_.get_locator().list_members(), add_candidate);
  } else {
    std::ranges::for_each(stream_.get_locator().get_membership().voters, add_candidate);
  }
  std::ranges::sort(ranks);
  absl::InlinedVector<Member, kReplicaCount> members;
  for (const auto& [avoidance_end_time, is_slow, delay, member_id, node_id] : ranks) {
    members.push_back({member_id, node_id});
  }
  return members;
}

}  // namespace steadydisk
