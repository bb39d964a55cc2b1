#include "manager/tasks/availability_assessment.h"

#include "control/volume_availability.h"
#include "manager/state/attachment_state.h"
#include "manager/state/group_stall.h"
#include "manager/state/node_space.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxListedVolumes = 1000;
constexpr size_t kMaxVolumeCauses = 16;
// After a pause of the manager every gateway is down, until it has connected again.
constexpr Duration kReconnectionTimeout = 1s;

}  // namespace

void AvailabilityAssessment::add_group(const GroupEntry& group, const GroupHealth& health,
                                       Instant now) {
  if (!group.is_ready()) {
    return;
  }
  if (!health.may_have_quorum()) {
    add_volume(*group.volume, unavailability::kNoQuorum,
               [&] { return describe_missing_quorum(state_, group, health); });
  } else if (const std::optional<std::string> cause = describe_group_stall(state_, group, now)) {
    add_volume(*group.volume, unavailability::kNoPrimary, [&] { return *cause; });
  }
}

bool AvailabilityAssessment::add_next_processes(size_t work_limit, Instant now) {
  size_t work_count = 0;
  while (work_count < work_limit && next_node_index_ < state_.get_nodes().size()) {
    work_count += add_node(state_.get_nodes()[next_node_index_++]);
  }
  const auto& gateways = state_.get_gateways();
  for (auto next = gateways.upper_bound(last_gateway_name_);
       work_count < work_limit && next != gateways.end(); ++next) {
    last_gateway_name_ = next->first;
    work_count += add_gateway(next->second, now);
  }
  return work_count < work_limit;
}

// A hypervisor pauses its guest after ENOSPC, so the gateway sees no further request fail.
size_t AvailabilityAssessment::add_node(const NodeState& node) {
  if (!node.is_up() || !node.statistics.is_full()) {
    return 0;
  }
  for (const GroupId id : node.group_ids) {
    const GroupEntry& group = *state_.find_group(id);
    if (group.is_ready() && std::ranges::count(group.record.voters(), node.record.id(),
                                               &proto::MemberRecord::node_id) > 0) {
      add_volume(*group.volume, unavailability::kNodeFull, [&] {
        return fmt::format("group {} refuses writes, because node {} is full ({})", id,
                           node.record.name(), find_scarcest_resource(node).name);
      });
    }
  }
  return node.group_ids.size();
}

size_t AvailabilityAssessment::add_gateway(const GatewayState& gateway, Instant now) {
  if (gateway.is_down && now - gateway.down_time >= kReconnectionTimeout) {
    for (const VolumeId id : gateway.volume_ids) {
      if (const VolumeState& volume = state_.get_volume(id);
          volume.record.gateway() == gateway.name) {
        add_volume(volume, unavailability::kGatewayDown, [&] {
          return fmt::format("gateway {} is down, or cannot reach the manager", gateway.name);
        });
      }
    }
    return gateway.volume_ids.size();
  }
  for (const proto::VolumeFault& fault : gateway.heartbeat.volume_faults()) {
    if (is_current_fault(gateway, fault)) {
      add_volume(state_.get_volume(fault.volume_id()), fault.reason(), [&] {
        return fmt::format("gateway {} reports: {}", gateway.name, fault.cause());
      });
    }
  }
  return gateway.heartbeat.volume_faults_size();
}

bool AvailabilityAssessment::is_current_fault(const GatewayState& gateway,
                                              const proto::VolumeFault& fault) const {
  if (!gateway.volume_ids.contains(fault.volume_id())) {
    return false;
  }
  const VolumeState& volume = state_.get_volume(fault.volume_id());
  const proto::VolumeRecord& record = volume.record;
  if (record.standby_gateway() == gateway.name) {
    return fault.grant() == get_standby_grant(volume);
  }
  // The destination of a migration fences the source before the manager learns of it.
  if (is_migrating(volume) && fault.reason() == unavailability::kExportFenced &&
      !state_.get_gateways().at(record.standby_gateway()).is_down) {
    return false;
  }
  return record.gateway() == gateway.name && fault.grant() >= record.first_grant();
}

void AvailabilityAssessment::add_volume(const VolumeState& volume, const std::string& reason,
                                        absl::FunctionRef<std::string()> describe_cause) {
  if (!volume.record.gateway().empty() && volume_ids_.insert(volume.record.id()).second &&
      listed_volumes_.size() < kMaxListedVolumes) {
    proto::UnavailableVolume& listed = listed_volumes_.emplace_back();
    listed.set_name(volume.record.name());
    listed.set_gateway(volume.record.gateway());
    listed.set_reason(reason);
    listed.set_cause(describe_cause());
  }
}

void AvailabilityAssessment::fill_status(proto::ClusterStatus& status) {
  status.set_unavailable_volume_count(volume_ids_.size());
  std::ranges::sort(listed_volumes_, {}, &proto::UnavailableVolume::name);
  for (proto::UnavailableVolume& volume : listed_volumes_) {
    if (std::cmp_less(status.unavailable_volumes_size(), kMaxVolumeCauses)) {
      status.add_causes(fmt::format("volume {} is unavailable: {}", volume.name(), volume.cause()));
    }
    *status.add_unavailable_volumes() = std::move(volume);
  }
  if (volume_ids_.size() > kMaxVolumeCauses) {
    status.add_causes(
        fmt::format("{} more volumes are unavailable", volume_ids_.size() - kMaxVolumeCauses));
  }
}

}  // namespace steadydisk
