#include <algorithm>
#include <vector>

#include "backup/snapshot_reader.h"
#include "backup/stream_import.h"
#include "control/job_description.h"
#include "repository/read_ahead_source.h"
#include "worker/attempt.h"
#include "worker/backup_selection.h"
#include "worker/damage_marks.h"
#include "worker/repository_access.h"
#include "worker/shared_damage.h"
#include "worker/stream_conversion.h"

namespace steadydisk::worker {
namespace {

using repository::BackupReader;

// Omits the backups in which this attempt has found damage.
Result<BackupReader> open_source(const Attempt& attempt) {
  const proto::RestoreJob& job = attempt.get_job().restore();
  const proto::BackupSelection& source = job.source();
  auto lineages = repository::Lineage::load_lineages(attempt.store, make_id_prefix(source, 0),
                                                     make_marker_predicate(attempt.store));
  if (!lineages) {
    return tl::unexpected(lineages.error());
  }
  if (!source.id().empty() && !lineages->empty()) {
    lineages->front().reveal_locked_backups(attempt.start_unix_seconds);
  }
  const auto may_be_unreadable = [&](const repository::JobId& id) {
    return source.id().empty()
               ? attempt.suspects_unreadable_object() && check_marker(attempt.store).has_value()
               : source.id() != repository::format_job_id(id);
  };
  const auto is_other_snapshot = [&](const repository::BackupHeader& header) {
    return !job.identity().empty() && header.snapshot.identity != job.identity();
  };
  return repository::list_backups(*lineages, may_be_unreadable)
      .and_then([&](repository::BackupListing all_backups) {
        std::erase_if(all_backups.backups, [&](const repository::BackupHeader& header) {
          return std::ranges::count(attempt.result.damaged_backup_ids(),
                                    repository::format_job_id(header.id)) > 0;
        });
        return select_intact_copies(attempt.store, std::move(all_backups), source);
      })
      .and_then([&](repository::BackupListing listing) -> Result<BackupReader> {
        std::erase_if(listing.backups, is_other_snapshot);
        std::erase_if(listing.unusable_backups, [&](const repository::UnusableBackup& backup) {
          return backup.header && is_other_snapshot(*backup.header);
        });
        if (listing.backups.empty()) {
          return tl::unexpected(explain_empty_listing(listing, source));
        }
        for (const repository::UnusableBackup& backup : listing.unusable_backups) {
          if (!backup.header) {
            return make_error(ErrorCode::kFailedPrecondition,
                              "an unreadable backup may have the same name, so confirm the other "
                              "with --id {}: {}",
                              repository::format_job_id(listing.backups.back().id),
                              backup.error.message);
          }
        }
        return check_single_snapshot(listing, source).and_then([&] {
          const repository::JobId& id = listing.backups.back().id;
          // A newer listing would not have the same view of the tombstones.
          auto& lineage = *std::ranges::find(*lineages, id.lineage, &repository::Lineage::get_name);
          return source.id().empty() && lineage.get_tombstone_status()
                     ? BackupReader::open_backup(attempt.store, id)
                     : BackupReader::open_backup(std::move(lineage), id);
        });
      });
}

// An earlier attempt may have finished without a report.
bool is_restored(const backup::Environment& environment, const std::string& volume,
                 const backup::StreamHeader& header) {
  const auto reader =
      backup::SnapshotReader::open_snapshot(environment, volume, header.snapshot, "");
  return reader && (*reader)->get_header().identity == header.identity;
}

Result<> import_backup(Attempt& attempt, const backup::Environment& environment,
                       const BackupReader& reader) {
  const repository::SnapshotDescription& snapshot = reader.get_manifest().header.snapshot;
  const backup::StreamHeader header = make_stream_header(snapshot);
  const auto record_damage = [&](const Error& error) {
    if (error.code == ErrorCode::kCorruption) {
      attempt.result.add_damaged_backup_ids(
          repository::format_job_id(reader.get_manifest().header.id));
    }
    return error;
  };
  const Result<uint64_t> total_bytes = reader.count_data_bytes({0, snapshot.get_block_count()});
  if (!total_bytes) {
    return tl::unexpected(record_damage(total_bytes.error()));
  }
  const backup::ImportTarget target{
      .volume = attempt.get_job().volumes(0).name(),
      .consistency_group = attempt.get_job().restore().consistency_group(),
      .data_bytes = *total_bytes};
  uint64_t data_bytes = 0;
  const auto produce_records = [&](backup::RecordVisitor visitor) {
    const auto visit_run = [&](const repository::BlockRun& run) {
      data_bytes += run.data.size();
      return attempt.report_progress(0, 1, run.blocks.end, snapshot.get_block_count())
          .and_then([&] {
            return visitor(convert_run(run, snapshot.layout.get_stored_size(snapshot.size_bytes)));
          });
    };
    const auto contents = reader.read_contents({0, snapshot.get_block_count()});
    repository::ReadAheadSource source(*contents);
    return repository::consume_runs(source, visit_run).map_error(record_damage);
  };
  const Result<uint64_t> imported =
      backup::import_records(environment, header, produce_records, target);
  if (!imported && (imported.error().code != ErrorCode::kAlreadyExists ||
                    !is_restored(environment, target.volume, header))) {
    return tl::unexpected(imported.error());
  }
  attempt.add_backup(data_bytes);
  return {};
}

}  // namespace

// No mark records the damage that this attempt finds, so it tries each copy.
Result<> run_restore(Attempt& attempt) {
  Result<> result;
  while (true) {
    const Result<BackupReader> reader = open_source(attempt);
    if (!reader) {
      return result ? Result<>(tl::unexpected(reader.error())) : result;
    }
    const int damaged_count = attempt.result.damaged_backup_ids_size();
    result = attempt.access_cluster([&](const backup::Environment& environment) {
      return import_backup(attempt, environment, *reader);
    });
    if (result || attempt.result.damaged_backup_ids_size() == damaged_count) {
      return result;
    }
    report_shared_damage(attempt,
                         {{reader->get_manifest().header.id.lineage, result.error().message}});
  }
}

}  // namespace steadydisk::worker
