#include "catalog/catalog_mark.h"

#include <utility>

#include "catalog/packed_fields.h"

namespace steadydisk {

proto::CatalogMark get_catalog_mark(const proto::VolumeRecord& volume) {
  return volume.has_catalog_mark() ? volume.catalog_mark()
                                   : unpack_catalog_mark(volume.import_version(), volume.grant());
}

void store_catalog_mark(proto::VolumeRecord& volume, proto::CatalogMark mark,
                        FormatVersion cluster_version) {
  const uint64_t previous_revision = get_mark_revision(volume);
  // A merge can adopt a group's mark before the restored catalog has learned the cluster version.
  if (cluster_version < kUnpackedFieldsVersion && !volume.has_catalog_mark()) {
    volume.set_import_version(pack_catalog_mark(mark, previous_revision));
    return;
  }
  mark.set_revision(previous_revision + 1);
  *volume.mutable_catalog_mark() = std::move(mark);
  volume.clear_import_version();
}

void copy_catalog_mark(const proto::ReplicaInventory& replica, proto::VolumeRecord& volume) {
  volume.set_import_version(replica.import_version());
  volume.clear_catalog_mark();
  if (replica.has_catalog_mark()) {
    *volume.mutable_catalog_mark() = replica.catalog_mark();
  }
}

bool set_import_unfinished(proto::VolumeRecord& volume, bool is_unfinished,
                           FormatVersion cluster_version) {
  proto::CatalogMark mark = get_catalog_mark(volume);
  if (mark.is_import_unfinished() == is_unfinished) {
    return false;
  }
  mark.set_is_import_unfinished(is_unfinished);
  store_catalog_mark(volume, std::move(mark), cluster_version);
  return true;
}

}  // namespace steadydisk
