#include "manager/tasks/cluster_status.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "control/duplicate_report.h"
#include "manager/registry/node_fault.h"
#include "manager/server/step_budget.h"
#include "manager/state/group_health.h"
#include "manager/state/group_links.h"
#include "manager/state/group_racks.h"
#include "manager/state/group_stall.h"
#include "manager/state/incomplete_volumes.h"
#include "manager/state/names.h"
#include "manager/state/node_shards.h"
#include "manager/state/node_space.h"
#include "manager/state/unrepaired_groups.h"
#include "manager/state/volume_reports.h"
#include "manager/tasks/availability_assessment.h"
#include "manager/tasks/key_tasks.h"
#include "manager/tasks/node_info.h"
#include "manager/tasks/node_tasks.h"
#include "manager/tasks/redundancy_risks.h"
#include "manager/tasks/spare_assessment.h"
#include "manager/tasks/upgrade_tasks.h"

namespace steadydisk {
namespace {

constexpr int kMaxGroupsPerStep = 1024;
constexpr size_t kGroupsPerBatch = 32;  // Their cache misses overlap.
constexpr GroupId kEndGroupId = std::numeric_limits<GroupId>::max();
constexpr Duration kStepInterval = 1ms;
constexpr size_t kMaxUnrepairedGroupCauses = 16;
// A fifth of the series that the largest cluster's metrics have.
constexpr size_t kMaxLateWriteCounters = 50'000;

std::string format_name_set(const std::set<std::string>& names) {
  return format_name_list({names.begin(), names.end()});
}

}  // namespace

class StatusService::StatusBuilder {
 public:
  StatusBuilder(const AdminContext& context, const std::vector<VolumeId>& lost_standby_ids)
      : context_(context), state_(context.state), lost_standby_ids_(lost_standby_ids) {}

  // Returns false while nodes remain. A broken link unsettles no idle group.
  bool add_next_broken_links() {
    for (size_t count = 0;
         count < kMaxGroupsPerStep && next_node_index_ < state_.get_nodes().size();) {
      const NodeState& node = state_.get_nodes()[next_node_index_++];
      if (!node.is_working() || !has_broken_link(state_, node.presence)) {
        continue;
      }
      count += node.group_ids.size();
      for (const GroupId id : node.group_ids) {
        if (find_broken_voter_link(state_, assess_group(state_, *state_.find_group(id)))) {
          partitioned_group_ids_.insert(id);
        }
      }
    }
    return next_node_index_ == state_.get_nodes().size();
  }

  // Returns false while groups remain.
  bool add_next_groups() {
    for (size_t count = 0; count < kMaxGroupsPerStep; count += kGroupsPerBatch) {
      absl::InlinedVector<GroupId, 2 * kGroupsPerBatch> ids;
      for (const auto* set :
           {&state_.get_unsettled_group_ids(), &std::as_const(partitioned_group_ids_)}) {
        auto next = set->upper_bound(last_group_id_);
        for (size_t index = 0; index < kGroupsPerBatch && next != set->end(); ++index) {
          ids.push_back(*next++);
        }
      }
      std::ranges::sort(ids);
      ids.erase(std::ranges::unique(ids).begin(), ids.end());
      ids.resize(std::min(ids.size(), kGroupsPerBatch));
      state_.prefetch_groups(ids);
      for (const GroupId id : ids) {
        last_group_id_ = id;
        if (const GroupEntry* group = state_.find_group(id)) {
          add_group(*group);
        }
      }
      if (ids.size() < kGroupsPerBatch) {
        last_group_id_ = kEndGroupId;
        return true;
      }
    }
    return false;
  }

  // Returns false while nodes or gateways remain.
  bool add_next_processes() {
    return availability_.add_next_processes(kMaxGroupsPerStep, context_.get_time());
  }

  void add_group_causes() {
    availability_.fill_status(status_);
    if (status_.unrepaired_group_count() > 0) {
      add_cause("{} groups have corrupt blocks that no copy has repaired",
                status_.unrepaired_group_count());
    }
    if (status_.unavailable_group_count() > 0) {
      add_cause(
          "{} groups have fewer than two reachable copies or no primary, so I/O stalls on "
          "volumes {}",
          status_.unavailable_group_count(), format_name_set(unavailable_volume_names_));
    }
    if (status_.single_copy_group_count() > 0) {
      add_cause("{} groups have at most one complete copy, in volumes {}",
                status_.single_copy_group_count(), format_name_set(single_copy_volume_names_));
    }
    if (colocated_count_ > 0) {
      add_cause("{} groups have two copies on one host, and wait for another host with space",
                colocated_count_);
    }
    if (partitioned_count_ > 0) {
      std::vector<std::string> links;
      links.reserve(broken_links_.size());
      for (const auto& [source_id, target_id] : broken_links_) {
        links.push_back(fmt::format("{} to {}", state_.get_node(source_id).record.name(),
                                    state_.get_node(target_id).record.name()));
      }
      add_cause("{} groups have a broken link between two copies: {}", partitioned_count_,
                format_name_list(links));
    }
    if (unreplaced_count_ > 0) {
      add_cause("{} groups have lost a copy, and wait for its node or for another host with space",
                unreplaced_count_);
    }
    if (rebuilding_count_ > 0) {
      add_cause("{} groups have a copy that is being rebuilt, caught up or verified",
                rebuilding_count_);
    }
    is_degraded_ |= spares_.fill_status(status_);
    if (!degraded_volume_names_.empty()) {
      add_cause("volumes are degraded: {}", format_name_set(degraded_volume_names_));
    }
  }

  void add_nodes() {
    std::set<std::string_view> up_hosts;
    std::vector<std::string> unreported_names;
    std::vector<std::string> down_names;
    std::vector<std::string> maintained_names;
    const std::vector<std::string> copied_names = add_node_infos();
    for (const NodeState& node : state_.get_nodes()) {
      if (node.record.is_replaced()) {
        if (node.record.shard_index() > 0 && !node.group_ids.empty()) {
          add_missing_shard(node);
        }
        continue;
      }
      if (node.is_slow) {  // A link that drops large packets can also keep it down.
        add_cause("node {} is slow: {}", node.record.name(),
                  describe_cause(node.slow_cause, node.slow_delay));
      }
      if (node.is_faulty()) {
        up_hosts.insert(node.record.host());
        is_degraded_ = true;
        add_cause("{}", describe_node_fault(node));
      } else if (node.is_up()) {
        up_hosts.insert(node.record.host());
        add_working_node(node);
      } else if (node.liveness == NodeState::Liveness::kFailed) {
        add_cause("the store of node {} has failed: {}", node.record.name(), node.failure);
      } else {
        (node.is_down() ? down_names : unreported_names).push_back(node.record.name());
        if (node.is_down() && node.is_in_maintenance()) {
          maintained_names.push_back(node.record.name());
        }
      }
    }
    if (!down_names.empty()) {
      add_cause("nodes are down: {}", format_name_list(down_names));
    }
    if (!copied_names.empty()) {
      add_cause(
          "nodes have started with a copy of their store, and serve nothing: {}; if each original "
          "stopped for good before it was copied, run `node confirm-move {}`",
          format_name_list(copied_names), copied_names.size() == 1 ? copied_names[0] : "--all");
    }
    if (!maintained_names.empty()) {
      add_cause("nodes are down in maintenance, so their copies are not being rebuilt: {}",
                format_name_list(maintained_names));
    }
    if (!unreported_names.empty()) {
      is_degraded_ = true;
      add_cause("nodes have not yet reported: {}", format_name_list(unreported_names));
    } else if (up_hosts.size() < kReplicaCount) {
      is_degraded_ = true;
      add_cause("{} hosts are up, and three copies need {}", up_hosts.size(), kReplicaCount);
    }
  }

  void add_racks() {
    std::set<std::string> racks;
    std::set<std::string> awaited_racks;
    for (const NodeState& node : state_.get_nodes()) {
      if (!node.record.is_replaced() && !node.record.rack().empty()) {
        racks.insert(node.record.rack());
      }
      if (node.is_awaited_with_rack) {
        awaited_racks.insert(node.record.rack());
      }
    }
    if (!awaited_racks.empty()) {
      add_cause("racks are down, and their data is rebuilt only after rack_timeout: {}",
                format_name_set(awaited_racks));
    }
    const uint64_t count = state_.get_shared_rack_group_count() + unshared_exposed_count_;
    if (racks.size() >= kReplicaCount && count > 0) {
      status_.set_rack_exposed_group_count(count);
      add_cause(
          "{} groups have voters in fewer than three racks, or a spare in a voter's rack, and can "
          "stall if one rack fails",
          count);
    }
  }

  void add_gateways() {
    for (const auto& [name, gateway] : state_.get_gateways()) {
      if (gateway.is_removed) {
        continue;
      }
      add_duplicate("gateway", name, gateway.presence);
      proto::GatewayInfo& info = *status_.add_gateways();
      info.set_name(name);
      info.set_state(gateway.is_up() ? "up" : "down");
      info.set_volume_count(gateway.volume_ids.size());
      *info.mutable_statistics() = gateway.heartbeat.statistics();
      if (gateway.is_down && !gateway.volume_ids.empty()) {
        is_degraded_ = true;
        add_cause("gateway {} is down, with {} volumes attached", name, gateway.volume_ids.size());
      }
      has_stalled_volume_ |= gateway.is_up() && gateway.heartbeat.has_stalled_volume();
      for (const proto::Alarm& alarm : gateway.heartbeat.typed_alarms()) {
        // No volume fault shows that the gateway cannot serve a snapshot, or one of its clients.
        is_degraded_ |= alarm.kind() == proto::Alarm::KEY_UNAVAILABLE ||
                        alarm.kind() == proto::Alarm::CLIENT_STALLED;
        info.add_alarms(alarm.text());
        add_cause("gateway {} reports: {}", name, alarm.text());
      }
    }
  }

  proto::ClusterStatus finish_status(bool is_mass_failure) {
    if (is_mass_failure) {
      add_cause(
          "over a third of the hosts were down at once, so their copies are not being rebuilt");
    }
    for (const std::string& name : context_.state.get_failed_schedules()) {
      status_.add_failed_schedules(name);
    }
    add_lost_standbys();
    for (std::string& cause : describe_incomplete_volumes(state_)) {
      is_degraded_ = true;
      status_.add_causes(std::move(cause));
    }
    context_.control_hosts.add_control_hosts(status_);
    context_.server.add_client_certificates(status_);
    if (const std::string& error = context_.server.get_audit_error(); !error.empty()) {
      add_cause("the manager could not audit the last change: {}", error);
    }
    for (const proto::DuplicateProcess& duplicate : status_.duplicate_processes()) {
      add_cause("a second process with the identity of {} {} was refused: {}", duplicate.role(),
                duplicate.name(), duplicate.location());
    }
    is_degraded_ |= add_missing_key_causes(context_, status_);
    add_upgrade_status(context_, status_);
    status_.set_provisioned_bytes(context_.state.get_tenants().get_provisioned_bytes());
    context_.state.get_tenants().list_tenants("", *status_.mutable_tenants());
    is_degraded_ |= add_risk_causes(status_, context_.get_unix_seconds(), reserved_metadata_bytes_);
    status_.set_group_count(state_.get_group_count());
    status_.set_volume_count(state_.get_volumes().size());
    if (status_.rebuild_bytes_per_second() > 0) {
      status_.set_rebuild_remaining_seconds(
          (status_.rebuild_remaining_bytes() + status_.rebuild_bytes_per_second() - 1) /
          status_.rebuild_bytes_per_second());
    }
    if (status_.unavailable_group_count() + status_.unavailable_volume_count() > 0 ||
        has_stalled_volume_) {
      status_.set_health("unavailable");
    } else {
      status_.set_health(is_degraded_ || status_.degraded_group_count() > 0 ? "degraded" : "ok");
    }
    return std::move(status_);
  }

 private:
  template <typename... Arguments>
  void add_cause(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    // The shards of a node can have the same one.
    if (std::string cause = fmt::format(format, std::forward<Arguments>(arguments)...);
        causes_.insert(cause).second) {
      status_.add_causes(std::move(cause));
    }
  }

  // A replacement of the whole device has a higher id than the shards that it replaces.
  void add_missing_shard(const NodeState& shard) {
    const auto node =
        std::ranges::find(status_.nodes(), shard.record.name(), &proto::NodeInfo::name);
    if (node != status_.nodes().end() && node->id() < shard.record.id()) {
      add_cause("node {} has returned without its shard {}, from before a `format --extend`",
                node->name(), shard.record.shard_index());
    }
  }

  // Returns the names of the nodes that have an unconfirmed copy.
  std::vector<std::string> add_node_infos() {
    std::vector<std::string> copied_names;
    for (const std::vector<const NodeState*>& shards : list_shards_by_node(state_.get_nodes())) {
      std::vector<proto::NodeInfo> infos;
      std::string duplicate_location;
      for (const NodeState* shard : shards) {
        infos.push_back(make_node_info(*shard));
        if (duplicate_location.empty()) {
          duplicate_location = shard->presence.duplicate.get_location(context_.get_time());
        }
      }
      const proto::NodeInfo& node = *status_.add_nodes() = merge_shard_infos(std::move(infos));
      add_duplicate_process("node", node.name(), duplicate_location, status_);
      if (node.has_unconfirmed_copy()) {
        copied_names.push_back(node.name());
      }
    }
    return copied_names;
  }

  void add_duplicate(const char* role, const std::string& name, const ProcessPresence& presence) {
    add_duplicate_process(role, name, presence.duplicate.get_location(context_.get_time()),
                          status_);
  }

  void add_group(const GroupEntry& group) {
    const GroupHealth health = assess_group(state_, group);
    availability_.add_group(group, health, context_.get_time());
    spares_.add_group(group, health);
    for (const proto::MemberRecord* voter : list_outgoing_voters(group)) {
      ++outgoing_voter_counts_[voter->node_id()];
    }
    if (group.is_ready() && !group.has_shared_rack() && is_rack_exposed(state_, group)) {
      ++unshared_exposed_count_;
    }
    if (has_unrepaired_versions(health)) {
      add_unrepaired_group(group, health);
    }
    // Without a primary, nothing shows whether a member has missed entries.
    const bool is_complete =
        health.is_current() &&
        (health.has_primary() || is_changing_primary(state_, group, context_.get_time()));
    const bool is_colocated = count_colocated_voters(state_, group.record) > 0;
    const auto broken_link = find_broken_voter_link(state_, health);
    if (!group.volume->record.is_ready() || (is_complete && !is_colocated && !broken_link)) {
      return;
    }
    if (broken_link) {
      ++partitioned_count_;
      broken_links_.insert(*broken_link);
    }
    colocated_count_ += is_colocated ? 1 : 0;
    if (is_complete) {
      add_degraded_group(group, health);
      return;
    }
    if (!is_colocated && !broken_link && is_moving(state_, group, health)) {
      status_.set_moving_group_count(status_.moving_group_count() + 1);
      return;
    }
    add_degraded_group(group, health);
    const bool has_faulty_voter =
        std::ranges::any_of(group.record.voters(), [&](const proto::MemberRecord& voter) {
          return state_.get_node(voter.node_id()).is_faulty();
        });
    if ((health.may_have_quorum() ? !describe_group_stall(state_, group, context_.get_time())
                                  : has_connected_quorum(state_, group, nullptr)) &&
        (!has_faulty_voter || has_serving_links(state_, group, nullptr)) &&
        !lacks_complete_copy(state_, group, context_.get_time())) {
      ++(has_faulty_voter || std::ranges::any_of(health.voters, &MemberHealth::is_gone)
             ? unreplaced_count_
             : rebuilding_count_);
    } else {
      status_.set_unavailable_group_count(status_.unavailable_group_count() + 1);
      unavailable_volume_names_.insert(group.volume->record.name());
    }
  }

  void add_unrepaired_group(const GroupEntry& group, const GroupHealth& health) {
    is_degraded_ = true;
    status_.set_unrepaired_group_count(status_.unrepaired_group_count() + 1);
    if (status_.unrepaired_group_count() <= kMaxUnrepairedGroupCauses) {
      if (std::string cause = describe_unrepaired_versions(state_, group, health); !cause.empty()) {
        status_.add_causes(std::move(cause));
      }
    }
  }

  void add_lost_standbys() {
    std::set<std::string> names;
    for (const VolumeId id : lost_standby_ids_) {
      if (const VolumeState* volume = context_.state.find_volume(id);
          volume != nullptr && volume->record.is_lost_standby()) {
        names.insert(volume->record.name());
      }
    }
    if (!names.empty()) {
      is_degraded_ = true;
      add_cause(
          "a catalog restore has lost the standby of volumes {}; run `standby demote` or "
          "`standby remove`, or if their records are lost too, delete them and run `standby "
          "create`",
          format_name_set(names));
    }
  }

  void add_degraded_group(const GroupEntry& group, const GroupHealth& health) {
    const std::string& volume_name = group.volume->record.name();
    status_.set_degraded_group_count(status_.degraded_group_count() + 1);
    if (std::exchange(last_degraded_volume_id_, group.volume->record.id()) !=
        group.volume->record.id()) {
      degraded_volume_names_.insert(volume_name);
    }
    if (count_reachable_copies(state_, group.record, health) <= 1) {
      single_copy_volume_names_.insert(volume_name);
      status_.set_single_copy_group_count(status_.single_copy_group_count() + 1);
    }
    for (int index = 0; index < std::ssize(health.voters); ++index) {
      status_.set_rebuild_remaining_bytes(
          status_.rebuild_remaining_bytes() +
          (health.voters[index].is_gone() ? health.used_bytes : health.get_missing_bytes(index)));
    }
  }

  proto::NodeInfo make_node_info(const NodeState& node) const {
    proto::NodeInfo info;
    info.set_name(node.record.name());
    info.set_id(node.record.id());
    info.set_host(node.record.host());
    info.set_rack(node.record.rack());
    info.set_address(node.record.address());
    if (node.liveness == NodeState::Liveness::kFailed) {
      info.set_state("failed");
    } else {
      info.set_state(node.is_up() ? "up" : "down");
    }
    info.set_state_unix_seconds(node.state_unix_seconds);
    info.set_shard_index(node.record.shard_index());
    info.set_device_path(node.record.device_path());
    info.set_device_serial(node.record.device_serial());
    info.set_failure(node.failure);
    info.set_has_unconfirmed_copy(node.waiting_copy.deadline > context_.get_time());
    info.set_fault(std::string(get_node_fault_name(node)));
    info.set_mode(std::string(get_node_mode(node)));
    info.set_maintenance_remaining_seconds(std::max<int64_t>(
        0, node.record.maintenance_end_unix_seconds() - context_.get_unix_seconds()));
    const auto outgoing = outgoing_voter_counts_.find(node.record.id());
    info.set_replica_count(node.voter_count +
                           (outgoing == outgoing_voter_counts_.end() ? 0 : outgoing->second));
    info.set_spare_count(node.spare_count);
    info.set_primary_count(node.is_up() ? node.primary_count : 0);
    info.set_is_slow(node.is_slow);
    info.set_slow_cause(std::string(get_cause_name(node.slow_cause)));
    *info.mutable_statistics() = node.statistics;
    return info;
  }

  void add_working_node(const NodeState& node) {
    const std::string& name = node.record.name();
    status_.set_used_bytes(status_.used_bytes() + node.statistics.used_bytes());
    status_.set_reclaim_backlog_bytes(status_.reclaim_backlog_bytes() +
                                      node.statistics.reclaim_backlog_bytes());
    status_.set_capacity_bytes(status_.capacity_bytes() + node.record.capacity_bytes());
    status_.set_rebuild_bytes_per_second(status_.rebuild_bytes_per_second() +
                                         node.rebuild_bytes_per_second);
    reserved_metadata_bytes_ +=
        get_reserved_metadata_bytes(node) - node.statistics.metadata_bytes();
    // The node with the most left to receive decides when the rebuild ends.
    if (node.incoming_bytes > largest_incoming_bytes_) {
      largest_incoming_bytes_ = node.incoming_bytes;
      status_.set_rebuild_limit(node.statistics.background_limit());
    }
    if (node.statistics.is_full()) {
      is_degraded_ = true;
      add_cause("node {} is full ({}), so its groups refuse writes", name,
                find_scarcest_resource(node).name);
    }
    if (!node.unknown_member_ids.empty()) {
      add_cause("node {} holds {} replicas that the catalog does not know; they are kept", name,
                node.unknown_member_ids.size());
    }
  }

  const AdminContext& context_;
  const ClusterState& state_;
  const std::vector<VolumeId>& lost_standby_ids_;
  proto::ClusterStatus status_;
  std::set<std::string> causes_;
  AvailabilityAssessment availability_{state_};
  SpareAssessment spares_{state_};
  size_t next_node_index_ = 0;
  absl::btree_set<GroupId> partitioned_group_ids_;
  std::set<std::pair<NodeId, NodeId>> broken_links_;
  uint64_t partitioned_count_ = 0;
  GroupId last_group_id_ = 0;
  std::map<NodeId, uint32_t> outgoing_voter_counts_;
  uint64_t rebuilding_count_ = 0;
  uint64_t unreplaced_count_ = 0;
  uint64_t colocated_count_ = 0;
  uint64_t unshared_exposed_count_ = 0;  // Rack-exposed, although the catalog has three racks.
  bool is_degraded_ = false;             // For a reason other than a degraded group.
  bool has_stalled_volume_ = false;      // A gateway of version 1 reports no VolumeFault.
  uint64_t largest_incoming_bytes_ = 0;
  uint64_t reserved_metadata_bytes_ = 0;  // Beyond the reported use.
  VolumeId last_degraded_volume_id_ = 0;  // The groups of a volume have neighboring ids.
  std::set<std::string> degraded_volume_names_;
  std::set<std::string> single_copy_volume_names_;
  std::set<std::string> unavailable_volume_names_;
};

StatusService::StatusService(const AdminContext& context, const FailureDetector& detector,
                             std::function<proto::BackupStatus()> get_backup_status)
    : context_(context),
      detector_(detector),
      get_backup_status_(std::move(get_backup_status)),
      timer_(context.runtime.loop) {}

StatusService::~StatusService() = default;

void StatusService::handle_request(ConnectionId id, const proto::AdminRequest& request) {
  waiting_requests_[{id, request.request_id()}] = request.get_status();
  if (!timer_.is_pending()) {
    run_step(/*step_count=*/1);
  }
}

void StatusService::find_lost_standbys() {
  for (const auto& [name, volume] : context_.state.get_volumes()) {
    if (volume->record.is_lost_standby()) {
      lost_standby_ids_.push_back(volume->record.id());
    }
  }
}

void StatusService::run_step(int step_count) {
  if (!builder_) {
    builder_ = std::make_unique<StatusBuilder>(context_, lost_standby_ids_);
    served_requests_ = std::exchange(waiting_requests_, {});
  }
  bool is_assessed = false;
  // The reports that are about to arrive would outdate the assessment.
  while (!detector_.is_gathering_reports() && !is_assessed && step_count-- > 0) {
    is_assessed = builder_->add_next_broken_links() && builder_->add_next_groups() &&
                  builder_->add_next_processes();
  }
  if (is_assessed) {
    builder_->add_group_causes();
    builder_->add_nodes();
    builder_->add_racks();
    builder_->add_gateways();
    proto::FromManager message;
    *message.mutable_admin_reply()->mutable_status() =
        builder_->finish_status(detector_.is_mass_failure());
    builder_.reset();
    for (const auto& [key, request] : served_requests_) {
      const auto [id, request_id] = key;
      proto::AdminReply& reply = *message.mutable_admin_reply();
      reply.set_request_id(request_id);
      reply.mutable_status()->clear_backups();
      if (request.with_backups()) {
        *reply.mutable_status()->mutable_backups() = get_backup_status_();
      }
      reply.clear_late_write_counts();
      if (request.with_late_write_counts()) {
        list_late_write_counts(context_.state, context_.get_unix_seconds(), kMaxLateWriteCounters,
                               reply);
      }
      context_.send_when_durable(id, message);
    }
  }
  if (builder_ || !waiting_requests_.empty()) {
    timer_.start(kStepInterval, [this, due_time = context_.get_time() + kStepInterval] {
      run_step(count_due_steps(context_.get_time() - due_time, kStepInterval));
    });
  }
}

}  // namespace steadydisk
