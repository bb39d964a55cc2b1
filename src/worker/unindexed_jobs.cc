#include "worker/unindexed_jobs.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "worker/backup_index.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {

Result<bool> are_listings_verifiable(const Attempt& attempt) {
  return attempt.assignment.repository().trusts_listings() ? true
                                                           : has_complete_index(attempt.store);
}

Result<uint64_t> find_first_indexed_job(const Attempt& attempt, const std::string& name) {
  const Result<std::optional<uint64_t>> slot_number = find_oldest_indexing_job(attempt.store, name);
  // Release 0.3.0 on another cluster can write to a new repository, but writes no slot.
  const Result<bool> is_complete = slot_number.and_then([&](std::optional<uint64_t> number) {
    return number ? has_complete_index(attempt.store) : false;
  });
  if (!is_complete || *is_complete) {
    return is_complete.map([](bool) { return uint64_t{0}; });
  }
  const uint64_t tracked_number = attempt.get_lineage_state(name).first_indexed_job_number();
  return read_index_boundary(attempt.store, name).map([&](const IndexBoundary& stored) {
    return std::min({stored.first_indexed_job, slot_number->value_or(IndexBoundary::kUnknown),
                     tracked_number != 0 ? tracked_number : IndexBoundary::kUnknown});
  });
}

Result<uint64_t> update_index_boundary(const Attempt& attempt, const repository::JobId& job) {
  Result<uint64_t> indexed_number = find_first_indexed_job(attempt, job.lineage);
  if (!indexed_number || *indexed_number == 0) {
    return indexed_number;
  }
  const Result<IndexBoundary> stored = read_index_boundary(attempt.store, job.lineage);
  if (!stored) {
    return tl::unexpected(stored.error());
  }
  IndexBoundary boundary{*indexed_number, std::min(*indexed_number, stored->first_verifiable_job)};
  if (boundary.first_verifiable_job != 0 && *indexed_number != IndexBoundary::kUnknown) {
    // An earlier prune's tombstone names each older backup that it has left.
    const auto lineage = repository::Lineage::load_lineage(attempt.store, job.lineage);
    if (!lineage) {
      return tl::unexpected(lineage.error());
    }
    if (lineage->get_examined_jobs().contains_all({{0, *indexed_number}})) {
      boundary.first_verifiable_job = 0;
    }
  }
  if (boundary != *stored) {
    // A full repository must remain prunable, and the next job repeats the write.
    std::ignore = write_index_boundary(attempt.store, job.lineage, boundary);
  }
  return attempt.assignment.repository().trusts_listings()
             ? 0
             : std::min(boundary.first_verifiable_job, job.number);
}

}  // namespace steadydisk::worker
