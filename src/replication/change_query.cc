#include "replication/change_query.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

using Reason = Rejection::Reason;

// A version is exclusive to a snapshot if the previous one lacks it and the next one, or the
// volume, has replaced it. Epochs that share a cut share every version.
ChangeQuery make_exclusive_query(const ReadRequest& request, LogIndex as_of_index,
                                 const GroupState& state) {
  ChangeQuery query{request.blocks, 0, as_of_index, state.head.position.index};
  const auto cuts = std::ranges::equal_range(state.snapshots, as_of_index, {}, &SnapshotCut::index);
  if (cuts.size() > 1 || cuts.front().epochs.end > cuts.front().epochs.begin + 1) {
    query.base_index = as_of_index;
  } else if (cuts.begin() != state.snapshots.begin()) {
    query.base_index = std::prev(cuts.begin())->index;
  }
  if (cuts.end() != state.snapshots.end()) {
    query.replaced_by_index = cuts.end()->index;
  }
  return query;
}

}  // namespace

bool is_valid_change_request(const ReadRequest& request) {
  return request.is_background && request.blocks.count > 0 &&
         uint64_t{request.blocks.first} + request.blocks.count <= kBlocksPerGroup &&
         (request.snapshot_epoch == 0 ? request.kind == ReadRequest::Kind::kChanges
                                      : request.base_epoch < request.snapshot_epoch);
}

tl::expected<ChangeQuery, Reason> make_change_query(const ReadRequest& request,
                                                    LogIndex as_of_index, const GroupState& state,
                                                    const IntervalSet& gaps, BlockNumber base_end) {
  ChangeQuery query{
      .blocks = request.blocks, .as_of_index = as_of_index, .includes_all_tombstones = true};
  if (request.kind == ReadRequest::Kind::kExclusiveVersions) {
    query = make_exclusive_query(request, as_of_index, state);
  } else if (const std::optional<LogIndex> index = state.find_snapshot(request.base_epoch)) {
    query.base_index = *index;
  } else if (request.base_epoch != 0) {
    return tl::unexpected(state.head.snapshot_epoch < request.base_epoch ? Reason::kBehind
                                                                         : Reason::kNoSnapshot);
  }
  // Gaps below the base matter too, to a query that compares a tombstone with the base's version.
  if (gaps.intersects({0, query.replaced_by_index.value_or(as_of_index) + 1})) {
    count_rare_path<"replication.changes_in_gap">();
    return tl::unexpected(Reason::kIncomplete);
  }
  // A clone's base versions are older than every snapshot, so only this query would list them.
  if (query.base_index == 0 && query.blocks.get_end() > base_end) {
    return tl::unexpected(Reason::kIncomplete);
  }
  return query;
}

}  // namespace steadydisk
