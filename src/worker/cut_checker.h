#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "repository/format/markers.h"
#include "repository/lineage.h"

namespace steadydisk::worker {

// Checks the other members of consistency group backups. It loads each lineage and reads each
// commit at most once. The store must outlive it.
class CutChecker {
 public:
  explicit CutChecker(repository::ObjectStore& store) : store_(&store) {}

  // The job number of the first of one lineage's usable `backups` that has no other member, or
  // whose other members are all intact. If it lacks volumes of its group, also that of the first
  // backup of a cut of which every volume has an intact one, and at most one with a commit. That
  // can be any of `all_backups`, which has the damaged ones too. Blocks.
  Result<std::set<uint64_t>> find_restorable_backups(
      std::span<const repository::BackupHeader> backups,
      std::span<const repository::BackupHeader> all_backups);

  // True if a lineage that a search has loaded has a damage mark.
  bool has_found_marks() const;
  // A checker that ignores damage marks. It has a cache of its own.
  CutChecker& get_mark_ignoring_checker();

 private:
  using CutIdentities = std::map<uint64_t, std::string>;  // By job number.

  struct Member {
    repository::Lineage lineage;
    std::set<uint64_t> damaged_numbers;
    std::optional<CutIdentities> intact_backups;  // It takes a read of each manifest.
  };

  Result<Member*> load_member(const std::string& lineage);
  Result<const CutIdentities*> list_intact_backups(const std::string& lineage);
  // No members if the commit is lost.
  const Result<repository::GroupCommit>& read_commit(const std::string& commit_id);
  Result<bool> is_member_intact(const repository::JobId& id);
  // The member count of its commit, or zero unless all other members are intact.
  Result<size_t> count_committed_members(const repository::BackupHeader& header);
  // True if each volume has some backup of its cut. The commits of `backups` name the volumes.
  Result<bool> is_cut_complete(const repository::BackupHeader& header,
                               std::span<const repository::BackupHeader> backups);

  repository::ObjectStore* store_;
  bool ignores_marks_ = false;
  std::unique_ptr<CutChecker> mark_ignoring_checker_;
  std::map<std::string, Member> members_;  // By lineage.
  // By id. The empty one is that of a backup without a commit.
  std::map<std::string, Result<repository::GroupCommit>> commits_{{"", repository::GroupCommit()}};
  std::map<std::string, Result<size_t>> member_counts_;  // By commit id.
};

}  // namespace steadydisk::worker
