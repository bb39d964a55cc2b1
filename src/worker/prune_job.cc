#include <set>
#include <string>

#include "repository/group_commit.h"
#include "repository/prune.h"
#include "worker/attempt.h"
#include "worker/backup_selection.h"
#include "worker/retention.h"

namespace steadydisk::worker {
namespace {

// Adds the group commits of the removed backups to `commit_ids`.
Result<> prune_volume(Attempt& attempt, const proto::JobVolume& volume,
                      std::set<std::string>& commit_ids) {
  const auto listing = repository::list_backups(attempt.store, volume.lineage() + "/");
  if (!listing) {
    return tl::unexpected(listing.error());
  }
  for (const proto::BackupSelection& removal : attempt.get_job().prune().removals()) {
    if (Result<> unambiguous = check_single_snapshot(*listing, removal); !unambiguous) {
      return unambiguous;
    }
  }
  const std::set<uint64_t> numbers =
      select_removed_backups(attempt.get_job(), volume, *listing, attempt.start_unix_seconds);
  bool is_base_kept = false;
  for (const repository::BackupHeader& header : listing->backups) {
    if (!numbers.contains(header.id.number)) {
      is_base_kept = is_base_kept || header.id.number == volume.base_job_number();
    } else if (!header.group_commit_id.empty()) {
      commit_ids.insert(header.group_commit_id);
    }
  }
  if (!is_base_kept && volume.base_job_number() != 0) {
    attempt.result.add_damaged_backup_ids(
        repository::format_job_id({volume.lineage(), volume.base_job_number()}));
  }
  return repository::prune_lineage(attempt.store, {volume.lineage(), volume.job_number()},
                                   {numbers.begin(), numbers.end()}, attempt.start_unix_seconds)
      .map([&](const repository::PruneSummary& summary) {
        proto::JobTotals& totals = *attempt.result.mutable_totals();
        totals.set_backup_count(totals.backup_count() + numbers.size());
        totals.set_data_bytes(totals.data_bytes() + summary.deleted_bytes);
        totals.set_refused_object_count(totals.refused_object_count() +
                                        summary.refused_object_count);
      });
}

}  // namespace

Result<> run_prune(Attempt& attempt) {
  const auto& volumes = attempt.get_job().volumes();
  std::set<std::string> commit_prefixes;
  if (volumes.empty()) {
    commit_prefixes.insert("");
  }
  Result<> result;
  for (int index = 0; result && index < volumes.size(); ++index) {
    result = attempt.report_progress(index, volumes.size(), 0, 1).and_then([&] {
      return prune_volume(attempt, volumes[index], commit_prefixes);
    });
  }
  for (const std::string& prefix : commit_prefixes) {
    if (result) {
      result = repository::prune_group_commits(attempt.store, prefix).map([](uint64_t) {});
    }
  }
  return result;
}

}  // namespace steadydisk::worker
