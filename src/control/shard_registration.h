#pragma once

#include <absl/container/inlined_vector.h>

#include "control/control.pb.h"

namespace steadydisk {

using ShardRegistrations = absl::InlinedVector<const proto::RegisterNode*, 2>;

// The registration of each shard of a node, in order. The first is `registration` itself.
inline ShardRegistrations list_shard_registrations(const proto::RegisterNode& registration) {
  ShardRegistrations shards{&registration};
  for (const proto::RegisterNode& shard : registration.other_shards()) {
    shards.push_back(&shard);
  }
  return shards;
}

// Zero if no shard has joined a cluster. A crash can precede the save of any of them.
inline uint64_t get_node_cluster_id(const proto::RegisterNode& registration) {
  for (const proto::RegisterNode* shard : list_shard_registrations(registration)) {
    if (shard->cluster_id() != 0) {
      return shard->cluster_id();
    }
  }
  return 0;
}

}  // namespace steadydisk
