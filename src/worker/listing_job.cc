#include <algorithm>
#include <chrono>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "control/job_description.h"
#include "worker/attempt.h"
#include "worker/backup_selection.h"
#include "worker/damage_marks.h"
#include "worker/lineage_index.h"
#include "worker/repository_access.h"
#include "worker/unindexed_jobs.h"

namespace steadydisk::worker {
namespace {

// A page ends with the shard that reaches one of these.
constexpr int kPageBackupCount = 1000;
constexpr Duration kPageDuration = 5s;

void fill_info(const repository::BackupHeader& header, proto::BackupInfo& info) {
  const repository::SnapshotDescription& snapshot = header.snapshot;
  info.set_id(repository::format_job_id(header.id));
  info.set_volume(snapshot.volume);
  info.set_snapshot(snapshot.name);
  info.set_identity(snapshot.identity);
  info.set_created_unix_seconds(static_cast<int64_t>(snapshot.created_unix_seconds));
  info.set_size_bytes(snapshot.size_bytes);
  info.set_consistency_group(snapshot.consistency_group);
  info.set_schedule(snapshot.schedule);
  info.set_cut_identity(snapshot.cut_identity);
  info.set_group_volume_count(snapshot.group_volume_count);
  info.set_is_incremental(!header.base_identity.empty());
  info.set_is_encrypted(snapshot.layout.is_encrypted());
  info.set_locked_until_unix_seconds(static_cast<int64_t>(header.retain_until_unix_seconds));
}

// The repository's index lacks the lineages that only release 0.3.0 has written.
Result<> check_catalog_backups_listed(const Attempt& attempt, const std::string& id_prefix,
                                      const std::vector<repository::Lineage>& lineages) {
  for (const auto& [name, state] : attempt.assignment.lineages()) {
    if (!name.starts_with(id_prefix)) {
      continue;
    }
    const repository::Lineage empty_lineage(attempt.store, name);
    const auto listed = std::ranges::find(lineages, name, &repository::Lineage::get_name);
    const repository::Lineage& lineage = listed == lineages.end() ? empty_lineage : *listed;
    const auto& numbers = state.backup_job_numbers();
    if (Result<> complete = lineage.check_backups_listed(std::span(numbers.data(), numbers.size()));
        !complete) {
      return complete;
    }
  }
  return {};
}

// Includes the backups whose manifest is lost or unreadable, as unusable ones without a header.
Result<repository::BackupListing> list_known_backups(
    const Attempt& attempt, const std::vector<repository::Lineage>& lineages) {
  Result<repository::BackupListing> listing =
      repository::list_backups(lineages, make_marker_predicate(attempt.store));
  if (listing) {
    for (auto& hidden : list_hidden_backups(lineages, *listing, attempt.start_unix_seconds)) {
      listing->unusable_backups.push_back(std::move(hidden));
    }
  }
  std::set<std::string> unlisted_ids;
  add_unlisted_ids(lineages, unlisted_ids);
  for (auto id = unlisted_ids.begin(); listing && id != unlisted_ids.end(); ++id) {
    const auto [name, number] = split_backup_id(*id);
    const Result<> pruned = repository::Lineage::confirm_pruned(attempt.store, {name, number});
    if (!pruned && pruned.error().code != ErrorCode::kCorruption) {
      return tl::unexpected(pruned.error());
    }
    if (!pruned) {
      listing->unusable_backups.push_back({.id = {name, number}, .error = pruned.error()});
    }
  }
  return listing;
}

}  // namespace

Result<> run_listing(Attempt& attempt) {
  const proto::ListBackups& request = attempt.get_job().list();
  proto::BackupPage& page = *attempt.result.mutable_page();
  const Instant deadline = std::chrono::steady_clock::now() + kPageDuration;
  const uint32_t shard_count = is_sharded(request.selection()) ? kShardCount : 1;
  if (is_sharded(request.selection())) {
    const Result<bool> is_verifiable = are_listings_verifiable(attempt);
    if (!is_verifiable) {
      return tl::unexpected(is_verifiable.error());
    }
    page.set_may_omit_lineages(!*is_verifiable);
  }
  for (uint32_t shard = request.first_shard(); shard < shard_count; ++shard) {
    if (page.backups_size() + page.unusable_backups_size() >= kPageBackupCount ||
        (shard > request.first_shard() && std::chrono::steady_clock::now() > deadline)) {
      page.set_next_shard(shard);
      break;
    }
    const std::string id_prefix = make_id_prefix(request.selection(), shard);
    auto listing =
        load_indexed_lineages(attempt.store, id_prefix, make_marker_predicate(attempt.store))
            .and_then([&](const auto& lineages) {
              return check_catalog_backups_listed(attempt, id_prefix, lineages).and_then([&] {
                return list_known_backups(attempt, lineages);
              });
            })
            .and_then([&](repository::BackupListing all) {
              return select_intact_copies(attempt.store, std::move(all), request.selection());
            });
    if (!listing) {
      return tl::unexpected(listing.error());
    }
    remove_duplicates(listing->backups);
    for (const repository::BackupHeader& header : listing->backups) {
      fill_info(header, *page.add_backups());
    }
    for (const repository::UnusableBackup& backup : listing->unusable_backups) {
      proto::BackupInfo& info = *page.add_unusable_backups();
      fill_info(backup.header.value_or(repository::BackupHeader{backup.id}), info);
      info.set_error(format_job_error(backup.error));
    }
  }
  return {};
}

}  // namespace steadydisk::worker
