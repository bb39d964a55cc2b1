#include "worker/retention.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "worker/backup_selection.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using repository::BackupListing;
using repository::UnusableBackup;

std::pair<uint64_t, uint64_t> get_age_key(const BackupHeader& header) {
  return {header.snapshot.epoch, header.id.number};
}

bool is_newer_than_request(const repository::JobId& id, const proto::LineageState& state) {
  const auto& ranges = state.newer_job_ranges();
  return (state.job_number_limit() != 0 && id.number >= state.job_number_limit()) ||
         std::any_of(ranges.begin(), ranges.end(), [&](const auto& range) {
           return range.first <= id.number && id.number < range.second;
         });
}

bool is_foreign(const proto::Job& job, const BackupHeader& header) {
  return !job.schedule().empty() && header.snapshot.schedule != job.schedule();
}

// Only usable backups count as kept. An unusable one expires when it is older than all of those.
std::vector<BackupHeader> list_expired_backups(const proto::Job& job,
                                               const proto::LineageState& state,
                                               const BackupListing& listing) {
  std::vector<BackupHeader> kept = list_counted_backups(job, state, listing);
  remove_duplicates(kept);
  if (!job.prune().has_keep_count() || kept.size() < job.prune().keep_count()) {
    return {};
  }
  kept.resize(job.prune().keep_count());

  std::vector<BackupHeader> expired = list_headers(listing);
  std::erase_if(expired, [&](const BackupHeader& header) {
    return is_foreign(job, header) ||
           (!kept.empty() && get_age_key(header) >= get_age_key(kept.back()));
  });
  return expired;
}

}  // namespace

std::set<uint64_t> list_suspect_backups(const BackupListing& listing, std::set<uint64_t> numbers) {
  std::set<std::string> identities;  // Whose latest backup is suspect.
  for (const BackupHeader& header : listing.backups) {
    if (numbers.contains(header.id.number) || identities.contains(header.base_identity)) {
      numbers.insert(header.id.number);
      identities.insert(header.snapshot.identity);
    } else {
      identities.erase(header.snapshot.identity);
    }
  }
  return numbers;
}

std::vector<BackupHeader> list_counted_backups(const proto::Job& job,
                                               const proto::LineageState& state,
                                               const BackupListing& listing) {
  std::vector<BackupHeader> counted = listing.backups;
  std::set<uint64_t> suspect_numbers = list_suspect_backups(
      listing, {state.corrupt_job_numbers().begin(), state.corrupt_job_numbers().end()});
  suspect_numbers.insert(state.uncounted_job_numbers().begin(),
                         state.uncounted_job_numbers().end());
  std::erase_if(counted, [&](const BackupHeader& header) {
    return is_foreign(job, header) || suspect_numbers.contains(header.id.number);
  });
  std::ranges::sort(counted, std::greater(), get_age_key);
  return counted;
}

BackupListing omit_newer_backups(BackupListing listing, const proto::LineageState& state) {
  const auto is_newer = [&](const auto& backup) { return is_newer_than_request(backup.id, state); };
  std::erase_if(listing.backups, is_newer);
  std::erase_if(listing.unusable_backups, is_newer);
  return listing;
}

std::set<uint64_t> select_removed_backups(const proto::Job& job, const proto::JobVolume& volume,
                                          const proto::LineageState& state,
                                          const BackupListing& listing, uint64_t now_unix_seconds,
                                          const std::set<uint64_t>& retained_numbers) {
  std::set<uint64_t> numbers;
  for (const BackupHeader& header : list_expired_backups(job, state, listing)) {
    const bool is_restore_source = std::ranges::any_of(
        state.restore_sources(), [&](const auto& source) { return is_selected(source, header); });
    if (header.retain_until_unix_seconds <= now_unix_seconds && !is_restore_source &&
        !is_newer_than_request(header.id, state) && !retained_numbers.contains(header.id.number) &&
        (header.id.number != volume.base_job_number() || job.prune().keep_count() == 0)) {
      numbers.insert(header.id.number);
    }
  }
  const BackupListing older = omit_newer_backups(listing, state);
  for (const proto::BackupSelection& removal : job.prune().removals()) {
    for (const BackupHeader& header : older.backups) {
      if (is_selected(removal, header)) {
        numbers.insert(header.id.number);
      }
    }
    for (const UnusableBackup& backup : older.unusable_backups) {
      if (backup.header ? is_selected(removal, *backup.header)
                        : removal.id() == repository::format_job_id(backup.id)) {
        numbers.insert(backup.id.number);
      }
    }
  }
  return numbers;
}

}  // namespace steadydisk::worker
