#pragma once

#include "base/time.h"

namespace steadydisk {

// A volume is unavailable once it has stalled for this long. A failover of a node or a manager, and
// the restart of a gateway, end sooner.
inline constexpr Duration kUnavailabilityDelay = 3s;
// A gateway that stops sooner after its start may not have reported a stall.
inline constexpr Duration kMinStableRunTime = kUnavailabilityDelay + 2s;

// The values of UnavailableVolume.reason. docs/operations/runbook.md describes each.
namespace unavailability {

inline constexpr const char* kNoQuorum = "no_quorum";
inline constexpr const char* kNoPrimary = "no_primary";
inline constexpr const char* kNoCompleteCopy = "no_complete_copy";
inline constexpr const char* kNetworkPartition = "network_partition";
inline constexpr const char* kNodeFull = "node_full";
inline constexpr const char* kGatewayDown = "gateway_down";
inline constexpr const char* kGatewayRestarting = "gateway_restarting";
inline constexpr const char* kExportMissing = "export_missing";
inline constexpr const char* kExportOpening = "export_opening";
inline constexpr const char* kExportFenced = "export_fenced";
inline constexpr const char* kRequestsStalled = "requests_stalled";
inline constexpr const char* kRequestsFailing = "requests_failing";

}  // namespace unavailability
}  // namespace steadydisk
