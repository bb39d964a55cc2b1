#pragma once

#include <cstdint>

#include "base/version.h"
#include "catalog/catalog.pb.h"

// The only access to a volume's CatalogMark, which has another stored form below cluster version 4.
namespace steadydisk {

// `holder` is a VolumeRecord, a ReplicaReport or a ReplicaInventory.
uint64_t get_mark_revision(const auto& holder) {
  return holder.has_catalog_mark() ? holder.catalog_mark().revision() : holder.import_version();
}

proto::CatalogMark get_catalog_mark(const proto::VolumeRecord& volume);
// Stores `mark` under the next revision. Outside a merge, a quorum of each group must have
// reported, or a restored catalog could repeat the revision of a mark that it lacks.
void store_catalog_mark(proto::VolumeRecord& volume, proto::CatalogMark mark,
                        FormatVersion cluster_version);
void copy_catalog_mark(const proto::ReplicaInventory& replica, proto::VolumeRecord& volume);

inline bool is_import_unfinished(const proto::VolumeRecord& volume) {
  return get_catalog_mark(volume).is_import_unfinished();
}
// Stores a new mark, and returns true, unless the present one has that value.
bool set_import_unfinished(proto::VolumeRecord& volume, bool is_unfinished,
                           FormatVersion cluster_version);

}  // namespace steadydisk
