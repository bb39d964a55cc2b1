#include "worker/cut_checker.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "repository/backup_reader.h"
#include "repository/group_commit.h"
#include "worker/damage_marks.h"
#include "worker/retention.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;

template <typename Value>
Result<Value> replace_loss(Result<Value> result, Value replacement) {
  const bool is_lost = !result && (result.error().code == ErrorCode::kNotFound ||
                                   result.error().code == ErrorCode::kCorruption);
  return is_lost ? Result<Value>(std::move(replacement)) : std::move(result);
}

}  // namespace

Result<std::set<uint64_t>> CutChecker::find_restorable_backups(
    std::span<const BackupHeader> backups, std::span<const BackupHeader> all_backups) {
  std::set<uint64_t> numbers;
  for (const BackupHeader& header : backups) {
    if (!member_counts_.contains(header.group_commit_id)) {
      member_counts_.emplace(header.group_commit_id, count_committed_members(header));
    }
    const Result<size_t>& member_count = member_counts_.at(header.group_commit_id);
    if (!member_count) {
      return tl::unexpected(member_count.error());
    }
    // A job can name only some volumes, and release 0.3.0 omits those whose backups it reuses.
    const bool is_whole = *member_count >= header.snapshot.group_volume_count;
    if (*member_count > 0 && (numbers.empty() || (is_whole && *member_count > 1))) {
      numbers.insert(header.id.number);
      if (is_whole) {
        break;
      }
    }
    const Result<bool> is_complete = is_cut_complete(header, all_backups);
    if (!is_complete) {
      return tl::unexpected(is_complete.error());
    }
    if (*is_complete) {
      // Later prunes need a commit that names the other volumes.
      const auto get_commit_size = [&](const BackupHeader& backup) {
        return read_commit(backup.group_commit_id)->members.size();
      };
      // Of two with equal commits, std::ranges::max returns the first.
      const BackupHeader& named = std::ranges::max(
          *std::ranges::max_element(backups, {}, get_commit_size),
          *std::ranges::max_element(all_backups, {}, get_commit_size), {}, get_commit_size);
      numbers.insert(header.id.number);
      if (get_commit_size(header) < header.snapshot.group_volume_count) {
        numbers.insert(named.id.number);
      }
      break;
    }
  }
  return numbers;
}

bool CutChecker::has_found_marks() const {
  return std::ranges::any_of(
      members_, [](const auto& entry) { return !entry.second.damaged_numbers.empty(); });
}

CutChecker& CutChecker::get_mark_ignoring_checker() {
  if (!mark_ignoring_checker_) {
    mark_ignoring_checker_ = std::make_unique<CutChecker>(*store_);
    mark_ignoring_checker_->ignores_marks_ = true;
  }
  return *mark_ignoring_checker_;
}

Result<CutChecker::Member*> CutChecker::load_member(const std::string& lineage) {
  if (const auto known = members_.find(lineage); known != members_.end()) {
    return &known->second;
  }
  return repository::Lineage::load_lineage(*store_, lineage)
      .and_then([&](repository::Lineage loaded) {
        const Result<std::set<uint64_t>> marked_numbers =
            ignores_marks_ ? std::set<uint64_t>() : list_damaged_backups(*store_, lineage);
        return marked_numbers.map([&](const std::set<uint64_t>& numbers) {
          return &members_.emplace(lineage, Member{std::move(loaded), numbers}).first->second;
        });
      });
}

Result<const CutChecker::CutIdentities*> CutChecker::list_intact_backups(
    const std::string& lineage) {
  return load_member(lineage).and_then([](Member* member) -> Result<const CutIdentities*> {
    if (member->intact_backups) {
      return &*member->intact_backups;
    }
    return repository::list_backups(std::span(&member->lineage, 1))
        .map([&](const repository::BackupListing& listing) {
          const std::set<uint64_t> suspect_numbers =
              list_suspect_backups(listing, member->damaged_numbers);
          CutIdentities& intact = member->intact_backups.emplace();
          for (const BackupHeader& header : listing.backups) {
            if (!suspect_numbers.contains(header.id.number)) {
              intact[header.id.number] = header.snapshot.cut_identity;
            }
          }
          return &std::as_const(intact);
        });
  });
}

const Result<repository::GroupCommit>& CutChecker::read_commit(const std::string& commit_id) {
  if (!commits_.contains(commit_id)) {
    commits_.emplace(commit_id,
                     replace_loss(repository::read_group_commit(*store_, commit_id), {}));
  }
  return commits_.at(commit_id);
}

// A backup that ran during a verification has inherited the damage, but has no mark.
Result<bool> CutChecker::is_member_intact(const repository::JobId& id) {
  return replace_loss(load_member(id.lineage).and_then([&](const Member* member) {
    return member->damaged_numbers.empty()
               ? member->lineage.read_complete_manifest(id.number).map(
                     [](const auto&) { return true; })
               : list_intact_backups(id.lineage).map([&](const CutIdentities* intact) {
                   return intact->contains(id.number);
                 });
  }),
                      false);
}

Result<size_t> CutChecker::count_committed_members(const BackupHeader& header) {
  if (header.group_commit_id.empty()) {
    return 1;
  }
  return read_commit(header.group_commit_id).and_then([&](const repository::GroupCommit& commit) {
    Result<bool> is_intact = true;
    for (const repository::JobId& member : commit.members) {
      if (is_intact.value_or(false) && member != header.id) {
        is_intact = is_member_intact(member);
      }
    }
    return is_intact.map(
        [&](bool are_all_intact) { return are_all_intact ? commit.members.size() : 0; });
  });
}

Result<bool> CutChecker::is_cut_complete(const BackupHeader& header,
                                         std::span<const BackupHeader> backups) {
  const repository::SnapshotDescription& snapshot = header.snapshot;
  if (snapshot.group_volume_count <= 1 || snapshot.cut_identity.empty()) {
    return false;
  }
  std::set<std::string> lineages;
  for (const BackupHeader& backup : backups) {
    const Result<repository::GroupCommit>& commit = read_commit(backup.group_commit_id);
    if (!commit) {
      return tl::unexpected(commit.error());
    }
    for (const repository::JobId& member : commit->members) {
      lineages.insert(member.lineage);
    }
  }
  lineages.erase(header.id.lineage);
  size_t possible_count = lineages.size() + 1;
  for (auto next = lineages.begin();
       next != lineages.end() && possible_count >= snapshot.group_volume_count; ++next) {
    const Result<const CutIdentities*> intact = list_intact_backups(*next);
    if (!intact) {
      return tl::unexpected(intact.error());
    }
    if (std::ranges::count(**intact, snapshot.cut_identity, &CutIdentities::value_type::second) ==
        0) {
      --possible_count;
    }
  }
  return possible_count >= snapshot.group_volume_count;
}

}  // namespace steadydisk::worker
