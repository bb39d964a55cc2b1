#pragma once

#include <algorithm>

#include "catalog/catalog.pb.h"

namespace steadydisk {

// True if this catalog, and not a newer one that a restore has lost, issued `id`.
inline bool was_id_issued(const proto::ClusterRecord& cluster, uint64_t id) {
  return id < cluster.next_id() && std::ranges::none_of(cluster.unknown_ids(), [&](auto& range) {
           return range.begin() <= id && id < range.end();
         });
}

}  // namespace steadydisk
