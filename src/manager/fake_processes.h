#pragma once

#include <gtest/gtest.h>

#include <list>
#include <map>
#include <set>

#include "control/manager_link.h"
#include "group/group_state.h"
#include "simio/simulated_process.h"
#include "wire/channel.h"

// For tests: nodes and a gateway that speak the control protocol and store no blocks.
namespace steadydisk {

// The committed state of every group, which all fake nodes share instead of replicating it.
struct FakeGroups {
  std::map<GroupId, GroupState> states;
  std::map<GroupId, MemberId> primaries;
  std::map<GroupId, uint64_t> used_bytes;  // Of a complete copy.
  std::set<MemberId> created_member_ids;   // Without the spares.
  std::set<MemberId> created_spare_ids;
  bool is_rebuild_paused = false;
  bool is_commit_paused = false;
  bool is_spare_creation_ignored = false;
  bool are_reverts_instant = false;  // Otherwise they never end.
};

struct FakeStore {
  uint64_t id = 0;
  uint64_t capacity_bytes = uint64_t{1} << 40;
  std::string host;  // The node's name if empty.
  std::string rack;
  bool has_foreground_load = false;
  std::map<MemberId, proto::ReplicaReport> replicas;
  std::map<MemberId, proto::ReplicaReport> spares;
  std::map<MemberId, proto::ReplicaLabel> labels;
  std::set<MemberId> announced_lost_ids;
  int fill_deferral_count = 0;
  bool is_full = false;
  uint64_t metadata_limit_bytes = 0;  // It reports no use of them.
  bool is_fill_stalled = false;
  uint64_t rebuild_bytes_per_heartbeat = 0;
  uint32_t recovering_member_count = 0;
  bool refuses_creations = false;
  bool is_device_unreadable = false;
  uint64_t device_delay_us = 0;
  uint64_t journal_sequence = 0;
  bool pings_only_assigned_peers = false;
  std::set<NodeId> unreachable_node_ids;  // It reports them, and they answer no requested ping.
  bool ignores_ping_requests = false;
};

class FakeNode {
 public:
  FakeNode(SimulatedProcess& process, const std::string& name, FakeStore& store, FakeGroups& groups,
           std::vector<std::string> manager_addresses)
      : store_(store),
        groups_(groups),
        timer_(process),
        link_(
            process.get_runtime(), std::move(manager_addresses),
            {[this] { send_registration(); }, [this](auto& message) { handle_command(message); }}) {
    listener_ = process
                    .listen(process.get_name() + ":1",
                            [this](auto connection) { accept_connection(std::move(connection)); })
                    .value();
    registration_.set_name(name);
    registration_.set_host(store.host.empty() ? name : store.host);
    registration_.set_address(listener_->get_address());
    registration_.set_store_id(store.id);
    registration_.set_rack(store.rack);
    registration_.set_capacity_bytes(store.capacity_bytes);
    registration_.set_session_id(process.get_runtime().get_random("fake_processes").draw_bits());
  }

  uint64_t get_start_count() const { return start_count_; }
  bool is_refused() const { return is_refused_; }

 private:
  void send_registration() {
    timer_.cancel();
    proto::ToManager message;
    *message.mutable_register_node() = registration_;
    link_.send(message);
  }

  void handle_command(const proto::FromManager& message) {
    is_refused_ |= message.has_registration_failure();
    if (message.has_node_registered()) {
      start_count_ = message.node_registered().start_count();
      registration_.set_cluster_id(message.node_registered().cluster_id());
      send_heartbeat(/*is_full=*/true);
    }
    if (message.has_inventory_request()) {
      proto::ToManager reply;
      *reply.mutable_node_inventory() = collect_inventory();
      link_.send(reply);
    }
    for (const proto::CreateReplica& creation : message.node_commands().creations()) {
      if (creation.start_count() == start_count_ && !store_.refuses_creations &&
          !store_.replicas.contains(creation.member_id()) &&
          !store_.spares.contains(creation.member_id())) {
        create_replica(creation);
      }
    }
    for (const proto::DeleteReplica& deletion : message.node_commands().deletions()) {
      if (const auto spare = store_.spares.find(deletion.member_id());
          spare != store_.spares.end()) {
        spare->second.set_is_deleted(true);
      } else {
        store_.replicas[deletion.member_id()].set_is_deleted(true);
      }
    }
    if (message.has_health_notice()) {
      notice_ = message.health_notice();
    }
    for (const proto::LinkProbe& probe : message.link_probe_request().probes()) {
      if (!store_.ignores_ping_requests && !store_.unreachable_node_ids.contains(probe.node_id())) {
        *answers_.add_answered_probes() = probe;
      }
    }
    if (message.node_commands().has_report_request()) {
      answers_.set_report_request_id(message.node_commands().report_request().id());
    }
    store_.fill_deferral_count += message.node_commands().fill_deferrals_size();
    for (const proto::MemberLoss& loss : message.node_commands().losses()) {
      store_.announced_lost_ids.insert(loss.lost_member_id());
    }
  }

  proto::NodeInventory collect_inventory() {
    proto::NodeInventory inventory;
    for (const auto& [id, report] : store_.replicas) {
      proto::ReplicaInventory& replica = *inventory.add_replicas();
      replica.set_group_id(report.group_id());
      replica.set_member_id(id);
      *replica.mutable_label() = store_.labels[id];
      for (const Member voter : groups_.states[report.group_id()].head.membership.voters) {
        replica.add_voters()->set_id(voter.id);
        replica.mutable_voters()->rbegin()->set_node_id(voter.node_id);
      }
    }
    return inventory;
  }

  void create_replica(const proto::CreateReplica& creation) {
    if (creation.is_spare() && groups_.is_spare_creation_ignored) {
      return;
    }
    auto& created_ids =
        creation.is_spare() ? groups_.created_spare_ids : groups_.created_member_ids;
    EXPECT_TRUE(created_ids.insert(creation.member_id()).second);
    proto::ReplicaReport& report =
        (creation.is_spare() ? store_.spares : store_.replicas)[creation.member_id()];
    report.set_group_id(creation.group_id());
    report.set_member_id(creation.member_id());
    store_.labels[creation.member_id()] = creation.label();
    report.set_is_spare(creation.is_spare());
    report.set_is_complete(creation.is_spare() || !creation.initial_voters().empty());
    if (creation.is_spare()) {
      return;
    }
    Membership membership{
        .generation = 1,
        .spare = {creation.initial_spare().id(), creation.initial_spare().node_id()}};
    for (const proto::Member& voter : creation.initial_voters()) {
      membership.voters.push_back({voter.id(), voter.node_id()});
    }
    groups_.states.try_emplace(
        creation.group_id(),
        GroupState::make_initial(membership, creation.initial_snapshot_epoch()));
  }

  // Returns true if the report has changed.
  bool refresh_report(proto::ReplicaReport& report) {
    const Membership& membership = groups_.states[report.group_id()].head.membership;
    const auto get_fields = [&] {
      return std::tuple(report.is_verified(), report.is_primary(), report.is_complete(),
                        report.membership_version(), report.used_bytes(), report.revert_grant());
    };
    const auto previous_fields = get_fields();
    const bool is_voter = contains_member(membership.voters, report.member_id());
    report.set_is_verified(true);
    report.set_is_committed_voter(is_voter);
    report.set_is_primary(is_voter && groups_.primaries[report.group_id()] == report.member_id());
    if (is_voter) {
      report.set_membership_version(membership.get_version());
      report.set_is_complete(report.is_complete() ||
                             !(groups_.is_rebuild_paused || store_.is_fill_stalled));
    }
    if (const Fence& fence = groups_.states[report.group_id()].head.fence;
        fence.revert_epoch && groups_.are_reverts_instant) {
      report.set_revert_grant(fence.attachment.grant);
      report.set_revert_cursor(kBlocksPerGroup);
    }
    report.set_used_bytes(report.is_complete() ? groups_.used_bytes[report.group_id()] : 0);
    return report.is_deleted() || get_fields() != previous_fields;
  }

  void send_heartbeat(bool is_full) {
    proto::ToManager message;
    message.mutable_node_heartbeat()->set_is_full_report(is_full);
    for (auto& [id, report] : store_.spares) {
      if (is_full || report.is_deleted() || !report.is_verified()) {
        report.set_is_verified(true);
        *message.mutable_node_heartbeat()->add_replicas() = report;
      }
    }
    std::erase_if(store_.spares, [](const auto& entry) { return entry.second.is_deleted(); });
    uint64_t used_bytes = 0;
    for (auto& [id, report] : store_.replicas) {
      if (refresh_report(report) || is_full) {
        *message.mutable_node_heartbeat()->add_replicas() = report;
      }
      used_bytes += report.is_deleted() ? 0 : report.used_bytes();
    }
    message.mutable_node_heartbeat()->mutable_statistics()->set_used_bytes(used_bytes);
    message.mutable_node_heartbeat()->mutable_statistics()->set_is_full(store_.is_full);
    message.mutable_node_heartbeat()->mutable_statistics()->set_metadata_limit_bytes(
        store_.metadata_limit_bytes);
    message.mutable_node_heartbeat()->mutable_statistics()->set_write_limit_bytes(
        store_.capacity_bytes / 100 * 95);
    message.mutable_node_heartbeat()->mutable_statistics()->set_background_rate_bytes_per_second(
        store_.has_foreground_load ? 100'000'000 : 0);
    proto::NodeHeartbeat& heartbeat = *message.mutable_node_heartbeat();
    heartbeat.mutable_statistics()->set_recovering_member_count(store_.recovering_member_count);
    heartbeat.mutable_statistics()->set_is_device_unreadable(store_.is_device_unreadable);
    heartbeat.mutable_statistics()->set_device_delay_us(store_.device_delay_us);
    heartbeat.mutable_mark()->set_journal_sequence(store_.journal_sequence);
    proto::LinkReport& links = *heartbeat.mutable_links();
    for (const NodeId id : store_.unreachable_node_ids) {
      if (!store_.pings_only_assigned_peers ||
          std::ranges::count(notice_.probe_target_ids(), id) > 0) {
        links.add_silent_node_ids(id);
        links.add_unreachable_node_ids(id);
      }
    }
    if (store_.pings_only_assigned_peers) {
      heartbeat.mutable_health();  // Only a node that reports gets notices.
    }
    heartbeat.MergeFrom(std::exchange(answers_, {}));
    rebuild_received_bytes_ += store_.rebuild_bytes_per_heartbeat;
    message.mutable_node_heartbeat()->mutable_statistics()->set_rebuild_received_bytes(
        rebuild_received_bytes_);
    std::erase_if(store_.replicas, [](const auto& entry) { return entry.second.is_deleted(); });
    link_.send(message);
    timer_.start(100ms, [this] { send_heartbeat(/*is_full=*/false); });
  }

  void accept_connection(std::unique_ptr<Connection> connection) {
    std::unique_ptr<Channel>& channel = channels_.emplace_back();
    channel = std::make_unique<Channel>(std::move(connection),
                                        Channel::Handlers{[this, &channel](Message&& message) {
                                                            handle_request(*channel, message);
                                                          },
                                                          [](const Error&) {}});
  }

  void handle_request(Channel& channel, const Message& message) {
    if (const auto* ping = std::get_if<Ping>(&message)) {
      channel.send(Pong{ping->token});
    } else if (std::holds_alternative<Echo>(message)) {
      channel.send(message);
    }
    const auto* request = std::get_if<CommitRequest>(&message);
    if (request == nullptr) {
      return;
    }
    const RequestHeader& header = request->header;
    GroupState& state = groups_.states.at(header.group_id);
    if (groups_.is_commit_paused) {
      channel.send(Rejection{header.group_id, header.member_id, header.request_id,
                             Rejection::Reason::kBusy});
      return;
    }
    groups_.primaries[header.group_id] = header.member_id;
    state.apply_entry({{1, state.head.position.index + 1}, request->operation});
    channel.send(CommitReply{header.group_id, header.member_id, header.request_id,
                             state.head.position, state.head.snapshot_epoch,
                             state.head.membership});
  }

  FakeStore& store_;
  FakeGroups& groups_;
  proto::RegisterNode registration_;
  uint64_t start_count_ = 0;
  uint64_t rebuild_received_bytes_ = 0;
  proto::NodeHeartbeat answers_;  // For the next heartbeat.
  proto::HealthNotice notice_;
  bool is_refused_ = false;
  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Channel>> channels_;
  Timer timer_;
  ManagerLink link_;
};

class FakeGateway {
 public:
  FakeGateway(SimulatedProcess& process, std::vector<std::string> manager_addresses)
      : name_(process.get_name()),
        timer_(process),
        link_(
            process.get_runtime(), std::move(manager_addresses),
            {[this] { send_registration(); }, [this](auto& message) { handle_command(message); }}) {
  }

  std::map<uint64_t, proto::VolumeAssignment> volumes;
  bool is_busy = false;
  proto::GatewayHeartbeat heartbeat;  // Without the revision.

 private:
  void send_registration() {
    revision_ = 0;
    proto::ToManager message;
    message.mutable_register_gateway()->set_name(name_);
    link_.send(message);
  }

  void handle_command(const proto::FromManager& message) {
    if (message.has_release_request()) {
      proto::ToManager reply;
      reply.mutable_release_reply()->set_volume_id(message.release_request().volume_id());
      reply.mutable_release_reply()->set_grant(message.release_request().grant());
      reply.mutable_release_reply()->set_request_id(message.release_request().request_id());
      reply.mutable_release_reply()->set_is_released(!is_busy);
      link_.send(reply);
    }
    const proto::AssignmentUpdate& update = message.assignment_update();
    if (update.is_full()) {
      volumes.clear();
    }
    for (const proto::VolumeAssignment& volume : update.volumes()) {
      volumes[volume.volume_id()] = volume;
    }
    for (const uint64_t id : update.removed_volume_ids()) {
      volumes.erase(id);
    }
    revision_ = std::max(revision_, update.revision());
    *heartbeat.mutable_answered_probes() = message.link_probe_request().probes();
    heartbeat.mutable_links();
    send_heartbeat();
  }

  void send_heartbeat() {
    proto::ToManager message;
    *message.mutable_gateway_heartbeat() = heartbeat;
    message.mutable_gateway_heartbeat()->set_applied_revision(revision_);
    link_.send(message);
    timer_.start(500ms, [this] { send_heartbeat(); });
  }

  std::string name_;
  uint64_t revision_ = 0;
  Timer timer_;
  ManagerLink link_;
};

}  // namespace steadydisk
