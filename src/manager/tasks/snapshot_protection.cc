#include "manager/tasks/snapshot_protection.h"

#include "base/export_name.h"
#include "manager/jobs/job_rules.h"
#include "manager/state/volume_copy.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

using Hold = proto::SnapshotRecord::Hold;

bool is_report_awaited(const GatewayState& gateway) {
  return !gateway.is_down && (!gateway.is_up() || gateway.heartbeat.applied_revision() == 0);
}

// Empty if there is none.
std::string describe_reader(const AdminContext& context, const VolumeState& volume,
                            const proto::SnapshotRecord& snapshot) {
  if (!snapshot.holds().empty()) {
    return "an export or a diff";
  }
  if (is_snapshot_in_use(*context.jobs, snapshot)) {
    return "an unfinished backup";
  }
  for (const std::string& name : volume.gateway_names) {
    const GatewayState& gateway = *context.state.find_gateway(name);
    if (has_snapshot_client(gateway, snapshot)) {
      return fmt::format("an NBD client of gateway '{}'", name);
    }
    if (is_report_awaited(gateway)) {
      return fmt::format("any client of gateway '{}', which has yet to report", name);
    }
    if (name == volume.record.gateway() && may_have_unreported_client(gateway, snapshot)) {
      return fmt::format("any client of gateway '{}', which is silent and not fenced", name);
    }
  }
  return "";
}

}  // namespace

bool has_unreported_gateway(ClusterState& state, VolumeId volume_id) {
  const VolumeState* volume = state.find_volume(volume_id);
  return volume != nullptr && std::ranges::any_of(volume->gateway_names, [&](const auto& name) {
           return is_report_awaited(*state.find_gateway(name));
         });
}

bool has_snapshot_client(const GatewayState& gateway, const proto::SnapshotRecord& snapshot) {
  const auto is_open = [&](const proto::OpenSnapshot& open) {
    return open.volume_id() == snapshot.volume_id() && open.epoch() == snapshot.epoch();
  };
  return std::ranges::any_of(gateway.heartbeat.open_snapshots(), is_open);
}

bool may_have_unreported_client(const GatewayState& gateway,
                                const proto::SnapshotRecord& snapshot) {
  return gateway.is_down && snapshot.id() < gateway.first_unsent_id;
}

Result<> check_snapshot_deletable(const AdminContext& context, const VolumeState& volume,
                                  const proto::SnapshotRecord& snapshot, bool ignores_readers) {
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition, "snapshot '{}@{}' {}", volume.record.name(),
                      snapshot.name(), cause);
  };
  if (snapshot.is_protected()) {
    return refuse("is protected; unprotect it first");
  }
  if (context.jobs->standbys.is_in_cut(volume, snapshot)) {
    return refuse("is the recovery point of a standby volume");
  }
  if (!snapshot.gateways().empty()) {
    return refuse(
        fmt::format("is attached to gateway '{}'; detach it first", snapshot.gateways(0)));
  }
  if (volume.record.import_state().base_snapshot() == snapshot.name()) {
    return refuse("is the base of an unfinished import");
  }
  if (Result<> unreferenced = check_snapshot_is_unreferenced(context.state, snapshot);
      !unreferenced) {
    return unreferenced;
  }
  if (const std::string reader = describe_reader(context, volume, snapshot);
      !reader.empty() && !ignores_readers) {
    return refuse(fmt::format("is being read by {}; wait for it, or use --force", reader));
  }
  return {};
}

void update_snapshot_hold(const LeaderContext& context, VolumeState& volume,
                          const std::string& snapshot_name, uint64_t holder_id, bool is_held) {
  proto::SnapshotRecord& snapshot = volume.snapshots.at(snapshot_name);
  const int64_t now = context.get_unix_seconds();
  auto& holds = *snapshot.mutable_holds();
  // Managers before release 0.2.1 end a hold at its expiry_unix_seconds.
  if (is_held && std::ranges::any_of(holds, [&](const Hold& hold) {
        return hold.holder_id() == holder_id && hold.expiry_unix_seconds() > now + kHoldSeconds / 2;
      })) {
    return;
  }
  holds.erase(std::remove_if(holds.begin(), holds.end(),
                             [&](const Hold& hold) { return hold.holder_id() == holder_id; }),
              holds.end());
  if (is_held) {
    Hold& hold = *holds.Add();
    hold.set_holder_id(holder_id);
    hold.set_expiry_unix_seconds(now + kHoldSeconds);
  }
  context.state.get_writer().put_record(snapshot);
}

Result<> protect_snapshots(const LeaderContext& context, const proto::ProtectSnapshots& request) {
  std::vector<proto::SnapshotRecord> snapshots;
  for (const std::string& name : request.names()) {
    const ExportName parts = split_export_name(name);
    const auto snapshot =
        find_ready_snapshot(context.state, parts.volume, parts.snapshot.value_or(""));
    if (!snapshot) {
      return tl::unexpected(snapshot.error());
    }
    snapshots.push_back(**snapshot);
  }
  for (proto::SnapshotRecord& snapshot : snapshots) {
    snapshot.set_is_protected(request.is_protected());
    context.state.put_snapshot(*context.state.find_volume(snapshot.volume_id()), snapshot);
  }
  return {};
}

}  // namespace steadydisk
