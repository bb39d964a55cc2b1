#include "sim/workload/request_delayer.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr AdminTimeouts kTimeouts{.request_timeout = AdminTimeouts{}.leader_timeout};
constexpr Duration kClockQueryDuration = 30ms;

}  // namespace

RequestDelayer::RequestDelayer(Cluster& cluster)
    : cluster_(cluster), process_(cluster.get_world(), "delayed_admin") {
  std::vector<std::string> addresses;
  for (const auto& manager : cluster.get_managers()) {
    addresses.push_back(manager->get_address());
  }
  client_ = std::make_unique<AdminClient>(process_.get_runtime(), addresses, kTimeouts);
}

void RequestDelayer::send_request(const proto::AdminRequest& request,
                                  Callback<Result<proto::AdminReply>> on_done) {
  count_rare_path<"sim.delayed_request">();
  spdlog::info("delay request {}", request.ShortDebugString());
  // The client first reads the catalog's clock. Holding that reply lets only the query pass.
  is_busy_ = true;
  set_links_blocked(/*is_outgoing_blocked=*/false, /*is_incoming_blocked=*/true);
  cluster_.get_world().schedule_event(kClockQueryDuration, [this] {
    set_links_blocked(/*is_outgoing_blocked=*/true, /*is_incoming_blocked=*/false);
  });
  client_->send_request(request, [this, on_done = std::move(on_done)](
                                     Result<proto::AdminReply> reply) mutable {
    SimulatedWorld& world = cluster_.get_world();
    world.schedule_event(draw_log_uniform(world.get_random("request_delayer"), 50ms, 2s), [this] {
      spdlog::info("release the delayed request");
      set_links_blocked(/*is_outgoing_blocked=*/false, /*is_incoming_blocked=*/false);
      is_busy_ = false;
    });
    on_done(std::move(reply));
  });
}

void RequestDelayer::set_links_blocked(bool is_outgoing_blocked, bool is_incoming_blocked) {
  SimulatedNetwork& network = cluster_.get_world().get_network();
  for (const auto& manager : cluster_.get_managers()) {
    network.set_link_blocked(process_.get_name(), manager->get_name(), is_outgoing_blocked);
    network.set_link_blocked(manager->get_name(), process_.get_name(), is_incoming_blocked);
  }
}

}  // namespace steadydisk::sim
