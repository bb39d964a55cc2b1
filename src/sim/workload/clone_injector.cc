#include "sim/workload/clone_injector.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sched/paced_scheduler.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr const char* kLocation = "the clone's host";

}  // namespace

CloneInjector::CloneInjector(Cluster& cluster, SimulatedProcess& process, ViolationLog& violations)
    : cluster_(cluster),
      process_(process),
      violations_(violations),
      random_(cluster.get_world().get_random("clone_injector")),
      disk_(cluster.get_world(), cluster.get_scenario().device_size) {
  for (const auto& manager : cluster.get_managers()) {
    manager_addresses_.push_back(manager->get_address());
  }
  schedule_clone();
}

void CloneInjector::schedule_clone() {
  cluster_.get_world().schedule_event(draw_log_uniform(random_, 100ms, 3s), lifetime_.bind([this] {
    stop_clone();
    process_.restart();
    (this->*draw_one_of(random_, {&CloneInjector::clone_gateway, &CloneInjector::clone_node,
                                  &CloneInjector::clone_manager}))();
    schedule_clone();
  }));
}

void CloneInjector::stop_clone() {
  process_.crash(CrashKind::kKill);
  handles_.clear();
  gateway_.reset();
  node_.reset();
  scheduler_.reset();
  device_.reset();
  manager_.reset();
  etcd_client_.reset();
}

void CloneInjector::clone_gateway() {
  GatewayHost& original = *draw_element(random_, cluster_.get_gateways());
  spdlog::info("clone {}", original.get_name());
  process_.set_identity({PeerRole::kGateway, original.get_name()});
  state_file_.set_contents(original.get_state_file().get_contents());
  gateway_ = start_gateway(process_.get_runtime(), state_file_,
                           GatewayOptions{.name = original.get_name(),
                                          .manager_addresses = manager_addresses_,
                                          .location = kLocation},
                           make_exit_handler());
  for (const std::string& name : gateway_->list_names()) {
    if (auto handle = gateway_->open_volume(name); handle && !(*handle)->is_read_only()) {
      // The history has no such data, so the checkers also notice if it lands unacknowledged.
      Buffer data = Buffer::allocate(kBlockSize);
      std::ranges::fill(data.get_bytes(), std::byte{0xc1});
      handles_.emplace_back(std::move(*handle))
          ->write(0, std::move(data), [this, name](const Result<>& result) {
            if (result) {
              violations_.report("clone: a cloned gateway has acknowledged a write to " + name);
            }
          });
    }
  }
}

void CloneInjector::clone_node() {
  NodeHost& original = *draw_element(random_, cluster_.get_nodes());
  spdlog::info("clone {}", original.get_name());
  process_.set_identity({PeerRole::kNode, original.get_name()});
  disk_.set_size(original.get_disk_size());
  disk_.restore_image(original.get_disk().get_image());
  device_ = disk_.open_device(process_);
  scheduler_ = std::make_unique<PacedScheduler>(process_);
  node_ = std::make_unique<Node>(process_.get_runtime(), *device_, *scheduler_,
                                 NodeOptions{.name = original.get_name(),
                                             .host = original.get_name(),
                                             .listen_address = process_.get_name() + ":7100",
                                             .manager_addresses = manager_addresses_,
                                             .location = kLocation,
                                             .file_identity = 2},
                                 make_exit_handler());
}

void CloneInjector::clone_manager() {
  const ManagerHost& original = *draw_element(random_, cluster_.get_managers());
  spdlog::info("clone {}", original.get_name());
  process_.set_identity({PeerRole::kManager, original.get_name()});
  etcd_client_ = cluster_.get_etcd().create_client(process_);
  manager_ =
      std::make_unique<Manager>(process_.get_runtime(), *etcd_client_,
                                ManagerOptions{.name = original.get_name(),
                                               .listen_address = process_.get_name() + ":7000",
                                               .location = kLocation},
                                make_exit_handler());
}

Callback<const Error&> CloneInjector::make_exit_handler() {
  return [this](const Error& error) {
    spdlog::info("the clone exits: {}", error.message);
    count_rare_path<"sim.clone_refused">();
    cluster_.get_world().schedule_event(0ns,
                                        process_.get_lifetime().bind([this] { stop_clone(); }));
  };
}

}  // namespace steadydisk::sim
