#pragma once

#include "base/version.h"
#include "catalog/catalog.pb.h"

// A catalog merge, and a manager of release 0.2.1, change an attachment and leave its
// MigrationRecord as it was. So a stored MigrationRecord is valid only for the attachment whose
// digest was saved with it.
namespace steadydisk {

// Call after each step of the attachment, before `record` is saved.
void store_migration(proto::VolumeRecord& record, FormatVersion cluster_version);

// Call when a leader loads `record`. It reconstructs an outdated MigrationRecord from the grants,
// and cancels a pending one, whose request has ended with the former leader.
void load_migration(proto::VolumeRecord& record);

}  // namespace steadydisk
