#include "manager/tasks/former_clients.h"

#include "manager/registry/cluster_version.h"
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

void forget_export_clients(ClusterState& state, GatewayState& gateway, const std::string& name) {
  clear_export_marks(gateway.export_marks, name);
  commit_export_marks(state, gateway);
}

}  // namespace steadydisk
