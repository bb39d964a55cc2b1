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

  GroupSalvager(MemberReader& reader, GroupId group_id) : reader_(reader), group_id_(group_id) {}

  // Returns the position up to which `member` may have lost acknowledged entries, which is zero if
  // it has lost none. Fails if it does not answer. A member that holds nothing yet is no source.
  Result<LogPosition> probe_member(Member member);
  // Descending by last_position.
  const std::vector<Source>& get_sources() const { return sources_; }

  // Passes the data of one extent to `sink`. Returns the blocks that no member with the newest log
  // holds intact: they have an older version, or none. Fails if a source stops answering.
  Result<IntervalSet> salvage_extent(BlockRange extent, Sink sink);

 private:
  Result<IntervalSet> query_blocks(Member member, ReadRequest::Kind kind, BlockRange extent);
  // Returns the blocks of `blocks` that are corrupt.
  Result<IntervalSet> copy_blocks(Member member, const IntervalSet& blocks, uint32_t max_count,
                                  Sink sink);

  MemberReader& reader_;
  GroupId group_id_;
  std::vector<Source> sources_;
};

}  // namespace steadydisk
