#pragma once

#include <map>
#include <set>
#include <string>

#include "manager/server/leader_context.h"

namespace steadydisk {

// The catalog's repositories and their lineages.
class RepositoryTable {
 public:
  struct Entry {
    proto::Repository record;
    std::map<VolumeId, proto::LineageRecord> lineages;
    // Of the attempts that wrote the lineages' corrupt backups, and with them the rest of a cut.
    std::multiset<uint64_t> corrupt_attempt_ids;
  };

  explicit RepositoryTable(const LeaderContext& context) : context_(context) {}

  void load_records(const CatalogContents& contents);

  const std::map<std::string, Entry>& get_entries() const { return entries_; }
  Result<const Entry*> find_repository(const std::string& name) const;
  // Accepts a name that exists with the same location, and then replaces the other settings.
  Result<> check_addition(const proto::Repository& repository) const;
  Result<> add_repository(proto::Repository repository);
  // The repository must exist in these five.
  void remove_repository(const std::string& name);
  void resume_pruning(const std::string& name);
  // Resets the lineages that the location has lost, as an initialization's `result` shows.
  void forget_erased_lineages(const std::string& repository, const proto::JobResult& result);
  // Does nothing if the lineage exists. Returns the volume_id of the added record, or zero.
  VolumeId add_lineage(const std::string& repository, const proto::VolumeRecord& volume);
  void save_lineage(const proto::LineageRecord& lineage);
  // Adds a listed lineage of this cluster whose record has been lost, so that it can be pruned.
  // Returns the volume_id of the added record, or zero.
  VolumeId adopt_lineage(const std::string& repository, const proto::BackupInfo& backup);

  const proto::LineageRecord* find_lineage(const std::string& repository, VolumeId volume_id) const;
  // True if the next backup to some repository would send the changes since `snapshot`.
  bool is_base_snapshot(const proto::SnapshotRecord& snapshot) const;

 private:
  // It scans the repository's lineages.
  const proto::LineageRecord* find_named_lineage(const std::string& repository,
                                                 const std::string& name) const;
  proto::LineageRecord make_lineage(const std::string& repository, const std::string& volume_name,
                                    VolumeId volume_id) const;

  const LeaderContext& context_;
  std::map<std::string, Entry> entries_;
};

}  // namespace steadydisk
