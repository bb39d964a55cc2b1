#pragma once

#include "base/check.h"
#include "catalog/restore_marker.h"
#include "simio/simulated_etcd.h"

namespace steadydisk::sim {

// Changes `backup` as `steadydisk catalog restore` does.
inline void add_restore_marker(SimulatedEtcd::Items& backup) {
  proto::ClusterRecord cluster;
  STEADYDISK_CHECK(cluster.ParseFromString(backup.at(make_key(cluster)).value));
  for (const KeyValueStore::Change& change : make_restore_marker(cluster)) {
    if (change.value) {
      backup.at(change.key).value = *change.value;
    } else {
      backup.erase(change.key);
    }
  }
}

}  // namespace steadydisk::sim
