#include "bench/emulation/emulated_node.h"

#include "control/heartbeat_timing.h"

namespace steadydisk::bench {
namespace {

constexpr uint64_t kReplicaBytes = uint64_t{1} << 30;
constexpr int kLatencyStageCount = 6;
// An overloaded host. See journal/manager-headroom.md for the measurements behind these.
constexpr Duration kMaxCommitDuration = 200ms;
constexpr Duration kFillDuration = 400ms;
constexpr Duration kMaxHeartbeatDelay = 30ms;
constexpr Duration kStallDuration = 300ms;
constexpr double kStallProbability = 0.001;  // For each heartbeat.
constexpr uint64_t kBackgroundBytesPerSecond = 20'000'000;

}  // namespace

EmulatedNode::EmulatedNode(Runtime runtime, EmulatedGroups& shared,
                           proto::RegisterNode registration)
    : runtime_(runtime),
      shared_(shared),
      registration_(std::move(registration)),
      heartbeat_timer_(runtime.loop),
      report_timer_(runtime.loop) {}

Result<> EmulatedNode::start_listening() {
  return runtime_.network
      .listen("127.0.0.1:0", [this](auto connection) { accept_connection(std::move(connection)); })
      .map([this](std::unique_ptr<Listener> listener) {
        listener_ = std::move(listener);
        registration_.set_address(listener_->get_address());
      });
}

void EmulatedNode::start_process(const std::vector<std::string>& manager_addresses) {
  is_paused_ = false;
  registration_.set_session_id(runtime_.get_random("emulated_node").draw_bits() | 1);
  link_.emplace(runtime_, manager_addresses,
                ManagerLink::Handlers{[this] { send_registration(); },
                                      [this](const auto& message) { handle_command(message); }});
}

void EmulatedNode::kill_process() {
  pause_process();
  link_.reset();
  channels_.clear();
  for (const auto& [member_id, replica] : replicas_) {
    if (replica.group->primary_id == member_id) {
      replica.group->primary_id = 0;
    }
  }
}

void EmulatedNode::pause_process() {
  is_paused_ = true;
  heartbeat_timer_.cancel();
  report_timer_.cancel();
}

uint64_t EmulatedNode::count_voters() const {
  return std::ranges::count_if(replicas_, [&](const auto& replica) {
    return contains_member(replica.second.group->membership.voters, replica.first);
  });
}

void EmulatedNode::append_member_ids(std::vector<MemberId>& member_ids) const {
  for (const auto& [member_id, replica] : replicas_) {
    member_ids.push_back(member_id);
  }
}

void EmulatedNode::send_registration() {
  heartbeat_timer_.cancel();
  report_timer_.cancel();
  if (!is_paused_) {
    proto::ToManager message;
    *message.mutable_register_node() = registration_;
    link_->send(message);
  }
}

void EmulatedNode::handle_command(const proto::FromManager& message) {
  if (is_paused_) {
    return;
  }
  if (message.has_node_registered()) {
    const proto::NodeRegistered& registered = message.node_registered();
    registration_.set_start_count(registered.start_count());
    shared_.nodes.resize(std::max<size_t>(shared_.nodes.size(), registered.node_id() + 1));
    shared_.nodes[registered.node_id()] = this;
    send_heartbeat(/*is_full_report=*/true);
    heartbeat_timer_.start(kHeartbeatInterval, [this] { send_periodic_heartbeat(); });
  }
  for (const proto::CreateReplica& creation : message.node_commands().creations()) {
    if (creation.start_count() == registration_.start_count()) {
      create_replica(creation);
    }
  }
  for (const proto::FillDeferral& deferral : message.node_commands().fill_deferrals()) {
    fill_times_[deferral.member_id()] = runtime_.loop.get_time() + 1ms * deferral.duration_ms();
  }
  for (const proto::DeleteReplica& deletion : message.node_commands().deletions()) {
    replicas_.erase(deletion.member_id());
    fill_end_times_.erase(deletion.member_id());
    spares_.erase(deletion.member_id());
    report_replica(deletion.member_id());
  }
  for (const proto::LinkProbe& probe : message.link_probe_request().probes()) {
    if (shared_.nodes.at(probe.node_id())->is_running()) {
      *answered_probes_.Add() = probe;
    }
  }
}

void EmulatedNode::create_replica(const proto::CreateReplica& creation) {
  report_replica(creation.member_id());
  if (creation.is_spare()) {
    spares_.emplace(creation.member_id(), creation.group_id());
    return;
  }
  EmulatedGroup& group = shared_.groups[creation.group_id()];
  group.id = creation.group_id();
  if (!replicas_.emplace(creation.member_id(), Replica{&group}).second) {
    return;
  }
  Membership& membership = group.membership;
  if (creation.initial_voters().empty()) {
    ++replacement_count_;
    ++shared_.replacement_count;
  } else if (membership.generation == 0) {
    membership.generation = 1;
    for (const proto::Member& voter : creation.initial_voters()) {
      membership.voters.push_back({voter.id(), voter.node_id()});
    }
  }
}

void EmulatedNode::report_replica(MemberId member_id) {
  changed_member_ids_.push_back(member_id);
  if (heartbeat_timer_.is_pending() && !report_timer_.is_pending()) {
    report_timer_.start(std::max(kReportDelay, stall_end_time_ - runtime_.loop.get_time()),
                        [this] { send_heartbeat(/*is_full_report=*/false); });
  }
}

bool EmulatedNode::advance_fill(MemberId member_id) {
  if (fill_times_.contains(member_id) || !shared_.is_overloaded) {
    return !fill_times_.contains(member_id);
  }
  const Instant now = runtime_.loop.get_time();
  const auto [fill, is_new] =
      fill_end_times_.try_emplace(member_id, std::max(now, last_fill_end_time_) + kFillDuration);
  if (is_new) {
    last_fill_end_time_ = fill->second;
  }
  return fill->second <= now && fill_end_times_.erase(member_id) > 0;
}

// Every member's size changes all the time, as under load after a snapshot.
void EmulatedNode::send_periodic_heartbeat() {
  ++heartbeat_count_;
  absl::erase_if(fill_times_, [&, now = runtime_.loop.get_time()](const auto& entry) {
    if (entry.second <= now) {
      changed_member_ids_.push_back(entry.first);
    }
    return entry.second <= now;
  });
  for (const auto& [member_id, end_time] : fill_end_times_) {
    if (end_time <= runtime_.loop.get_time() && !fill_times_.contains(member_id)) {
      changed_member_ids_.push_back(member_id);
    }
  }
  rebuild_received_bytes_ += fill_end_times_.empty() ? 0 : kBackgroundBytesPerSecond / 10;
  auto next = replicas_.lower_bound(next_refreshed_member_id_);
  for (size_t count = 0; count < kMaxSizeRefreshesPerHeartbeat && next != replicas_.end();
       ++count) {
    changed_member_ids_.push_back(next++->first);
  }
  next_refreshed_member_id_ = next == replicas_.end() ? 0 : next->first;
  send_heartbeat(/*is_full_report=*/false);
  Duration delay{};
  if (Random& random = runtime_.get_random("emulated_node"); shared_.is_overloaded) {
    delay = random.draw_duration(0ms, kMaxHeartbeatDelay);
    if (random.draw_chance(kStallProbability)) {
      delay = kStallDuration;
      stall_end_time_ = runtime_.loop.get_time() + kHeartbeatInterval + delay;
    }
  }
  heartbeat_timer_.start(kHeartbeatInterval + delay, [this] { send_periodic_heartbeat(); });
}

void EmulatedNode::send_heartbeat(bool is_full_report) {
  proto::ToManager message;
  proto::NodeHeartbeat& heartbeat = *message.mutable_node_heartbeat();
  heartbeat.mutable_mark()->set_start_count(registration_.start_count());
  heartbeat.mutable_mark()->set_journal_sequence(heartbeat_count_);
  proto::NodeStatistics& statistics = *heartbeat.mutable_statistics();
  statistics.set_capacity_bytes(registration_.capacity_bytes());
  statistics.set_write_limit_bytes(registration_.capacity_bytes() / 100 * 95);
  statistics.set_used_bytes(replicas_.size() * kReplicaBytes);
  statistics.set_background_limit("foreground latency");
  if (shared_.is_overloaded) {
    statistics.set_background_rate_bytes_per_second(kBackgroundBytesPerSecond);
    statistics.set_rebuild_received_bytes(rebuild_received_bytes_);
    heartbeat.mutable_health();
    heartbeat.mutable_links();
  }
  for (int index = 0; index < kLatencyStageCount; ++index) {
    proto::LatencySummary& latency = *statistics.add_latencies();
    latency.set_stage("commit");
    latency.set_count(heartbeat_count_);
  }
  heartbeat.mutable_answered_probes()->Swap(&answered_probes_);
  heartbeat.set_is_full_report(is_full_report);
  if (is_full_report) {
    changed_member_ids_.clear();
    // One thread emulates every host, so the cache misses have to overlap.
    for (const auto& [member_id, replica] : replicas_) {
      changed_member_ids_.push_back(member_id);
      __builtin_prefetch(&replica.group->primary_id);
      __builtin_prefetch(replica.group->membership.voters.data());
    }
    for (const auto& [member_id, group_id] : spares_) {
      changed_member_ids_.push_back(member_id);
    }
  }
  for (const MemberId member_id : std::exchange(changed_member_ids_, {})) {
    fill_report(member_id, is_full_report, *heartbeat.add_replicas());
  }
  link_->send(message);
}

void EmulatedNode::fill_report(MemberId member_id, bool is_full_report,
                               proto::ReplicaReport& report) {
  report.set_member_id(member_id);
  const auto replica = replicas_.find(member_id);
  if (replica == replicas_.end()) {
    if (const auto spare = spares_.find(member_id); spare != spares_.end()) {
      report.set_group_id(spare->second);
      report.set_is_spare(true);
      report.set_is_verified(true);
      report.set_is_complete(true);
    } else {
      report.set_is_deleted(true);
    }
    return;
  }
  Replica& state = replica->second;
  const EmulatedGroup& group = *state.group;
  const bool is_voter = contains_member(group.membership.voters, member_id);
  if (is_voter) {
    state.membership_version = group.membership.get_version();
    state.is_complete = state.is_complete || advance_fill(member_id);
  }
  report.set_group_id(group.id);
  report.set_is_verified(true);
  report.set_is_complete(state.is_complete);
  report.set_is_committed_voter(state.membership_version != 0);
  report.set_is_primary(is_voter && group.primary_id == member_id);
  if (report.is_primary() && group.lagging_member_id != 0) {
    report.add_lagging_member_ids(group.lagging_member_id);
  }
  report.set_term(group.position.term);
  report.set_membership_version(state.membership_version);
  report.set_used_bytes(state.is_complete ? kReplicaBytes + heartbeat_count_ : 0);
  if (is_full_report) {
    report.set_snapshot_epoch(group.snapshot_epoch);
    report.set_live_snapshot_count(group.live_snapshot_count);
  }
}

void EmulatedNode::accept_connection(std::unique_ptr<Connection> connection) {
  if (!link_) {
    return;
  }
  const auto channel = channels_.emplace(channels_.end());
  const auto handle_message = [this, channel](Message&& message) {
    if (is_paused_) {
      return;
    }
    if (const auto* ping = std::get_if<Ping>(&message)) {
      (*channel)->send(Pong{ping->token});
    } else if (std::holds_alternative<Echo>(message)) {
      (*channel)->send(message);
    } else if (const auto* request = std::get_if<CommitRequest>(&message)) {
      start_commit(*channel, *request);
    }
  };
  *channel = std::make_shared<Channel>(
      std::move(connection), Channel::Handlers{handle_message, [this, channel](const Error&) {
                                                 channels_.erase(channel);
                                               }});
}

void EmulatedNode::start_commit(const std::shared_ptr<Channel>& channel,
                                const CommitRequest& request) {
  if (!shared_.is_overloaded) {
    channel->send(commit_request(request));
    return;
  }
  const Duration delay =
      runtime_.get_random("emulated_node").draw_duration(0ms, kMaxCommitDuration);
  runtime_.loop.start_timer(
      runtime_.loop.get_time() + delay, [this, reference = std::weak_ptr(channel), request] {
        if (const std::shared_ptr<Channel> current = reference.lock(); current && !is_paused_) {
          current->send(commit_request(request));
        }
      });
}

Message EmulatedNode::commit_request(const CommitRequest& request) {
  const RequestHeader& header = request.header;
  EmulatedGroup& group = shared_.groups.at(header.group_id);
  const auto is_reachable = [&](Member member) {
    return shared_.nodes[member.node_id]->is_running();
  };
  if (!group.membership.has_quorum(is_reachable) ||
      runtime_.loop.get_time() < group.stall_end_time) {
    return Rejection{header.group_id, header.member_id, header.request_id,
                     Rejection::Reason::kBusy};
  }
  bool is_changed = std::exchange(group.primary_id, header.member_id) != header.member_id;
  group.position.term += is_changed ? 1 : 0;
  ++group.position.index;
  if (const auto* update = std::get_if<SnapshotUpdate>(&request.operation)) {
    group.snapshot_epoch = std::max(group.snapshot_epoch, update->epoch);
    group.live_snapshot_count = 0;
    for (const Interval epochs : update->live_epochs.get_intervals()) {
      group.live_snapshot_count += epochs.end - epochs.begin;
    }
  } else if (const auto* membership = std::get_if<Membership>(&request.operation);
             membership != nullptr && membership->generation > group.membership.generation) {
    group.membership = *membership;
    is_changed = true;
  }
  if (is_changed) {
    for (const Member voter : group.membership.voters) {
      shared_.nodes[voter.node_id]->report_replica(voter.id);
    }
  }
  return CommitReply{header.group_id, header.member_id,     header.request_id,
                     group.position,  group.snapshot_epoch, group.membership};
}

}  // namespace steadydisk::bench
