#include "gateway/gateway.h"

#include <functional>
#include <optional>
#include <utility>

#include "access/audit_log.h"
#include "base/export_token.h"
#include "gateway/control/gateway_controller.h"
#include "gateway/export/attachment_publisher.h"

namespace steadydisk {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;

// Joins the cluster that the state file or a manager names, and then defers to a GatewayController.
class ManagedGateway final : public Gateway {
 public:
  ManagedGateway(Runtime runtime, StateFile& state_file, GatewayOptions options,
                 Callback<const Error&> on_fatal_error)
      : runtime_(runtime),
        state_file_(state_file),
        options_(std::move(options)),
        on_fatal_error_(std::move(on_fatal_error)) {
    const Result<proto::GatewayState> state =
        load_gateway_state(state_file_, options_.name, runtime_.versions);
    if (!state) {
      report_fatal_error(state.error());
      return;
    }
    connect_to_manager();
    if (state->cluster_id() != 0) {
      join_cluster(state->cluster_id(), *state);
    }
    run_periodic_tasks();
  }

  std::vector<std::string> list_names() const override {
    return controller_ && controller_->check_cluster_version()
               ? controller_->get_exports().list_names()
               : std::vector<std::string>();
  }
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override {
    if (!controller_) {
      return make_error(ErrorCode::kNotFound, "cannot open {}: no manager has answered yet", name);
    }
    return controller_->check_cluster_version().and_then(
        [&] { return controller_->get_exports().open_volume(name); });
  }
  void record_open(const char* action, const std::string& name, const ClientAddress& client,
                   const PeerIdentity* peer) override {
    // A guest that reconnects must not wait for the disk of the log.
    if (options_.audit_log != nullptr) {
      options_.audit_log->append_record(
          {.event = AuditRecord::Event::kSucceeded,
           .peer = peer != nullptr ? std::optional(*peer) : std::nullopt,
           .action = action,
           .export_name = std::string(get_plain_name(name)),
           .client = client},
          [](const Result<>&) {});
    }
  }
  std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler on_change) override {
    return attachment_publisher_.add_subscriber(std::move(on_change));
  }
  bool save_users(Callback<> on_saved) override {
    controller_->save_state(std::move(on_saved));
    return true;
  }
  void export_ended_uses(const std::vector<ExportToken>& tokens) override {
    controller_->get_exports().get_plain_names().export_ended_uses(tokens);
  }
  Callback<> import_ended_uses(const std::vector<ExportToken>& tokens) override {
    return controller_->get_exports().import_ended_uses(tokens);
  }
  proto::GatewayStatistics get_statistics() const override { return metrics_.get_statistics(); }
  reload::Core* get_reload_core() override { return controller_.get(); }

 private:
  void report_fatal_error(const Error& error) {
    runtime_.loop.defer(lifetime_.bind([this, error] {
      if (on_fatal_error_) {
        std::exchange(on_fatal_error_, nullptr)(error);
      }
    }));
  }

  void connect_to_manager() {
    proto::RegisterGateway identity;
    identity.set_name(options_.name);
    identity.set_session_id(session_id_);
    identity.set_location(options_.location);
    identity.set_boot_id(options_.boot_id);
    identity.set_socket_path(options_.socket_path);
    identity.set_nbd_socket(options_.nbd_socket);
    identity.set_vhost_user_directory(options_.vhost_user_directory);
    GatewayManagerSession::Handlers handlers;
    handlers.fill_registration = [this](proto::RegisterGateway& registration) {
      registration.set_cluster_id(controller_ ? controller_->get_cluster_id() : 0);
      registration.set_is_starting(!controller_ || !controller_->is_admitted());
    };
    handlers.collect_inventory = [this](bool with_groups) {
      return controller_ ? controller_->get_exports().collect_inventory(with_groups)
                         : proto::GatewayInventory();
    };
    handlers.on_connect = [this] {
      if (controller_) {
        controller_->handle_new_connection();
      }
    };
    handlers.on_registered = std::bind_front(&ManagedGateway::handle_registration, this);
    handlers.on_message = [this](const proto::FromManager& message) {
      controller_->handle_message(message);
    };
    handlers.on_fatal_error = std::bind_front(&ManagedGateway::report_fatal_error, this);
    manager_.emplace(runtime_, options_.manager_addresses, std::move(identity),
                     std::move(handlers));
    if (options_.predecessor_session_id == 0) {
      manager_->start_session();
    }
  }

  void join_cluster(ClusterId cluster_id, const proto::GatewayState& saved_state) {
    controller_ = std::make_unique<GatewayController>(
        GatewayController::Environment{runtime_, options_, session_id_, state_file_, metrics_,
                                       *manager_,
                                       std::bind_front(&ManagedGateway::report_fatal_error, this)},
        cluster_id);
    controller_->get_exports().on_attachment =
        std::bind_front(&AttachmentPublisher::set_attachment, &attachment_publisher_);
    controller_->load_state(saved_state);
  }

  Result<> handle_registration(const proto::GatewayRegistered& registered) {
    if (!controller_) {
      join_cluster(registered.cluster_id(), proto::GatewayState());
    } else if (registered.cluster_id() != controller_->get_cluster_id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the manager has cluster_id={}, but the state file has {}",
                        registered.cluster_id(), controller_->get_cluster_id());
    }
    controller_->handle_registration();
    return {};
  }

  void run_periodic_tasks() {
    periodic_timer_.start(kHeartbeatInterval, [this] { run_periodic_tasks(); });
    if (controller_) {
      controller_->run_periodic_tasks();
    }
  }

  Runtime runtime_;
  StateFile& state_file_;
  GatewayOptions options_;
  Callback<const Error&> on_fatal_error_;
  uint64_t session_id_ = options_.predecessor_session_id != 0
                             ? options_.predecessor_session_id
                             : runtime_.get_random("gateway").draw_bits() | 1;
  GatewayMetrics metrics_{runtime_.loop};
  AttachmentPublisher attachment_publisher_{runtime_.loop};
  std::optional<GatewayManagerSession> manager_;   // Empty if the state file was refused.
  std::unique_ptr<GatewayController> controller_;  // Null until the gateway has joined a cluster.
  Timer periodic_timer_{runtime_.loop};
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
