#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "repository/lineage.h"

namespace steadydisk::worker {

// Checks the other members of consistency group backups. It loads each lineage and checks each
// commit at most once. The store must outlive it.
class CutChecker {
 public:
  explicit CutChecker(repository::ObjectStore& store) : store_(&store) {}

  // The job number of the first of the usable `backups` that has no other member, or whose other
  // members are all intact. If it lacks volumes of its group, also that of the first such backup that
  // has all. Blocks.
  Result<std::set<uint64_t>> find_restorable_backups(
      std::span<const repository::BackupHeader> backups);

 private:
  Result<> check_member(const repository::JobId& member);
  // Returns the commit's member count.
  Result<size_t> check_other_members(const repository::BackupHeader& header);

  repository::ObjectStore* store_;
  std::map<std::string, repository::Lineage> lineages_;
  std::map<std::string, Result<size_t>> results_;  // By commit id.
};

}  // namespace steadydisk::worker
