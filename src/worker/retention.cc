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

// Only usable backups count as kept. An unusable one expires when it is older than all of those.
std::vector<BackupHeader> list_expired_backups(const proto::Job& job,
                                               const BackupListing& listing) {
  const auto is_foreign = [&](const BackupHeader& header) {
    return !job.schedule().empty() && header.snapshot.schedule != job.schedule();
  };
  std::vector<BackupHeader> kept = listing.backups;
  std::erase_if(kept, is_foreign);
  remove_duplicates(kept);
  if (!job.prune().has_keep_count() || kept.size() < job.prune().keep_count()) {
    return {};
  }
  std::ranges::sort(kept, std::greater(), get_age_key);
  kept.resize(job.prune().keep_count());

  std::vector<BackupHeader> expired = listing.backups;
  for (const UnusableBackup& backup : listing.unusable_backups) {
    if (backup.header) {
      expired.push_back(*backup.header);
    }
  }
  std::erase_if(expired, [&](const BackupHeader& header) {
    return is_foreign(header) || (!kept.empty() && get_age_key(header) >= get_age_key(kept.back()));
  });
  return expired;
}

}  // namespace

std::set<uint64_t> select_removed_backups(const proto::Job& job, const proto::JobVolume& volume,
                                          const BackupListing& listing, uint64_t now_unix_seconds) {
  std::set<uint64_t> numbers;
  for (const BackupHeader& header : list_expired_backups(job, listing)) {
    if (header.retain_until_unix_seconds <= now_unix_seconds &&
        (header.id.number != volume.base_job_number() || job.prune().keep_count() == 0)) {
      numbers.insert(header.id.number);
    }
  }
  for (const proto::BackupSelection& removal : job.prune().removals()) {
    for (const BackupHeader& header : listing.backups) {
      if (is_selected(removal, header)) {
        numbers.insert(header.id.number);
      }
    }
    for (const UnusableBackup& backup : listing.unusable_backups) {
      if (backup.header ? is_selected(removal, *backup.header)
                        : removal.id() == repository::format_job_id(backup.id)) {
        numbers.insert(backup.id.number);
      }
    }
  }
  return numbers;
}

}  // namespace steadydisk::worker
