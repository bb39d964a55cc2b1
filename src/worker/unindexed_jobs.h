#pragma once

#include <cstdint>
#include <string>

#include "repository/lineage.h"
#include "worker/attempt.h"

// Release 0.3.0 has neither indexed its backups nor confirmed their commits. So only a listing
// shows that it has written no other, and nothing that it has not committed one. Jobs refuse to
// conclude either, unless the operator has set Repository.trusts_listings. Every function blocks.
// See journal/bug-unindexed-backups.md.
namespace steadydisk::worker {

inline constexpr std::string_view kTrustListingsRemedy =
    "if the server's listings are consistent, repeat `repository add` with --trust-listings";

// False if a listing can omit a whole lineage unnoticed.
Result<bool> are_listings_verifiable(const Attempt& attempt);

// Release 0.3.0 has written no job of the lineage `name` from this number on.
Result<uint64_t> find_first_indexed_job(const Attempt& attempt, const std::string& name);

// For PruneOptions::first_job_number: an unlisted job below the result may be a backup. `job` is
// about to write the lineage. It also tries to save the evidence in the repository, since a catalog
// restore loses the catalog's, and later jobs replace the slots and tombstones.
Result<uint64_t> update_index_boundary(const Attempt& attempt, const repository::JobId& job);

}  // namespace steadydisk::worker
