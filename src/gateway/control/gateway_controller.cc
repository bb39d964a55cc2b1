#include "gateway/control/gateway_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "control/health_report.h"
#include "control/ledger_migration.h"

namespace steadydisk {

GatewayController::GatewayController(Environment environment, ClusterId cluster_id)
    : environment_(std::move(environment)),
      context_(runtime_, cluster_id, environment_.metrics),
      state_file_(runtime_.loop, environment_.state_file, exports_,
                  {.make_state = [this] { return make_state(); },
                   .on_change = [this] { schedule_advance(); }}),
      nodes_(context_, exports_,
             {.on_address_change = [this] { state_file_.mark_changed(); },
              .on_probe_answer = [this] { schedule_advance(); }}),
      admission_(
          runtime_,
          {cluster_id, DaemonIdentity::make_gateway_key(environment_.options.name),
           environment_.options.location},
          {.list_node_addresses = [this] { return nodes_.list_addresses(); },
           .is_manager_awaited =
               [this] {
                 return !manager_.is_registered() &&
                        !manager_.get_link().have_all_managers_failed();
               },
           .on_admitted = [this] { schedule_advance(); },
           .on_duplicate = [this](const Error& error) { environment_.on_fatal_error(error); }}) {
  if (const GatewayOptions& options = environment_.options; !options.request_threads.empty()) {
    context_.request_loops = &request_loops_.emplace(runtime_, cluster_id, options.request_threads,
                                                     environment_.metrics, *options.spread_policy);
  }
  context_.on_change = [this] { schedule_advance(); };
  exports_.get_users().on_change = lifetime_.bind([this] { state_file_.mark_changed(); });
  exports_.get_users().is_socket_open_at_peer = environment_.options.is_socket_open_at_peer;
  exports_.get_users().get_time = [&loop = runtime_.loop] { return loop.get_time(); };
  exports_.get_plain_names().set_process_stamps(environment_.options.process_stamp,
                                                environment_.options.previous_process_stamp);
  context_.checks_snapshot_names = true;
  exports_.get_keys().set_cache(environment_.options.key_cache);
  version_subscription_ =
      runtime_.versions.subscribe_to_rise([this] { state_file_.mark_changed(); });
  state_file_.mark_changed();
}

void GatewayController::load_state(const proto::GatewayState& state) {
  // A predecessor of version 1 may have unconditional fences in flight, with the saved count.
  // Otherwise only the groups decide, so that a successor's count is never below this process's.
  restart_count_ = state.version() == 1 ? state.restart_count() + 1 : 1;
  const bool has_state_file = state.cluster_id() != 0;
  if (is_suspended_) {
    admission_.skip_checks();
    state_file_.suspend_saves(/*last_save_count=*/0);
  }
  if (has_state_file) {
    update_directory(state.nodes());
    proto::AssignmentUpdate update;
    *update.mutable_volumes() = state.volumes();
    *update.mutable_export_marks() = state.export_marks();
    exports_.apply_update(update);
    StateFile::Parts saved_parts;
    exports_.set_saved_grants(exports_.append_assignments(saved_parts));
  }
  if (is_suspended_) {
    exports_.disown_volumes();
  }
  exports_.get_users().load_state(state, state.boot_id() == environment_.options.boot_id,
                                  runtime_.loop.get_time());
  load_ledger(state.clients());
  if (const Result<> allowed = check_cluster_version(); !allowed) {
    spdlog::warn("{}", allowed.error().message);
  }
}

// The catalog's copy becomes permanent marks. These only cover the time until then.
void GatewayController::load_ledger(const proto::ExportClients& ledger) {
  const GatewayOptions& options = environment_.options;
  ledger_ = ledger;
  auto& clients = *ledger_.mutable_clients();
  const auto has_rebooted_since = [&](const proto::ExportClient& client) {
    return (client.process_id() != 0 || client.process_inode() != 0) &&
           ledger.boot_id() != options.boot_id;
  };
  clients.erase(std::remove_if(clients.begin(), clients.end(), has_rebooted_since), clients.end());
  proto::ExportMarks marks;
  add_ledger_marks(clients, marks);
  exports_.get_plain_names().set_ledger_marks(std::move(marks));
}

Result<> GatewayController::check_cluster_version() const {
  if (const FormatVersion version = runtime_.versions.get_cluster_version();
      version < kMinServingVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "release {} serves no volume at cluster_version={}, which is below {}; run "
                      "`steadydisk upgrade finalize`, on release 0.4.0 if the cluster still has it",
                      get_release(), version, kMinServingVersion);
  }
  return {};
}

proto::GatewayState GatewayController::make_state() {
  proto::GatewayState state;
  state.set_version(runtime_.versions.get_cluster_version());
  state.set_name(environment_.options.name);
  state.set_cluster_id(get_cluster_id());
  state.set_restart_count(restart_count_);
  if (exports_.get_marks().sequence() != 0) {
    *state.mutable_export_marks() = exports_.get_marks();
  }
  exports_.get_users().fill_state(state);
  if (!state.users().empty()) {
    state.set_boot_id(environment_.options.boot_id);
  }
  *state.mutable_clients() = ledger_;
  nodes_.fill_state(state);
  return state;
}

void GatewayController::handle_new_connection() {
  release_requests_.clear();
  heartbeats_.handle_new_connection();
  state_file_.reset_revisions();
}

void GatewayController::handle_message(const proto::FromManager& message) {
  if (message.has_health_notice()) {
    const auto& node_ids = message.health_notice().slow_node_ids();
    context_.pool.set_slow_nodes({node_ids.begin(), node_ids.end()}, kHealthNoticeLifetime);
    if (request_loops_) {
      request_loops_->set_slow_nodes({node_ids.begin(), node_ids.end()}, kHealthNoticeLifetime);
    }
  } else if (message.has_link_probe_request()) {
    nodes_.start_probes(message.link_probe_request());
  } else if (message.has_directory_update()) {
    update_directory(message.directory_update().nodes());
  } else if (message.has_assignment_update()) {
    apply_update(message.assignment_update());
  } else if (message.has_key_delivery()) {
    exports_.accept_key(message.key_delivery());
  } else if (message.has_release_request()) {
    release_requests_[message.release_request().volume_id()] = message.release_request();
    schedule_advance();
  }
}

void GatewayController::update_directory(
    const google::protobuf::RepeatedPtrField<proto::NodeAddress>& nodes) {
  nodes_.update_addresses(nodes);
  admission_.handle_directory_update();
}

void GatewayController::apply_update(const proto::AssignmentUpdate& update) {
  const bool has_header_changed = exports_.apply_update(update);
  if (update.revision() == 0) {
    return;
  }
  state_file_.set_received_revision(update.revision());
  // A manager of this release has converted its copy of the ledger before it sends any marks.
  if (!ledger_.clients().empty() && update.has_export_marks() && check_cluster_version() &&
      manager_.get_link().get_version() >= kRelease05Version) {
    load_ledger({});
    state_file_.mark_changed();
  }
  for (const proto::VolumeAssignment& assignment : update.volumes()) {
    if (!assignment.is_release_pending()) {
      release_requests_.erase(assignment.volume_id());
    }
  }
  has_header_changed ? state_file_.mark_changed() : state_file_.mark_placements_changed();
  schedule_advance();
}

// Only the assignment that the manager had sent or queued tells a standby from a writer, and a
// duplicate process knows nothing of the clients.
bool GatewayController::answer_release_request(const proto::ReleaseRequest& request) {
  if (!is_admitted() ||
      state_file_.get_received_revision() < std::max<uint64_t>(request.revision(), 1)) {
    return false;
  }
  forget_absent_users();
  const std::optional<bool> is_released =
      exports_.try_release(request.volume_id(), request.grant());
  if (!is_released) {
    return false;
  }
  proto::ToManager message;
  proto::ReleaseReply& reply = *message.mutable_release_reply();
  reply.set_volume_id(request.volume_id());
  reply.set_grant(request.grant());
  reply.set_request_id(request.request_id());
  reply.set_is_released(*is_released);
  manager_.get_link().send(message);
  return true;
}

void GatewayController::forget_absent_users() {
  exports_.get_users().forget_absent_users(runtime_.loop.get_time(),
                                           environment_.options.is_process_running);
}

bool GatewayController::has_manager() const {
  return manager_.is_registered() &&
         manager_.get_link().get_last_leader_time() > runtime_.loop.get_time() - kGroupSearchDelay;
}

void GatewayController::schedule_advance() {
  if (!std::exchange(is_advance_scheduled_, true)) {
    runtime_.loop.defer(lifetime_.bind([this] { advance_state(); }));
  }
}

void GatewayController::advance_state() {
  is_advance_scheduled_ = false;
  if (is_admitted() && check_cluster_version() && exports_.advance_attachments(restart_count_)) {
    state_file_.mark_changed();
  }
  std::erase_if(release_requests_,
                [this](const auto& entry) { return answer_release_request(entry.second); });
  state_file_.advance_saves();
  if (const uint64_t revision = state_file_.get_received_revision();
      revision != 0 && revision == state_file_.get_applied_revision() &&
      !state_file_.get_save_error()) {
    exports_.get_keys().erase_unused_keys();
  }
  heartbeats_.refresh_alarms();
  send_heartbeat();
}

void GatewayController::run_periodic_tasks() {
  // If it kept running, a manager could admit it, and refuse the process that serves.
  if (context_.is_replaced) {
    environment_.on_fatal_error(
        {ErrorCode::kAlreadyExists,
         fmt::format("another process with the name '{}' has taken over this gateway's volumes",
                     environment_.options.name)});
  }
  forget_absent_users();
  heartbeats_.start_period();
  if (is_admitted() && !has_manager()) {
    admission_.get_announcer().relay_heartbeat(environment_.options.name, heartbeats_.get_faults());
  }
  nodes_.search_for_awaited_groups(has_manager());
  context_.pool.ping_suspects();
  if (request_loops_) {
    request_loops_->run_periodic_tasks();
  }
  send_heartbeat();
}

void GatewayController::send_heartbeat() {
  if (manager_.is_registered()) {
    proto::ToManager message;
    *message.mutable_gateway_heartbeat() = heartbeats_.build_heartbeat();
    manager_.get_link().send(message);
  }
}

}  // namespace steadydisk
