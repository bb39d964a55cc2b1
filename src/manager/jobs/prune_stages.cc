#include "manager/jobs/prune_stages.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "control/job_description.h"
#include "manager/jobs/lineage_tracking.h"

namespace steadydisk {
namespace {

constexpr int kMaxUncountedJobCount = 10'000;

// A consistency group's backup is only as good as its worst member. Attempt ids are unique in the
// cluster, so a lineage has a backup of that attempt only if it is such a member.
void add_uncounted_jobs(const RepositoryTable::Entry& repository,
                        const proto::LineageRecord& lineage, proto::LineageState& state) {
  for (const uint64_t attempt_id : std::views::reverse(repository.corrupt_attempt_ids)) {
    if (state.uncounted_job_numbers_size() >= kMaxUncountedJobCount) {
      return;
    }
    state.add_uncounted_job_numbers(attempt_id);
    if (lineage.job_number_offset() != 0) {
      state.add_uncounted_job_numbers(lineage.job_number_offset() + attempt_id);
    }
  }
}

// Everything that can make a keep count keep more backups.
void append_selection_input(const proto::LineageState& state, std::string& input) {
  proto::LineageState relevant;
  *relevant.mutable_corrupt_job_numbers() = state.corrupt_job_numbers();
  *relevant.mutable_uncounted_job_numbers() = state.uncounted_job_numbers();
  *relevant.mutable_restore_sources() = state.restore_sources();
  input += relevant.SerializeAsString();
}

// No later backup may be based on a selected one, or report it as its own result.
void clear_selected_bases(JobContext& context, const proto::JobRecord& record) {
  const auto& selected = record.prune_selection().lineages();
  for (const proto::JobVolume& volume : record.job().volumes()) {
    const proto::LineageRecord* lineage =
        context.repositories.find_lineage(record.job().repository(), volume.lineage_volume_id());
    if (lineage != nullptr && selected.contains(lineage->name()) &&
        std::ranges::count(selected.at(lineage->name()).numbers(),
                           lineage->newest_backup().job_number()) > 0) {
      proto::LineageRecord changed = *lineage;
      changed.clear_newest_backup();
      context.repositories.save_lineage(changed);
    }
  }
}

}  // namespace

proto::Job make_lineage_prune(const proto::Job& discovery, const proto::LineageRecord& lineage) {
  proto::Job job = discovery;
  proto::JobVolume& volume = *job.add_volumes();
  volume.set_name(lineage.volume());
  volume.set_lineage_volume_id(lineage.volume_id());
  return job;
}

VolumeId register_lineage(JobContext& context, const std::string& repository,
                          absl::FunctionRef<VolumeId()> add_record) {
  const std::vector<const JobEntry*> discoveries = context.queue.list_discoveries(repository);
  if (!discoveries.empty()) {
    // The id counter and up to two lineages are saved atomically with each job and its batch.
    context.leader.state.get_writer().reserve_changes(
        std::min(3 + 2 * discoveries.size(), CatalogWriter::kMaxAtomicChanges));
  }
  const VolumeId id = add_record();
  if (id == 0) {
    return 0;
  }
  const proto::LineageRecord& lineage = *context.repositories.find_lineage(repository, id);
  for (const JobEntry* discovery : discoveries) {
    const proto::JobRecord& record = discovery->record;
    context.queue.add_job(make_lineage_prune(record.job(), lineage), record.batch_id(),
                          record.deadline_unix_seconds());
  }
  return id;
}

int adopt_lineages(JobContext& context, const std::string& repository,
                   const proto::BackupPage& page) {
  int count = 0;
  for (const auto* backups : {&page.backups(), &page.unusable_backups()}) {
    for (const proto::BackupInfo& backup : *backups) {
      const std::string name = split_backup_id(backup.id()).first;
      const auto* lineage =
          context.repositories.find_lineage(repository, get_lineage_volume_id(name));
      if ((lineage != nullptr && lineage->name() == name) ||
          register_lineage(context, repository, [&] {
            return context.repositories.adopt_lineage(repository, backup);
          }) != 0) {
        ++count;
      }
    }
  }
  return count;
}

void prepare_prune_stage(const JobContext& context, proto::JobRecord& record,
                         proto::JobAssignment& assignment) {
  const proto::Job& job = record.job();
  std::string input = fmt::to_string(job.prune().keep_count());
  for (const proto::JobVolume& volume : job.volumes()) {
    const proto::LineageRecord& lineage =
        *context.repositories.find_lineage(job.repository(), volume.lineage_volume_id());
    proto::LineageState& state = (*assignment.mutable_lineages())[lineage.name()] =
        make_lineage_state(lineage, context.leader.get_unix_seconds());
    state.set_job_number_limit(lineage.job_number_offset() + record.id());
    for (const auto& [offset, end_id] : lineage.former_offset_end_ids()) {
      if (record.id() < end_id) {
        (*state.mutable_newer_job_ranges())[offset + record.id()] = offset + end_id;
      }
    }
    add_uncounted_jobs(context.repositories.get_entries().at(job.repository()), lineage, state);
    for (const JobEntry* restore : context.queue.list_restores(lineage.volume())) {
      if (restore->record.job().repository() == job.repository()) {
        *state.add_restore_sources() = restore->record.job().restore().source();
      }
    }
    append_selection_input(state, input);
  }
  if (job.volumes().empty()) {
    for (const auto& [id, lineage] :
         context.repositories.get_entries().at(job.repository()).lineages) {
      assignment.add_known_lineage_hashes(hash_lineage_name(lineage.name()));
    }
  }
  const uint64_t input_hash = compute_hash(std::as_bytes(std::span(input)));
  if (job.prune().has_keep_count() && input_hash != record.selection_input_hash()) {
    record.clear_prune_selection();
  }
  record.set_selection_input_hash(input_hash);
  if (!record.has_prune_selection()) {
    assignment.set_prune_stage(proto::JobAssignment::SELECT);
    return;
  }
  assignment.set_prune_stage(proto::JobAssignment::REMOVE);
  record.set_has_started_removal(true);
  for (const auto& [name, selected] : record.prune_selection().lineages()) {
    *(*assignment.mutable_lineages())[name].mutable_removed_job_numbers() = selected.numbers();
  }
}

bool advance_prune_stage(JobContext& context, proto::JobRecord& record, proto::JobResult& result) {
  if (result.has_prune_selection()) {
    *record.mutable_prune_selection() = result.prune_selection();
    clear_selected_bases(context, record);
    return true;
  }
  if (record.job().volumes().empty()) {
    return adopt_lineages(context, record.job().repository(), result.page()) > 0 &&
           result.page().backups_size() >= kMaxReportedLineageCount;
  }
  add_totals(record.earlier_totals(), *result.mutable_totals());
  if (!record.prune_selection().is_truncated()) {
    return false;
  }
  *record.mutable_earlier_totals() = result.totals();
  record.clear_prune_selection();
  return true;
}

}  // namespace steadydisk
