#include "manager/tasks/upgrade_tasks.h"

#include "catalog/revert_intent.h"
#include "control/software_version.h"
#include "manager/jobs/job_dispatcher.h"
#include "manager/registry/cluster_version.h"
#include "manager/state/group_health.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

// Within this time, each running daemon has connected to a new leader.
constexpr Duration kConnectionTime = 3s;

// Collects the daemons of one kind that prevent a rise to `target_version`.
class BlockingDaemons {
 public:
  explicit BlockingDaemons(uint32_t target_version) : target_version_(target_version) {}

  // `software` is null if the daemon is absent.
  void add_daemon(const std::string& name, const proto::SoftwareVersion* software) {
    if (software == nullptr) {
      absent_names_.push_back(name);
    } else if (software->supported_version() < target_version_) {
      outdated_names_.push_back(name);
    }
  }

  bool has_outdated_daemon() const { return !outdated_names_.empty(); }

  void add_blockers(std::string_view kind, proto::UpgradeStatus& status) const {
    if (!outdated_names_.empty()) {
      status.add_blockers(
          fmt::format("{} run an older release: {}", kind, format_name_list(outdated_names_)));
    }
    if (!absent_names_.empty()) {
      status.add_blockers(fmt::format("{} are absent, and must be started or removed: {}", kind,
                                      format_name_list(absent_names_)));
    }
  }

 private:
  uint32_t target_version_;
  std::vector<std::string> outdated_names_;
  std::vector<std::string> absent_names_;
};

const proto::SoftwareVersion* find_software(const LeaderContext& context, const NodeState& node) {
  return node.liveness != NodeState::Liveness::kDown
             ? context.server.find_software(node.presence.connection_id)
             : nullptr;
}

const proto::SoftwareVersion* find_software(const LeaderContext& context,
                                            const GatewayState& gateway) {
  return gateway.is_up() ? context.server.find_software(gateway.presence.connection_id) : nullptr;
}

// What earlier releases can have left in a group ends once it has had three complete voters on
// three hosts, and no retired one. Each group records that, because the groups of a large cluster
// are never all in that state at once.
void add_group_blockers(ClusterState& state, bool has_outdated_node, proto::UpgradeStatus& status) {
  std::vector<std::string> volume_names;
  for (const auto& [name, volume] : state.get_volumes()) {
    bool have_all_passed = true;
    for (GroupEntry& group : volume->groups) {
      group.has_passed_upgrade_check =
          !has_outdated_node &&
          (group.has_passed_upgrade_check ||
           (group.record.retired().empty() && count_colocated_voters(state, group.record) == 0 &&
            assess_group(state, group).is_complete()));
      have_all_passed &= group.has_passed_upgrade_check || !group.is_ready();
    }
    if (!have_all_passed && !has_outdated_node) {
      volume_names.push_back(name);
    }
  }
  if (!volume_names.empty()) {
    status.add_blockers("volumes have not yet had three complete copies on three hosts: " +
                        format_name_list(volume_names));
  }
}

void add_recovery_blockers(const ClusterState& state, proto::UpgradeStatus& status) {
  std::vector<std::string> node_names;
  for (const NodeState& node : state.get_nodes()) {
    if (node.presence.connection_id != 0 &&
        (!node.has_full_report || node.statistics.recovering_member_count() > 0)) {
      node_names.push_back(node.record.name());
    }
  }
  if (!node_names.empty()) {
    status.add_blockers("nodes have not finished their recovery: " + format_name_list(node_names));
  }
}

// No member runs below kRelease02Version, and the checks for the next version need them. A cluster
// can still return to the previous release at kMinServingVersion, so that is a step of its own.
FormatVersion select_target_version(const AdminContext& context, uint32_t cluster_version) {
  return cluster_version < kRelease02Version    ? kRelease02Version
         : cluster_version < kMinServingVersion ? kMinServingVersion
                                                : context.runtime.versions.get_supported_version();
}

proto::UpgradeStatus assess_upgrade(const AdminContext& context) {
  proto::UpgradeStatus status;
  status.set_cluster_version(context.state.get_cluster_record().format_version());
  const bool are_members_running = status.cluster_version() >= kRelease02Version;
  status.set_target_version(select_target_version(context, status.cluster_version()));
  if (status.cluster_version() == status.target_version()) {
    return status;
  }
  BlockingDaemons managers(status.target_version());
  proto::ClusterStatus control_hosts;
  context.control_hosts.add_control_hosts(control_hosts);
  for (const proto::ManagerInfo& manager : control_hosts.managers()) {
    managers.add_daemon(manager.name(), manager.has_software() ? &manager.software() : nullptr);
  }
  managers.add_blockers("managers", status);
  if (!context.control_hosts.has_listed_managers()) {
    status.add_blockers("the leader has not yet read the list of managers");
  }
  if (const size_t count = context.server.count_incompatible_peers(); count > 0) {
    status.add_blockers(
        fmt::format("{} daemons run a release before 0.4.0, and the manager ignores them", count));
  }
  if (!are_members_running) {
    return status;
  }

  BlockingDaemons nodes(status.target_version());
  for (const NodeState& node : context.state.get_nodes()) {
    if (!node.record.is_replaced()) {
      nodes.add_daemon(node.record.name(), find_software(context, node));
    }
  }
  nodes.add_blockers("nodes", status);

  BlockingDaemons gateways(status.target_version());
  for (const auto& [name, gateway] : context.state.get_gateways()) {
    if (!gateway.is_removed) {
      gateways.add_daemon(name, find_software(context, gateway));
    }
  }
  gateways.add_blockers("gateways", status);

  // A worker has no record, so an absent one cannot block. If it is outdated, it gets no job.
  if (const auto names = context.dispatcher->list_outdated_workers(status.target_version());
      !names.empty()) {
    status.add_blockers("workers run an older release: " + format_name_list(names));
  }
  // The remaining checks concern what releases before 0.3.0 have left.
  if (status.cluster_version() >= kRelease03Version) {
    return status;
  }
  add_recovery_blockers(context.state, status);
  add_group_blockers(context.state, nodes.has_outdated_daemon(), status);

  for (const auto& [name, volume] : context.state.get_volumes()) {
    if (is_packed_revert_starting(volume->record)) {
      status.add_blockers(fmt::format("a revert has not reached every group of volume '{}'", name));
    }
  }
  return status;
}

// A standby that has stopped counts as present for three more checks, so each must be seen anew.
class FinalizeTask final : public AdminTask {
 public:
  FinalizeTask(const AdminContext& context, const proto::FinalizeUpgrade& request)
      : AdminTask(context, "upgrade"),
        target_version_(request.target_version()),
        forgets_clients_(request.forget_clients()) {}

  Outcome advance_task(bool is_expired) override {
    if (gateway_wait_) {
      return finish_after(*gateway_wait_, is_expired);
    }
    const proto::UpgradeStatus status = assess_upgrade(context_);
    if (target_version_ != 0 && status.cluster_version() >= target_version_) {
      return Result<>{};
    }
    if (!status.blockers().empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "cluster_version={} cannot rise to {}: {}",
                        status.cluster_version(), status.target_version(),
                        fmt::join(status.blockers(), "; "));
    }
    if (status.cluster_version() != status.target_version() &&
        !context_.control_hosts.have_standbys_written_since(check_count_)) {
      // Those checks bound the wait. With a long leader_timeout they outlast request_timeout.
      return std::nullopt;
    }
    if (status.cluster_version() < kRelease02Version &&
        context_.get_time() < start_time_ + kConnectionTime) {
      return std::nullopt;
    }
    raise_cluster_version(context_, static_cast<FormatVersion>(status.target_version()),
                          forgets_clients_);
    // A gateway that restarts before it has stored its first marks refuses all new plain names.
    std::vector<std::string> gateway_names;
    for (const auto& [name, gateway] : state_.get_gateways()) {
      gateway_names.push_back(name);
    }
    gateway_wait_.emplace().add_gateways(context_, gateway_names);
    return finish_after(*gateway_wait_, is_expired);
  }

  void fill_reply(proto::AdminReply& reply) const override {
    *reply.mutable_status()->mutable_upgrade() = assess_upgrade(context_);
  }

 private:
  uint32_t target_version_;
  bool forgets_clients_;
  std::optional<GatewayWait> gateway_wait_;
  Instant start_time_ = context_.get_time();
  uint64_t check_count_ = context_.control_hosts.get_check_count();
};

}  // namespace

void add_upgrade_status(const AdminContext& context, proto::ClusterStatus& status) {
  for (proto::NodeInfo& info : *status.mutable_nodes()) {
    if (const auto* software = find_software(context, context.state.get_node(info.id()))) {
      *info.mutable_software() = *software;
    }
  }
  for (proto::GatewayInfo& info : *status.mutable_gateways()) {
    if (const auto* software = find_software(context, *context.state.find_gateway(info.name()))) {
      *info.mutable_software() = *software;
    }
  }
  *status.mutable_upgrade() = assess_upgrade(context);
}

AdminTasks plan_upgrade_finalization(const AdminContext& context,
                                     const proto::FinalizeUpgrade& request) {
  AdminTasks tasks;
  tasks.push_back(std::make_unique<FinalizeTask>(context, request));
  return tasks;
}

}  // namespace steadydisk
