#include "manager/tasks/availability_assessment.h"

#include "control/volume_availability.h"
#include "manager/state/attachment_state.h"
#include "manager/state/group_links.h"
#include "manager/state/group_stall.h"
#include "manager/state/node_space.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxListedVolumes = 1000;
constexpr size_t kMaxVolumeCauses = 16;
// After a pause of the manager every gateway is down, until it has connected again.
constexpr Duration kReconnectionTimeout = 1s;

bool is_disconnected(const GatewayState& gateway, Instant now) {
  return gateway.is_down && now - gateway.down_time >= kReconnectionTimeout;
}

bool is_silent(const GatewayState& gateway, Instant now) {
  return is_disconnected(gateway, now) && gateway.relay_time <= now - kUnavailabilityDelay;
}

// A write needs the devices of a voter and of one more member, which can be the spare.
bool lacks_writable_devices(const ClusterState& state, const proto::GroupRecord& group) {
  const auto may_write = [&](const proto::MemberRecord& member) {
    const NodeState& node = state.get_node(member.node_id());
    return node.is_up()
               ? node.write_stall < kUnavailabilityDelay &&
                     std::cmp_less(node.statistics.device_delay_us(), kUnavailabilityDelay / 1us)
               : !node.is_down() || node.relay_time.has_value();
  };
  const auto voter_count = std::ranges::count_if(group.voters(), may_write) +
                           std::ranges::count_if(group.retired(), may_write);
  return voter_count == 0 || (voter_count == 1 && !(group.has_spare() && may_write(group.spare())));
}

bool is_restarting(const GatewayState& gateway) {
  return gateway.short_run_count >= 2 &&
         std::max(gateway.presence.last_message_time, gateway.relay_time) - gateway.start_time <
             kMinStableRunTime;
}

}  // namespace

void AvailabilityAssessment::add_group(const GroupEntry& group, const GroupHealth& health,
                                       Instant now) {
  if (!group.is_ready()) {
    return;
  }
  if (!health.may_have_quorum()) {
    if (!has_connected_quorum(state_, group, find_gateway(*group.volume))) {
      add_volume(*group.volume, unavailability::kNoQuorum,
                 [&] { return describe_missing_quorum(state_, group, health); });
    }
  } else if (const std::optional<std::string> cause = describe_group_stall(state_, group, now)) {
    add_volume(*group.volume, unavailability::kNoPrimary, [&] { return *cause; });
  }
  if (lacks_complete_copy(state_, group, now)) {
    add_incomplete_group(group);
  }
}

// A clone reads from its origin until one of its own copies has all blocks.
void AvailabilityAssessment::add_incomplete_group(const GroupEntry& group) {
  const auto describe_cause = [&] {
    return fmt::format("no complete copy of group {} of volume {} is reachable", group.record.id(),
                       group.volume->record.name());
  };
  add_volume(*group.volume, unavailability::kNoCompleteCopy, describe_cause);
  for (const VolumeId id : group.volume->clone_ids) {
    const VolumeState& clone = state_.get_volume(id);
    if (group.index < count_origin_groups(state_, clone) &&
        std::ranges::none_of(clone.groups[group.index].reports, [&](const MemberReport& report) {
          return report.base_cursor == kBlocksPerGroup &&
                 state_.get_node(report.member.node_id).is_up();
        })) {
      add_volume(clone, unavailability::kNoCompleteCopy, describe_cause);
    }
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

size_t AvailabilityAssessment::add_node(const NodeState& node) {
  const bool is_partitioned =
      node.fault == NodeFault::kUnreachable || has_broken_link(state_, node.presence);
  const bool has_device_fault = node.has_device_fault();
  if (!node.is_up() || !(node.statistics.is_full() || is_partitioned || has_device_fault)) {
    return 0;
  }
  for (const GroupId id : node.group_ids) {
    const GroupEntry& group = *state_.find_group(id);
    if (is_partitioned) {
      add_group_if_partitioned(group);
    }
    if (has_device_fault && group.is_ready() && !has_reachable_complete_copy(state_, group)) {
      add_incomplete_group(group);
    } else if (has_device_fault && group.is_ready() &&
               lacks_writable_devices(state_, group.record)) {
      add_volume(*group.volume, unavailability::kNoQuorum, [&] {
        return fmt::format("group {} has fewer than two working devices; that of node {} hangs", id,
                           node.record.name());
      });
    }
    // A hypervisor pauses its guest after ENOSPC, so the gateway sees no further request fail.
    if (node.statistics.is_full() && !has_device_fault && group.is_ready() &&
        std::ranges::count(group.record.voters(), node.record.id(), &proto::MemberRecord::node_id) >
            0) {
      add_volume(*group.volume, unavailability::kNodeFull, [&] {
        return fmt::format("group {} refuses writes, because node {} is full ({})", id,
                           node.record.name(), find_scarcest_resource(node).name);
      });
    }
  }
  return node.group_ids.size();
}

size_t AvailabilityAssessment::add_gateway(const GatewayState& gateway, Instant now) {
  if (is_silent(gateway, now)) {
    add_silent_gateway(gateway);
    return gateway.volume_ids.size();
  }
  for (const proto::VolumeFault& fault : gateway.heartbeat.volume_faults()) {
    if (is_current_fault(gateway, fault, now)) {
      add_volume(state_.get_volume(fault.volume_id()), fault.reason(), [&] {
        return fmt::format("gateway {} reports: {}", gateway.name, fault.cause());
      });
    }
  }
  size_t work_count = gateway.heartbeat.volume_faults_size();
  if (is_disconnected(gateway, now)) {
    add_unopened_volumes(gateway);
    work_count += gateway.volume_ids.size();
  }
  if (!is_restarting(gateway) && !has_broken_link(state_, gateway.presence)) {
    return work_count;
  }
  for (const VolumeId id : gateway.volume_ids) {
    const VolumeState& volume = state_.get_volume(id);
    work_count += volume.groups.size();
    for (const GroupEntry& group : volume.groups) {
      add_group_if_partitioned(group);
    }
    if (is_restarting(gateway) && volume.record.gateway() == gateway.name) {
      add_volume(volume, unavailability::kGatewayRestarting, [&] {
        return fmt::format("the last {} processes of gateway {} each ran for less than {} s",
                           gateway.short_run_count, gateway.name, kMinStableRunTime / 1s);
      });
    }
  }
  return work_count;
}

void AvailabilityAssessment::add_silent_gateway(const GatewayState& gateway) {
  for (const VolumeId id : gateway.volume_ids) {
    const VolumeState& volume = state_.get_volume(id);
    if (volume.record.gateway() == gateway.name) {
      add_volume(volume, unavailability::kGatewayDown, [&] {
        return fmt::format("gateway {} is down, or cannot reach the manager", gateway.name);
      });
    } else if (volume.record.standby_gateway() == gateway.name &&
               volume.reported_grant == get_standby_grant(volume)) {
      add_volume(volume, unavailability::kExportFenced, [&] {
        return fmt::format(
            "its export has ended, because the migration's destination {} has taken over and is "
            "down",
            gateway.name);
      });
    }
  }
}

// Its relayed heartbeats cannot report a volume whose assignment it has never received.
void AvailabilityAssessment::add_unopened_volumes(const GatewayState& gateway) {
  for (const VolumeId id : gateway.volume_ids) {
    const VolumeState& volume = state_.get_volume(id);
    if (volume.record.gateway() == gateway.name &&
        volume.reported_grant < volume.record.first_grant()) {
      add_volume(volume, unavailability::kExportOpening, [&] {
        return fmt::format("gateway {} has not opened it, and cannot reach the manager",
                           gateway.name);
      });
    }
  }
}

void AvailabilityAssessment::add_group_if_partitioned(const GroupEntry& group) {
  const GatewayState* gateway = find_gateway(*group.volume);
  if (gateway != nullptr && group.is_ready() && !has_serving_links(state_, group, gateway)) {
    add_volume(*group.volume, unavailability::kNetworkPartition,
               [&] { return describe_broken_links(state_, group, gateway); });
  }
}

const GatewayState* AvailabilityAssessment::find_gateway(const VolumeState& volume) const {
  const auto entry = state_.get_gateways().find(volume.record.gateway());
  return entry != state_.get_gateways().end() ? &entry->second : nullptr;
}

bool AvailabilityAssessment::is_current_fault(const GatewayState& gateway,
                                              const proto::VolumeFault& fault, Instant now) const {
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
      !is_silent(state_.get_gateways().at(record.standby_gateway()), now)) {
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
