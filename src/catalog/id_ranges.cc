#include "catalog/id_ranges.h"

#include <algorithm>

#include "base/interval_set.h"

namespace steadydisk {
namespace {

// Exceeds the ids that the lost catalog's leader can have issued in sequence.
constexpr uint64_t kMinSkippedIdCount = uint64_t{1} << 32;
// Ids stay below 2^53, which JSON parsers represent exactly, for 16,000 leaderships.
constexpr uint64_t kMaxRandomSkippedIdCount = uint64_t{1} << 40;
// Every allocation rewrites both lists.
constexpr int kMaxUnknownRangeCount = 2048;
constexpr int kMaxDeletedIdCount = 1024;

// Beyond the limit, the two closest of the older ranges are joined. An issued id that thus becomes
// unknown can only keep a deleted copy, whereas the opposite error would delete a live one.
void add_unknown_range(proto::ClusterRecord& cluster, uint64_t begin, uint64_t end) {
  auto& ranges = *cluster.mutable_unknown_ids();
  ranges.Add()->set_begin(begin);
  ranges.rbegin()->set_end(end);
  while (ranges.size() > kMaxUnknownRangeCount) {
    const auto get_gap = [&](int index) { return ranges[index + 1].begin() - ranges[index].end(); };
    int closest = 0;
    for (int index = 1; index < ranges.size() / 2; ++index) {
      closest = get_gap(index) < get_gap(closest) ? index : closest;
    }
    ranges[closest].set_end(ranges[closest + 1].end());
    ranges.DeleteSubrange(closest + 1, 1);
  }
}

IntervalSet get_unknown_ids(const proto::ClusterRecord& cluster) {
  IntervalSet ids;
  for (const proto::ClusterRecord::IdRange& range : cluster.unknown_ids()) {
    ids.insert({range.begin(), range.end()});
  }
  return ids;
}

void set_unknown_ids(proto::ClusterRecord& cluster, const IntervalSet& ids) {
  cluster.clear_unknown_ids();
  for (const Interval range : ids.get_intervals()) {
    add_unknown_range(cluster, range.begin, range.end);
  }
}

}  // namespace

bool was_id_issued(const proto::ClusterRecord& cluster, uint64_t id) {
  const auto& ranges = cluster.unknown_ids();  // Ascending.
  const auto range = std::ranges::upper_bound(ranges, id, {}, &proto::ClusterRecord::IdRange::end);
  return id < cluster.next_id() && (range == ranges.end() || id < range->begin());
}

bool was_object_deleted(const proto::ClusterRecord& cluster, uint64_t object_id,
                        uint64_t contained_id) {
  return was_id_issued(cluster, contained_id) ||
         std::ranges::count(cluster.deleted_ids(), object_id) > 0;
}

void record_deleted_id(proto::ClusterRecord& cluster, uint64_t object_id) {
  cluster.add_deleted_ids(object_id);
  if (cluster.deleted_ids_size() > kMaxDeletedIdCount) {
    cluster.mutable_deleted_ids()->erase(cluster.deleted_ids().begin());
  }
}

void skip_unknown_ids(proto::ClusterRecord& cluster, uint64_t highest_foreign_id,
                      uint64_t random_bits) {
  const uint64_t next_id = std::max(cluster.next_id(), highest_foreign_id) + kMinSkippedIdCount +
                           random_bits % kMaxRandomSkippedIdCount;
  add_unknown_range(cluster, cluster.next_id(), next_id);
  cluster.set_next_id(next_id);
}

// Ids this close come from one leadership, so no other catalog issues one between them.
void adopt_id_runs(proto::ClusterRecord& cluster, std::vector<uint64_t> ids) {
  constexpr uint64_t kMaxRunGap = 1 << 16;
  IntervalSet unknown_ids = get_unknown_ids(cluster);
  std::ranges::sort(ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    const bool continues_run = index > 0 && ids[index] - ids[index - 1] <= kMaxRunGap;
    unknown_ids.erase({ids[continues_run ? index - 1 : index], ids[index] + 1});
  }
  set_unknown_ids(cluster, unknown_ids);
}

void reclassify_ids(proto::ClusterRecord& cluster, const std::set<uint64_t>& unknown_ids,
                    const std::set<uint64_t>& issued_ids) {
  if (unknown_ids.empty() && issued_ids.empty()) {
    return;
  }
  IntervalSet ids = get_unknown_ids(cluster);
  for (const uint64_t id : unknown_ids) {
    if (id < cluster.next_id()) {
      ids.insert({id, id + 1});
    }
  }
  for (const uint64_t id : issued_ids) {
    ids.erase({id, id + 1});
  }
  set_unknown_ids(cluster, ids);
}

bool copy_unknown_ids(const proto::ClusterRecord& source, proto::ClusterRecord& cluster) {
  IntervalSet ids = get_unknown_ids(cluster);
  const IntervalSet source_ids = get_unknown_ids(source).get_intersection({{0, cluster.next_id()}});
  if (ids.contains_all(source_ids)) {
    return false;
  }
  for (const Interval range : source_ids.get_intervals()) {
    ids.insert(range);
  }
  set_unknown_ids(cluster, ids);
  return true;
}

bool has_many_unknown_ranges(const proto::ClusterRecord& cluster) {
  return cluster.unknown_ids_size() > kMaxUnknownRangeCount / 2;
}

void drop_oldest_unknown_ranges(proto::ClusterRecord& cluster) {
  cluster.mutable_unknown_ids()->DeleteSubrange(
      0, std::max(0, cluster.unknown_ids_size() - kMaxUnknownRangeCount / 2));
}

void abandon_unrecorded_ids(proto::ClusterRecord& cluster) {
  if (cluster.first_unrecorded_id() != 0) {
    // An older release keeps the field, and may have added ranges above it.
    const uint64_t last_end =
        cluster.unknown_ids().empty() ? 0 : cluster.unknown_ids().rbegin()->end();
    add_unknown_range(cluster, std::max(cluster.first_unrecorded_id(), last_end),
                      cluster.next_id());
    cluster.clear_first_unrecorded_id();
  }
}

// The finalizer of SplitMix64.
uint64_t hash_id(uint64_t id) {
  id = (id ^ (id >> 30)) * 0xbf58476d1ce4e5b9;
  id = (id ^ (id >> 27)) * 0x94d049bb133111eb;
  return id ^ (id >> 31);
}

}  // namespace steadydisk
