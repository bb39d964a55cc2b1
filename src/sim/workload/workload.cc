#include "sim/workload/workload.h"

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

using Mode = VolumeSetDriver::Mode;

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kFenceRetryDelay = 20ms;
constexpr size_t kCloneDriverCount = 3;

}  // namespace

Workload::Workload(Cluster& cluster, Recorder& recorder)
    : cluster_(cluster), recorder_(recorder), random_(cluster.get_world().get_random()) {
  const Scenario& scenario = cluster.get_scenario();
  for (size_t index = 0; index < scenario.gateway_count; ++index) {
    GatewayHost& host = *cluster.get_gateways()[index];
    const size_t first_client = clients_.size();
    for (size_t count = 0; count < scenario.clients_per_gateway; ++count) {
      clients_.emplace_back(scenario, recorder, host, index);
    }
    host.set_crash_handler([this, index, first_client, end_client = clients_.size()] {
      for (size_t client = first_client; client < end_client; ++client) {
        clients_[client].close_handle();
      }
      recorder_.record_gateway_crash(index);
    });
  }
  const auto on_request = [this] {
    // The request reaches the groups after a transaction in etcd.
    cluster_.get_world().schedule_event(random_.draw_duration(0ms, 5ms), [this] { start_burst(); });
  };
  for (size_t count = 0; count < scenario.volume_set_count; ++count) {
    drivers_.emplace_back(cluster, recorder, /*is_filler=*/false, on_request);
  }
  for (size_t count = 0; scenario.clones_volumes && count < kCloneDriverCount; ++count) {
    drivers_.emplace_back(cluster, recorder, /*is_filler=*/false, on_request,
                          [this] { return draw_clone_source(); });
  }
  if (scenario.fills_stores) {
    filler_ = &drivers_.emplace_back(cluster, recorder, /*is_filler=*/true, [] {});
  }
  schedule_burst();
}

void Workload::start_load() {
  is_running_ = true;
  for (VolumeSetDriver& driver : drivers_) {
    driver.set_mode(Mode::kChurn);
  }
}

void Workload::stop_load() {
  is_running_ = false;
  std::ranges::for_each(clients_, &IoClient::cancel_burst);
  for (VolumeSetDriver& driver : drivers_) {
    driver.set_mode(&driver == filler_ ? Mode::kDelete : Mode::kSettle);
  }
}

void Workload::delete_volumes() {
  for (VolumeSetDriver& driver : drivers_) {
    driver.set_mode(Mode::kDelete);
  }
}

void Workload::start_burst() {
  for (IoClient& client : clients_) {
    if (is_running_ && random_.draw_chance(0.7)) {
      client.start_burst(draw_between(random_, 1, cluster_.get_scenario().max_burst_requests));
    }
  }
}

void Workload::set_clients_read_only(size_t gateway_index, bool is_read_only) {
  const size_t client_count = cluster_.get_scenario().clients_per_gateway;
  for (size_t index = 0; index < client_count; ++index) {
    clients_[gateway_index * client_count + index].set_read_only(is_read_only);
  }
}

void Workload::move_volumes(size_t gateway_index) {
  for (VolumeSetDriver& driver : drivers_) {
    driver.force_move(gateway_index);
  }
}

void Workload::fence_gateway(size_t gateway_index) {
  if (!std::exchange(is_fencing_gateway_, true)) {
    for (VolumeSetDriver& driver : drivers_) {
      driver.prepare_gateway_fence(gateway_index);
    }
    await_gateway_fence(gateway_index);
  }
}

void Workload::await_gateway_fence(size_t gateway_index) {
  if (std::ranges::all_of(drivers_, &VolumeSetDriver::is_ready_for_gateway_fence)) {
    std::ranges::for_each(drivers_, &VolumeSetDriver::begin_gateway_fence);
    send_gateway_fence(gateway_index);
  } else if (!is_running_) {
    // A driver may be waiting for the space that the filler's deletion frees.
    is_fencing_gateway_ = false;
    std::ranges::for_each(drivers_, &VolumeSetDriver::cancel_gateway_fence);
  } else {
    cluster_.get_world().schedule_event(kFenceRetryDelay,
                                        [=, this] { await_gateway_fence(gateway_index); });
  }
}

void Workload::send_gateway_fence(size_t gateway_index) {
  proto::AdminRequest request;
  request.mutable_fence_gateway()->set_name(cluster_.get_gateways()[gateway_index]->get_name());
  start_burst();
  cluster_.send_admin_request(request, [=, this](const Result<proto::AdminReply>& reply) {
    if (!reply) {
      cluster_.get_world().schedule_event(kFenceRetryDelay,
                                          [=, this] { send_gateway_fence(gateway_index); });
      return;
    }
    count_rare_path<"sim.gateway_fenced">();
    is_fencing_gateway_ = false;
    std::ranges::for_each(drivers_, &VolumeSetDriver::finish_gateway_fence);
    start_burst();
  });
}

Violation Workload::check_settled() const {
  for (const VolumeSetDriver& driver : drivers_) {
    if (!driver.is_settled()) {
      return "administration is unfinished: " + driver.describe_state();
    }
  }
  for (const IoClient& client : clients_) {
    if (client.get_pending_count() > 0) {
      return fmt::format("a client has pending_count={} requests", client.get_pending_count());
    }
  }
  return std::nullopt;
}

Violation Workload::check_volumes_usable() {
  for (const VolumeSetDriver& driver : drivers_) {
    if (&driver == filler_) {
      continue;
    }
    for (const VolumeModel* volume : driver.get_volumes()) {
      for (const std::string& snapshot : driver.get_live_snapshots()) {
        if (Violation violation = check_export_usable(*volume, volume->name + "@" + snapshot)) {
          return violation;
        }
      }
      if (Violation violation = check_export_usable(*volume, volume->name)) {
        return violation;
      }
    }
  }
  return std::nullopt;
}

std::optional<VolumeSetDriver::CloneSource> Workload::draw_clone_source() {
  return drivers_[random_.draw_below(drivers_.size())].draw_clone_source();
}

void Workload::schedule_burst() {
  cluster_.get_world().schedule_event(random_.draw_duration(1ms, 300ms), [this] {
    start_burst();
    schedule_burst();
  });
}

Violation Workload::check_export_usable(const VolumeModel& volume, const std::string& name) {
  GatewayHost& host = *cluster_.get_gateways()[*volume.gateway_index];
  const auto handle =
      host.is_running()
          ? RecordedHandle::open_export(recorder_, *host.get_gateway(), *volume.gateway_index, name)
          : nullptr;
  if (handle == nullptr) {
    return fmt::format("{} does not export {}", host.get_name(), name);
  }
  if (!handle->is_snapshot() && handle->get_size() != volume.get_size()) {
    return fmt::format("{} has size={}, expected {}", name, handle->get_size(), volume.get_size());
  }
  ViolationLog log;
  const auto on_done = [&](const Result<>& result) {
    if (!result) {
      log.report(fmt::format("a request to {} fails: {}", name, result.error().message));
    }
  };
  const auto wait_for_requests = [&] {
    if (!cluster_.get_world().run_until([&] { return handle->get_pending_count() == 0; },
                                        kRequestTimeout)) {
      log.report(fmt::format("a request to {} does not finish", name));
    }
  };
  for (const Interval region : volume.regions) {
    handle->read(region, on_done);
  }
  for (const std::string& base_name : handle->list_base_names()) {
    handle->query_changes(base_name, volume.sectors, on_done);
  }
  wait_for_requests();
  if (!handle->is_snapshot() && !log.get_first()) {
    for (const Interval region : volume.regions) {
      handle->write({region.end - 1, region.end}, /*is_zeroes=*/false, on_done);
    }
    wait_for_requests();
  }
  return log.get_first();
}

}  // namespace steadydisk::sim
