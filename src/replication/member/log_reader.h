#pragma once

#include <optional>
#include <vector>

#include "replication/member/member_context.h"

// Resolves blocks as of the last entry of a member's log, whether or not that is committed.
namespace steadydisk {

// The unapplied writes and trims through `last_index` that change `blocks`, in log order.
std::vector<Mutation> list_unapplied_mutations(const ReplicaLog& log, BlockRange blocks,
                                               LogIndex last_index);

// Applies `mutations`, of which none is uncorrectable, to `reply`, which describes `blocks`.
void overlay_mutations(const std::vector<Mutation>& mutations, BlockRange blocks, ReadReply& reply);

IntervalSet list_allocated_log_blocks(const MemberContext& context, BlockRange blocks);

// The blocks for which read_log_blocks() may return an older version: those in `gaps`, those that a
// clone has yet to copy, and those of a doubtful write.
IntervalSet list_uncertain_log_blocks(const MemberContext& context, BlockRange blocks,
                                      IntervalSet gaps);

// Doubt::previous_indexes for the write `entry`, which is in the stored tail or follows it. Empty
// below cluster version 4, and if the previous write of any block may lie in `gaps`, or in a base
// that a clone has yet to copy.
std::vector<LogIndex> list_previous_indexes(const MemberContext& context, const LogEntry& entry,
                                            IntervalSet gaps);

// True if `block`, the stored data of the corrupt `version`, is the intact previous contents that a
// doubtful write has kept.
bool is_previous_data(const MemberContext& context, const BlockVersion& version,
                      std::span<const std::byte> block);

// `on_done` receives nothing if a block is corrupt. It never runs inside the call, nor after
// `lifetime` has ended.
void read_log_blocks(MemberContext& context, BlockRange blocks, Lifetime& lifetime,
                     Callback<std::optional<Buffer>> on_done);

}  // namespace steadydisk
