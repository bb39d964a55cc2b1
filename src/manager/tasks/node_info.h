#pragma once

#include <vector>

#include "control/admin.pb.h"

namespace steadydisk {

// The entry of a node, from those of its shards, which must not be empty. A count is their sum, and
// a state is the worst of theirs. The result lists `shards` if there are several.
proto::NodeInfo merge_shard_infos(std::vector<proto::NodeInfo> shards);

}  // namespace steadydisk
