#include "manager/leader.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/shard_limits.h"
#include "catalog/id_ranges.h"
#include "control/shard_registration.h"
#include "manager/registry/cluster_version.h"
#include "manager/state/export_names.h"
#include "manager/state/reserved_names.h"
#include "manager/state/rollback_evidence.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

// Each admission brings a full report or update. After a failover all processes register at once,
// and handling them in one iteration would stall the event loop for seconds.
constexpr Duration kAdmissionInterval = 10ms;
constexpr int kMaxAdmissionsPerInterval = 32;
constexpr Duration kLoadStepInterval = 1us;
constexpr Duration kNameReleaseInterval = 1s;

void prefetch_reported_groups(const ClusterState& state, const proto::NodeHeartbeat& heartbeat) {
  absl::InlinedVector<GroupId, 8> ids;
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    ids.push_back(report.group_id());
  }
  state.prefetch_groups(ids);
}

// True if the gateway exports a volume that the last merge could not adopt, and the next one may.
// An assignment would end that export, which serves without a manager meanwhile. With fewer than
// two nodes silent, a merge adopts every volume that exists.
bool has_unlisted_export(ClusterState& state, const proto::RegisterGateway& request) {
  const proto::ClusterRecord& cluster = state.get_cluster_record();
  // With the host. The shards of a node count once.
  std::set<std::pair<std::string_view, std::string_view>> silent_names;
  for (const NodeId id : cluster.silent_node_ids()) {
    if (const NodeState& node = state.get_node(id); !node.is_up() && !node.record.is_replaced()) {
      silent_names.emplace(node.record.name(), node.record.host());
    }
  }
  return request.cluster_id() == state.get_cluster_id() &&
         (cluster.is_restoring() || silent_names.size() >= 2) &&
         std::ranges::any_of(request.assignments(), [&](const auto& version) {
           const VolumeId id = version.volume_id();
           return state.find_volume(id) == nullptr && !was_object_deleted(cluster, id, id);
         });
}

}  // namespace

Leader::Leader(Runtime runtime, const ManagerOptions& options, ControlServer& server,
               const ControlHostMonitor& control_hosts, CatalogWriter& writer, ClusterId cluster_id,
               Callback<> on_rollback)
    : on_rollback_(std::move(on_rollback)),
      versions_(runtime.versions.get_supported_version()),
      pool_({runtime.loop, runtime.network, runtime.random, versions_}, cluster_id),
      state_(writer, {.on_dirty_group = [this] { reconciler_.schedule_step(); },
                      .on_dirty_gateway = [this] { gateways_.schedule_updates(); }}),
      context_{pool_.get_runtime(), options, state_, server, pool_, control_hosts},
      nodes_(context_),
      gateways_(context_, nodes_),
      planner_(state_, runtime.get_random("leader")),
      detector_(context_),
      health_monitor_(context_),
      reconciler_(context_, nodes_, links_, planner_, detector_),
      copy_balancer_(context_, planner_, reconciler_, detector_),
      primary_balancer_(context_, health_monitor_),
      admin_({context_, nodes_, links_, planner_}, detector_),
      load_timer_(runtime.loop),
      registration_timer_(runtime.loop),
      name_release_timer_(runtime.loop) {}

void Leader::load_catalog(CatalogContents contents, Callback<Result<>> on_done) {
  Result<bool> is_loaded = state_.load_next_records(contents);
  if (const uint32_t version = state_.get_cluster_record().format_version();
      version > versions_.get_supported_version()) {
    is_loaded = make_error(ErrorCode::kUnsupportedVersion,
                           "the catalog has cluster_version={}, and this program supports {}",
                           version, versions_.get_supported_version());
  } else {
    versions_.raise_cluster_version(static_cast<FormatVersion>(version));
  }
  if (is_loaded && !*is_loaded) {
    load_timer_.start(kLoadStepInterval, [this, contents = std::move(contents),
                                          on_done = std::move(on_done)]() mutable {
      load_catalog(std::move(contents), std::move(on_done));
    });
    return;
  }
  remaining_contents_ = std::move(contents);
  on_done(is_loaded.map([](bool) {}));
}

void Leader::start_leading() {
  version_subscription_ = versions_.subscribe_to_rise([this] {
    for (const ConnectionId id : version_query_connection_ids_) {
      send_cluster_version(context_, id);
    }
    for (const ConnectionId id : std::exchange(unserved_connection_ids_, {})) {
      context_.server.close_connection(id);  // The daemon repeats its message on the next one.
    }
  });
  mark_names_of_upgraded_gateways(state_);
  competing_groups_.emplace(state_);
  detector_.start_detection();
  admin_.load_records(std::exchange(remaining_contents_, {}));
}

void Leader::handle_message(ConnectionId id, const proto::ToManager& message) {
  prefetch_reported_groups(state_, message.node_heartbeat());
  // A node of this cluster has a higher version only if the catalog was restored from a backup.
  const ShardRegistrations shards = list_shard_registrations(message.register_node());
  for (const proto::RegisterNode* node : shards) {
    if (node->cluster_id() == state_.get_cluster_id() &&
        node->cluster_version() > state_.get_cluster_version() &&
        node->cluster_version() <= versions_.get_supported_version()) {
      raise_cluster_version(context_, static_cast<FormatVersion>(node->cluster_version()));
      start_restore(
          fmt::format("node '{}' has cluster_version={}", node->name(), node->cluster_version()));
      return;
    }
  }
  // A refusal would stop a daemon that still serves with the others of its release.
  if (!message.has_admin_request() && !may_serve_daemon(context_, id)) {
    unserved_connection_ids_.insert(id);
    return;
  }
  if (const std::optional<std::string> evidence = find_rollback_evidence(state_, message)) {
    start_restore(*evidence);
    return;
  }
  // The node may have missed the merge, and a deleted volume alone starts none.
  for (const proto::RegisterNode* node : shards) {
    if (node->cluster_id() == state_.get_cluster_id()) {
      state_.skip_ids_through(get_highest_known_id(*node));
    }
  }
  switch (message.body_case()) {
    case proto::ToManager::kRegisterNode:
    case proto::ToManager::kRegisterGateway:
      // A second registration on one connection replaces the first.
      handle_close(id);
      if (const Result<> result = exchange_versions(id, message); !result) {
        refuse_registration(id, result.error());
        break;
      }
      undecided_registrations_[id] = {message, context_.get_time()};
      decide_registrations();
      break;
    case proto::ToManager::kVersionQuery:
      if (const ClusterId cluster_id = message.version_query().cluster_id();
          cluster_id == 0 || cluster_id == state_.get_cluster_id()) {
        send_cluster_version(context_, id);
        version_query_connection_ids_.insert(id);
      }
      break;
    case proto::ToManager::kNodeHeartbeat:
      handle_node_heartbeat(id, message.node_heartbeat());
      break;
    case proto::ToManager::kGatewayHeartbeat:
      gateways_.handle_heartbeat(id, message.gateway_heartbeat());
      links_.record_answers(id, message.gateway_heartbeat().answered_probes());
      if (message.gateway_heartbeat().has_health()) {
        health_monitor_.record_report(id, message.gateway_heartbeat().health());
      }
      break;
    case proto::ToManager::kReleaseReply:
      gateways_.handle_release_reply(id, message.release_reply());
      break;
    case proto::ToManager::kAdminRequest:
      admin_.handle_request(id, message.admin_request());
      break;
    case proto::ToManager::kWorkerHeartbeat:
      admin_.get_dispatcher().handle_heartbeat(id, message.worker_heartbeat());
      break;
    case proto::ToManager::kShardMessages:  // The server passes them one by one.
    case proto::ToManager::kNodeInventory:
    case proto::ToManager::kGatewayInventory:
    case proto::ToManager::BODY_NOT_SET:
      break;
  }
}

void Leader::handle_node_heartbeat(ConnectionId id, const proto::NodeHeartbeat& heartbeat) {
  nodes_.handle_heartbeat(id, heartbeat);
  links_.record_answers(id, heartbeat.answered_probes());
  if (const NodeState* node = nodes_.find_node(id)) {
    health_monitor_.record_heartbeat(*node, heartbeat);
    std::optional<std::string> evidence =
        find_mergeable_volume(state_, node->record.id(), heartbeat);
    if (!evidence && heartbeat.is_full_report() && heartbeat.failure().empty()) {
      state_.record_complete_report(node->record.id());
    }
    evidence = evidence ? evidence : competing_groups_->find_merge_reason(state_);
    if (evidence) {
      start_restore(*evidence);
    }
    state_.confirm_unused_groups();
    if (!state_.get_reserved_names().empty() && !name_release_timer_.is_pending()) {
      name_release_timer_.start(kNameReleaseInterval, [this] { erase_released_names(state_); });
    }
  }
}

void Leader::start_restore(const std::string& evidence) {
  spdlog::warn("the catalog is older than the cluster: {}", evidence);
  context_.server.set_observer(nullptr);
  state_.request_restore();
  state_.get_writer().run_when_durable(std::move(on_rollback_));
}

bool Leader::is_snapshot_shared(const std::string& volume, const std::string& snapshot) {
  const auto record = find_ready_snapshot(state_, volume, snapshot);
  return record && (*record)->is_shared();
}

void Leader::handle_close(ConnectionId id) {
  undecided_registrations_.erase(id);
  unserved_connection_ids_.erase(id);
  version_query_connection_ids_.erase(id);
  if (nodes_.find_node(id) != nullptr) {
    nodes_.handle_close(id);
    detector_.advance_tick();
  }
  gateways_.handle_close(id);
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    links_.handle_close(get_shard_connection_id(id, index));
  }
  admin_.get_dispatcher().handle_close(id);
}

// The cluster version precedes the reply to the registration, so a process that joins the cluster
// never acts on an older one. A process of another cluster must not adopt it.
Result<> Leader::exchange_versions(ConnectionId id, const proto::ToManager& registration) {
  const ClusterId cluster_id = registration.has_register_node()
                                   ? get_node_cluster_id(registration.register_node())
                                   : registration.register_gateway().cluster_id();
  if (cluster_id != 0 && cluster_id != state_.get_cluster_id()) {
    return {};
  }
  if (const proto::RegisterNode& node = registration.register_node();
      node.cluster_version() > state_.get_cluster_record().format_version()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the store of node '{}' has cluster_version={}, but the cluster has {}",
                      node.name(), node.cluster_version(),
                      state_.get_cluster_record().format_version());
  }
  return check_peer_version(context_, id).map([&] { send_cluster_version(context_, id); });
}

bool Leader::decide_registration(ConnectionId id, const Registration& registration) {
  const auto& [message, arrival_time] = registration;
  if (has_unlisted_export(state_, message.register_gateway())) {
    return false;
  }
  const Result<Admission> admission =
      message.has_register_node()
          ? nodes_.register_node(id, message.register_node(), arrival_time)
          : gateways_.register_gateway(id, message.register_gateway(), arrival_time);
  if (!admission) {
    refuse_registration(id, admission.error());
  }
  return admission != Admission::kUndecided;
}

void Leader::refuse_registration(ConnectionId id, const Error& error) {
  // A waiting copy repeats its registration, and `status` names it.
  if (error.code != ErrorCode::kUnavailable) {
    spdlog::warn("refused a registration: {}", error.message);
  }
  proto::FromManager reply;
  *reply.mutable_registration_failure() = make_failure(error);
  context_.send_when_durable(id, std::move(reply));
}

void Leader::decide_registrations() {
  auto next = undecided_registrations_.begin();
  while (next != undecided_registrations_.end() && admission_count_ < kMaxAdmissionsPerInterval) {
    if (decide_registration(next->first, next->second)) {
      next = undecided_registrations_.erase(next);
      ++admission_count_;
    } else {
      ++next;
    }
  }
  if (!registration_timer_.is_pending() &&
      (admission_count_ > 0 || !undecided_registrations_.empty())) {
    registration_timer_.start(kAdmissionInterval, [this] {
      if (std::exchange(admission_count_, 0) > 0) {
        detector_.wait_for_registrations();
      }
      decide_registrations();
    });
  }
}

}  // namespace steadydisk
