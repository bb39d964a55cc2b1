#include "manager/leader.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "manager/state/rollback_evidence.h"

namespace steadydisk {
namespace {

// Each admission brings a full report or update. After a failover all processes register at once,
// and handling them in one iteration would stall the event loop for seconds.
constexpr Duration kAdmissionInterval = 10ms;
constexpr int kMaxAdmissionsPerInterval = 32;
constexpr Duration kLoadStepInterval = 1us;

void prefetch_reported_groups(const ClusterState& state, const proto::NodeHeartbeat& heartbeat) {
  absl::InlinedVector<GroupId, 8> ids;
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    ids.push_back(report.group_id());
  }
  state.prefetch_groups(ids);
}

}  // namespace

Leader::Leader(Runtime runtime, const ManagerOptions& options, ControlServer& server,
               const ControlHostMonitor& control_hosts, CatalogWriter& writer, ClusterId cluster_id,
               Callback<> on_rollback)
    : on_rollback_(std::move(on_rollback)),
      pool_(runtime, cluster_id),
      state_(writer, {.on_dirty_group = [this] { reconciler_.schedule_step(); },
                      .on_dirty_gateway = [this] { gateways_.schedule_updates(); }}),
      context_{runtime, options, state_, server, pool_, control_hosts},
      nodes_(context_),
      gateways_(context_, nodes_),
      planner_(state_, runtime.random),
      detector_(context_),
      reconciler_(context_, nodes_, planner_, detector_),
      copy_balancer_(context_, planner_, reconciler_, detector_),
      primary_balancer_(context_),
      admin_({context_, nodes_, planner_}, detector_),
      load_timer_(runtime.loop),
      registration_timer_(runtime.loop) {}

void Leader::load_catalog(CatalogContents contents, Callback<Result<>> on_done) {
  const Result<bool> is_loaded = state_.load_next_records(contents);
  if (is_loaded && !*is_loaded) {
    load_timer_.start(kLoadStepInterval, [this, contents = std::move(contents),
                                          on_done = std::move(on_done)]() mutable {
      load_catalog(std::move(contents), std::move(on_done));
    });
    return;
  }
  loaded_schedules_ = std::move(contents.schedules);
  on_done(is_loaded.map([](bool) {}));
}

void Leader::start_leading() {
  detector_.start_detection();
  admin_.load_schedules(std::exchange(loaded_schedules_, {}));
}

void Leader::handle_message(ConnectionId id, const proto::ToManager& message) {
  prefetch_reported_groups(state_, message.node_heartbeat());
  if (const std::optional<std::string> evidence = find_rollback_evidence(state_, message)) {
    start_restore(*evidence);
    return;
  }
  switch (message.body_case()) {
    case proto::ToManager::kRegisterNode:
    case proto::ToManager::kRegisterGateway:
      // A second registration on one connection replaces the first.
      handle_close(id);
      undecided_registrations_[id] = {message, context_.get_time()};
      decide_registrations();
      break;
    case proto::ToManager::kNodeHeartbeat:
      handle_node_heartbeat(id, message.node_heartbeat());
      break;
    case proto::ToManager::kGatewayHeartbeat:
      gateways_.handle_heartbeat(id, message.gateway_heartbeat());
      break;
    case proto::ToManager::kReleaseReply:
      gateways_.handle_release_reply(id, message.release_reply());
      break;
    case proto::ToManager::kAdminRequest:
      admin_.handle_request(id, message.admin_request());
      break;
    case proto::ToManager::kNodeInventory:
    case proto::ToManager::kGatewayInventory:
    case proto::ToManager::BODY_NOT_SET:
      break;
  }
}

void Leader::handle_node_heartbeat(ConnectionId id, const proto::NodeHeartbeat& heartbeat) {
  nodes_.handle_heartbeat(id, heartbeat);
  if (const NodeState* node = nodes_.find_node(id)) {
    if (const auto evidence = find_mergeable_volume(state_, node->record.id(), heartbeat)) {
      start_restore(*evidence);
    }
  }
}

void Leader::start_restore(const std::string& evidence) {
  spdlog::warn("the catalog is older than the cluster: {}", evidence);
  context_.server.set_observer(nullptr);
  state_.request_restore();
  state_.get_writer().run_when_durable(std::move(on_rollback_));
}

void Leader::handle_close(ConnectionId id) {
  undecided_registrations_.erase(id);
  if (nodes_.find_node(id) != nullptr) {
    nodes_.handle_close(id);
    detector_.advance_tick();
  }
  gateways_.handle_close(id);
}

bool Leader::decide_registration(ConnectionId id, const Registration& registration) {
  const auto& [message, arrival_time] = registration;
  const Result<Admission> admission =
      message.has_register_node()
          ? nodes_.register_node(id, message.register_node(), arrival_time)
          : gateways_.register_gateway(id, message.register_gateway(), arrival_time);
  if (!admission) {
    spdlog::warn("refused a registration: {}", admission.error().message);
    proto::FromManager reply;
    *reply.mutable_registration_failure() = make_failure(admission.error());
    context_.send_when_durable(id, std::move(reply));
  }
  return admission != Admission::kUndecided;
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
