#pragma once

#include <vector>

#include "catalog/catalog_keys.h"
#include "io/key_value_store.h"

namespace steadydisk {

// The changes that tell the first leader of a backup, whose record is `cluster`, that its catalog
// is old. They depend only on the backup, so every member of etcd gets the same.
inline std::vector<KeyValueStore::Change> make_restore_marker(proto::ClusterRecord cluster) {
  cluster.set_is_restoring(true);
  cluster.set_is_from_backup(true);
  std::vector<KeyValueStore::Change> changes{{make_key(cluster), cluster.SerializeAsString()}};
  // A release that records no grant or clone on the nodes may have led since such a backup. Without
  // the key, the leader draws a new order_epoch, and suspects each process until that registers.
  if (cluster.format_version() <= 2) {
    changes.push_back({kLeaderKey, std::nullopt});
  }
  return changes;
}

}  // namespace steadydisk
