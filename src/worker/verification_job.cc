#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/stream_cipher.h"
#include "control/job_description.h"
#include "repository/group_commit.h"
#include "worker/attempt.h"
#include "worker/backup_selection.h"
#include "worker/damage_marks.h"
#include "worker/lineage_index.h"
#include "worker/repository_access.h"
#include "worker/shared_damage.h"
#include "worker/stream_conversion.h"
#include "worker/unindexed_jobs.h"

namespace steadydisk::worker {
namespace {

Result<> read_backup(Attempt& attempt, const repository::BackupHeader& header, size_t index,
                     size_t count) {
  const uint64_t block_count = header.snapshot.get_block_count();
  const auto report_run = [&](const repository::BlockRun& run) {
    return attempt.report_progress(index, count, run.blocks.end, block_count);
  };
  return repository::BackupReader::open_backup(attempt.store, header.id)
      .and_then([&](const repository::BackupReader& reader) {
        if (const Result<> present = reader.check_inheritable(); !present) {
          attempt.add_warning(fmt::format("backup {} is at risk: {}",
                                          repository::format_job_id(header.id),
                                          present.error().message));
        }
        return repository::verify_backup(reader, report_run);
      })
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

// The ids of the selected backups that are known to have succeeded.
std::set<std::string> list_succeeded_ids(const Attempt& attempt) {
  const proto::VerifyJob& job = attempt.get_job().verify();
  std::set<std::string> ids(job.expected_ids().begin(), job.expected_ids().end());
  for (const auto& [name, state] : attempt.assignment.lineages()) {
    for (const uint64_t number : state.backup_job_numbers()) {
      ids.insert(repository::format_job_id({name, number}));
    }
  }
  return ids;
}

// Tells a lost commit from that of a running or interrupted job. Release 0.3.0 confirms no commit,
// but only a successful backup becomes a base. The identity does not suffice, since a retry has it.
Result<bool> is_commit_lost(const repository::BackupHeader& header,
                            const repository::BackupListing& listing,
                            const std::vector<repository::Lineage>& lineages) {
  const auto lineage =
      std::ranges::find(lineages, header.id.lineage, &repository::Lineage::get_name);
  if (Result<bool> is_lost =
          repository::is_confirmed_commit_lost(lineage->get_store(), header.group_commit_id);
      !is_lost || *is_lost) {
    return is_lost;
  }
  for (const repository::BackupHeader& other : listing.backups) {
    if (other.id.lineage != header.id.lineage || other.id.number <= header.id.number ||
        other.base_identity != header.snapshot.identity) {
      continue;
    }
    const Result<repository::Manifest> increment = lineage->read_manifest(other.id.number);
    if (!increment && increment.error().code != ErrorCode::kNotFound) {
      return tl::unexpected(increment.error());
    }
    if (increment && std::ranges::any_of(increment->layers, [&](const repository::Layer& layer) {
          return std::ranges::count(layer, header.id.number,
                                    &repository::PackReference::job_number) > 0;
        })) {
      return true;
    }
  }
  return false;
}

// For an uncommitted backup that nothing shows to have succeeded. A job of release 0.3.0 leaves the
// same objects whether it was interrupted or its commit is lost.
Result<> check_job_was_unfinished(const Attempt& attempt, const repository::BackupHeader& header) {
  return find_first_indexed_job(attempt, header.id.lineage).and_then([&](uint64_t first_number) {
    const auto& failed_numbers = attempt.get_lineage_state(header.id.lineage).failed_job_numbers();
    if (header.id.number >= first_number ||
        std::ranges::count(failed_numbers, header.id.number) > 0) {
      return Result<>();
    }
    return Result<>(make_error(
        ErrorCode::kFailedPrecondition,
        "'{}@{}' cannot be restored without {}, and nothing shows whether its job was interrupted "
        "or that object is lost; if the backup is not needed, run `steadydisk backup prune --id "
        "{}`",
        header.snapshot.volume, header.snapshot.name,
        repository::format_group_commit_key(header.group_commit_id),
        repository::format_job_id(header.id)));
  });
}

// A listing has not found the commit of `header`, which a read must confirm.
Result<> confirm_commit_absent(repository::ObjectStore& store,
                               const repository::BackupHeader& header) {
  const std::string key = repository::format_group_commit_key(header.group_commit_id);
  return repository::has_object(store, key).and_then([&](bool exists) {
    return exists ? tl::unexpected(repository::make_omission_error(key)) : Result<>();
  });
}

// True if the commit of `header` is still unreadable in the fourth attempt, while the repository
// answers.
bool is_commit_unreadable(const Attempt& attempt, const repository::BackupHeader& header) {
  if (!attempt.suspects_unreadable_object()) {
    return false;
  }
  const Result<bool> exists = repository::has_object(
      attempt.store, repository::format_group_commit_key(header.group_commit_id));
  return !exists && exists.error().code == ErrorCode::kUnavailable &&
         check_marker(attempt.store).has_value();
}

void add_backup_once(const repository::BackupHeader& header,
                     std::vector<repository::BackupHeader>& backups) {
  if (std::ranges::count(backups, header.id, &repository::BackupHeader::id) == 0) {
    backups.push_back(header);
  }
}

// Restores and keep counts rely on it once `damaged` is marked.
void add_previous_copy(const repository::BackupHeader& damaged,
                       const std::vector<repository::BackupHeader>& copies,
                       std::vector<repository::BackupHeader>& backups) {
  const auto previous = std::find_if(copies.rbegin(), copies.rend(), [&](const auto& copy) {
    return copy.id.lineage == damaged.id.lineage && copy.id.number < damaged.id.number &&
           copy.snapshot.identity == damaged.snapshot.identity;
  });
  if (previous != copies.rend()) {
    add_backup_once(*previous, backups);
  }
}

}  // namespace

// It continues after damage, so that the manager learns of each base that it must not use.
Result<> run_verification(Attempt& attempt) {
  const proto::VerifyJob& job = attempt.get_job().verify();
  const auto lineages =
      load_indexed_lineages(attempt.store, make_id_prefix(job.selection(), job.shard()));
  // A listed manifest counts as lost if reads still do not find it in the fourth attempt.
  const auto is_manifest_lost = [&](const repository::JobId& id) {
    return attempt.suspects_unreadable_object() &&
           !repository::has_object(attempt.store, repository::format_object_key({id}))
                .value_or(true) &&
           check_marker(attempt.store).has_value();
  };
  const auto all_backups = lineages.and_then(
      [&](const auto& loaded) { return repository::list_backups(loaded, is_manifest_lost); });
  if (!all_backups) {
    return tl::unexpected(all_backups.error());
  }
  repository::BackupListing listing = filter_backups(*all_backups, job.selection());
  std::optional<Error> first_error;
  const auto record_damage = [&](const repository::JobId& backup_id, const Error& error) {
    const std::string id = repository::format_job_id(backup_id);
    const Error damage{
        repository::is_stale_listing_error(error) ? ErrorCode::kCorruption : error.code,
        fmt::format("backup {} is unusable: {}", id, error.message)};
    spdlog::error("{}", damage.message);
    attempt.result.add_damaged_backup_ids(id);
    first_error = first_error.value_or(damage);
  };
  // Only a tombstone excuses a backup that is not found.
  const auto handle_absence = [&](const repository::JobId& id) -> Result<> {
    Result<> pruned = repository::Lineage::confirm_pruned(attempt.store, id);
    if (pruned || pruned.error().code != ErrorCode::kCorruption) {
      return pruned;
    }
    record_damage(id, pruned.error());
    return {};
  };
  const std::set<std::string> succeeded_ids = list_succeeded_ids(attempt);
  std::set<std::string> missing_ids = succeeded_ids;
  if (selects_whole_lineages(job.selection())) {
    add_unlisted_ids(*lineages, missing_ids);
  }
  for (const repository::BackupHeader& header : all_backups->backups) {
    missing_ids.erase(repository::format_job_id(header.id));
  }
  for (const repository::UnusableBackup& backup : all_backups->unusable_backups) {
    missing_ids.erase(repository::format_job_id(backup.id));
  }
  Result<> unproved_status;
  for (const repository::UnusableBackup& backup : listing.unusable_backups) {
    const bool may_be_unfinished =
        is_uncommitted(backup) && !succeeded_ids.contains(repository::format_job_id(backup.id));
    const repository::BackupHeader header = backup.header.value_or(repository::BackupHeader());
    if (may_be_unfinished && has_usable_copy(header, *all_backups)) {
      continue;
    }
    if (is_uncommitted(backup) && is_commit_unreadable(attempt, header)) {
      record_damage(backup.id, backup.error);
      continue;
    }
    const Result<bool> is_damaged =
        may_be_unfinished ? is_commit_lost(header, *all_backups, *lineages) : true;
    if (!is_damaged) {
      return tl::unexpected(is_damaged.error());
    }
    if (*is_damaged && is_uncommitted(backup)) {
      if (Result<> absent = confirm_commit_absent(attempt.store, header); !absent) {
        return absent;
      }
    }
    if (*is_damaged) {
      record_damage(backup.id, backup.error);
    } else {
      unproved_status =
          unproved_status.and_then([&] { return check_job_was_unfinished(attempt, header); });
      attempt.add_warning(fmt::format(
          "'{}@{}' cannot be restored, because its job has not finished or an object is lost: {}",
          header.snapshot.volume, header.snapshot.name, backup.error.message));
    }
  }
  for (const repository::UnusableBackup& backup :
       list_hidden_backups(*lineages, *all_backups, attempt.start_unix_seconds)) {
    if (backup.header && is_selected(job.selection(), *backup.header)) {
      attempt.add_warning(backup.error.message);
    }
  }
  for (const std::string& id : missing_ids) {
    const auto [name, number] = split_backup_id(id);
    if (Result<> handled = handle_absence({name, number}); !handled) {
      return handled;
    }
  }
  const std::vector<repository::BackupHeader> copies = listing.backups;
  remove_duplicates(listing.backups);
  // A restore reads an older copy if the newest is marked, even if that is intact again.
  if (listing.backups.size() < copies.size()) {
    auto restored = select_intact_copies(attempt.store, *all_backups, job.selection());
    if (!restored) {
      return tl::unexpected(restored.error());
    }
    remove_duplicates(restored->backups);
    for (const repository::BackupHeader& header : restored->backups) {
      add_backup_once(header, listing.backups);
    }
  }
  std::map<std::string, std::string> read_errors;  // By lineage.
  Result<> status;
  Result<> unreadable_status;
  for (size_t index = 0; status && index < listing.backups.size(); ++index) {
    const repository::BackupHeader header = listing.backups[index];
    Result<> verified = read_backup(attempt, header, index, listing.backups.size());
    if (!verified && verified.error().code == ErrorCode::kNotFound) {
      verified = handle_absence(header.id);
    }
    if (!verified && verified.error().code == ErrorCode::kCorruption) {
      record_damage(header.id, verified.error());
      add_previous_copy(header, copies, listing.backups);
      read_errors[header.id.lineage] += verified.error().message + "\n";
    } else if (!verified && is_pack_unreadable(attempt, verified.error())) {
      read_errors[header.id.lineage] += verified.error().message + "\n";
      unreadable_status = unreadable_status ? verified : unreadable_status;
    } else {
      status = verified;
    }
  }
  const int unusable_count = attempt.result.damaged_backup_ids_size();
  report_shared_damage(attempt, read_errors);
  if (!status || !unreadable_status) {
    return status ? unreadable_status : status;
  }
  if (first_error) {
    return make_error(first_error->code, "{} (unusable_count={})", first_error->message,
                      unusable_count);
  }
  if (!unproved_status) {
    return unproved_status;
  }
  if (attempt.result.totals().backup_count() == 0 && !is_sharded(job.selection())) {
    return tl::unexpected(explain_empty_listing(listing, job.selection()));
  }
  return check_keys(attempt, listing.backups).map_error([&](Error error) {
    attempt.result.clear_totals();
    return error;
  });
}

}  // namespace steadydisk::worker
