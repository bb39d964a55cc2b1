#include "worker/backup_selection.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "control/job_description.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using repository::BackupListing;
using repository::UnusableBackup;

bool has_selected_id(const proto::BackupSelection& selection, const repository::JobId& id) {
  return selection.id().empty() || selection.id() == repository::format_job_id(id);
}

}  // namespace

bool is_selected(const proto::BackupSelection& selection, const BackupHeader& header) {
  return has_selected_id(selection, header.id) &&
         (selection.volume().empty() || selection.volume() == header.snapshot.volume) &&
         (selection.snapshot().empty() || selection.snapshot() == header.snapshot.name);
}

bool is_uncommitted(const UnusableBackup& backup) {
  return backup.header && backup.error.code == ErrorCode::kFailedPrecondition;
}

BackupListing filter_backups(BackupListing listing, const proto::BackupSelection& selection) {
  std::erase_if(listing.backups,
                [&](const BackupHeader& header) { return !is_selected(selection, header); });
  std::erase_if(listing.unusable_backups, [&](const UnusableBackup& backup) {
    return backup.header ? !is_selected(selection, *backup.header)
                         : !has_selected_id(selection, backup.id);
  });
  return listing;
}

Result<BackupListing> select_backups(repository::ObjectStore& store,
                                     const proto::BackupSelection& selection, uint32_t shard) {
  return repository::list_backups(store, make_id_prefix(selection, shard))
      .map([&](BackupListing listing) { return filter_backups(std::move(listing), selection); });
}

void add_unlisted_ids(const std::vector<repository::Lineage>& lineages,
                      std::set<std::string>& ids) {
  constexpr uint64_t kMaxRunLength = 1000;  // The repository is untrusted.
  for (const repository::Lineage& lineage : lineages) {
    const IntervalSet missing = lineage.find_missing_jobs({});
    for (const auto [begin, end] : missing.get_intervals()) {
      for (uint64_t number = begin; number < end && number - begin < kMaxRunLength; ++number) {
        ids.insert(repository::format_job_id({lineage.get_name(), number}));
      }
    }
  }
}

std::vector<BackupHeader> list_headers(const BackupListing& listing) {
  std::vector<BackupHeader> headers = listing.backups;
  for (const UnusableBackup& backup : listing.unusable_backups) {
    if (backup.header) {
      headers.push_back(*backup.header);
    }
  }
  return headers;
}

void remove_duplicates(std::vector<BackupHeader>& backups) {
  std::map<std::pair<std::string, std::string>, uint64_t> newest_numbers;
  for (const BackupHeader& header : backups) {
    uint64_t& number = newest_numbers[{header.id.lineage, header.snapshot.identity}];
    number = std::max(number, header.id.number);
  }
  std::erase_if(backups, [&](const BackupHeader& header) {
    return newest_numbers[{header.id.lineage, header.snapshot.identity}] != header.id.number;
  });
}

Result<> check_single_snapshot(const BackupListing& listing,
                               const proto::BackupSelection& selection) {
  std::map<std::string, std::string> ids_by_identity;
  for (const BackupHeader& header : list_headers(listing)) {
    if (is_selected(selection, header)) {
      ids_by_identity[header.snapshot.identity] = repository::format_job_id(header.id);
    }
  }
  if (ids_by_identity.size() <= 1) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "different snapshots have had the name '{}', such as those of the backups {} "
                    "and {}; select one with --id",
                    format_selection(selection), ids_by_identity.begin()->second,
                    ids_by_identity.rbegin()->second);
}

Error explain_empty_listing(const BackupListing& listing, const proto::BackupSelection& selection) {
  if (listing.unusable_backups.empty()) {
    return {ErrorCode::kNotFound,
            fmt::format("the repository has no backup of '{}'", format_selection(selection))};
  }
  const Error& cause = listing.unusable_backups.back().error;
  return {cause.code, fmt::format("the repository has no usable backup of '{}': {}",
                                  format_selection(selection), cause.message)};
}

}  // namespace steadydisk::worker
