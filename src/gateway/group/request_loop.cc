#include "gateway/group/request_loop.h"

#include <algorithm>
#include <cstring>

#include "io/owner_thread.h"

namespace steadydisk {
namespace {

constexpr Duration kCheckInterval = 100ms;
// Only the control loop can search for a group, follow an origin, or let a fence pass a read.
constexpr Duration kMaxReadDuration = 1s;

bool try_copy_data(const Buffer& data, const RemoteRead& read) {
  STEADYDISK_CHECK(data.size() == size_t{read.blocks.count} * kBlockSize);
  if (const auto& [sink, offset] = read.destination; sink) {
    return sink->try_write(offset, data.get_bytes());
  }
  std::memcpy(read.bytes.data(), data.data(), data.size());
  return true;
}

}  // namespace

void RequestLoop::Group::handle_newer_attachment(AttachmentEpoch attachment) {
  for (RemoteCommit* commit : commits) {
    commit->newer_attachment = attachment;
  }
  loop.return_commits(*this, RemoteCommit::Outcome::kFenced);
}

RequestLoop::RequestLoop(Runtime runtime, ClusterId cluster_id, LoopProgress& progress,
                         Callback<std::vector<LoopEvent>> on_events)
    : loop_(runtime.loop),
      progress_(progress),
      on_events_(std::move(on_events)),
      context_(runtime, cluster_id, metrics_) {
  context_.pool.on_keepalive_reply = [this](NodeId node_id) {
    answered_node_ids_.insert(node_id);
    loop_.defer(lifetime_.bind([this] { report_ready_groups(); }));
  };
}

void RequestLoop::execute_batch(const std::vector<LoopCommand>& commands) {
  check_owner_thread(loop_);
  prefetch_operations(commands);
  for (const LoopCommand& command : commands) {
    std::visit([this](const auto& alternative) { execute_command(alternative); }, command);
  }
  progress_.busy_time.store(loop_.get_stall_detector().get_busy_time(), std::memory_order_relaxed);
  progress_.executed_batch_count.fetch_add(1, std::memory_order_release);
}

RequestLoop::Group& RequestLoop::import_positions(const RemoteOperation& operation) {
  Group& group = *groups_.at(operation.remote_group_id);
  CommitStream& stream = group.client.get_stream();
  // A resend under another attachment would be a new write.
  STEADYDISK_CHECK(group.commits.empty() || stream.get_attachment() == operation.attachment,
                   "group_id={} grant={}", stream.get_group_id(), operation.attachment.grant);
  stream.set_attachment(operation.attachment);
  if (operation.watermark > stream.get_watermark()) {
    stream.raise_watermark(operation.watermark);
  }
  stream.set_secured_position(std::max(stream.get_secured_position(), operation.secured_position));
  return group;
}

void RequestLoop::export_positions(Group& group, RemoteOperation& operation) {
  CommitStream& stream = group.client.get_stream();
  operation.watermark = stream.get_watermark();
  operation.secured_position = stream.get_secured_position();
  if (const Membership& membership = stream.get_locator().get_membership();
      membership.get_version() > operation.membership_version) {
    operation.newer_membership = std::make_unique<Membership>(membership);
  }
}

void RequestLoop::execute_command(RemoteRead* operation) {
  Group& group = import_positions(*operation);
  const auto pending = reads_.emplace(reads_.end(), *operation, group);
  pending->read.emplace(
      group.client, ReadRequest::Kind::kData, operation->blocks, operation->snapshot_epoch,
      [this, pending](const Result<ReadReply>& reply) { finish_read(pending, reply); },
      GroupRead::Options{.keeps_ciphertext = true, .is_deferrable = operation->is_deferrable});
  schedule_check();
}

void RequestLoop::finish_read(std::list<PendingRead>::iterator pending,
                              const Result<ReadReply>& reply) {
  RemoteRead& operation = pending->operation;
  if (reply) {
    operation.has_succeeded = try_copy_data(reply->data, operation);
    operation.reply_snapshot_epoch = reply->snapshot_epoch;
    operation.trace = pending->read->get_trace();
  }
  export_positions(pending->group, operation);
  reads_.erase(pending);
  send_event(&operation);
}

void RequestLoop::return_reads(absl::FunctionRef<bool(const PendingRead&)> is_selected) {
  for (auto next = reads_.begin(); next != reads_.end();) {
    if (const auto pending = next++; is_selected(*pending)) {
      finish_read(pending, make_error(ErrorCode::kUnavailable, "the read was abandoned"));
    }
  }
}

void RequestLoop::execute_command(RemoteCommit* operation) {
  Group& group = import_positions(*operation);
  CommitStream& stream = group.client.get_stream();
  if (group.commits.empty() && operation->term > stream.get_locator().get_term()) {
    stream.get_locator().set_likely_primary(operation->term, operation->primary);
  }
  Mutation mutation = operation->mutation;
  mutation.data = Buffer::copy_from(operation->data);
  mutation.checksums = compute_block_checksums(mutation.data);
  operation->trace.attempt_time = loop_.get_time();
  group.commits.push_back(operation);
  stream.submit(
      std::move(mutation),
      [this, &group](const CommitReply& reply, const Result<>& result) {
        finish_commit(group, reply, result);
      },
      operation->is_deferrable);
}

void RequestLoop::finish_commit(Group& group, const CommitReply& reply, const Result<>& result) {
  RemoteCommit& operation = *group.commits.front();
  group.commits.pop_front();
  CommitStream& stream = group.client.get_stream();
  context_.pool.record_commit_latency(loop_.get_time() - operation.trace.attempt_time);
  operation.outcome = RemoteCommit::Outcome::kCommitted;
  operation.reply_snapshot_epoch = reply.snapshot_epoch;
  operation.result = result;
  operation.trace = stream.get_trace();
  operation.term = stream.get_locator().get_term();
  operation.primary = stream.get_locator().get_likely_primary();
  export_positions(group, operation);
  send_event(&operation);
}

void RequestLoop::return_commits(Group& group, RemoteCommit::Outcome outcome) {
  for (; !group.commits.empty(); group.commits.pop_front()) {
    group.commits.front()->outcome = outcome;
    send_event(group.commits.front());
  }
}

void RequestLoop::execute_command(const std::unique_ptr<GroupUpdate>& update) {
  std::unique_ptr<Group>& group = groups_[update->remote_group_id];
  const bool is_new = group == nullptr;
  if (is_new) {
    group = std::make_unique<Group>(*this, update->group_id);
  }
  replace_tickets(*group, update->tickets);
  group->placement = update->placement;
  group->client.set_placement(update->placement);
  CommitStream& stream = group->client.get_stream();
  stream.get_locator().adopt_membership(update->membership);
  if (stream.is_watermark_missing()) {
    send_event(MissingWatermark{update->remote_group_id});
  }
  if (is_new && is_connected(*group)) {
    send_event(GroupReadiness{update->remote_group_id});
  } else if (is_new || unready_group_ids_.contains(update->remote_group_id)) {
    unready_group_ids_.insert(update->remote_group_id);
    for (const Member& member : update->placement) {
      if (!answered_node_ids_.contains(member.node_id)) {
        context_.pool.send_keepalive(member.node_id);
      }
    }
    schedule_check();
  }
}

// An unchanged ticket stays, because each change sends the group's tickets to the nodes again.
void RequestLoop::replace_tickets(Group& group, const std::vector<AccessTicket>& tickets) {
  if (tickets == group.tickets) {
    return;
  }
  TicketTable& table = context_.pool.get_tickets();
  table.erase_ticket(group.ticket_holder_id, group.client.get_stream().get_group_id());
  for (const AccessTicket& ticket : tickets) {
    table.add_ticket(group.ticket_holder_id, ticket);
  }
  group.tickets = tickets;
}

void RequestLoop::execute_command(const GroupCancellation& cancellation) {
  Group& group = *groups_.at(cancellation.remote_group_id);
  group.client.cancel_operations();
  return_commits(group, RemoteCommit::Outcome::kCancelled);
  return_reads([&](const PendingRead& pending) { return &pending.group == &group; });
  if (cancellation.is_final) {
    replace_tickets(group, {});
    unready_group_ids_.erase(cancellation.remote_group_id);
    groups_.erase(cancellation.remote_group_id);
  }
}

// No request should wait for a handshake.
bool RequestLoop::is_connected(Group& group) {
  size_t connected_count = 0;
  for (const Member& member : group.placement) {
    if (context_.pool.poll_health(member.node_id).is_suspect) {
      continue;
    }
    if (!answered_node_ids_.contains(member.node_id)) {
      return false;
    }
    ++connected_count;
  }
  return connected_count > kReplicaCount / 2;
}

void RequestLoop::report_ready_groups() {
  std::erase_if(unready_group_ids_, [this](RemoteGroupId id) {
    const bool is_ready = is_connected(*groups_.at(id));
    if (is_ready) {
      send_event(GroupReadiness{id});
    }
    return is_ready;
  });
}

void RequestLoop::schedule_check() {
  if (check_timer_.is_pending() || (reads_.empty() && unready_group_ids_.empty())) {
    return;
  }
  check_timer_.start(kCheckInterval, [this] {
    return_reads([threshold = loop_.get_time() - kMaxReadDuration](const PendingRead& pending) {
      return pending.read->is_waiting_for_repair() ||
             pending.read->get_trace().admission_time <= threshold;
    });
    report_ready_groups();
    schedule_check();
  });
}

void RequestLoop::send_event(LoopEvent event) {
  events_.reserve(kMaxLoopBatchSize);
  events_.push_back(event);
  if (events_.size() == kMaxLoopBatchSize) {
    flush_events();
  } else if (!std::exchange(is_flush_scheduled_, true)) {
    loop_.defer(lifetime_.bind([this] {
      is_flush_scheduled_ = false;
      flush_events();
    }));
  }
}

void RequestLoop::flush_events() {
  if (!events_.empty()) {
    on_events_(std::exchange(events_, {}));
  }
}

}  // namespace steadydisk
