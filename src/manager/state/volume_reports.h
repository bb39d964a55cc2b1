#pragma once

#include <string>

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Ignores the records of deleted volumes, those that are oversized, and the counters of snapshots.
void add_volume_reports(ClusterState& state, const std::string& gateway_name,
                        const proto::GatewayHeartbeat& heartbeat, Instant now);

Result<> list_late_requests(ClusterState& state, const std::string& volume_name,
                            LateRequestHistory VolumeStatistics::*history,
                            google::protobuf::RepeatedPtrField<proto::LateWrite>& records);

// Adds the counters that have risen within LateRequestHistory::kRetention. Their volumes get equal
// shares of `max_counter_count`, and at least one each, for their most recent causes.
void list_late_write_counts(const ClusterState& state, int64_t unix_seconds,
                            size_t max_counter_count, proto::AdminReply& reply);

}  // namespace steadydisk
