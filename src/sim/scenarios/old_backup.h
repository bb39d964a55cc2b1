#pragma once

#include "base/check.h"
#include "base/version.h"
#include "catalog/catalog_keys.h"
#include "simio/simulated_etcd.h"

namespace steadydisk::sim {

// Makes `items` a catalog backup from before the rise from version 2.
inline SimulatedEtcd::Items make_version_2_backup(SimulatedEtcd::Items items) {
  proto::ClusterRecord record;
  std::string& value = items.at(make_key(record)).value;
  STEADYDISK_CHECK(record.ParseFromString(value));
  record.set_format_version(kRelease02Version);
  value = record.SerializeAsString();
  return items;
}

}  // namespace steadydisk::sim
