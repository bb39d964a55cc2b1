#pragma once

#include <cstdint>
#include <map>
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
  // members are all complete. Zero for none. Blocks.
  Result<uint64_t> find_restorable_backup(std::span<const repository::BackupHeader> backups);

 private:
  Result<> check_member(const repository::JobId& member);
  Result<> check_other_members(const repository::BackupHeader& header);

  repository::ObjectStore* store_;
  std::map<std::string, repository::Lineage> lineages_;
  std::map<std::string, Result<>> results_;  // By commit id.
};

}  // namespace steadydisk::worker
