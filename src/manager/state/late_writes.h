#pragma once

#include <string>

#include "manager/state/cluster_state.h"

namespace steadydisk {

// Ignores the record of a deleted volume, and one that is oversized.
void add_late_write(ClusterState& state, const std::string& gateway_name, proto::LateWrite write);

Result<> list_late_writes(ClusterState& state, const std::string& volume_name,
                          proto::AdminReply& reply);

// Adds the counters that have risen within LateWriteHistory::kRetention. Their volumes get equal
// shares of `max_counter_count`, and at least one each, for their most recent causes.
void list_late_write_counts(const ClusterState& state, int64_t unix_seconds,
                            size_t max_counter_count, proto::AdminReply& reply);

}  // namespace steadydisk
