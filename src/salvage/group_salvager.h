#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "salvage/member_reader.h"

namespace steadydisk {

// Assembles a group's blocks from the members that answer, the newest log first.
class GroupSalvager {
 public:
  struct Source {
    Member member;
    LogPosition last_position;
  };
  // May be called twice for a block. The later data is the better. Empty data stands for zeros.
  using Sink = absl::FunctionRef<Result<>(BlockRange blocks, const Buffer& data)>;

  // With a `snapshot_epoch`, it can only be the origin of another salvager.
  GroupSalvager(MemberReader& reader, GroupId group_id, SnapshotEpoch snapshot_epoch = 0)
      : reader_(reader), group_id_(group_id), snapshot_epoch_(snapshot_epoch) {}

  // Returns the position up to which `member` may have lost acknowledged entries, which is zero if
  // it has lost none. Fails if it does not answer. A member that holds nothing yet is no source.
  Result<LogPosition> probe_member(Member member);
  // Descending by last_position.
  const std::vector<Source>& get_sources() const { return sources_; }

  // Passes the data of one extent to `sink`. Returns the blocks that no member with the newest log
  // holds intact: they have an older version, or none. Fails if a source stops answering. `origin`
  // supplies the blocks that a clone has yet to copy.
  Result<IntervalSet> salvage_extent(BlockRange extent, GroupSalvager& origin, Sink sink);

  // After a failure of salvage_extent(), removes and returns the source whose read has failed, if
  // any. The only source stays: a repeated salvage is better than an image without its data.
  std::optional<Source> drop_failed_source();

 private:
  Result<std::vector<std::optional<ReadReply>>> read_ranges(Member member, ReadRequest::Kind kind,
                                                            std::span<const BlockRange> ranges);
  // Passes the snapshot's `blocks`, which lie in `extent`, to `sink`. Returns those that it has
  // found.
  Result<IntervalSet> salvage_snapshot_blocks(BlockRange extent, const IntervalSet& blocks,
                                              const IntervalSet& filled, Sink sink);
  // Passes one member's version of `blocks` to `sink`: the data of those that are `allocated`, and
  // zeros for the others that are `filled`. Returns the corrupt ones.
  Result<IntervalSet> transfer_blocks(Member member, const IntervalSet& blocks,
                                      const IntervalSet& allocated, const IntervalSet& filled,
                                      Sink sink);
  Result<std::optional<ReadReply>> query_blocks(Member member, ReadRequest::Kind kind,
                                                BlockRange extent);
  // Returns the blocks of `blocks` that are corrupt.
  Result<IntervalSet> copy_blocks(Member member, const IntervalSet& blocks, uint32_t max_count,
                                  Sink sink);

  MemberReader& reader_;
  GroupId group_id_;
  SnapshotEpoch snapshot_epoch_;
  std::vector<Source> sources_;
  MemberId failed_member_id_ = 0;
};

}  // namespace steadydisk
