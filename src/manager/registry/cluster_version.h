#pragma once

#include "manager/server/leader_context.h"

namespace steadydisk {

// Writes `version` to the catalog unless that has reached it. Once it is durable, this leader uses
// it and announces it to the registered nodes and gateways. `forgets_clients` is as in
// FinalizeUpgrade.
void raise_cluster_version(const LeaderContext& context, FormatVersion version,
                           bool forgets_clients = false);

// Tells a node or gateway the cluster version. Call it after the check of its cluster_id.
void send_cluster_version(const LeaderContext& context, ConnectionId id);

// False below kRelease02Version, and for an older daemon than this release can work with, unless
// the cluster version excludes it anyway. check_peer_version() then gives it the reason.
bool may_serve_daemon(const LeaderContext& context, ConnectionId id);

// Fails with kFailedPrecondition while the cluster version is below `version`. `feature` is the
// subject of the error message.
Result<> require_cluster_version(const LeaderContext& context, FormatVersion version,
                                 std::string_view feature);

// Fails with kUnsupportedVersion if the peer of connection `id` is older than the cluster version.
Result<> check_peer_version(const LeaderContext& context, ConnectionId id);

}  // namespace steadydisk
