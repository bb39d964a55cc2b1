#include "sim/cluster/availability_checker.h"

#include <algorithm>

#include "control/volume_availability.h"
#include "group/layout.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kRoundInterval = 1s;
// The delay starts again with a restart of the gateway, and with a new leader.
constexpr size_t kMaxSilentStatusCount = 3 * kUnavailabilityDelay / kRoundInterval;

}  // namespace

AvailabilityChecker::AvailabilityChecker(Cluster& cluster, ViolationLog& violations,
                                         Callback<proto::ClusterStatus&> alter_status)
    : cluster_(cluster), violations_(violations), alter_status_(std::move(alter_status)) {
  for (const auto& gateway : cluster.get_gateways()) {
    gateway->add_crash_handler(lifetime_.bind([this, host = gateway.get()] {
      for (auto& [name, probe] : probes_) {
        if (probe.host == host) {
          probe.handle.reset();
        }
      }
    }));
  }
  schedule_round();
}

void AvailabilityChecker::schedule_round() {
  cluster_.get_world().schedule_event(kRoundInterval, lifetime_.bind([this] {
    proto::AdminRequest request;
    request.mutable_list_volumes();
    send_request(request, [this](const proto::AdminReply& listing) {
      update_probes(listing);
      proto::AdminRequest status_request;
      status_request.mutable_get_status();
      send_request(status_request, [this](proto::AdminReply& reply) {
        if (alter_status_) {
          alter_status_(*reply.mutable_status());
        }
        check_status(reply.status());
        schedule_round();
      });
    });
  }));
}

void AvailabilityChecker::send_request(const proto::AdminRequest& request,
                                       Callback<proto::AdminReply&> on_reply) {
  cluster_.send_admin_request(request, lifetime_.bind([this, on_reply = std::move(on_reply)](
                                                          Result<proto::AdminReply> reply) mutable {
    if (reply) {
      on_reply(*reply);
    } else {
      schedule_round();
    }
  }));
}

void AvailabilityChecker::update_probes(const proto::AdminReply& listing) {
  std::map<std::string, GatewayHost*> hosts;
  for (const proto::VolumeInfo& volume : listing.volumes()) {
    for (const auto& gateway : cluster_.get_gateways()) {
      if (gateway->get_name() == volume.gateway()) {
        hosts[volume.name()] = gateway.get();
      }
    }
  }
  std::erase_if(probes_, [&](const auto& entry) {
    return !hosts.contains(entry.first) || hosts.at(entry.first) != entry.second.host;
  });
  for (const auto& [name, host] : hosts) {
    Probe& probe = probes_[name];
    probe.host = host;
    if (host->is_running()) {
      host->get_process().post_completion(probe.lifetime.bind(
          [this, volume_name = name, &probe] { start_reads(volume_name, probe); }));
    }
  }
}

// Reads one block in each group of the first stripe.
void AvailabilityChecker::start_reads(const std::string& name, Probe& probe) const {
  if (probe.handle) {
    return;
  }
  Result<std::unique_ptr<Volume>> handle = probe.host->get_gateway()->open_volume(name);
  if (!handle) {
    return;
  }
  probe.handle = std::move(*handle);
  const VolumeLayout layout = cluster_.get_scenario().layout;
  probe.pending_read_count =
      std::min(layout.get_group_count(probe.handle->get_size()), kGroupsPerStripe);
  for (size_t index = 0; index < probe.pending_read_count; ++index) {
    probe.handle->read(index * layout.stripe_size_bytes, kSectorSize, [&probe](const auto& result) {
      if (result && --probe.pending_read_count > 0) {
        return;
      }
      probe.silent_status_count = result ? 0 : probe.silent_status_count;
      probe.handle.reset();
    });
  }
}

void AvailabilityChecker::check_status(const proto::ClusterStatus& status) {
  for (auto& [name, probe] : probes_) {
    const auto& volumes = status.unavailable_volumes();
    const auto listed = std::ranges::find(volumes, name, &proto::UnavailableVolume::name);
    if (status.health() == "unavailable" && listed != volumes.end() && !listed->cause().empty()) {
      probe.silent_status_count = 0;
    } else if (++probe.silent_status_count > kMaxSilentStatusCount) {
      violations_.report(fmt::format(
          "availability: volume {} has not served on {} for status_count={}, and the status with "
          "health={} does not name it",
          name, probe.host->get_name(), probe.silent_status_count, status.health()));
    }
  }
}

}  // namespace steadydisk::sim
