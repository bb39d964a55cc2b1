#include "manager/registry/cluster_version.h"

#include <spdlog/spdlog.h>

#include "control/software_version.h"
#include "manager/state/export_names.h"

namespace steadydisk {

void raise_cluster_version(const LeaderContext& context, FormatVersion version,
                           bool forgets_clients) {
  ClusterState& state = context.state;
  if (version <= state.get_cluster_record().format_version()) {
    return;
  }
  const bool had_export_marks = state.get_cluster_version() >= kExportTokenVersion;
  if (!had_export_marks && version >= kExportTokenVersion && !forgets_clients) {
    state.set_may_lack_gateways(true);  // A removed gateway has left no record.
  }
  state.set_format_version(version);
  mark_names_of_upgraded_gateways(state);
  state.get_writer().run_when_durable([&versions = context.runtime.versions, version] {
    spdlog::info("the cluster version is now {}", version);
    versions.raise_cluster_version(version);
  });
  for (const NodeState& node : state.get_nodes()) {
    send_cluster_version(context, node.presence.connection_id);
  }
  for (const auto& [name, gateway] : state.get_gateways()) {
    send_cluster_version(context, gateway.presence.connection_id);
  }
}

void send_cluster_version(const LeaderContext& context, ConnectionId id) {
  proto::FromManager message;
  message.set_cluster_version(context.state.get_cluster_record().format_version());
  context.send_when_durable(id, std::move(message));
}

bool may_serve_daemon(const LeaderContext& context, ConnectionId id) {
  const FormatVersion version = context.state.get_cluster_version();
  return version >= kMinServingVersion ||
         (version >= kRelease02Version && is_compatible_release(*context.server.find_software(id)));
}

Result<> require_cluster_version(const LeaderContext& context, FormatVersion version,
                                 std::string_view feature) {
  if (context.runtime.versions.get_cluster_version() < version) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} needs cluster_version={}: run `steadydisk upgrade finalize`", feature,
                      version);
  }
  return {};
}

Result<> check_peer_version(const LeaderContext& context, ConnectionId id) {
  const proto::SoftwareVersion* software = context.server.find_software(id);
  const uint32_t cluster_version = context.state.get_cluster_record().format_version();
  if (software != nullptr && software->supported_version() < cluster_version) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "release {} supports version={}, but the cluster has cluster_version={}: "
                      "install release {}",
                      software->release(), software->supported_version(), cluster_version,
                      get_release());
  }
  return {};
}

}  // namespace steadydisk
