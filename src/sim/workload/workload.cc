#include "sim/workload/workload.h"

#include <functional>

#include "base/rare_path.h"
#include "group/layout.h"
#include "sim/cluster/random_choice.h"
#include "sim/cluster/tear_monitor.h"

namespace steadydisk::sim {
namespace {

using Mode = VolumeSetDriver::Mode;

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kFenceRetryDelay = 20ms;
constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
// Of an extent of the volume. It and the following stripe units are inside the smallest volume, and
// beyond the regions that start an extent.
constexpr BlockNumber kProbedBlock = 128;

// Collects the results of one handle's requests.
class RequestBatch {
 public:
  RequestBatch(SimulatedWorld& world, const RecordedHandle& handle, std::string name)
      : world_(world), handle_(handle), name_(std::move(name)) {}

  auto make_completion() {
    return [this](const Result<>& result) {
      // The handle reports a kCorruption that no lost block explains.
      if (!result && result.error().code != ErrorCode::kCorruption) {
        log_.report(fmt::format("a request to {} fails: {}", name_, result.error().message));
      }
    };
  }
  Violation wait_for_requests() {
    if (!world_.run_until([&] { return handle_.get_pending_count() == 0; }, kRequestTimeout)) {
      log_.report(fmt::format("a request to {} does not finish", name_));
    }
    return log_.get_first();
  }

 private:
  SimulatedWorld& world_;
  const RecordedHandle& handle_;
  std::string name_;
  ViolationLog log_;
};

}  // namespace

Workload::Workload(Cluster& cluster, Recorder& recorder)
    : cluster_(cluster), recorder_(recorder), random_(cluster.get_world().get_random("workload")) {
  const Scenario& scenario = cluster.get_scenario();
  for (size_t index = 0; index < scenario.gateway_count; ++index) {
    GatewayHost& host = *cluster.get_gateways()[index];
    const size_t first_client = clients_.size();
    for (size_t count = 0; count < scenario.clients_per_gateway; ++count) {
      clients_.emplace_back(scenario, recorder, host, index);
    }
    host.add_crash_handler([this, index, first_client, end_client = clients_.size()] {
      for (size_t client = first_client; client < end_client; ++client) {
        clients_[client].close_handle();
      }
      recorder_.record_gateway_crash(index);
    });
  }
  if (scenario.has_feature(Feature::kDelayedRequests)) {
    delayer_.emplace(cluster);
  }
  const auto sender = std::bind_front(&Workload::send_request, this);
  const auto on_export = [this] { schedule_burst_after_request(); };
  for (size_t count = 0; count < scenario.volume_set_count; ++count) {
    drivers_.emplace_back(cluster, recorder, /*is_filler=*/false, sender, on_export);
  }
  for (size_t count = 0; scenario.clones_volumes && count < kCloneDriverCount; ++count) {
    drivers_.emplace_back(cluster, recorder, /*is_filler=*/false, sender, on_export,
                          [this] { return draw_clone_source(); });
  }
  if (scenario.fills_stores) {
    filler_ = &drivers_.emplace_back(cluster, recorder, /*is_filler=*/true, sender, on_export);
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

void Workload::delete_volumes(bool keeps_filler) {
  for (VolumeSetDriver& driver : drivers_) {
    driver.set_mode(keeps_filler && &driver == filler_ ? Mode::kSettle : Mode::kDelete);
  }
}

Result<> Workload::extend_filler() {
  VolumeModel& volume = *filler_->get_volumes().front();
  if (volume.fill_ranges.empty()) {
    return make_error(ErrorCode::kNoSpace, "{} is completely written", volume.name);
  }
  std::unique_ptr<RecordedHandle> handle;
  std::optional<Result<>> result;
  SimulatedWorld& world = cluster_.get_world();
  if (world.run_until([&] { return (handle = open_export(volume, volume.name)) != nullptr; },
                      kRequestTimeout)) {
    handle->write(volume.fill_ranges.front(), /*is_zeroes=*/false,
                  [&](Result<> outcome) { result = std::move(outcome); });
    volume.fill_ranges.pop_front();
    world.run_until([&] { return result.has_value(); }, kRequestTimeout);
  }
  return result.value_or(
      make_error(ErrorCode::kUnavailable, "a write to {} does not finish", volume.name));
}

void Workload::send_request(const proto::AdminRequest& request,
                            Callback<Result<proto::AdminReply>> on_done) {
  schedule_burst_after_request();
  if (delayer_ && is_running_ && !delayer_->is_busy() && random_.draw_chance(0.3)) {
    delayer_->send_request(request, std::move(on_done));
  } else {
    cluster_.send_admin_request(request, std::move(on_done));
  }
}

// The request reaches the groups after a transaction in etcd.
void Workload::schedule_burst_after_request() {
  cluster_.get_world().schedule_event(random_.draw_duration(0ms, 5ms), [this] { start_burst(); });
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
  if (delayer_ && delayer_->is_busy()) {
    return "an administrative request is delayed";
  }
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

std::unique_ptr<RecordedHandle> Workload::open_export(const VolumeModel& volume,
                                                      const std::string& name) {
  GatewayHost& host = *cluster_.get_gateways()[*volume.gateway_index];
  return host.is_running() ? RecordedHandle::open_export(recorder_, *host.get_gateway(),
                                                         *volume.gateway_index, name)
                           : nullptr;
}

Violation Workload::check_export_usable(const VolumeModel& volume, const std::string& name) {
  const auto handle = open_export(volume, name);
  if (handle == nullptr) {
    return fmt::format("gateway{} does not export {}", *volume.gateway_index, name);
  }
  if (!handle->is_snapshot() && handle->get_size() != volume.get_size()) {
    return fmt::format("{} has size={}, expected {}", name, handle->get_size(), volume.get_size());
  }
  RequestBatch batch(cluster_.get_world(), *handle, name);
  const auto on_done = batch.make_completion();
  for (const Interval region : volume.regions) {
    handle->read(region, on_done);
    // A lost block fails that read, and must not affect the other blocks.
    for (SectorAddress first = region.begin;
         recorder_.get_tear_monitor().may_have_lost_blocks() && first < region.end;
         first += kSectorsPerBlock) {
      handle->read({first, std::min(region.end, first + kSectorsPerBlock)}, on_done);
    }
  }
  for (const std::string& base_name : handle->list_base_names()) {
    handle->query_changes(base_name, volume.sectors, on_done);
  }
  if (Violation violation = batch.wait_for_requests()) {
    return violation;
  }
  if (!handle->is_snapshot()) {
    for (const Interval region : volume.regions) {
      handle->write({region.end - 1, region.end}, /*is_zeroes=*/false, on_done);
    }
  }
  return batch.wait_for_requests();
}

Violation Workload::check_groups_serving() {
  for (const VolumeSetDriver& driver : drivers_) {
    if (&driver == filler_ || !driver.is_attached()) {
      continue;
    }
    for (const VolumeModel* volume : driver.get_volumes()) {
      if (Violation violation = check_groups_serving(*volume)) {
        return violation;
      }
    }
  }
  return std::nullopt;
}

Violation Workload::check_groups_serving(const VolumeModel& volume) {
  const auto handle = open_export(volume, volume.name);
  if (handle == nullptr || handle->get_size() != volume.get_size()) {
    return fmt::format("gateway{} does not export all of {}", *volume.gateway_index, volume.name);
  }
  RequestBatch batch(cluster_.get_world(), *handle, volume.name);
  const VolumeLayout layout = cluster_.get_scenario().layout;
  const BlockNumber block =
      layout.stripe_size_bytes == kExtentSize ? kProbedBlock : kProbedBlock / kGroupsPerStripe;
  for (uint32_t index = 0; index < layout.get_group_count(volume.get_size()); ++index) {
    const SectorAddress first =
        volume.sectors.begin + layout.get_volume_block({index, block}) * kSectorsPerBlock;
    const Interval sectors{first, first + kSectorsPerBlock};
    handle->write(sectors, /*is_zeroes=*/false, [&, sectors](const Result<>& result) {
      batch.make_completion()(result);
      handle->read(sectors, batch.make_completion());
    });
  }
  return batch.wait_for_requests();
}

}  // namespace steadydisk::sim
