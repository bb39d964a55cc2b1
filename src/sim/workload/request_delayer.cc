#include "sim/workload/request_delayer.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

// Far below a round's duration, so that other requests follow before the delayed one arrives.
constexpr AdminTimeouts kTimeouts{.leader_timeout = 200ms, .request_timeout = 200ms};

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
  set_links_blocked(true);
  client_->send_request(
      request, [this, on_done = std::move(on_done)](Result<proto::AdminReply> reply) mutable {
        SimulatedWorld& world = cluster_.get_world();
        world.schedule_event(draw_log_uniform(world.get_random(), 50ms, 2s), [this] {
          spdlog::info("release the delayed request");
          set_links_blocked(false);
        });
        on_done(std::move(reply));
      });
}

void RequestDelayer::set_links_blocked(bool is_blocked) {
  is_busy_ = is_blocked;
  for (const auto& manager : cluster_.get_managers()) {
    cluster_.get_world().get_network().set_link_blocked(process_.get_name(), manager->get_name(),
                                                        is_blocked);
  }
}

}  // namespace steadydisk::sim
