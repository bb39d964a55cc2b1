#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "repository/block_source.h"
#include "repository/lineage.h"

// Every function blocks, and none writes to the repository.
namespace steadydisk::repository {

// As Lineage::read_complete_manifest(), and kFailedPrecondition exactly if the group is not
// committed.
Result<Manifest> read_visible_manifest(const Lineage& lineage, const JobId& id);

// Reads fail with kCorruption if an object is missing, truncated, corrupt or foreign, and with
// kNotFound if the backup has been pruned. They never return unverified data.
class BackupReader {
 public:
  // Fails with kFailedPrecondition if the backup's group is not committed. `store` must outlive
  // the reader, which must outlive its sources and must not be moved while they exist.
  static Result<BackupReader> open_backup(ObjectStore& store, const JobId& id);

  const Manifest& get_manifest() const { return manifest_; }
  Result<> check_inheritable() const { return lineage_.check_inheritable(manifest_); }

  // The snapshot's contents within `blocks`. The omitted blocks are zeros.
  std::unique_ptr<BlockSource> read_contents(Interval blocks) const;
  // The size of those contents. It reads only the packs' indexes.
  Result<uint64_t> count_data_bytes(Interval blocks) const;
  // The omitted blocks equal those of the snapshot `base_identity`, or zeros if there is none.
  std::unique_ptr<BlockSource> read_changes(Interval blocks) const;

 private:
  BackupReader(Lineage lineage, Manifest manifest)
      : lineage_(std::move(lineage)), manifest_(std::move(manifest)) {}

  Lineage lineage_;
  Manifest manifest_;
};

// Reads and checks everything that a restore reads. Returns the number of data blocks.
Result<uint64_t> verify_backup(const BackupReader& reader, RunConsumer on_run);
Result<uint64_t> verify_backup(ObjectStore& store, const JobId& id);

struct UnusableBackup {
  JobId id;
  Error error;
  std::optional<BackupHeader> header;  // If the manifest is intact.
};

struct BackupListing {
  // Each has an intact manifest, and all its packs with the expected sizes. Only verify_backup()
  // detects damage inside a pack.
  std::vector<BackupHeader> backups;
  // Damaged, uncommitted, or from a newer release. A prune removes them only if it names them.
  std::vector<UnusableBackup> unusable_backups;
};

Result<BackupListing> list_backups(std::span<const Lineage> lineages);
// Lists the backups whose formatted id starts with `id_prefix`, which has no digit of a job number.
// A lineage's backups ascend by job number.
Result<BackupListing> list_backups(ObjectStore& store, const std::string& id_prefix = "");

}  // namespace steadydisk::repository
