#pragma once

#include "repository/block_source.h"
#include "repository/format/manifest.h"
#include "repository/objects/object_store.h"

namespace steadydisk::repository {

struct BackupRequest {
  BackupHeader header;
  // Zero for a full backup. Otherwise a backup of the snapshot `header.base_identity` in the same
  // lineage, for which write_backup() has reported success.
  uint64_t base_job_number = 0;
  // A pack's lock ends this much later than needed, so that few backups have to extend it.
  uint32_t lock_margin_seconds = 7 * 24 * 3600;
  uint32_t max_pack_entry_count = kMaxPackEntryCount;
};

// Writes the packs and then the manifest, and compacts the base's layers when that is due. Blocks.
// `changes` must cover every block that differs from the base, or from zeros in a full backup.
//
// After success, only a prune that names this backup removes it. After a failure it may exist or
// not, and the next prune deletes unreferenced packs. kFenced means that a newer job has started.
// kCorruption and kNotFound concern the base, so a full backup can still succeed.
Result<Manifest> write_backup(ObjectStore& store, const BackupRequest& request,
                              RunProducer changes);

// As write_backup(), for the snapshot of the base itself. It writes only a manifest, which has the
// base's layers and base_identity, and extends the locks.
Result<Manifest> copy_backup(ObjectStore& store, const BackupRequest& request);

}  // namespace steadydisk::repository
