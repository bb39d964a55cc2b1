#pragma once

#include <string>

#include "control/export_marks.h"
#include "manager/state/cluster_state.h"

// The tokens and marks of the gateways' exports. From cluster version 4 on, the end of an export is
// never durable before its mark. See docs/internals/attachments.md.
namespace steadydisk {

// `gateway_name` is the volume's gateway, or the destination of its migration.
NamedExport make_attachment_export(const ClusterState& state, const proto::VolumeRecord& record,
                                   const std::string& gateway_name);
NamedExport make_snapshot_export(const ClusterState& state, const proto::VolumeRecord& record,
                                 const proto::SnapshotRecord& snapshot);
// Returns "NAME:TOKEN", or nothing below cluster version 4.
std::string format_nbd_export(const ClusterState& state, const NamedExport& target);
void fill_vhost_user_sockets(const ClusterState& state, const proto::VolumeRecord& record,
                             proto::VolumeInfo& info);
proto::ExportInfo make_export_info(const ClusterState& state, const GatewayState& gateway,
                                   const NamedExport& target);

// ClusterState calls these two directly after it has written the record that ends the exports.
void mark_ended_attachments(ClusterState& state, VolumeState& volume);
// `previous` is the former record of a snapshot that has been changed or erased.
void mark_ended_snapshot(ClusterState& state, const VolumeState& volume,
                         const proto::SnapshotRecord& previous);

// Exports that have ended below cluster version 4 have no marks, so this marks all names of each
// gateway from that time, and converts its client ledger. Call after the rise, and when a leader
// starts, which may have to finish it.
void mark_names_of_upgraded_gateways(ClusterState& state);
// Call for a gateway that has just got its record. It marks all names if the gateway may have had
// another record, which was removed or lost.
void initialize_export_marks(ClusterState& state, GatewayState& gateway,
                             const proto::RegisterGateway& request);
// Call for any other admitted registration, before it is in `gateway.presence`. Only the gateway's
// copy of the marks shows this leader that no restore has lost any. Without one, all are marked.
void verify_export_marks(ClusterState& state, GatewayState& gateway,
                         const proto::RegisterGateway& request);

// Call after each heartbeat. It clears the marks that the gateway reports as clean.
void apply_mark_report(ClusterState& state, GatewayState& gateway);
// Call for each admitted registration. A client knows only a socket, so `gateway` inherits the
// marks of any stopped gateway of another name that has last listened there.
void record_gateway_socket(ClusterState& state, GatewayState& gateway,
                           const proto::RegisterGateway& request);
// Call after a change of `gateway.export_marks`. It bounds, saves and publishes them.
void commit_export_marks(ClusterState& state, GatewayState& gateway);

}  // namespace steadydisk
