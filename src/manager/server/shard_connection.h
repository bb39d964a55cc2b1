#pragma once

#include <cstdint>

#include "manager/state/cluster_model.h"

// The shards of a node share its connection. Each has a ConnectionId of its own for it, and that of
// shard 0 is the connection's.
namespace steadydisk {

inline constexpr int kShardIndexShift = 56;

constexpr ConnectionId get_process_connection_id(ConnectionId id) {
  return id & ((ConnectionId{1} << kShardIndexShift) - 1);
}
constexpr uint32_t get_shard_index(ConnectionId id) {
  return static_cast<uint32_t>(id >> kShardIndexShift);
}
constexpr ConnectionId get_shard_connection_id(ConnectionId id, uint32_t shard_index) {
  return get_process_connection_id(id) | ConnectionId{shard_index} << kShardIndexShift;
}

}  // namespace steadydisk
