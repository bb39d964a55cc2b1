#include "manager/tasks/former_clients.h"

#include <algorithm>

#include "control/export_clients.h"
#include "manager/registry/cluster_version.h"
#include "manager/state/attachment_state.h"
#include "manager/state/client_copy.h"
#include "manager/state/export_names.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

// It keeps the listed marks, so a delayed request covers no export that has ended since.
class ForgetClientsTask final : public AdminTask {
 public:
  ForgetClientsTask(const AdminContext& context, const proto::ForgetClients& request)
      : AdminTask(context, request.all_gateways() ? "all gateways" : request.gateway()),
        request_(request) {}

  Outcome advance_task(bool is_expired) override {
    if (!wait_) {
      wait_.emplace().add_gateways(context_, confirm_gateways());
    }
    return finish_after(*wait_, is_expired);
  }

 private:
  // Returns the names of the selected gateways.
  std::vector<std::string> confirm_gateways() {
    std::vector<std::string> names;
    for (const auto& [name, unused] : state_.get_gateways()) {
      if (!request_.all_gateways() && name != request_.gateway()) {
        continue;
      }
      names.push_back(name);
      if (GatewayState& gateway = *state_.find_gateway(name);
          gateway.export_marks.is_incomplete()) {
        gateway.export_marks.clear_is_incomplete();
        gateway.export_marks.clear_confirmed_names();
        commit_export_marks(state_, gateway);
      }
    }
    if (request_.all_gateways()) {
      state_.set_may_lack_gateways(false);
    }
    return names;
  }

  proto::ForgetClients request_;
  std::optional<GatewayWait> wait_;
};

}  // namespace

Result<AdminTasks> plan_client_forgetting(const AdminContext& context,
                                          const proto::ForgetClients& request) {
  return require_cluster_version(context, kExportTokenVersion, "forgetting a gateway's clients")
      .and_then([&] {
        return request.all_gateways()
                   ? Result<>()
                   : find_registered_gateway(context.state, request.gateway()).map([](auto*) {});
      })
      .map([&] {
        AdminTasks tasks;
        tasks.push_back(std::make_unique<ForgetClientsTask>(context, request));
        return tasks;
      });
}

Result<> check_former_clients(const ClusterState& state, const GatewayState& gateway,
                              const VolumeState& volume) {
  if (state.get_cluster_version() >= kExportTokenVersion) {
    return {};  // A new client can use the token.
  }
  for (const proto::ExportClient& client : gateway.clients.clients()) {
    // The gateway tells the other clients from new processes.
    if (!is_known_process(client) && !is_unreported_client(client) &&
        client.export_name() == volume.record.name()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a client of an earlier attachment of '{}' may still reconnect to gateway "
                        "'{}', and overwrite newer data; end it, and use --forget-clients",
                        volume.record.name(), gateway.name);
    }
  }
  return {};
}

Result<> check_migration_clients(ClusterState& state, VolumeState& volume,
                                 const proto::MigrateVolumes& request) {
  const GatewayState* gateway = state.find_gateway(request.gateway());
  if (request.action() != proto::MigrateVolumes::START || request.forget_clients() ||
      gateway == nullptr || !gateway->is_up() || is_migrating(volume)) {
    return {};
  }
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if (Result<> ended = check_former_clients(state, *gateway, *peer);
        !ended && !peer->record.gateway().empty()) {
      return ended;
    }
  }
  return {};
}

void ClientConfirmation::forget_clients(ClusterState& state, GatewayState& gateway,
                                        VolumeState& volume, const std::string& name) {
  state.publish_volume(volume);
  if (state.get_cluster_version() >= kExportTokenVersion) {
    clear_export_marks(gateway.export_marks, name);
    commit_export_marks(state, gateway);
  }
  ForgottenClients& forgotten = gateway.forgotten_client_names[name];
  forgotten = {gateway.get_pending_revision(), volume.record.id(), {}, forgotten.is_applied};
  update_forgotten_exports(state, gateway, forgotten);
  if (state.get_cluster_version() < kExportTokenVersion || !gateway.clients.clients().empty()) {
    applied_flags_[name] = forgotten.is_applied;
  }
}

Result<> ClientConfirmation::check_applied() const {
  for (const auto& [name, is_applied] : applied_flags_) {
    if (!*is_applied) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the gateway exports '{}', but has restarted or its export has changed "
                        "before it confirmed --forget-clients; repeat the command",
                        name);
    }
  }
  return {};
}

}  // namespace steadydisk
