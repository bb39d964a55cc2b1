#include "worker/cut_checker.h"

#include <utility>

#include "repository/group_commit.h"

namespace steadydisk::worker {

Result<uint64_t> CutChecker::find_restorable_backup(
    std::span<const repository::BackupHeader> backups) {
  for (const repository::BackupHeader& header : backups) {
    if (header.group_commit_id.empty()) {
      return header.id.number;
    }
    if (!results_.contains(header.group_commit_id)) {
      results_.emplace(header.group_commit_id, check_other_members(header));
    }
    const Result<>& result = results_.at(header.group_commit_id);
    if (result) {
      return header.id.number;
    }
    if (result.error().code != ErrorCode::kNotFound &&
        result.error().code != ErrorCode::kCorruption) {
      return tl::unexpected(result.error());
    }
  }
  return 0;
}

Result<> CutChecker::check_member(const repository::JobId& member) {
  if (!lineages_.contains(member.lineage)) {
    auto lineage = repository::Lineage::load_lineage(*store_, member.lineage);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    lineages_.emplace(member.lineage, std::move(*lineage));
  }
  return lineages_.at(member.lineage).read_complete_manifest(member.number).map([](const auto&) {});
}

Result<> CutChecker::check_other_members(const repository::BackupHeader& header) {
  return repository::read_group_commit(*store_, header.group_commit_id)
      .and_then([&](const repository::GroupCommit& commit) {
        Result<> result;
        for (const repository::JobId& member : commit.members) {
          if (result && member != header.id) {
            result = check_member(member);
          }
        }
        return result;
      });
}

}  // namespace steadydisk::worker
