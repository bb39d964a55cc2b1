#include "manager/jobs/lineage_tracking.h"

#include <algorithm>

namespace steadydisk {
namespace {

using JobNumbers = google::protobuf::RepeatedField<uint64_t>;

constexpr int kMaxJobNumberCount = 1000;
// By then, the listings of a mount that caches them have every backup that preceded the tracking.
constexpr int64_t kListingCacheSeconds = 3600;

// Keeps the highest numbers, in ascending order.
void insert_number(JobNumbers& numbers, uint64_t number) {
  if (number == 0 || std::ranges::binary_search(numbers, number)) {
    return;
  }
  numbers.Add(number);
  std::sort(numbers.begin(), numbers.end());
  if (numbers.size() > kMaxJobNumberCount) {
    numbers.erase(numbers.begin());
  }
}

template <typename Predicate>
void erase_numbers(JobNumbers& numbers, Predicate is_erased) {
  numbers.erase(std::remove_if(numbers.begin(), numbers.end(), is_erased), numbers.end());
}

}  // namespace

bool is_tracking_current(const proto::LineageRecord& lineage, const proto::ClusterRecord& cluster) {
  return lineage.first_tracked_attempt_id() != 0 &&
         lineage.first_tracked_attempt_id() >= cluster.next_id_after_merge() &&
         lineage.tracked_newest_job_number() == lineage.newest_backup().job_number();
}

void restart_tracking(proto::LineageRecord& lineage, int64_t unix_seconds) {
  lineage.clear_first_tracked_attempt_id();
  lineage.clear_is_empty();
  lineage.clear_failed_job_numbers();
  lineage.set_tracking_start_unix_seconds(unix_seconds);
  record_backup(lineage, lineage.newest_backup().job_number());
}

void record_backup(proto::LineageRecord& lineage, uint64_t job_number) {
  insert_number(*lineage.mutable_backup_job_numbers(), job_number);
  erase_numbers(*lineage.mutable_failed_job_numbers(),
                [&](uint64_t number) { return number == job_number; });
}

void record_failed_backup(proto::LineageRecord& lineage, uint64_t job_number) {
  insert_number(*lineage.mutable_failed_job_numbers(), job_number);
}

void record_corrupt_backup(proto::LineageRecord& lineage, uint64_t job_number) {
  insert_number(*lineage.mutable_corrupt_job_numbers(), job_number);
}

void record_prune(proto::LineageRecord& lineage, uint64_t job_number,
                  const proto::JobResult::PrunedLineage& pruned) {
  // A tombstone without a gap names no backup, so the lineage's directory may then be removed.
  lineage.set_prune_job_number(pruned.is_empty() ? 0 : job_number);
  lineage.set_is_empty(pruned.is_empty());
  erase_numbers(*lineage.mutable_failed_job_numbers(), [&](uint64_t number) {
    return std::ranges::count(pruned.remaining_failed_job_numbers(), number) == 0;
  });
  erase_numbers(*lineage.mutable_backup_job_numbers(), [&](uint64_t number) {
    return (pruned.is_empty() || number >= pruned.first_job_number()) && number < job_number;
  });
  erase_numbers(*lineage.mutable_corrupt_job_numbers(), [&](uint64_t number) {
    return std::ranges::count(pruned.pruned_corrupt_job_numbers(), number) > 0;
  });
}

// The previous id is no backup's. So a tombstone starts with it, and shows all its gaps.
uint64_t get_first_indexed_job(const proto::LineageRecord& lineage) {
  return lineage.first_tracked_attempt_id() == 0
             ? 0
             : lineage.job_number_offset() + lineage.first_tracked_attempt_id() - 1;
}

proto::LineageState make_lineage_state(const proto::LineageRecord& lineage, int64_t unix_seconds) {
  proto::LineageState state;
  *state.mutable_backup_job_numbers() = lineage.backup_job_numbers();
  state.set_prune_job_number(lineage.prune_job_number());
  *state.mutable_corrupt_job_numbers() = lineage.corrupt_job_numbers();
  *state.mutable_failed_job_numbers() = lineage.failed_job_numbers();
  state.set_first_indexed_job_number(get_first_indexed_job(lineage));
  if (unix_seconds < lineage.tracking_start_unix_seconds() + kListingCacheSeconds) {
    state.set_first_tracked_job_number(state.first_indexed_job_number());
  }
  return state;
}

}  // namespace steadydisk
