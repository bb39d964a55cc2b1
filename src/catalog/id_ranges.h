#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "catalog/catalog.pb.h"

// A leader cannot know whether its catalog was restored from a backup, so it must tell the ids that
// it has issued from those of a lost, newer catalog. See journal/bug-reissued-ids.md.
namespace steadydisk {

// True if this catalog, and not a newer one that a restore has lost, issued `id`.
bool was_id_issued(const proto::ClusterRecord& cluster, uint64_t id);

// For a volume or group that has no record. True if this catalog has deleted it, given that it
// contains `contained_id`, which is a member's id or its own.
bool was_object_deleted(const proto::ClusterRecord& cluster, uint64_t object_id,
                        uint64_t contained_id);

// Makes was_object_deleted() true whatever the object contains, until many more have followed.
void record_deleted_id(proto::ClusterRecord& cluster, uint64_t object_id);

// Marks the ids that a lost catalog may have issued as unknown, and continues at a random id above
// them and above `highest_foreign_id`. It must precede the first allocation of each leadership.
void skip_unknown_ids(proto::ClusterRecord& cluster, uint64_t highest_foreign_id,
                      uint64_t random_bits);

// Makes `ids`, which are below next_id, and the ids between close ones count as issued. No copy
// that lacks a record may exist.
void adopt_id_runs(proto::ClusterRecord& cluster, std::vector<uint64_t> ids);

// Changes the result of was_id_issued() for those of these ids that are below next_id.
void reclassify_ids(proto::ClusterRecord& cluster, const std::set<uint64_t>& unknown_ids,
                    const std::set<uint64_t>& issued_ids);

// Makes each id that is unknown in `source` unknown in `cluster`. False if that changes nothing.
bool copy_unknown_ids(const proto::ClusterRecord& source, proto::ClusterRecord& cluster);

inline constexpr uint64_t kIdsPerIncarnation = uint64_t{1} << 24;

// Every node stores this value, and a restored catalog continues above the highest that is
// reported. So ids ascend across restores. It changes about once in each leadership, and
// skip_unknown_ids() exceeds every id that has the same.
inline uint64_t get_catalog_incarnation(const proto::ClusterRecord& cluster) {
  return cluster.next_id() / kIdsPerIncarnation * kIdsPerIncarnation;
}

// An id that a catalog, which may be lost, has issued or passed.
inline uint64_t get_highest_known_id(const proto::RegisterNode& registration) {
  return std::max(registration.highest_deleted_member_id(), registration.catalog_incarnation());
}

// True well before the limit at which skip_unknown_ids() makes issued ids unknown.
bool has_many_unknown_ranges(const proto::ClusterRecord& cluster);
// Makes that false. No copy that lacks a record may exist.
void drop_oldest_unknown_ranges(proto::ClusterRecord& cluster);

// Marks the ids as unknown whose records a later transaction may have written.
void abandon_unrecorded_ids(proto::ClusterRecord& cluster);

// The sum over a set of ids is its digest.
uint64_t hash_id(uint64_t id);

// For VolumeRecord.superseded_log_hashes, from a member's state after its last entry.
inline uint64_t hash_member_log(uint64_t member_id, uint64_t grant, uint64_t live_snapshot_count) {
  return hash_id(hash_id(hash_id(member_id) + grant) + live_snapshot_count);
}

}  // namespace steadydisk
