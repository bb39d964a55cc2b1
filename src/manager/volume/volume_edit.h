#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.pb.h"

namespace steadydisk {

// A volume's next record, and the effects that ClusterState::apply_edit() performs with it.
struct VolumeEdit {
  proto::VolumeRecord record;
  bool changes_assignments = true;  // The gateways need an update.
  bool starts_fence = false;        // The manager must fence the groups.
};

}  // namespace steadydisk
