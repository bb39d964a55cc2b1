#include <algorithm>
#include <set>
#include <string>

#include "backup/snapshot_reader.h"
#include "repository/backup_reader.h"
#include "repository/backup_writer.h"
#include "repository/group_commit.h"
#include "worker/attempt.h"
#include "worker/backup_index.h"
#include "worker/damage_marks.h"
#include "worker/lineage_index.h"
#include "worker/stream_conversion.h"
#include "worker/unindexed_jobs.h"

namespace steadydisk::worker {
namespace {

using repository::JobId;

bool is_backed_up(const proto::JobVolume& volume) {
  return !volume.base_identity().empty() && volume.base_identity() == volume.identity();
}

// Has the manager forget a damaged base, and repeat the job.
Error handle_repository_error(Attempt& attempt, const proto::JobVolume& volume, Error error) {
  if (volume.base_snapshot().empty() ||
      (error.code != ErrorCode::kCorruption && error.code != ErrorCode::kNotFound)) {
    return error;
  }
  // One listing shows no loss, but a persistent omission must not stop the volume's backups.
  if (error.code == ErrorCode::kNotFound && !attempt.suspects_unreadable_object()) {
    if (const Result<> pruned = repository::Lineage::confirm_pruned(
            attempt.store, {volume.lineage(), volume.base_job_number()});
        !pruned && pruned.error().code == ErrorCode::kUnavailable) {
      return pruned.error();
    }
  }
  attempt.result.add_damaged_backup_ids(
      repository::format_job_id({volume.lineage(), volume.base_job_number()}));
  return {ErrorCode::kUnavailable,
          fmt::format("the base is unusable, so the next attempt is full: {}", error.message)};
}

repository::BackupRequest make_request(const Attempt& attempt, const proto::JobVolume& volume,
                                       repository::SnapshotDescription snapshot,
                                       const std::string& commit_id) {
  const proto::Job& job = attempt.get_job();
  const uint64_t lock_seconds = attempt.assignment.repository().lock_seconds();
  repository::BackupRequest request{
      .header = {{volume.lineage(), volume.job_number()},
                 std::move(snapshot),
                 volume.base_identity(),
                 commit_id,
                 lock_seconds == 0 ? 0 : attempt.start_unix_seconds + lock_seconds},
      .base_job_number = volume.base_identity().empty() ? 0 : volume.base_job_number()};
  request.lock_margin_seconds = std::min<uint64_t>(request.lock_margin_seconds, lock_seconds);
  request.header.snapshot.consistency_group = job.backup().consistency_group();
  request.header.snapshot.schedule = job.schedule();
  request.header.snapshot.epoch = volume.snapshot_epoch();
  request.header.snapshot.group_volume_count = job.backup().group_volume_count();
  return request;
}

// A base that has the job's snapshot is its result only if no other schedule can prune it, and its
// lock lasts as long as a new one.
bool is_reusable(const Attempt& attempt, const proto::JobVolume& volume,
                 const repository::BackupHeader& base) {
  const repository::BackupHeader header = make_request(attempt, volume, base.snapshot, "").header;
  return (base.snapshot.schedule.empty() || base.snapshot.schedule == header.snapshot.schedule) &&
         base.retain_until_unix_seconds >= header.retain_until_unix_seconds;
}

// A keep count knows a cut only by its commit, which must therefore list every member. So a group
// reuses either one earlier commit's backups for all its volumes, or none.
bool is_group_reusable(const Attempt& attempt) {
  const auto& volumes = attempt.get_job().volumes();
  std::set<std::string> commit_ids;
  return std::ranges::all_of(volumes, is_backed_up) &&
         std::ranges::all_of(volumes, [&](const proto::JobVolume& volume) {
           const auto base = repository::Lineage::load_lineage(attempt.store, volume.lineage())
                                 .and_then([&](const repository::Lineage& lineage) {
                                   return lineage.read_manifest(volume.base_job_number());
                                 });
           commit_ids.insert(base ? base->header.group_commit_id : "");
           return !commit_ids.contains("") && commit_ids.size() == 1 &&
                  is_reusable(attempt, volume, base->header);
         });
}

// The base has the job's snapshot. Unless it is the job's result, the job copies its manifest.
// `commit` has an id if the job writes all members of a group.
Result<> reuse_base(Attempt& attempt, const proto::JobVolume& volume,
                    repository::GroupCommit& commit) {
  const auto base = repository::BackupReader::open_backup(
      attempt.store, {volume.lineage(), volume.base_job_number()});
  if (!base) {
    Error error = base.error();
    // The backup has been committed, so its commit is lost.
    error.code = error.code == ErrorCode::kFailedPrecondition ? ErrorCode::kCorruption : error.code;
    return tl::unexpected(error);
  }
  const repository::BackupHeader& header = base->get_manifest().header;
  if (commit.id.empty() && is_reusable(attempt, volume, header)) {
    (*attempt.result.mutable_backup_job_numbers())[volume.lineage()] = header.id.number;
    return base->check_inheritable();
  }
  const repository::BackupRequest request =
      make_request(attempt, volume, header.snapshot, commit.id);
  commit.members.push_back(request.header.id);
  return repository::copy_backup(attempt.store, request).map([](const repository::Manifest&) {});
}

Result<> write_snapshot(Attempt& attempt, int volume_index, const std::string& commit_id,
                        backup::SnapshotReader& reader) {
  const proto::Job& job = attempt.get_job();
  const proto::JobVolume& volume = job.volumes(volume_index);
  const backup::StreamHeader& header = reader.get_header();
  if (header.identity != volume.identity() || header.base_identity != volume.base_identity()) {
    return make_error(ErrorCode::kUnavailable, "snapshot '{}@{}' or its base has been replaced",
                      volume.name(), volume.snapshot());
  }
  const repository::BackupRequest request =
      make_request(attempt, volume, describe_snapshot(header), commit_id);

  uint64_t data_bytes = 0;
  bool has_source_failed = false;
  const auto produce_runs = [&](repository::RunConsumer consumer) {
    Result<> written;
    Result<> read = reader.read_records(0, [&](const backup::StreamRecord& record) {
      data_bytes += record.data.size();
      return written = attempt
                           .report_progress(volume_index, job.volumes_size(), record.bytes.end,
                                            header.size_bytes)
                           .and_then([&] { return convert_record(record, consumer); });
    });
    has_source_failed = !read && written;
    return read;
  };
  return repository::write_backup(attempt.store, request, produce_runs)
      .map([&](const repository::Manifest&) { attempt.add_backup(data_bytes); })
      .map_error([&](const Error& error) {
        return has_source_failed ? error : handle_repository_error(attempt, volume, error);
      });
}

Result<> back_up_volume(Attempt& attempt, const backup::Environment& environment, int volume_index,
                        repository::GroupCommit& commit) {
  const proto::JobVolume& volume = attempt.get_job().volumes(volume_index);
  const JobId id{volume.lineage(), volume.job_number()};
  (*attempt.result.mutable_backup_job_numbers())[id.lineage] = id.number;
  if (is_backed_up(volume)) {
    return reuse_base(attempt, volume, commit)
        .map([&] { attempt.add_backup(0); })
        .map_error(
            [&](const Error& error) { return handle_repository_error(attempt, volume, error); });
  }
  commit.members.push_back(id);
  return backup::SnapshotReader::open_snapshot(environment, volume.name(), volume.snapshot(),
                                               volume.base_snapshot())
      .and_then([&](const std::unique_ptr<backup::SnapshotReader>& reader) {
        return write_snapshot(attempt, volume_index, commit.id, *reader);
      });
}

// After one unusable base, so that a group does not need an attempt for each.
void report_unusable_bases(Attempt& attempt, int first_index) {
  for (int index = first_index; index < attempt.get_job().volumes_size(); ++index) {
    const proto::JobVolume& volume = attempt.get_job().volumes(index);
    if (volume.base_snapshot().empty()) {
      continue;
    }
    const Result<> usable =
        repository::Lineage::load_lineage(attempt.store, volume.lineage())
            .and_then([&](const repository::Lineage& lineage) {
              return lineage.read_complete_manifest(volume.base_job_number())
                  .and_then([&](const auto& base) { return lineage.check_inheritable(base); });
            });
    if (!usable) {
      handle_repository_error(attempt, volume, usable.error());
    }
  }
}

// Fails with kCorruption if the base is marked as damaged, or uses a pack of a marked backup.
Result<> check_base_unmarked(repository::ObjectStore& store, const JobId& base) {
  const Result<std::set<uint64_t>> numbers = list_damaged_backups(store, base.lineage);
  if (!numbers || numbers->empty()) {
    return numbers.map([](const auto&) {});
  }
  const auto is_marked = [&](const repository::PackReference& pack) {
    return numbers->contains(pack.job_number);
  };
  return repository::Lineage::load_lineage(store, base.lineage)
      .and_then([&](const auto& lineage) { return lineage.read_manifest(base.number); })
      .and_then([&](const repository::Manifest& manifest) -> Result<> {
        if (numbers->contains(base.number) ||
            std::ranges::any_of(manifest.layers, [&](const repository::Layer& layer) {
              return std::ranges::any_of(layer, is_marked);
            })) {
          return make_error(ErrorCode::kCorruption,
                            "a job has found damage in backup={} or in one that it is based on",
                            repository::format_job_id(base));
        }
        return {};
      });
}

// From the job's fourth attempt on, fails with kCorruption if a listing omits a pack of the base,
// or if no read finds its listed manifest.
Result<> check_base_listed(const Attempt& attempt, const JobId& base) {
  if (!attempt.suspects_unreadable_object()) {
    return {};
  }
  const Result<repository::Manifest> manifest =
      repository::Lineage::load_lineage(attempt.store, base.lineage)
          .and_then(
              [&](const auto& lineage) { return lineage.read_complete_manifest(base.number); });
  if (!manifest && manifest.error().code == ErrorCode::kUnavailable &&
      (repository::is_omission_error(manifest.error()) ||
       !repository::has_object(attempt.store, repository::format_object_key({base}))
            .value_or(true))) {
    return make_error(ErrorCode::kCorruption, "{}", manifest.error().message);
  }
  return {};
}

// The catalog lacks the damage that another cluster has found. It reports every unusable base, so
// that a group does not need an attempt for each.
Result<> check_bases_unmarked(Attempt& attempt) {
  Result<> result;
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    const JobId base{volume.lineage(), volume.base_job_number()};
    const Result<> usable = volume.base_snapshot().empty()
                                ? Result<>()
                                : check_base_listed(attempt, base).and_then([&] {
                                    return check_base_unmarked(attempt.store, base);
                                  });
    if (usable) {
      continue;
    }
    if (usable.error().code == ErrorCode::kUnavailable) {
      return tl::unexpected(usable.error());
    }
    // Storage that refuses the listing of the marks must still accept backups.
    if (const Error error = handle_repository_error(attempt, volume, usable.error());
        error.code == ErrorCode::kUnavailable) {
      result = tl::unexpected(error);
    }
  }
  return result;
}

Result<> index_lineages(Attempt& attempt) {
  Result<> result;
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    result = result.and_then([&] { return index_lineage(attempt.store, volume.lineage()); });
  }
  return result;
}

// Storage that forbids the replacement of an object must still accept backups.
Result<> index_backups(Attempt& attempt) {
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    const repository::JobId job{volume.lineage(), volume.job_number()};
    Result<> indexed = index_backup(attempt.store, job).and_then([&] {
      return update_index_boundary(attempt, job).map([](uint64_t) {});
    });
    if (indexed) {
      continue;
    }
    const ErrorCode code = indexed.error().code;
    if (code == ErrorCode::kUnavailable || code == ErrorCode::kNoSpace ||
        code == ErrorCode::kFenced) {
      return indexed;
    }
    attempt.add_warning(
        fmt::format("cannot index the backup of '{}': {}", volume.name(), indexed.error().message));
  }
  return {};
}

Result<> back_up_volumes(Attempt& attempt) {
  return attempt.access_cluster([&](const backup::Environment& environment) {
    const int volume_count = attempt.get_job().volumes_size();
    repository::GroupCommit commit;
    if (volume_count > 1 && !is_group_reusable(attempt)) {
      commit.id =
          fmt::format("{:016x}{:016x}", environment.runtime.get_random("worker").draw_bits(),
                      attempt.assignment.attempt_id());
    }
    Result<> result;
    for (int index = 0; result && index < volume_count; ++index) {
      result = back_up_volume(attempt, environment, index, commit);
      if (!attempt.result.damaged_backup_ids().empty()) {
        report_unusable_bases(attempt, index + 1);
      }
    }
    if (!result || commit.id.empty()) {
      return result;
    }
    // This attempt has written or checked each object, so a missing one is probably only unlisted.
    return repository::commit_group(attempt.store, commit)
        .map_error([](Error error) {
          if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption) {
            error.code = ErrorCode::kUnavailable;
          }
          return error;
        })
        .and_then([&] { return repository::confirm_group_commit(attempt.store, commit); });
  });
}

}  // namespace

Result<> run_backup(Attempt& attempt) {
  return index_lineages(attempt)
      .and_then([&] { return index_backups(attempt); })
      .and_then([&] { return check_bases_unmarked(attempt); })
      .and_then([&] { return back_up_volumes(attempt); })
      .and_then([&] { return index_lineages(attempt); });
}

}  // namespace steadydisk::worker
