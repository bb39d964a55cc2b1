#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "base/rare_path.h"
#include "control/alarms.h"
#include "control/health_report.h"
#include "control/link_monitor.h"
#include "control/link_probe_table.h"
#include "control/manager_link.h"
#include "discovery/discovery_link.h"
#include "discovery/identity_announcer.h"
#include "discovery/identity_check.h"
#include "gateway/client_file.h"
#include "gateway/client_recovery.h"
#include "gateway/export/attachment_publisher.h"
#include "gateway/export/export_table.h"
#include "gateway/export/gateway_state.pb.h"

namespace steadydisk {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
// Without a manager, the nodes are asked for a group that has not answered for this long.
constexpr Duration kGroupSearchDelay = 1s;
// A manager refuses a duplicate within 3 s, unless it cannot commit to etcd.
constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kAdmissionPollInterval = 10ms;
// The reconnect-delay that docs/qemu.md recommends.
constexpr Duration kReconnectionTimeout = 24h;
constexpr Duration kSaveRetryDelay = 200ms;
// A save visits every assignment, so the pause after it grows with their number.
constexpr Duration kSavePausePerVolume = 50us;
// A restart survives outdated placements, so moving groups rewrite the file at only 1 MB/s.
constexpr Duration kPlacementSaveDelayPerByte = 1us;

// A corrupt or unreadable file counts as a lost one: the manager and the groups know everything in
// it. That includes an unknown version of the container, which its checksum does not cover.
Result<proto::GatewayState> load_state(StateFile& state_file, const std::string& name,
                                       VersionState& versions) {
  const Result<std::string> contents = state_file.load();
  proto::GatewayState state;
  if (!contents || !state.ParseFromString(*contents)) {
    count_rare_path<"gateway.corrupt_state_file">();
    spdlog::warn("{}; no volume is exported until a manager answers",
                 contents ? "the state file is corrupt" : contents.error().message);
    return proto::GatewayState();
  }
  if (!contents->empty() &&
      (state.version() < kOldestVersion || state.version() > versions.get_supported_version())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the state file has version={}, expected {} to {}", state.version(),
                      kOldestVersion, versions.get_supported_version());
  }
  if (!contents->empty() && state.name() != name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the state file belongs to gateway name={}, but this is name={}",
                      state.name(), name);
  }
  versions.raise_cluster_version(static_cast<FormatVersion>(state.version()));
  return state;
}

// The gateway's control plane: its state file, and its dialogue with the manager.
class ManagedGateway final : public Gateway {
 public:
  ManagedGateway(Runtime runtime, StateFile& state_file, GatewayOptions options,
                 Callback<const Error&> on_fatal_error)
      : runtime_(runtime),
        state_file_(state_file),
        options_(std::move(options)),
        on_fatal_error_(std::move(on_fatal_error)) {
    const Result<proto::GatewayState> state =
        load_state(state_file_, options_.name, runtime_.versions);
    if (!state) {
      report_fatal_error(state.error());
      return;
    }
    // A predecessor of version 1 may have unconditional fences in flight, with the saved count.
    // Otherwise only the groups decide, so that a successor's count is never below this process's.
    restart_count_ = state->version() == 1 ? state->restart_count() + 1 : 1;
    if (state->cluster_id() != 0) {
      join_cluster(state->cluster_id());
      update_directory(state->nodes());
      proto::AssignmentUpdate update;
      *update.mutable_volumes() = state->volumes();
      *update.mutable_export_marks() = state->export_marks();
      exports_->apply_update(update);
      client_recovery_.load_state(*state, exports_->get_clients());
      load_client_file();
      StateFile::Parts saved_parts;
      exports_->set_saved_grants(exports_->append_assignments(saved_parts));
    }
    manager_link_.emplace(
        runtime_, options_.manager_addresses,
        ManagerLink::Handlers{
            .on_connect = [this] { send_registration(); },
            .on_message = [this](const proto::FromManager& message) { handle_message(message); }});
    send_periodic_heartbeat();
  }

  std::vector<std::string> list_names() const override {
    return exports_ ? exports_->list_names() : std::vector<std::string>();
  }
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override {
    return exports_ ? exports_->open_volume(name)
                    : make_error(ErrorCode::kNotFound,
                                 "cannot open {}: no manager has answered yet", name);
  }
  std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler on_change) override {
    return attachment_publisher_.add_subscriber(std::move(on_change));
  }
  Result<> forget_clients(const std::string& name) override {
    return open_volume(name).and_then([&](const auto&) -> Result<> {
      exports_->get_clients().forget_ended_clients(name);
      if (std::ranges::count(list_names(), name) == 0) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the catalog marks the name {}; use `volume attach --forget-clients`",
                          name);
      }
      return {};
    });
  }
  proto::GatewayStatistics get_statistics() const override { return metrics_.get_statistics(); }

 private:
  void report_fatal_error(const Error& error) {
    runtime_.loop.defer(lifetime_.bind([this, error] {
      if (on_fatal_error_) {
        std::exchange(on_fatal_error_, nullptr)(error);
      }
    }));
  }

  void join_cluster(ClusterId cluster_id) {
    cluster_id_ = cluster_id;
    context_ = std::make_unique<GatewayContext>(runtime_, cluster_id, metrics_);
    context_->on_change = [this] { schedule_advance(); };
    context_->pool.on_keepalive_reply = [this](NodeId id) { link_monitor_.record_reply(id); };
    context_->pool.on_echo = [this](uint64_t token) {
      if (link_probes_.record_echo(token)) {
        schedule_advance();
      }
    };
    context_->checks_snapshot_names = true;
    exports_ = std::make_unique<ExportTable>(*context_, [this] {
      client_recovery_.record_change();
      are_clients_due_ = true;
      mark_state_changed();
    });
    exports_->on_attachment =
        std::bind_front(&AttachmentPublisher::set_attachment, &attachment_publisher_);
    exports_->get_clients().get_start_time = options_.get_start_time;
    exports_->get_clients().get_sequence = [this] { return client_recovery_.get_sequence(); };
    version_subscription_ = runtime_.versions.subscribe_to_rise([this] { mark_state_changed(); });
    mark_state_changed();
  }

  // All that the ClientFile has, and the start of the state file.
  proto::GatewayState make_client_state() const {
    proto::GatewayState state;
    state.set_name(options_.name);
    state.set_cluster_id(cluster_id_);
    client_recovery_.fill_state(exports_->get_clients(), state);
    return state;
  }

  void load_client_file() {
    if (const auto state = client_file_.load_state(make_client_state())) {
      client_recovery_.load_client_file(*state, exports_->get_clients());
    } else if (options_.client_file != nullptr) {
      client_recovery_
          .record_change();  // Creates the file. An empty one shows that no client exists.
    }
  }

  // A client is answered only once a successor of this process would know it.
  void advance_client_saves() {
    if (client_file_.is_save_due(client_recovery_.get_sequence())) {
      client_file_.save_state(make_client_state());
    }
    exports_->get_clients().set_saved_sequences(
        client_file_.get_saved_sequences(state_file_client_sequence_, catalog_client_sequence_));
  }

  void send_registration() {
    is_registered_ = false;
    are_statistics_due_ = are_clients_due_ = true;
    release_requests_.clear();
    metrics_.get_late_writes().mark_all_unreported();
    received_revision_ = saving_revision_ = applied_revision_ = 0;
    proto::ToManager message;
    proto::RegisterGateway& registration = *message.mutable_register_gateway();
    registration.set_cluster_id(cluster_id_);
    registration.set_name(options_.name);
    registration.set_session_id(session_id_);
    registration.set_location(options_.location);
    registration.set_boot_id(options_.boot_id);
    registration.set_socket_path(options_.socket_path);
    registration.set_is_starting(!announcer_);
    registration.set_accepts_group_changes(manager_link_->get_version() >= 2);
    const proto::GatewayInventory inventory = collect_inventory(/*with_groups=*/false);
    registration.set_export_mark_sequence(inventory.export_marks().sequence());
    for (const proto::VolumeAssignment& assignment : inventory.volumes()) {
      proto::RegisterGateway::AssignmentVersion& version = *registration.add_assignments();
      version.set_volume_id(assignment.volume_id());
      version.set_grant(assignment.grant());
      version.set_snapshot_epoch(assignment.snapshot_epoch());
      version.set_limit_stamp_id(assignment.limit_stamp_id());
    }
    manager_link_->send(message);
  }

  proto::GatewayInventory collect_inventory(bool with_groups) const {
    return exports_ ? exports_->collect_inventory(with_groups) : proto::GatewayInventory();
  }

  void handle_message(const proto::FromManager& message) {
    if (message.has_registration_failure()) {
      handle_refusal(message.registration_failure());
    } else if (message.has_gateway_registered()) {
      handle_registration(message.gateway_registered());
    } else if (message.has_inventory_request()) {
      proto::ToManager reply;
      *reply.mutable_gateway_inventory() = collect_inventory(/*with_groups=*/true);
      manager_link_->send(reply);
    } else if (!is_registered_) {
      return;
    } else if (message.has_health_notice()) {
      const auto& node_ids = message.health_notice().slow_node_ids();
      context_->pool.set_slow_nodes({node_ids.begin(), node_ids.end()}, kHealthNoticeLifetime);
    } else if (message.has_link_probe_request()) {
      for (const proto::LinkProbe& probe : message.link_probe_request().probes()) {
        context_->pool.send_echo(probe.node_id(), link_probes_.start_probe(probe));
      }
    } else if (message.has_directory_update()) {
      update_directory(message.directory_update().nodes());
    } else if (message.has_assignment_update()) {
      apply_update(message.assignment_update());
    } else if (message.has_release_request()) {
      release_requests_[message.release_request().volume_id()] = message.release_request();
      schedule_advance();
    } else if (message.has_saved_client_sequence()) {
      catalog_client_sequence_ = message.saved_client_sequence();
      schedule_advance();
    }
  }

  void apply_update(const proto::AssignmentUpdate& update) {
    const bool has_header_changed = exports_->apply_update(update);
    if (update.revision() == 0) {
      return;
    }
    received_revision_ = update.revision();
    for (const proto::VolumeAssignment& assignment : update.volumes()) {
      if (!assignment.is_release_pending()) {
        release_requests_.erase(assignment.volume_id());
      }
    }
    if (has_header_changed) {
      mark_state_changed();
    } else if (!placement_save_timer_.is_pending()) {
      placement_save_timer_.start(kPlacementSaveDelayPerByte * state_size_bytes_,
                                  [this] { mark_state_changed(); });
    }
    schedule_advance();
  }

  // Managers that have lost their catalog must not stop a gateway, nor prevent its restart.
  void handle_refusal(const proto::Failure& failure) {
    if (const auto code = static_cast<ErrorCode>(failure.code());
        code == ErrorCode::kFailedPrecondition) {
      spdlog::error("serving without a manager, which refuses this gateway: {}", failure.message());
    } else {
      report_fatal_error({code, failure.message()});
    }
  }

  void handle_registration(const proto::GatewayRegistered& registered) {
    const ClusterId cluster_id = registered.cluster_id();
    if (!exports_) {
      join_cluster(cluster_id);
      load_client_file();
    } else if (cluster_id != cluster_id_) {
      report_fatal_error({ErrorCode::kFailedPrecondition,
                          fmt::format("the manager has cluster_id={}, but the state file has {}",
                                      cluster_id, cluster_id_)});
      return;
    }
    client_recovery_.load_manager_copy(registered, exports_->get_clients());
    is_registered_ = true;
    schedule_advance();
  }

  void update_directory(const google::protobuf::RepeatedPtrField<proto::NodeAddress>& nodes) {
    for (const proto::NodeAddress& node : nodes) {
      set_node_address(node.node_id(), node.is_replaced() ? "" : node.address());
    }
    if (announcer_) {
      announcer_->schedule_announcement();
    } else if (!identity_check_ && !node_addresses_.empty()) {
      start_identity_check();
    }
  }

  // An empty address closes the connection.
  void set_node_address(NodeId node_id, const std::string& address) {
    if (std::exchange(node_addresses_[node_id], address) != address) {
      context_->pool.set_node_address(node_id, address);
      link_monitor_.set_monitored(node_id, !address.empty());
      mark_state_changed();
    }
    if (address.empty()) {
      node_addresses_.erase(node_id);
    }
  }

  std::vector<std::string> list_node_addresses() const {
    std::vector<std::string> addresses;
    addresses.reserve(node_addresses_.size());
    for (const auto& [node_id, address] : node_addresses_) {
      addresses.push_back(address);
    }
    return addresses;
  }

  DaemonIdentity make_identity() const {
    return {cluster_id_, DaemonIdentity::make_gateway_key(options_.name), options_.location};
  }

  // A starting gateway must not fence a running one with the same name. It asks the nodes and then
  // waits for the manager, because the running one may be reachable from only one of them. Neither
  // has to answer: fences alone ensure that a volume has one writer.
  void start_identity_check() {
    const Instant deadline = runtime_.loop.get_time() + kAdmissionTimeout;
    identity_check_.emplace(
        runtime_, make_identity(), list_node_addresses(), [this, deadline](bool is_duplicate) {
          if (!is_duplicate) {
            wait_for_admission(deadline);
            return;
          }
          count_rare_path<"gateway.duplicate_refused">();
          report_fatal_error(
              {ErrorCode::kAlreadyExists,
               fmt::format("another running process has the identity '{}'; give a cloned "
                           "machine its own name and an empty data directory",
                           make_identity().key)});
        });
  }

  void wait_for_admission(Instant deadline) {
    if (!is_registered_ && !manager_link_->have_all_managers_failed() &&
        runtime_.loop.get_time() < deadline) {
      admission_timer_.start(kAdmissionPollInterval,
                             [this, deadline] { wait_for_admission(deadline); });
      return;
    }
    announcer_.emplace(runtime_, make_identity(), [this] { return list_node_addresses(); });
    schedule_advance();
  }

  bool has_manager() const {
    return is_registered_ &&
           manager_link_->get_last_leader_time() > runtime_.loop.get_time() - kGroupSearchDelay;
  }

  void search_for_awaited_groups() {
    const Instant threshold = runtime_.loop.get_time() - kGroupSearchDelay;
    IntervalSet group_ids =
        has_manager() ? IntervalSet() : exports_->list_awaited_group_ids(threshold);
    if (group_ids.empty() || !is_discovery_supported(runtime_)) {
      group_search_.reset();
      return;
    }
    if (!group_search_) {
      group_search_.emplace(
          runtime_, cluster_id_,
          GroupSearch::Handlers{
              .on_node_address =
                  [this](NodeId node_id, const std::string& address) {
                    if (!node_addresses_.contains(node_id)) {
                      set_node_address(node_id, address);
                    }
                  },
              .on_location =
                  [this](const GroupLocation& location) { exports_->adopt_location(location); }});
    }
    group_search_->query_next_nodes(list_node_addresses(), std::move(group_ids));
  }

  // Returns false if the answer must wait. Only the assignment that the manager had sent or queued
  // tells a standby from a writer, and a duplicate process knows nothing of the clients.
  bool answer_release_request(const proto::ReleaseRequest& request) {
    if (!announcer_ || received_revision_ < std::max<uint64_t>(request.revision(), 1)) {
      return false;
    }
    exports_->get_clients().forget_exited_processes();
    const std::optional<bool> is_released =
        exports_->try_release(request.volume_id(), request.grant());
    if (!is_released) {
      return false;
    }
    proto::ToManager message;
    proto::ReleaseReply& reply = *message.mutable_release_reply();
    reply.set_volume_id(request.volume_id());
    reply.set_grant(request.grant());
    reply.set_request_id(request.request_id());
    reply.set_is_released(*is_released);
    manager_link_->send(message);
    return true;
  }

  void mark_state_changed() {
    is_state_changed_ = true;
    schedule_advance();
  }

  void schedule_advance() {
    if (!std::exchange(is_advance_scheduled_, true)) {
      runtime_.loop.defer(lifetime_.bind([this] { advance_state(); }));
    }
  }

  void advance_state() {
    is_advance_scheduled_ = false;
    if (announcer_ && exports_->advance_attachments(restart_count_)) {
      is_state_changed_ = true;
    }
    std::erase_if(release_requests_,
                  [this](const auto& entry) { return answer_release_request(entry.second); });
    if (is_state_changed_ && !is_saving_ && !save_timer_.is_pending()) {
      save_state();
    } else if (!is_state_changed_ && !is_saving_) {
      applied_revision_ = received_revision_;
    }
    // Finding a new alarm takes a scan of all volumes, which waits for the periodic heartbeat.
    if (!faults_.typed_alarms().empty()) {
      const proto::GatewayHeartbeat previous = std::exchange(faults_, exports_->detect_faults());
      *faults_.mutable_links() = previous.links();
    }
    advance_client_saves();
    send_heartbeat();
  }

  void save_state() {
    proto::GatewayState state = make_client_state();
    state.set_version(runtime_.versions.get_cluster_version());
    state.set_restart_count(restart_count_);
    if (exports_->get_marks().sequence() != 0) {
      *state.mutable_export_marks() = exports_->get_marks();
    }
    for (const auto& [node_id, address] : node_addresses_) {
      proto::NodeAddress& node = *state.add_nodes();
      node.set_node_id(node_id);
      node.set_address(address);
    }
    StateFile::Parts contents = {std::make_shared<const std::string>(state.SerializeAsString())};
    ExportTable::Grants grants = exports_->append_assignments(contents);
    state_size_bytes_ = 0;
    for (const auto& part : contents) {
      state_size_bytes_ += std::ssize(*part);
    }
    placement_save_timer_.cancel();

    is_state_changed_ = false;
    is_saving_ = true;
    saving_revision_ = received_revision_;
    saving_client_sequence_ = state.clients().sequence();
    state_file_.save_parts(
        std::move(contents),
        lifetime_.bind([this, grants = std::move(grants)](const Result<>& result) mutable {
          handle_save(result, std::move(grants));
        }));
  }

  // A failure delays only the grants that would outdate one in the file.
  void handle_save(const Result<>& result, ExportTable::Grants grants) {
    is_saving_ = false;
    applied_revision_ = saving_revision_;
    if (result) {
      save_error_.reset();
      state_file_client_sequence_ = saving_client_sequence_;
      exports_->set_saved_grants(std::move(grants));
      save_timer_.start(kSavePausePerVolume * exports_->get_volume_count(),
                        [this] { schedule_advance(); });
    } else {
      count_rare_path<"gateway.save_failed">();
      if (!std::exchange(save_error_, result.error())) {
        spdlog::error("cannot save the state file: {}", result.error().message);
      }
      save_timer_.start(kSaveRetryDelay, [this] { mark_state_changed(); });
    }
    schedule_advance();
  }

  void send_periodic_heartbeat() {
    heartbeat_timer_.start(kHeartbeatInterval, [this] { send_periodic_heartbeat(); });
    are_statistics_due_ = true;
    if (context_) {
      // If it kept running, a manager could admit it, and refuse the process that serves.
      if (context_->is_replaced) {
        report_fatal_error(
            {ErrorCode::kAlreadyExists,
             fmt::format("another process with the name '{}' has taken over this gateway's volumes",
                         options_.name)});
      }
      exports_->get_clients().forget_exited_processes();
      client_file_.allow_retry();
      advance_client_saves();
      // A client can wait for a record that an earlier copy had, without a request for its save.
      are_clients_due_ |= exports_->get_clients().has_waiting_client();
      if (runtime_.loop.get_time() >= reconnection_deadline_) {
        reconnection_deadline_ = Instant::max();
        exports_->get_clients().stop_expecting_clients();
      }
      // A quorum usually answers first, and the manager's answer costs a catalog transaction.
      if (!context_->name_checks.empty()) {
        requested_name_check_id_ = context_->last_name_check_id;
      }
      faults_ = exports_->detect_faults();
      *faults_.mutable_links() = link_monitor_.make_report();
      if (announcer_ && !has_manager()) {
        announcer_->relay_heartbeat(options_.name, faults_);
      }
      search_for_awaited_groups();
      context_->pool.ping_suspects();
    }
    send_heartbeat();
  }

  void send_heartbeat() {
    if (!is_registered_) {
      return;
    }
    proto::ToManager message;
    proto::GatewayHeartbeat& heartbeat = *message.mutable_gateway_heartbeat() = faults_;
    heartbeat.set_applied_revision(applied_revision_);
    exports_->describe_attachments(heartbeat);
    heartbeat.set_name_check_id(requested_name_check_id_);
    heartbeat.set_is_starting(!announcer_);
    link_probes_.take_answers(*heartbeat.mutable_answered_probes());
    // A duplicate process must not replace the manager's copy.
    if (announcer_ && std::exchange(are_clients_due_, false)) {
      *heartbeat.mutable_clients() = client_recovery_.make_copy(exports_->get_clients());
      heartbeat.set_is_client_waiting(exports_->get_clients().has_waiting_client());
    }
    if (save_error_) {
      add_alarm(heartbeat, proto::Alarm::STATE_FILE_UNWRITABLE, /*volume_id=*/0,
                "cannot save the state file: " + save_error_->message);
    }
    if (manager_link_->get_version() < 4) {
      downgrade_alarms(heartbeat);
    }
    if (announcer_) {
      heartbeat.set_duplicate_location(announcer_->get_duplicate_location());
    }
    // A large request causes many heartbeats a second, and the statistics visit every busy volume.
    if (std::exchange(are_statistics_due_, false)) {
      *heartbeat.mutable_health() =
          make_health_report(context_->pool.get_estimator(), runtime_.loop.get_time());
      metrics_.get_late_writes().fill_heartbeat(heartbeat);
      auto& statistics = *heartbeat.mutable_statistics() = metrics_.get_statistics();
      statistics.set_tolerated_delay_us(
          context_->pool.get_contention().get_tolerated_delay(runtime_.loop.get_time()) / 1us);
      statistics.set_certificate_expiry_unix_seconds(runtime_.network.get_certificate_expiry());
    }
    manager_link_->send(message);
  }

  Runtime runtime_;
  StateFile& state_file_;
  GatewayOptions options_;
  Callback<const Error&> on_fatal_error_;
  uint64_t session_id_ = runtime_.get_random("gateway").draw_bits() | 1;
  GatewayMetrics metrics_{runtime_.loop};
  AttachmentPublisher attachment_publisher_{runtime_.loop};
  ClientRecovery client_recovery_{options_, static_cast<uint16_t>(session_id_ >> 1)};
  ClientFile client_file_{options_.client_file, [this] { schedule_advance(); }};
  uint64_t saving_client_sequence_ = 0;
  uint64_t state_file_client_sequence_ = 0;
  uint64_t catalog_client_sequence_ = 0;
  Instant reconnection_deadline_ = runtime_.loop.get_time() + kReconnectionTimeout;

  ClusterId cluster_id_ = 0;
  std::map<NodeId, std::string> node_addresses_;
  std::unique_ptr<GatewayContext> context_;
  std::unique_ptr<ExportTable> exports_;  // Both are null until the gateway has joined a cluster.
  std::optional<IdentityCheck> identity_check_;  // From the first known node on.
  Timer admission_timer_{runtime_.loop};
  std::optional<IdentityAnnouncer> announcer_;  // Exists once this process may send fences.
  std::optional<GroupSearch> group_search_;
  LinkMonitor link_monitor_{runtime_.loop,
                            [this](NodeId id) { context_->pool.send_keepalive(id); }};
  LinkProbeTable link_probes_;
  bool is_advance_scheduled_ = false;
  std::shared_ptr<void> version_subscription_;

  uint64_t restart_count_ = 0;
  bool is_state_changed_ = false;
  bool is_saving_ = false;
  std::optional<Error> save_error_;
  Timer save_timer_{runtime_.loop};
  int64_t state_size_bytes_ = 0;
  Timer placement_save_timer_{runtime_.loop};

  std::optional<ManagerLink> manager_link_;
  bool is_registered_ = false;
  proto::GatewayHeartbeat faults_;
  // Of the current connection.
  uint64_t received_revision_ = 0;
  uint64_t saving_revision_ = 0;
  uint64_t applied_revision_ = 0;
  std::map<uint64_t, proto::ReleaseRequest> release_requests_;  // Unanswered, by volume_id.
  uint64_t requested_name_check_id_ = 0;
  // The manager keeps the last that it has received.
  bool are_statistics_due_ = true;
  bool are_clients_due_ = true;
  Timer heartbeat_timer_{runtime_.loop};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Gateway> start_gateway(Runtime runtime, StateFile& state_file,
                                       GatewayOptions options,
                                       Callback<const Error&> on_fatal_error) {
  return std::make_unique<ManagedGateway>(runtime, state_file, std::move(options),
                                          std::move(on_fatal_error));
}

}  // namespace steadydisk
