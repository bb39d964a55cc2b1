#pragma once

#include <algorithm>
#include <string_view>

#include "control/shard_registration.h"
#include "manager/state/cluster_model.h"

namespace steadydisk {

// A registration succeeds, fails, or is undecided and must be tried again.
enum class Admission : uint8_t { kAdmitted, kUndecided };

// Null unless one of `shards` is the store of `record`.
inline const proto::RegisterNode* find_listed_store(const ShardRegistrations& shards,
                                                    const proto::NodeRecord& record) {
  const auto* shard = std::ranges::find(shards, record.store_id(), &proto::RegisterNode::store_id);
  return shard == shards.end() ? nullptr : *shard;
}

// True if the admission of `shards` replaces the store of `record`.
inline bool is_predecessor(const ShardRegistrations& shards, const proto::NodeRecord& record) {
  return record.name() == shards.front()->name() && !record.is_replaced() &&
         find_listed_store(shards, record) == nullptr;
}

// Refuses a process once the holder of its identity is known to have run long after `arrival_time`.
inline Result<Admission> observe_duplicate(ProcessPresence& holder, std::string_view holder_name,
                                           Instant arrival_time, Instant holder_running_time,
                                           Instant now, const std::string& location) {
  constexpr Duration kDuplicateObservationTime = 2s;
  if (holder_running_time - arrival_time < kDuplicateObservationTime) {
    return Admission::kUndecided;
  }
  holder.duplicate.record_location(location.empty() ? "an unknown host" : location, now);
  return make_error(ErrorCode::kAlreadyExists,
                    "another running process is registered with the name or the store of '{}'",
                    holder_name);
}

// Decides between a registering process and the one that holds its identity. The holder yields once
// it has been silent for `timeout`. A closed connection suffices, unless the holder may only be
// reconnecting: it was heard after `arrival_time`, or the process `has_other_address`. It wins if
// it is still heard long after `arrival_time`, which a delayed message of a dead process cannot
// explain.
inline Result<Admission> arbitrate_identity(ProcessPresence& holder, std::string_view holder_name,
                                            uint64_t session_id, Instant arrival_time, Instant now,
                                            Duration timeout, const std::string& location,
                                            bool has_other_address = false) {
  const bool may_reconnect =
      holder.session_id != 0 && (has_other_address || holder.last_message_time > arrival_time);
  if ((holder.connection_id == 0 && !may_reconnect) || holder.session_id == session_id ||
      now - holder.last_message_time >= timeout) {
    return Admission::kAdmitted;
  }
  return observe_duplicate(holder, holder_name, arrival_time, holder.last_message_time, now,
                           location);
}

}  // namespace steadydisk
