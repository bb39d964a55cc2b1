#include "worker/cut_checker.h"

#include <utility>

#include "repository/group_commit.h"
#include "worker/damage_marks.h"

namespace steadydisk::worker {

Result<std::set<uint64_t>> CutChecker::find_restorable_backups(
    std::span<const repository::BackupHeader> backups) {
  std::set<uint64_t> numbers;
  for (const repository::BackupHeader& header : backups) {
    if (!results_.contains(header.group_commit_id)) {
      results_.emplace(header.group_commit_id, check_other_members(header));
    }
    const Result<size_t>& member_count = results_.at(header.group_commit_id);
    if (!member_count && member_count.error().code != ErrorCode::kNotFound &&
        member_count.error().code != ErrorCode::kCorruption) {
      return tl::unexpected(member_count.error());
    }
    if (!member_count) {
      continue;
    }
    // A job can name only some volumes, and release 0.3.0 omits those whose backups it reuses.
    const bool is_whole = *member_count >= header.snapshot.group_volume_count;
    if (numbers.empty() || (is_whole && *member_count > 1)) {
      numbers.insert(header.id.number);
      if (is_whole) {
        break;
      }
    }
  }
  return numbers;
}

Result<> CutChecker::check_member(const repository::JobId& member) {
  if (!lineages_.contains(member.lineage)) {
    auto lineage = repository::Lineage::load_lineage(*store_, member.lineage);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    lineages_.emplace(member.lineage, std::move(*lineage));
  }
  return lineages_.at(member.lineage).read_complete_manifest(member.number)
      .and_then([&](const auto&) { return has_damage_mark(*store_, member); })
      .and_then([&](bool is_damaged) {
        return is_damaged ? make_error(ErrorCode::kCorruption, "backup={} is damaged",
                                       repository::format_job_id(member))
                          : Result<>();
      });
}

Result<size_t> CutChecker::check_other_members(const repository::BackupHeader& header) {
  if (header.group_commit_id.empty()) {
    return 1;
  }
  return repository::read_group_commit(*store_, header.group_commit_id)
      .and_then([&](const repository::GroupCommit& commit) {
        Result<> result;
        for (const repository::JobId& member : commit.members) {
          if (result && member != header.id) {
            result = check_member(member);
          }
        }
        return result.map([&] { return commit.members.size(); });
      });
}

}  // namespace steadydisk::worker
