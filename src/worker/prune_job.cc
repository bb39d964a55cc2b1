#include <algorithm>
#include <iterator>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "control/job_description.h"
#include "repository/group_commit.h"
#include "repository/prune.h"
#include "worker/attempt.h"
#include "worker/backup_index.h"
#include "worker/backup_selection.h"
#include "worker/cut_checker.h"
#include "worker/damage_marks.h"
#include "worker/lineage_discovery.h"
#include "worker/repository_access.h"
#include "worker/retention.h"
#include "worker/unindexed_jobs.h"

namespace steadydisk::worker {
namespace {

using repository::BackupListing;
using repository::ExpectedJobs;
using repository::JobId;
using repository::Lineage;

// The manager stores the selection in the job's record.
constexpr int kMaxSelectedBackupCount = 10'000;
// Of a lineage, whose record keeps no more.
constexpr int kMaxReportedBackupCount = 1000;
constexpr uint64_t kPrunesPerLock = 16;

ExpectedJobs get_expected_jobs(const Attempt& attempt, const proto::JobVolume& volume) {
  const proto::LineageState& state = attempt.get_lineage_state(volume.lineage());
  ExpectedJobs expected{{state.backup_job_numbers().begin(), state.backup_job_numbers().end()},
                        state.prune_job_number()};
  if (volume.base_job_number() != 0) {
    expected.backup_numbers.push_back(volume.base_job_number());
  }
  return expected;
}

Result<ExpectedJobs> read_expected_jobs(const Attempt& attempt, const proto::JobVolume& volume) {
  return read_backup_index(attempt.store, volume.lineage()).map([&](std::vector<uint64_t> numbers) {
    ExpectedJobs expected = get_expected_jobs(attempt, volume);
    expected.possible_backup_numbers = std::move(numbers);
    return expected;
  });
}

bool has_only_ids(const proto::PruneJob& prune) {
  return !prune.has_keep_count() && !prune.removals().empty() &&
         std::ranges::none_of(prune.removals(),
                              [](const auto& removal) { return removal.id().empty(); });
}

// An id needs no complete listing, so it can name a job whose objects are lost.
Result<> add_missing_jobs(const Attempt& attempt, const proto::JobVolume& volume,
                          const Lineage& lineage, std::set<uint64_t>& numbers) {
  const IntervalSet missing = lineage.find_missing_jobs(get_expected_jobs(attempt, volume));
  const proto::PruneJob& prune = attempt.get_job().prune();
  for (const proto::BackupSelection& removal : prune.removals()) {
    const auto [name, number] = split_backup_id(removal.id());
    if (name == volume.lineage() && missing.contains(number)) {
      numbers.insert(number);
    }
  }
  if (has_only_ids(prune)) {
    return {};
  }
  return read_expected_jobs(attempt, volume).and_then([&](const ExpectedJobs& expected) {
    return repository::check_listing(lineage, {volume.lineage(), volume.job_number()}, expected);
  });
}

// A keep count retains the newest backup whose whole cut can be restored. That is at most three
// additional backups in each search, so members that were pruned on purpose make none accumulate.
Result<std::set<uint64_t>> find_retained_backups(const proto::Job& job,
                                                 const proto::LineageState& state,
                                                 const BackupListing& listing,
                                                 CutChecker& checker) {
  const uint64_t keep_count = job.prune().keep_count();
  const std::vector<repository::BackupHeader> all = list_counted_backups(job, {}, listing);
  if (keep_count == 0 || all.size() <= keep_count) {
    return {};
  }
  // Another member's prune may rely on an uncounted backup, if a later copy has repaired its cut.
  // That does not replace the first search, because only the catalog may record the damage.
  proto::LineageState own_damage;
  *own_damage.mutable_corrupt_job_numbers() = state.corrupt_job_numbers();
  std::set<uint64_t> numbers;
  const auto add_restorable_backups = [&](CutChecker& cut_checker,
                                          const proto::LineageState& damage) {
    return cut_checker.find_restorable_backups(list_counted_backups(job, damage, listing), all)
        .map([&](std::set<uint64_t> found_numbers) { numbers.merge(found_numbers); });
  };
  return add_restorable_backups(checker, state)
      .and_then([&] { return add_restorable_backups(checker, own_damage); })
      .and_then([&] {
        // A record of damage can be false, so it must not remove what is retained without it.
        return checker.has_found_marks() || !state.corrupt_job_numbers().empty()
                   ? add_restorable_backups(checker.get_mark_ignoring_checker(), {})
                   : Result<>();
      })
      .map([&] { return numbers; });
}

// Adds the marked backups that the catalog has lost, and reports them to the manager.
Result<> add_damaged_backups(Attempt& attempt, const std::string& lineage,
                             const BackupListing& listing, proto::LineageState& state) {
  return list_damaged_backups(attempt.store, lineage).map([&](std::set<uint64_t> numbers) {
    for (const uint64_t number : state.corrupt_job_numbers()) {
      numbers.erase(number);
    }
    for (const repository::BackupHeader& header : listing.backups) {
      if (numbers.contains(header.id.number)) {
        state.add_corrupt_job_numbers(header.id.number);
        attempt.result.add_damaged_backup_ids(repository::format_job_id(header.id));
      }
    }
  });
}

Result<> add_listed_backups(Attempt& attempt, const proto::JobVolume& volume,
                            const BackupListing& listing, CutChecker& checker,
                            std::set<uint64_t>& numbers) {
  proto::LineageState state = attempt.get_lineage_state(volume.lineage());
  if (Result<> added = add_damaged_backups(attempt, volume.lineage(), listing, state); !added) {
    return added;
  }
  const BackupListing older = omit_newer_backups(listing, state);
  for (const proto::BackupSelection& removal : attempt.get_job().prune().removals()) {
    if (Result<> unambiguous = check_single_snapshot(older, removal); !unambiguous) {
      return unambiguous;
    }
  }
  const Result<std::set<uint64_t>> retained_numbers =
      find_retained_backups(attempt.get_job(), state, listing, checker);
  if (!retained_numbers) {
    return tl::unexpected(retained_numbers.error());
  }
  numbers.merge(select_removed_backups(attempt.get_job(), volume, state, listing,
                                       attempt.start_unix_seconds, *retained_numbers));
  Result<> result;
  for (const repository::BackupHeader& header : list_headers(listing)) {
    if (result && numbers.contains(header.id.number)) {
      result = repository::check_not_locked(header, attempt.start_unix_seconds);
    }
  }
  return result;
}

// A misspelled name must not pass because another one matches.
Result<> check_names_match(const proto::PruneJob& prune, const BackupListing& listing) {
  if (prune.removals_size() > kMaxSelectedBackupCount) {
    return {};  // An earlier part of a truncated selection may have removed the backup.
  }
  const std::vector<repository::BackupHeader> headers = list_headers(listing);
  for (const proto::BackupSelection& removal : prune.removals()) {
    if (!removal.volume().empty() && removal.id().empty() &&
        std::ranges::none_of(headers,
                             [&](const auto& header) { return is_selected(removal, header); })) {
      return make_error(ErrorCode::kNotFound, "the repository has no such backup: '{}'",
                        format_selection(removal));
    }
  }
  return {};
}

// Selects the members that the failed attempts of group backups have written. Only
// the catalog's record shows a failure: a backup that has succeeded can lose its commit.
Result<> add_failed_members(const Attempt& attempt, const proto::JobVolume& volume,
                            const BackupListing& listing, std::set<uint64_t>& numbers) {
  const proto::LineageState& state = attempt.get_lineage_state(volume.lineage());
  for (const repository::UnusableBackup& backup : listing.unusable_backups) {
    const uint64_t number = backup.id.number;
    if (!backup.header || !is_uncommitted(backup) ||
        std::ranges::count(state.failed_job_numbers(), number) == 0 ||
        !repository::check_not_locked(*backup.header, attempt.start_unix_seconds)) {
      continue;
    }
    // A listing can omit the commit.
    const Result<std::string> first_byte = attempt.store.get_object(
        {repository::format_group_commit_key(backup.header->group_commit_id), ""}, {0, 1});
    if (!first_byte && first_byte.error().code == ErrorCode::kNotFound) {
      numbers.insert(number);
    } else if (!first_byte && first_byte.error().code == ErrorCode::kUnavailable) {
      return tl::unexpected(first_byte.error());
    }
  }
  return {};
}

// The manager adds them to the expected backups, against which the removal checks its listings.
void report_unexpected_backups(Attempt& attempt, const proto::JobVolume& volume,
                               const BackupListing& listing) {
  const ExpectedJobs expected = get_expected_jobs(attempt, volume);
  int count = 0;
  for (auto header = listing.backups.rbegin();
       header != listing.backups.rend() && count < kMaxReportedBackupCount; ++header) {
    if (std::ranges::count(expected.backup_numbers, header->id.number) == 0) {
      attempt.result.mutable_page()->add_backups()->set_id(repository::format_job_id(header->id));
      ++count;
    }
  }
}

// Writes nothing. Adds the listed jobs to `listed_jobs`.
Result<std::set<uint64_t>> select_job_numbers(Attempt& attempt, const proto::JobVolume& volume,
                                              CutChecker& checker, ExpectedJobs& listed_jobs) {
  const Result<Lineage> lineage =
      Lineage::load_for_new_job(attempt.store, {volume.lineage(), volume.job_number()});
  const proto::PruneJob& prune = attempt.get_job().prune();
  const auto is_named = [&](const JobId& id) {
    return has_only_ids(prune) &&
           std::ranges::count(prune.removals(), repository::format_job_id(id),
                              &proto::BackupSelection::id) > 0;
  };
  std::set<uint64_t> numbers;
  const Result<BackupListing> listing =
      lineage
          .and_then([&](const Lineage& loaded) {
            return add_missing_jobs(attempt, volume, loaded, numbers);
          })
          .and_then([&] { return repository::list_backups(std::span(&*lineage, 1), is_named); });
  if (!listing) {
    return tl::unexpected(listing.error());
  }
  listed_jobs = lineage->get_listed_jobs();
  const JobId base{volume.lineage(), volume.base_job_number()};
  if (base.number != 0 &&
      (lineage->get_pruned_jobs().contains(base.number) ||
       std::ranges::count(listing->unusable_backups, base, &repository::UnusableBackup::id) > 0)) {
    attempt.result.add_damaged_backup_ids(repository::format_job_id(base));
  }
  report_unexpected_backups(attempt, volume, *listing);
  const BackupListing older =
      omit_newer_backups(*listing, attempt.get_lineage_state(volume.lineage()));
  return check_names_match(prune, older)
      .and_then([&] { return add_failed_members(attempt, volume, older, numbers); })
      .and_then([&] { return add_listed_backups(attempt, volume, *listing, checker, numbers); })
      .map([&] { return numbers; });
}

void report_summary(Attempt& attempt, const proto::JobVolume& volume, uint64_t first_verifiable_job,
                    const repository::PruneSummary& summary) {
  proto::JobTotals& totals = *attempt.result.mutable_totals();
  totals.set_data_bytes(totals.data_bytes() + summary.deleted_bytes);
  totals.set_refused_object_count(totals.refused_object_count() + summary.refused_object_count);
  const proto::LineageState& state = attempt.get_lineage_state(volume.lineage());
  proto::JobResult::PrunedLineage& pruned =
      (*attempt.result.mutable_pruned_lineages())[volume.lineage()];
  pruned.set_is_empty(summary.remaining_commit_ids.empty());
  pruned.set_first_job_number(std::max(state.first_tracked_job_number(), first_verifiable_job));
  for (const uint64_t number : state.corrupt_job_numbers()) {
    if (summary.pruned_jobs.contains(number)) {
      pruned.add_pruned_corrupt_job_numbers(number);
    }
  }
  for (const uint64_t number : state.failed_job_numbers()) {
    if (summary.remaining_commit_ids.contains(number)) {
      pruned.add_remaining_failed_job_numbers(number);
    }
  }
  if (summary.deferred_object_count > 0 && first_verifiable_job != 0 &&
      first_verifiable_job >= state.first_tracked_job_number()) {
    attempt.add_warning(fmt::format(
        "{} unused objects remain, because an unlisted backup of release 0.3.0 may need them; {}",
        summary.deferred_object_count, kTrustListingsRemedy));
  } else if (summary.deferred_object_count > 0) {
    attempt.add_warning(fmt::format(
        "{} unused objects remain, because the catalog may not know every backup yet; prune again "
        "in an hour",
        summary.deferred_object_count));
  }
}

// The catalog forgets its backups after this prune. Only a confirmation then shows a lost commit.
Result<> add_confirmations(const Attempt& attempt, const proto::JobVolume& volume,
                           const repository::PruneSummary& summary) {
  const ExpectedJobs expected = get_expected_jobs(attempt, volume);
  for (const auto& [number, commit_id] : summary.remaining_commit_ids) {
    if (commit_id.empty() || number < expected.prune_number) {
      continue;
    }
    // Another member's prune may be writing it, and a full repository must remain prunable.
    if (Result<> added = repository::add_missing_confirmation(
            attempt.store, commit_id, {volume.lineage(), number},
            /*has_succeeded=*/std::ranges::count(expected.backup_numbers, number) > 0);
        !added && added.error().code == ErrorCode::kUnavailable) {
      return added;
    }
  }
  return {};
}

// Frees space for the tombstones of the next attempt. Returns false if it cannot.
bool free_prune_space(const Attempt& attempt, const proto::JobVolume& volume,
                      const std::vector<uint64_t>& removed_numbers,
                      const repository::PruneOptions& options) {
  if (release_prune_space(attempt.store)) {
    return true;
  }
  // A manager of release 0.3.0 records no selection, so it could still use a removed base.
  if (attempt.assignment.prune_stage() == proto::JobAssignment::SELECT_AND_REMOVE) {
    return false;
  }
  const Result<uint64_t> deleted_bytes = repository::delete_unused_packs(
      attempt.store, {volume.lineage(), volume.job_number()}, removed_numbers, options);
  // A bucket's server can take minutes to notice the deletions of an earlier attempt.
  const bool may_have_deleted =
      !is_directory(attempt.assignment.repository()) && attempt.assignment.failure_count() > 0;
  return deleted_bytes ? *deleted_bytes > 0 || may_have_deleted
                       : deleted_bytes.error().code == ErrorCode::kUnavailable;
}

// An increment's inherited damage is evident only while its bases are listed.
Result<> record_inherited_damage(Attempt& attempt, const proto::JobVolume& volume,
                                 const std::vector<uint64_t>& removed_numbers) {
  Result<std::set<uint64_t>> damaged_numbers =
      list_damaged_backups(attempt.store, volume.lineage());
  if (!damaged_numbers) {
    return tl::unexpected(damaged_numbers.error());
  }
  const auto& recorded = attempt.get_lineage_state(volume.lineage()).corrupt_job_numbers();
  damaged_numbers->insert(recorded.begin(), recorded.end());
  if (damaged_numbers->empty()) {
    return {};
  }
  const auto is_removed = [&](const JobId& id) {
    return std::ranges::count(removed_numbers, id.number) > 0;
  };
  return Lineage::load_for_new_job(attempt.store, {volume.lineage(), volume.job_number()})
      .and_then([&](const Lineage& lineage) {
        return repository::list_backups(std::span(&lineage, 1), is_removed);
      })
      .and_then([&](BackupListing listing) {
        const std::set<uint64_t> suspect_numbers = list_suspect_backups(listing, *damaged_numbers);
        std::erase_if(listing.backups, [&](const auto& header) { return is_removed(header.id); });
        const std::set<uint64_t> evident_numbers = list_suspect_backups(listing, *damaged_numbers);
        std::set<uint64_t> numbers;
        for (const repository::BackupHeader& header : listing.backups) {
          if (const uint64_t number = header.id.number;
              suspect_numbers.contains(number) && !evident_numbers.contains(number)) {
            numbers.insert(number);
            attempt.result.add_damaged_backup_ids(repository::format_job_id(header.id));
          }
        }
        // A full repository must remain prunable, and the catalog records the damage too.
        const Result<> marked = mark_damaged_backups(attempt.store, volume.lineage(), numbers);
        return marked || marked.error().code == ErrorCode::kNoSpace ? Result<>() : marked;
      });
}

struct Removal {
  std::vector<uint64_t> job_numbers;
  ExpectedJobs listed_jobs;  // Of the selection, if this attempt has made it.
};

// Adds the group commits of the removed backups to `commit_ids`. Sets `has_freed_space` if it fails
// with kNoSpace, and the next attempt may succeed.
Result<> prune_volume(Attempt& attempt, const proto::JobVolume& volume, const Removal& removal,
                      std::set<std::string>& commit_ids, bool& has_freed_space) {
  const Result<ExpectedJobs> expected = read_expected_jobs(attempt, volume);
  if (!expected) {
    return tl::unexpected(expected.error());
  }
  if (!removal.job_numbers.empty()) {
    if (Result<> recorded = record_inherited_damage(attempt, volume, removal.job_numbers);
        !recorded) {
      return recorded;
    }
  }
  const Result<uint64_t> first_verifiable_job =
      update_index_boundary(attempt, {volume.lineage(), volume.job_number()});
  if (!first_verifiable_job) {
    return tl::unexpected(first_verifiable_job.error());
  }
  repository::PruneOptions options{
      *expected,
      std::max(attempt.get_lineage_state(volume.lineage()).first_tracked_job_number(),
               *first_verifiable_job),
      has_only_ids(attempt.get_job().prune()), [&] { return attempt.check_not_cancelled(); }};
  std::ranges::copy(removal.listed_jobs.backup_numbers,
                    std::back_inserter(options.expected.backup_numbers));
  options.expected.prune_number =
      std::max(options.expected.prune_number, removal.listed_jobs.prune_number);
  const auto remove_backups = [&] {
    return repository::prune_lineage(attempt.store, {volume.lineage(), volume.job_number()},
                                     removal.job_numbers, attempt.start_unix_seconds, options)
        .and_then([&](repository::PruneSummary summary) {
          return add_confirmations(attempt, volume, summary)
              .and_then([&] {
                return delete_damage_marks(attempt.store, volume.lineage(), summary.pruned_jobs);
              })
              .map([&] {
                proto::JobTotals& totals = *attempt.result.mutable_totals();
                totals.set_backup_count(totals.backup_count() + removal.job_numbers.size());
                commit_ids.merge(summary.group_commit_ids);
                report_summary(attempt, volume, *first_verifiable_job, summary);
              });
        });
  };
  const proto::Repository& location = attempt.assignment.repository();
  const bool has_reserve = !lacks_prune_space(location, attempt.store);
  Result<> result = has_reserve ? remove_backups() : make_error(ErrorCode::kNoSpace, "");
  if (result || result.error().code != ErrorCode::kNoSpace) {
    return result;
  }
  // Only a prune that deletes as many files as it writes may use the reserve, or it would run out.
  // The removal of a lost backup by its id may too, because it precedes every other prune.
  const Result<repository::GarbageCount> garbage =
      Lineage::load_lineage(attempt.store, volume.lineage()).and_then([&](const Lineage& lineage) {
        return repository::count_garbage(lineage, options.first_job_number, removal.job_numbers);
      });
  const bool is_unnecessary = garbage && garbage->object_count == 0 && removal.job_numbers.empty();
  if (!is_unnecessary &&
      (!garbage || !is_directory(location) || has_only_ids(attempt.get_job().prune()) ||
       garbage->object_count + garbage->tombstone_count >= repository::kTombstonesPerPrune)) {
    result = has_reserve ? result : remove_backups();
    if (!result && result.error().code == ErrorCode::kNoSpace &&
        free_prune_space(attempt, volume, removal.job_numbers, options)) {
      has_freed_space = true;
      // Another job or member may write the reserve again before each further attempt.
      if (has_reserve && is_directory(location) && attempt.assignment.failure_count() > 0 &&
          remove_backups()) {
        return {};
      }
    }
    return result;
  }
  result =
      has_reserve ? result : reserve_prune_space(location, attempt.store).and_then(remove_backups);
  if (result || result.error().code != ErrorCode::kNoSpace) {
    return result;
  }
  return is_unnecessary ? Result<>()
                        : make_error(ErrorCode::kNoSpace,
                                     "{}; this prune frees no space, so remove other backups first",
                                     result.error().message);
}

// By volume index.
Result<std::vector<Removal>> list_removals(Attempt& attempt) {
  std::vector<Removal> removals;
  CutChecker checker(attempt.store);
  for (const proto::JobVolume& volume : attempt.get_job().volumes()) {
    Removal& removal = removals.emplace_back();
    if (attempt.assignment.prune_stage() == proto::JobAssignment::REMOVE) {
      const auto& stored = attempt.get_lineage_state(volume.lineage()).removed_job_numbers();
      removal.job_numbers.assign(stored.begin(), stored.end());
    } else if (const auto selected =
                   select_job_numbers(attempt, volume, checker, removal.listed_jobs)) {
      removal.job_numbers.assign(selected->begin(), selected->end());
    } else {
      return tl::unexpected(selected.error());
    }
  }
  return removals;
}

// Leaves the selection unset if it is empty.
void report_selection(Attempt& attempt, const std::vector<Removal>& removals) {
  int count = 0;
  for (int index = 0; index < attempt.get_job().volumes_size(); ++index) {
    for (const uint64_t number : removals[index].job_numbers) {
      proto::PruneSelection& selection = *attempt.result.mutable_prune_selection();
      if (count++ == kMaxSelectedBackupCount) {
        selection.set_is_truncated(true);
        return;
      }
      (*selection.mutable_lineages())[attempt.get_job().volumes(index).lineage()].add_numbers(
          number);
    }
  }
}

// Only reads the manifests that precede the schedule's oldest backup.
bool has_expired_lock(const Attempt& attempt, const Lineage& lineage, uint64_t delay_seconds) {
  for (const JobId& id : lineage.get_backup_ids()) {
    const Result<repository::Manifest> manifest = lineage.read_manifest(id.number);
    if (!manifest) {
      return true;  // The prune reports it.
    }
    const uint64_t lock_end = manifest->header.retain_until_unix_seconds;
    if (lock_end > attempt.start_unix_seconds + attempt.assignment.repository().lock_seconds()) {
      continue;  // The duration has been lowered, so newer locks can end earlier.
    }
    if (lock_end + delay_seconds > attempt.start_unix_seconds) {
      return false;
    }
    if (manifest->header.snapshot.schedule == attempt.get_job().schedule()) {
      return true;
    }
  }
  return true;
}

// Locked backups accumulate, and a prune reads each. So a schedule prunes only once the lock of its
// oldest backup has been over for a fraction of its duration, and then removes that fraction.
bool is_prune_due(const Attempt& attempt) {
  const proto::Job& job = attempt.get_job();
  const uint64_t delay_seconds = attempt.assignment.repository().lock_seconds() / kPrunesPerLock;
  if (delay_seconds == 0 || job.schedule().empty() ||
      attempt.assignment.prune_stage() == proto::JobAssignment::REMOVE) {
    return true;
  }
  return std::ranges::any_of(job.volumes(), [&](const proto::JobVolume& volume) {
    const Result<Lineage> lineage = Lineage::load_lineage(attempt.store, volume.lineage());
    // Only a prune replaces a corrupt tombstone, which makes each backup full.
    return !lineage || !lineage->get_tombstone_status() ||
           has_expired_lock(attempt, *lineage, delay_seconds);
  });
}

}  // namespace

Result<> run_prune(Attempt& attempt) {
  if (!is_prune_due(attempt)) {
    return {};
  }
  const Result<std::vector<Removal>> removals = list_removals(attempt);
  if (!removals) {
    return tl::unexpected(removals.error());
  }
  if (attempt.assignment.prune_stage() == proto::JobAssignment::SELECT) {
    report_selection(attempt, *removals);
  }
  if (attempt.result.has_prune_selection()) {
    return {};
  }
  const auto& volumes = attempt.get_job().volumes();
  std::set<std::string> commit_prefixes;
  Result<> result;
  if (volumes.empty()) {
    commit_prefixes.insert("");
    result = report_unknown_lineages(attempt);
  }
  // A later member may free the space that an earlier one lacks.
  Result<> space_status;
  bool has_freed_space = false;
  for (int index = 0; result && index < volumes.size(); ++index) {
    result = attempt.report_progress(index, volumes.size(), 0, 1).and_then([&] {
      return prune_volume(attempt, volumes[index], (*removals)[index], commit_prefixes,
                          has_freed_space);
    });
    if (!result && result.error().code == ErrorCode::kNoSpace) {
      space_status = std::exchange(result, {});
    }
  }
  if (result && !space_status) {
    return tl::unexpected(Error{has_freed_space ? ErrorCode::kUnavailable : ErrorCode::kNoSpace,
                                space_status.error().message});
  }
  for (const std::string& prefix : commit_prefixes) {
    if (result) {
      result = repository::prune_group_commits(attempt.store, prefix).map([](uint64_t) {});
    }
  }
  return result;
}

}  // namespace steadydisk::worker
