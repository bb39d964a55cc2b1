#include "node/manager_session.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "control/heartbeat_timing.h"
#include "discovery/discovery_link.h"
#include "node/inventory.h"
#include "node/statistics.h"
#include "wire/microseconds.h"

namespace steadydisk {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kCopyRegistrationInterval = 500ms;
constexpr size_t kHeartbeatsPerRefresh = 20;
constexpr uint64_t kLargeChangeDivisor = 16;

void fill_repair_report(const RepairStatus& status, proto::RepairReport& report) {
  report.set_is_pending(status.is_pending);
  report.set_version_count(status.version_count);
  report.set_doubtful_version_count(status.doubtful_version_count);
  report.mutable_first_blocks()->Add(status.first_blocks.begin(), status.first_blocks.end());
  report.mutable_awaited_member_ids()->Add(status.awaited_member_ids.begin(),
                                           status.awaited_member_ids.end());
}
constexpr NodeId kNodesPerHeartbeatPhase = 16;
constexpr Duration kHeartbeatPhaseStep = 7ms;

// Idle nodes send their heartbeats together, which saves most of an idle manager's wake-ups. Busy
// nodes do not, because the members of a group should not all pause at the same moment.
Duration get_idle_phase(NodeId node_id) {
  return kHeartbeatPhaseStep * (node_id / kNodesPerHeartbeatPhase);
}

// The shards of a node always send theirs together, as one message.
std::optional<Duration> find_shared_phase(const ShardOptions& options) {
  const uint64_t hash = compute_hash(std::as_bytes(std::span(options.name)));
  return options.shard_count == 1
             ? std::nullopt
             : std::optional(
                   kHeartbeatPhaseStep *
                   static_cast<int64_t>(hash % (kHeartbeatInterval / kHeartbeatPhaseStep)));
}

Duration get_aligned_delay(const EventLoop& loop, Duration phase) {
  return kHeartbeatInterval -
         (loop.get_wall_time().time_since_epoch() + phase) % kHeartbeatInterval;
}

void fill_report(const Replica& replica, proto::ReplicaReport& report) {
  const ReplicaStatus& status = replica.get_status();
  report.set_group_id(replica.get_group_id());
  report.set_is_complete(status.is_complete);
  report.set_is_verified(status.can_vote);
  report.set_needs_rollback_record(status.needs_rollback_record);
  report.set_has_unverified_history(
      replica.get_stored_replica().get_metadata().has_unverified_history);
  report.set_is_primary(status.is_primary);
  report.set_term(status.term);
  report.set_membership_version(status.membership_version);
  report.set_used_bytes(replica.get_used_bytes());
  report.set_retained_bytes(replica.get_retained_bytes());
  report.set_base_cursor(status.base_cursor);
  report.set_needs_origin(status.needs_origin);
  report.set_is_committed_voter(status.is_committed_voter);
  report.set_grant(status.grant);
  report.set_revert_grant(status.revert_grant);
  report.set_revert_cursor(status.revert_cursor);
  report.mutable_lagging_member_ids()->Add(status.lagging_member_ids.begin(),
                                           status.lagging_member_ids.end());
  report.mutable_delayed_member_ids()->Add(status.delayed_member_ids.begin(),
                                           status.delayed_member_ids.end());
  report.set_is_recovering(status.is_recovering);
  report.set_is_base_copy_failing(status.is_base_copy_failing);
  if (status.repair != RepairStatus{}) {
    fill_repair_report(status.repair, *report.mutable_repair());
  }
}

void fill_report(const Spare& spare, proto::ReplicaReport& report) {
  report.set_group_id(spare.get_group_id());
  report.set_is_spare(true);
  report.set_is_complete(spare.get_integrity() != SpareIntegrity::kDamaged);
  report.set_is_verified(spare.get_integrity() == SpareIntegrity::kIntact);
  report.set_term(spare.get_promised_term());
}

bool can_vote(const std::pair<const MemberId, Replica>& entry) {
  return entry.second.get_status().can_vote;
}

// Starts that no manager has admitted advance the journal, but not the members' restart records.
StoreMark find_restart_mark(BlockStore& store, const NodeIdentity& identity) {
  StoreMark mark{identity.start_count, store.get_journal_sequence()};
  for (const StoredReplica* replica : store.list_replicas()) {
    if (const auto& restart = replica->get_metadata().restart;
        restart && restart->mark != StoreMark{}) {
      mark = std::min(mark, restart->mark);
    }
  }
  return mark;
}

GroupState make_group_state(const proto::CreateReplica& creation) {
  if (creation.initial_voters().empty()) {
    return {};
  }
  Membership membership{
      .generation = 1,
      .spare = {creation.initial_spare().id(), creation.initial_spare().node_id()}};
  for (const proto::Member& voter : creation.initial_voters()) {
    membership.voters.push_back({voter.id(), voter.node_id()});
  }
  return GroupState::make_initial(std::move(membership), creation.initial_snapshot_epoch(),
                                  creation.has_origin() ? BaseState::kCopying : BaseState::kNone);
}

ReplicaLabel make_label(const proto::ReplicaLabel& label) {
  return {label.volume_id(),        label.group_index(),           label.volume_size_bytes(),
          label.origin_volume_id(), label.origin_snapshot_epoch(), get_layout(label),
          label.key().ciphertext()};
}

OriginLocation make_origin_location(const proto::OriginNotice& notice) {
  OriginLocation origin{notice.origin_group_id(), notice.snapshot_epoch()};
  for (const proto::Member& member : notice.members()) {
    origin.members.push_back({member.id(), member.node_id()});
  }
  return origin;
}

}  // namespace

ManagerSession::ManagerSession(Parts parts, const ShardOptions& options,
                               Mailbox<LinkMultiplexer> link, Callback<const Error&> on_refused)
    : parts_(parts),
      on_refused_(std::move(on_refused)),
      shared_heartbeat_phase_(find_shared_phase(options)),
      is_waiting_as_copy_(parts.identity.is_copy(options.file_identity)),
      heartbeat_timer_(parts.context.runtime.loop),
      report_timer_(parts.context.runtime.loop),
      link_(parts.context.runtime.loop, std::move(link), options.shard_index,
            {[this] { send_registration(); },
             [this](const proto::FromManager& message) { handle_message(message); }}) {
  const BlockStore& store = parts.context.store;
  registration_.set_name(options.name);
  registration_.set_host(options.host);
  registration_.set_rack(options.rack);
  registration_.set_address(options.advertised_address);
  registration_.set_shard_index(options.shard_index);
  registration_.set_device_path(options.device_path);
  registration_.set_device_serial(options.device_serial);
  registration_.set_store_id(store.get_store_id());
  registration_.set_capacity_bytes(store.get_statistics().capacity_bytes);
  registration_.set_session_id(parts.context.runtime.get_random("manager_session").draw_bits() | 1);
  registration_.set_file_identity(options.file_identity);
  const StoreMark mark = find_restart_mark(parts.context.store, parts.identity);
  registration_.mutable_restart_mark()->set_start_count(mark.start_count);
  registration_.mutable_restart_mark()->set_journal_sequence(mark.journal_sequence);
  if (is_waiting_as_copy_) {
    spdlog::warn("the store's file is a copy, and serves nothing until a manager admits it");
  }
  check_timer_.start(kCheckInterval, [this] { run_checks(); });
}

void ManagerSession::report_replica(MemberId member_id) {
  changed_member_ids_.insert(member_id);
  schedule_reports();
}

void ManagerSession::schedule_reports() {
  if (heartbeat_timer_.is_pending() && !report_timer_.is_pending()) {
    report_timer_.start(kReportDelay, [this] { send_reports(false); });
  }
}

void ManagerSession::report_store_failure(const Error& error) {
  failure_ = error.message;
  report_timer_.cancel();
  if (is_registered_) {
    send_reports(true);
  }
}

void ManagerSession::relay_heartbeat(const proto::RelayedHeartbeat& heartbeat) {
  if (heartbeat_timer_.is_pending()) {
    relayed_heartbeats_[{heartbeat.gateway_name(), heartbeat.node_id()}] = heartbeat;
  }
}

void ManagerSession::record_echo(uint64_t token) {
  if (link_probes_.record_echo(token)) {
    schedule_reports();
  }
}

void ManagerSession::send_registration() {
  relayed_heartbeats_.clear();
  report_request_id_ = 0;
  is_registered_ = false;
  connection_lifetime_.reset();
  heartbeat_timer_.cancel();
  report_timer_.cancel();
  registration_timer_.cancel();
  if (is_syncing_stopped_members_) {
    registration_timer_.start(kCopyRegistrationInterval, [this] { link_.restart_registration(); });
    return;
  }
  registration_.set_admitted_file_identity(parts_.identity.file_identity);
  registration_.set_cluster_id(parts_.identity.cluster_id);
  registration_.set_node_id(parts_.identity.node_id);
  registration_.set_start_count(parts_.identity.start_count);
  registration_.set_cluster_version(parts_.identity.cluster_version);
  registration_.set_highest_node_id(parts_.identity.get_highest_peer_id());
  registration_.set_highest_deleted_member_id(parts_.identity.highest_deleted_member_id);
  registration_.set_catalog_incarnation(parts_.identity.catalog_incarnation);
  registration_.set_may_have_voted(has_compared_record_ ||
                                   std::ranges::any_of(parts_.replicas.get_replicas(), can_vote));
  proto::ToManager message;
  *message.mutable_register_node() = registration_;
  link_.send(std::move(message));
}

void ManagerSession::handle_message(const proto::FromManager& message) {
  if (message.has_registration_failure()) {
    const proto::Failure& failure = message.registration_failure();
    // Managers that have lost their catalog must not stop a node, nor prevent its restart.
    if (const auto code = static_cast<ErrorCode>(failure.code());
        code == ErrorCode::kFailedPrecondition) {
      spdlog::error("serving without a manager, which refuses this node: {}", failure.message());
    } else if (code == ErrorCode::kUnavailable && !has_compared_record_) {
      wait_as_copy(failure.message());
    } else {
      on_refused_({code, failure.message()});
    }
  } else if (message.has_node_registered()) {
    handle_registered(message.node_registered());
  } else if (message.has_node_commands() && is_registered_ && failure_.empty()) {
    handle_commands(message.node_commands());
  } else if (message.has_link_probe_request() && is_registered_ && failure_.empty()) {
    handle_probe_request(message.link_probe_request());
  } else if (message.has_inventory_request() && failure_.empty()) {
    proto::ToManager reply;
    *reply.mutable_node_inventory() =
        collect_inventory(parts_.context.store, parts_.identity, message.inventory_request());
    link_.send(std::move(reply));
  } else if (message.has_health_notice()) {
    handle_health_notice(message.health_notice());
  } else if (message.has_directory_update()) {
    handle_directory(message.directory_update());
  }
}

void ManagerSession::wait_as_copy(const std::string& reason) {
  if (std::exchange(refusal_reason_, reason) != reason) {
    spdlog::warn("{}", reason);
  }
  // Below cluster version 4 the store does not name its file, so its members have started.
  if (!std::exchange(is_waiting_as_copy_, true)) {
    parts_.replicas.stop_replicas();
    parts_.announcer.schedule_announcement();
    is_syncing_stopped_members_ = true;
    parts_.context.store.sync(lifetime_.bind([this] { is_syncing_stopped_members_ = false; }));
  }
  registration_timer_.start(kCopyRegistrationInterval, [this] { link_.restart_registration(); });
}

void ManagerSession::handle_registered(const proto::NodeRegistered& registered) {
  if (registered.is_store_copy() && !has_compared_record_) {
    wait_as_copy("the store's file is a copy, and waits for `node confirm-move`");
    return;
  }
  NodeIdentity& identity = parts_.identity;
  if (std::exchange(is_waiting_as_copy_, false) && failure_.empty()) {
    const proto::StoreMark& mark = registration_.restart_mark();
    parts_.replicas.start_replicas({mark.start_count(), mark.journal_sequence()});
    parts_.announcer.schedule_announcement();
  }
  const StoreMark recorded_mark{registered.recorded_mark().start_count(),
                                registered.recorded_mark().journal_sequence()};
  // The members lack what the other process has acknowledged, and only a restart makes them check.
  if (has_compared_record_ &&
      StoreMark{identity.start_count, parts_.context.store.get_journal_sequence()} <
          recorded_mark) {
    on_refused_(
        {ErrorCode::kAlreadyExists, fmt::format("another process has run with a newer copy of this "
                                                "store (start_count={} recorded_start_count={})",
                                                identity.start_count, recorded_mark.start_count)});
    return;
  }
  parts_.context.may_have_former_disk = registered.has_former_disk();
  if (registered.has_verified_superseded_members()) {
    *registration_.mutable_superseded_members() = registered.verified_superseded_members();
  } else {
    registration_.clear_superseded_members();
  }
  if (!std::exchange(has_compared_record_, true)) {
    // The verdict precedes the new start count in the journal, so a crash cannot hide a rollback.
    parts_.replicas.compare_with_record(recorded_mark, [&](MemberId member_id) {
      return registered.is_former_disk() &&
             !std::ranges::binary_search(registered.superseded_member_ids(), member_id);
    });
    spdlog::info("joined the cluster (node_id={} start_count={} replica_count={})",
                 registered.node_id(), registered.start_count(),
                 parts_.replicas.get_replicas().size());
  }
  if (identity.start_count != registered.start_count()) {
    const bool is_renumbered = identity.node_id != 0 && identity.node_id != registered.node_id();
    identity.cluster_id = registered.cluster_id();
    identity.node_id = registered.node_id();
    identity.start_count = registered.start_count();
    identity.file_identity = registration_.file_identity();
    identity.save_to(parts_.context.store);
    parts_.announcer.set_cluster_id(identity.cluster_id);
    parts_.context.node_id = identity.node_id;
    if (is_renumbered && !adopt_node_id()) {
      return;
    }
  }
  is_registered_ = true;
  send_reports(true);
}

bool ManagerSession::adopt_node_id() {
  const NodeIdentity& identity = parts_.identity;
  // Each connection has announced the former id, to which the peer would send its replies.
  for (const PeerAddress& peer : identity.peers) {
    parts_.transport.set_peer_address(peer.node_id, peer.address);
  }
  // A member learns its node's id when it starts.
  const bool needs_restart =
      std::ranges::any_of(parts_.replicas.get_replicas(), [&](const auto& entry) {
        return std::ranges::count(
                   entry.second.get_applied_state().head.membership.list_all_voters(),
                   Member{entry.first, identity.node_id}) > 0;
      });
  if (needs_restart) {
    parts_.context.store.sync(restart_lifetime_.bind([this] {
      on_refused_({ErrorCode::kFenced,
                   fmt::format("the store has regained node_id={}; start the node again",
                               parts_.identity.node_id)});
    }));
  }
  return !needs_restart;
}

void ManagerSession::handle_commands(const proto::NodeCommands& commands) {
  // It precedes the members of that incarnation in the journal.
  if (commands.catalog_incarnation() > parts_.identity.catalog_incarnation) {
    parts_.identity.catalog_incarnation = commands.catalog_incarnation();
    parts_.identity.save_to(parts_.context.store);
  }
  for (const proto::CreateReplica& creation : commands.creations()) {
    if (creation.start_count() != parts_.identity.start_count) {
      continue;
    }
    const Result<> result = parts_.replicas.create_replica(
        creation.group_id(), creation.member_id(), make_group_state(creation),
        {.label = make_label(creation.label()), .is_spare = creation.is_spare()});
    if (result) {
      report_replica(creation.member_id());
    } else {
      spdlog::warn("cannot create a replica (group_id={}): {}", creation.group_id(),
                   result.error().message);
    }
  }
  if (commands.space_wait_ms() != 0) {
    parts_.context.space_wait_deadline = parts_.context.get_time() + 1ms * commands.space_wait_ms();
  }
  if (commands.has_report_request()) {
    handle_report_request(commands.report_request());
  }
  for (const proto::FillDeferral& deferral : commands.fill_deferrals()) {
    if (Replica* replica = parts_.replicas.find_replica(deferral.member_id())) {
      replica->defer_fill(std::chrono::milliseconds(deferral.duration_ms()));
    }
  }
  for (const proto::DeleteReplica& deletion : commands.deletions()) {
    if (parts_.identity.record_deleted_member(deletion.member_id())) {
      parts_.identity.save_to(parts_.context.store);
    }
    parts_.replicas.delete_replica(deletion.member_id());
    report_replica(deletion.member_id());
  }
  for (const proto::OriginNotice& notice : commands.origin_notices()) {
    if (Replica* replica = parts_.replicas.find_replica(notice.member_id())) {
      replica->set_origin(make_origin_location(notice));
    }
  }
  for (const MemberId member_id : commands.recorded_rollback_member_ids()) {
    if (Replica* replica = parts_.replicas.find_replica(member_id)) {
      replica->confirm_rollback_record();
    }
  }
  for (const proto::MemberLoss& loss : commands.losses()) {
    if (Replica* replica = parts_.replicas.find_replica(loss.member_id())) {
      replica->record_lost_member(loss.lost_member_id());
    }
  }
}

// A member's size includes an entry only once that is durable.
void ManagerSession::handle_report_request(const proto::ReportRequest& request) {
  parts_.context.store.sync(connection_lifetime_.bind([this, request] {
    report_request_id_ = request.id();
    for (const MemberId member_id : request.member_ids()) {
      if (parts_.replicas.find_replica(member_id) != nullptr) {
        changed_member_ids_.insert(member_id);
      }
    }
    schedule_reports();
  }));
}

void ManagerSession::handle_probe_request(const proto::LinkProbeRequest& request) {
  parts_.identity.save_to(parts_.context.store);  // An idle store syncs without a device write.
  parts_.context.store.sync(connection_lifetime_.bind([this, request] {
    for (const proto::LinkProbe& probe : request.probes()) {
      parts_.transport.send_to_peer(probe.node_id(), link_probes_.start_probe(probe));
    }
  }));
}

void ManagerSession::handle_directory(const proto::DirectoryUpdate& update) {
  std::vector<PeerAddress> changed_peers;
  for (const proto::NodeAddress& peer : update.nodes()) {
    parts_.peer_monitor.set_peer_present(
        peer.node_id(), !peer.is_replaced() && peer.node_id() != parts_.identity.node_id);
    if (peer.address().empty()) {
      parts_.identity.remove_peer(peer.node_id());  // The next save omits it.
    } else if (const PeerAddress address{peer.node_id(), peer.address(), peer.rack()};
               parts_.identity.set_peer_address(address)) {
      parts_.transport.set_peer_address(peer.node_id(), peer.address());
      changed_peers.push_back(address);
    }
  }
  parts_.peer_monitor.update_monitored_peers();
  if (!changed_peers.empty()) {
    parts_.announcer.schedule_announcement();
    parts_.identity.save_to(parts_.context.store);
    parts_.context.store.sync(lifetime_.bind([this, peers = std::move(changed_peers)] {
      for (const PeerAddress& peer : peers) {
        parts_.transport.confirm_peer_address(peer.node_id, peer.address);
      }
    }));
  }
}

void ManagerSession::handle_health_notice(const proto::HealthNotice& notice) {
  prober_.apply_notice(notice);
  parts_.peer_monitor.set_assigned_peers(
      {notice.probe_target_ids().begin(), notice.probe_target_ids().end()});
  is_slow_ = std::ranges::count(notice.slow_node_ids(), parts_.identity.node_id) > 0;
}

void ManagerSession::run_checks() {
  check_timer_.start(kCheckInterval, [this] { run_checks(); });
  parts_.context.store.probe_device();
  parts_.peer_monitor.update_monitored_peers();
  const proto::LinkReport links = parts_.peer_monitor.make_report();
  parts_.replicas.set_unreachable_nodes(
      {links.unreachable_node_ids().begin(), links.unreachable_node_ids().end()});
  // The manager's last reports of the members are those of this process only if it has registered.
  if (has_compared_record_ && failure_.empty()) {
    link_.check_leader_silence(kCheckInterval / 2, [this] { relay_own_heartbeat(); });
  }
}

void ManagerSession::relay_own_heartbeat() {
  proto::RelayedHeartbeat heartbeat;
  heartbeat.set_node_id(parts_.identity.node_id);
  *heartbeat.mutable_links() = parts_.peer_monitor.make_report();
  parts_.announcer.relay_heartbeat(heartbeat);
}

void ManagerSession::handle_heartbeat_timer() {
  // An idle device reports no delay. A journal write measures whether it is still slow, or hangs.
  if (BlockStore& store = parts_.context.store;
      (is_slow_ || store.get_statistics().is_device_unreadable) && failure_.empty() &&
      store.get_device_delay() == 0ns) {
    parts_.identity.save_to(store);
    store.sync([] {});
  }
  send_heartbeat({}, /*is_periodic=*/true);
  refresh_used_bytes();
}

// Under load nearly every size changes all the time, and reporting them all would occupy the
// manager. So a member reports a small change only in one of every `period` passes.
void ManagerSession::refresh_used_bytes() {
  const size_t visit_count = parts_.replicas.get_replicas().size() / kHeartbeatsPerRefresh + 1;
  const size_t period = (visit_count - 1) / kMaxSizeRefreshesPerHeartbeat + 1;
  for (size_t index = 0; index < visit_count; ++index) {
    const Replica* replica = parts_.replicas.find_next_replica(next_refreshed_member_id_);
    if (replica == nullptr) {
      next_refreshed_member_id_ = 0;
      ++refresh_pass_count_;
      continue;
    }
    const MemberId member_id = replica->get_member_id();
    next_refreshed_member_id_ = member_id + 1;
    const ReportedSizes reported = reported_sizes_[member_id];
    const auto [smaller, larger] = std::minmax({reported.used_bytes, replica->get_used_bytes()});
    if (larger - smaller > larger / kLargeChangeDivisor ||
        ((larger != smaller || reported.retained_bytes != replica->get_retained_bytes()) &&
         (member_id + refresh_pass_count_) % period == 0)) {
      report_replica(member_id);
    }
  }
}

void ManagerSession::send_reports(bool is_full_report) {
  proto::NodeHeartbeat heartbeat;
  heartbeat.set_is_full_report(is_full_report);
  heartbeat.set_report_request_id(std::exchange(report_request_id_, 0));
  std::set<MemberId> member_ids = std::exchange(changed_member_ids_, {});
  if (is_full_report) {
    member_ids.clear();
    for (const StoredReplica* stored : parts_.context.store.list_replicas()) {
      member_ids.insert(stored->get_member_id());
    }
  }
  for (const MemberId member_id : member_ids) {
    proto::ReplicaReport& report = *heartbeat.add_replicas();
    report.set_member_id(member_id);
    if (const Replica* replica = parts_.replicas.find_replica(member_id)) {
      fill_report(*replica, report);
      if (report.needs_rollback_record() && registration_.has_superseded_members() &&
          std::ranges::count(registration_.superseded_members().member_ids(), member_id) == 0) {
        registration_.mutable_superseded_members()->add_member_ids(member_id);
      }
      if (is_full_report) {
        add_catalog_versions(replica->get_stored_replica(), report);
      }
      reported_sizes_[member_id] = {report.used_bytes(), report.retained_bytes()};
    } else if (const Spare* spare = parts_.replicas.find_spare(member_id)) {
      fill_report(*spare, report);
    } else {
      // The members of a failed store are silent, but not lost: a restart may recover them.
      report.set_is_deleted(failure_.empty());
      reported_sizes_.erase(member_id);
    }
  }
  if (!failure_.empty()) {
    send_heartbeat(std::move(heartbeat));
    return;
  }
  parts_.context.store.sync(
      connection_lifetime_.bind([this, heartbeat = std::move(heartbeat)]() mutable {
        durable_start_count_ = parts_.identity.start_count;
        send_heartbeat(std::move(heartbeat));
        if (!changed_member_ids_.empty()) {
          report_replica(*changed_member_ids_.begin());
        }
      }));
}

void ManagerSession::send_heartbeat(proto::NodeHeartbeat heartbeat, bool is_periodic) {
  const BlockStore& store = parts_.context.store;
  heartbeat.mutable_mark()->set_start_count(durable_start_count_);
  heartbeat.mutable_mark()->set_journal_sequence(store.get_journal_sequence());
  heartbeat.set_failure(failure_);
  heartbeat.set_write_stall_seconds(store.get_statistics().write_stall_seconds);
  if (parts_.context.may_have_former_disk && failure_.empty()) {
    parts_.context.may_have_former_disk = parts_.replicas.has_rolled_back_voter();
  }
  heartbeat.set_needs_former_disk(parts_.context.may_have_former_disk);
  *heartbeat.mutable_links() = parts_.peer_monitor.make_report();
  for (auto& [sender, relayed] : std::exchange(relayed_heartbeats_, {})) {
    *heartbeat.add_relayed_heartbeats() = std::move(relayed);
  }
  link_probes_.take_answers(*heartbeat.mutable_answered_probes());
  heartbeat.set_duplicate_location(parts_.announcer.get_duplicate_location());
  *heartbeat.mutable_health() = prober_.make_report();
  heartbeat.set_event_loop_delay_us(
      count_microseconds(parts_.context.runtime.loop.get_stall_detector().get_load().mean_delay));
  // Otherwise the status could show free space while a primary still refuses writes.
  parts_.transport.announce_space_level();
  *heartbeat.mutable_statistics() = collect_statistics(parts_.context);
  if (parts_.context.runtime.versions.get_cluster_version() < kRelease03Version) {
    heartbeat.mutable_statistics()->set_recovering_member_count(
        parts_.replicas.count_recovering_members());
  }
  proto::ToManager message;
  *message.mutable_node_heartbeat() = std::move(heartbeat);
  is_periodic ? link_.send_periodic_heartbeat(std::move(message)) : link_.send(std::move(message));
  if (!heartbeat_timer_.is_pending()) {
    const uint64_t sequence = store.get_journal_sequence();
    const bool is_idle = std::exchange(heartbeat_journal_sequence_, sequence) == sequence;
    const Duration phase =
        shared_heartbeat_phase_.value_or(get_idle_phase(parts_.identity.node_id));
    heartbeat_timer_.start(is_idle || shared_heartbeat_phase_
                               ? get_aligned_delay(parts_.context.runtime.loop, phase)
                               : kHeartbeatInterval,
                           [this] { handle_heartbeat_timer(); });
  }
}

}  // namespace steadydisk
