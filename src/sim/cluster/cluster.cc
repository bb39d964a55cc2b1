#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

namespace steadydisk::sim {
namespace {

constexpr AdminTimeouts kAdminTimeouts{.leader_timeout = 30s, .request_timeout = 60s};

}  // namespace

Cluster::Cluster(SimulatedWorld& world, const Scenario& scenario, ViolationLog& violations)
    : environment_{world,
                   scenario,
                   violations,
                   {},
                   [this](Host& receiver, MessageType type) { record_message(receiver, type); }},
      etcd_(world),
      admin_process_(world, kAdminHost) {
  world.get_network().get_options() = scenario.network;
  for (size_t index = 0; index < scenario.manager_count; ++index) {
    managers_.push_back(
        std::make_unique<ManagerHost>(environment_, fmt::format("manager{}", index), etcd_));
    hosts_.push_back(managers_.back().get());
    environment_.manager_addresses.push_back(managers_.back()->get_address());
  }
  for (size_t index = 0; index < scenario.node_count; ++index) {
    nodes_.push_back(std::make_unique<NodeHost>(environment_, fmt::format("node{}", index)));
    hosts_.push_back(nodes_.back().get());
  }
  for (size_t index = 0; index < scenario.gateway_count; ++index) {
    gateways_.push_back(
        std::make_unique<GatewayHost>(environment_, fmt::format("gateway{}", index)));
    hosts_.push_back(gateways_.back().get());
  }
  std::ranges::for_each(hosts_, &Host::start);
  admin_client_ = std::make_unique<AdminClient>(admin_process_.get_runtime(),
                                                environment_.manager_addresses, kAdminTimeouts);
}

void Cluster::send_admin_request(const proto::AdminRequest& request,
                                 Callback<Result<proto::AdminReply>> on_done) {
  std::string description;
  if (spdlog::should_log(spdlog::level::info) && !request.has_get_status()) {
    description = request.ShortDebugString();
    spdlog::info("request {}", description);
  }
  admin_client_->send_request(request, [description, on_done = std::move(on_done)](
                                           Result<proto::AdminReply> reply) mutable {
    if (!description.empty()) {
      spdlog::info("reply to {}: {}", description, reply ? "ok" : reply.error().message);
    }
    on_done(std::move(reply));
  });
}

Result<proto::AdminReply> Cluster::execute_admin_request(const proto::AdminRequest& request) {
  std::optional<Result<proto::AdminReply>> result;
  send_admin_request(request, [&](Result<proto::AdminReply> reply) { result = std::move(reply); });
  get_world().run_until([&] { return result.has_value(); }, 2 * kAdminTimeouts.request_timeout);
  return std::move(result).value();
}

void Cluster::record_message(Host& receiver, MessageType type) {
  get_world().add_to_trace(type);
  group_message_count_ += is_group_message(type) ? 1 : 0;
  if (message_observer_) {
    message_observer_(receiver, type);
  }
}

}  // namespace steadydisk::sim
