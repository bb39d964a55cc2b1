#include <algorithm>
#include <optional>
#include <vector>

#include "backup/stream_import.h"
#include "control/standby_rules.h"
#include "repository/layer_reader.h"
#include "repository/read_ahead_source.h"
#include "worker/attempt.h"
#include "worker/shared_damage.h"
#include "worker/standby_source.h"
#include "worker/stream_conversion.h"

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using repository::Layer;
using repository::Lineage;

// The changes of each increment, or else the target's whole contents.
Result<std::vector<Layer>> read_layers(const Lineage& lineage, const ImportPlan& plan,
                                       const BackupHeader& target) {
  if (plan.job_numbers.empty()) {
    return lineage.read_complete_manifest(target.id.number).map([](repository::Manifest manifest) {
      return std::move(manifest.layers);
    });
  }
  std::vector<Layer> layers;
  for (const uint64_t job_number : plan.job_numbers) {
    Result<repository::Manifest> manifest = lineage.read_complete_manifest(job_number);
    if (!manifest) {
      return tl::unexpected(manifest.error());
    }
    layers.push_back(std::move(manifest->layers.back()));
  }
  return layers;
}

// Applies one backup to one member.
class MemberUpdate {
 public:
  MemberUpdate(Attempt& attempt, int member_index, const BackupHeader& target,
               const ImportPlan& plan)
      : attempt_(attempt),
        job_(attempt.get_job().standby()),
        member_index_(member_index),
        target_(target),
        plan_(plan),
        header_(make_stream_header(target.snapshot)) {
    header_.snapshot = plan.snapshot;
    // A demoted volume may have grown more than its source, and cannot shrink.
    header_.size_bytes = std::max(header_.size_bytes, job_.volumes(member_index).size_bytes());
    if (plan.base) {
      header_.base_snapshot = plan.base->name();
      header_.base_identity = plan.base->identity();
    }
  }

  Result<> apply_backup(const backup::Environment& environment) {
    const Result<Lineage> lineage = Lineage::load_lineage(attempt_.store, target_.id.lineage);
    const Result<std::vector<Layer>> layers = lineage.and_then(
        [&](const Lineage& loaded) { return read_layers(loaded, plan_, target_); });
    if (!layers) {
      return tl::unexpected(layers.error());
    }
    repository::LayerReader reader(
        *lineage, plan_.job_numbers.empty() ? target_.id.number : plan_.job_numbers.front(),
        *layers, {0, target_.snapshot.get_block_count()});
    const uint64_t block_count = target_.snapshot.get_block_count();
    repository::LayerReader total_reader = reader;
    repository::LayerReader range_reader = reader;
    const Result<uint64_t> data_bytes = total_reader.count_data_bytes({0, block_count});
    if (!data_bytes) {
      return tl::unexpected(record_damage(data_bytes.error()));
    }
    const auto& snapshots = job_.volumes(member_index_).snapshots();
    const auto count_range_bytes = [&](Interval bytes) {
      return range_reader.count_data_bytes({std::min(bytes.begin / kBlockSize, block_count),
                                            std::min(bytes.end / kBlockSize, block_count)});
    };
    const backup::ImportTarget destination{
        .volume = job_.standby().members(member_index_).volume(),
        .consistency_group = job_.standby().consistency_group(),
        .discards_changes = true,
        .data_bytes = *data_bytes,
        .count_range_bytes = count_range_bytes,
        .newest_snapshot = snapshots.empty() ? "" : snapshots.rbegin()->name()};
    const auto source = [&](backup::RecordVisitor visitor) {
      const Result<> visited = [&] {
        repository::ReadAheadSource runs(reader);  // It uses the store until its destruction.
        return visit_records(runs, visitor);
      }();
      return visited.map_error([&](const Error& error) { return record_damage(error); });
    };
    return prepare_volume(environment, destination.volume)
        .and_then([&] { return backup::import_records(environment, header_, source, destination); })
        .map([&](uint64_t) { attempt_.add_backup(data_bytes_); });
  }

 private:
  // The marks make the source's next backup full, so that the standby can continue.
  Error record_damage(const Error& error) {
    if (error.code == ErrorCode::kCorruption) {
      report_shared_damage(attempt_, {{target_.id.lineage, error.message}});
    }
    return error;
  }

  Result<> prepare_volume(const backup::Environment& environment, const std::string& name) const {
    const proto::StandbyJob::LocalVolume& local = job_.volumes(member_index_);
    Result<> result;
    if (local.has_unfinished_import() && (local.import_identity() != header_.identity ||
                                          local.import_base_snapshot() != header_.base_snapshot)) {
      result = backup::abort_import(environment, name);
    }
    if (!result || local.size_bytes() == 0 || local.size_bytes() == header_.size_bytes) {
      return result;
    }
    proto::AdminRequest request;
    request.mutable_resize_volume()->set_name(name);
    request.mutable_resize_volume()->set_size_bytes(header_.size_bytes);
    result = backup::DirectClient(environment).send_request(request).map([](const auto&) {});
    // The abort of a first import deletes the volume.
    return !result && result.error().code == ErrorCode::kNotFound ? Result<>() : result;
  }

  Result<> visit_records(repository::BlockSource& reader, backup::RecordVisitor visitor) {
    // An unrelated base may have data wherever the target has none.
    const bool clears_gaps = plan_.base && plan_.job_numbers.empty();
    const uint64_t block_count = (header_.size_bytes + kBlockSize - 1) / kBlockSize;
    const uint64_t stored_bytes = header_.layout.get_stored_size(header_.size_bytes);
    uint64_t next_block = 0;
    const auto visit_gap = [&](uint64_t end_block) {
      return clears_gaps && next_block < end_block
                 ? visitor(convert_run({{next_block, end_block}}, stored_bytes))
                 : Result<>();
    };
    const auto visit_run = [&](const repository::BlockRun& run) {
      data_bytes_ += run.data.size();
      return attempt_
          .report_progress(member_index_, job_.volumes_size(), run.blocks.end, block_count)
          .and_then([&] { return visit_gap(run.blocks.begin); })
          .and_then([&] {
            next_block = run.blocks.end;
            return visitor(convert_run(run, stored_bytes));
          });
    };
    return repository::consume_runs(reader, visit_run).and_then([&] {
      return visit_gap(block_count);
    });
  }

  Attempt& attempt_;
  const proto::StandbyJob& job_;
  int member_index_;
  const BackupHeader& target_;
  const ImportPlan& plan_;
  backup::StreamHeader header_;
  uint64_t data_bytes_ = 0;
};

Result<> apply_cut(Attempt& attempt, const backup::Environment& environment,
                   const std::vector<Candidates>& candidates, const Cut& cut) {
  const proto::StandbyJob& job = attempt.get_job().standby();
  proto::Standby advanced;
  advanced.set_source_snapshot(cut.front().snapshot.name);
  advanced.set_source_epoch(cut.front().snapshot.epoch);
  const std::string local_name = select_local_name(job, cut);
  Result<> result;
  for (int index = 0; result && index < job.volumes_size(); ++index) {
    const BackupHeader& target = cut[index];
    const ImportPlan plan = plan_import(job.volumes(index), candidates[index], target, local_name);
    if (!plan.is_imported) {
      result = MemberUpdate(attempt, index, target, plan).apply_backup(environment);
    }
    proto::Standby::Member& member = *advanced.add_members();
    member.set_snapshot(plan.snapshot);
    member.set_identity(target.snapshot.identity);
    member.set_backup_id(repository::format_job_id(target.id));
  }
  return result.map([&] { *attempt.result.mutable_advanced_standby() = std::move(advanced); });
}

// For a poll that has found nothing to import.
Result<> check_source_exists(repository::ObjectStore& store, const proto::StandbyJob& job) {
  const proto::Standby& standby = job.standby();
  if (standby.cut_unix_seconds() == 0) {
    return make_error(ErrorCode::kNotFound,
                      "the repository has no backup of '{}' from another cluster", standby.name());
  }
  // That listing is too expensive for every poll.
  return !is_at_demotion(standby) && (standby.is_overdue() || !job.requested_snapshot().empty())
             ? check_lineages_continue(store, standby)
             : Result<>();
}

}  // namespace

Result<> run_standby_update(Attempt& attempt) {
  const proto::StandbyJob& job = attempt.get_job().standby();
  const Result<Source> source =
      read_source(attempt.store, job, *attempt.result.mutable_standby_report());
  const Result<Cut> next_cut = source.and_then(
      [&](const Source& found) { return select_unmarked_cut(attempt.store, job, found); });
  if (!next_cut) {
    return tl::unexpected(next_cut.error());
  }
  const Cut& cut = *next_cut;
  if (cut.empty()) {
    return check_source_exists(attempt.store, job);
  }
  if (const repository::SnapshotDescription& snapshot = cut.front().snapshot;
      !job.standby().consistency_group().empty() && snapshot.group_volume_count > cut.size()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the source's consistency group has {} volumes at snapshot '{}', but the standby has {}",
        snapshot.group_volume_count, snapshot.name, cut.size());
  }
  return attempt.access_cluster([&](const backup::Environment& environment) {
    return apply_cut(attempt, environment, source->candidates, cut);
  });
}

}  // namespace steadydisk::worker
