#include <spdlog/spdlog.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/stream_cipher.h"
#include "control/job_description.h"
#include "worker/attempt.h"
#include "worker/backup_selection.h"
#include "worker/stream_conversion.h"

namespace steadydisk::worker {
namespace {

Result<> read_backup(Attempt& attempt, const repository::BackupHeader& header, size_t index,
                     size_t count) {
  const uint64_t block_count = header.snapshot.get_block_count();
  const auto report_run = [&](const repository::BlockRun& run) {
    return attempt.report_progress(index, count, run.blocks.end, block_count);
  };
  return repository::verify_backup(attempt.store, header.id, report_run)
      .map([&](uint64_t data_block_count) { attempt.add_backup(data_block_count * kBlockSize); });
}

// A failure does not mark a backup as damaged, since the provider may be at fault.
Result<> check_keys(Attempt& attempt, const std::vector<repository::BackupHeader>& backups) {
  return attempt.access_cluster([&](const backup::Environment& environment) -> Result<> {
    backup::DirectClient client(environment);
    std::set<std::string> checked_keys;
    for (const repository::BackupHeader& header : backups) {
      if (!checked_keys.insert(header.snapshot.wrapped_key).second) {
        continue;
      }
      if (const Result<> usable =
              backup::check_stream_key(client, make_stream_header(header.snapshot));
          !usable) {
        return make_error(usable.error().code, "cannot unwrap the key of backup {}: {}",
                          repository::format_job_id(header.id), usable.error().message);
      }
    }
    return {};
  });
}

}  // namespace

// It continues after damage, so that the manager learns of each base that it must not use.
Result<> run_verification(Attempt& attempt) {
  const proto::VerifyJob& job = attempt.get_job().verify();
  auto listing = select_backups(attempt.store, job.selection(), job.shard());
  if (!listing) {
    return tl::unexpected(listing.error());
  }
  std::optional<Error> first_error;
  const auto record_damage = [&](const repository::JobId& backup_id, const Error& error) {
    const std::string id = repository::format_job_id(backup_id);
    const Error damage{error.code, fmt::format("backup {} is unusable: {}", id, error.message)};
    spdlog::error("{}", damage.message);
    attempt.result.add_damaged_backup_ids(id);
    first_error = first_error.value_or(damage);
  };
  std::set<std::string> missing_ids(job.expected_ids().begin(), job.expected_ids().end());
  for (const repository::BackupHeader& header : listing->backups) {
    missing_ids.erase(repository::format_job_id(header.id));
  }
  for (const repository::UnusableBackup& backup : listing->unusable_backups) {
    if (missing_ids.erase(repository::format_job_id(backup.id)) > 0 || !is_uncommitted(backup)) {
      record_damage(backup.id, backup.error);
    }
  }
  for (const std::string& id : missing_ids) {
    const auto [name, number] = split_backup_id(id);
    const auto lineage = repository::Lineage::load_lineage(attempt.store, name);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    if (!lineage->get_pruned_jobs().contains(number)) {
      record_damage({name, number}, {ErrorCode::kCorruption, "its manifest is missing"});
    }
  }
  remove_duplicates(listing->backups);
  for (size_t index = 0; index < listing->backups.size(); ++index) {
    const repository::BackupHeader& header = listing->backups[index];
    Result<> verified = read_backup(attempt, header, index, listing->backups.size());
    if (!verified && verified.error().code == ErrorCode::kCorruption) {
      record_damage(header.id, verified.error());
    } else if (!verified && verified.error().code != ErrorCode::kNotFound) {  // Not just pruned.
      return verified;
    }
  }
  if (first_error) {
    return make_error(first_error->code, "{} (unusable_count={})", first_error->message,
                      attempt.result.damaged_backup_ids_size());
  }
  if (attempt.result.totals().backup_count() == 0 && !is_sharded(job.selection())) {
    return tl::unexpected(explain_empty_listing(*listing, job.selection()));
  }
  return check_keys(attempt, listing->backups).map_error([&](Error error) {
    attempt.result.clear_totals();
    return error;
  });
}

}  // namespace steadydisk::worker
