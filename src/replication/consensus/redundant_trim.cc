#include "replication/consensus/redundant_trim.h"

#include <algorithm>

#include "replication/transfer/base_copier.h"

namespace steadydisk {
namespace {

// Bounds the time for one trim while the primary's device hangs and its tail grows.
constexpr size_t kMaxExaminedEntryCount = 4096;

// A gap or an uncopied base can hold data for a block that is a hole in the member's store.
bool holds_newest_versions(const MemberContext& context, BlockRange blocks) {
  const LogIndex applied_index = context.log.get_applied_index();
  const IntervalSet& gaps = context.get_metadata().gaps;
  return (gaps.empty() ||
          !gaps.intersects({context.stored.get_oldest_version_index(blocks, applied_index) + 1,
                            applied_index + 1})) &&
         list_uncopied_blocks(context, blocks, applied_index).empty();
}

}  // namespace

bool is_redundant_trim(const MemberContext& context, const Mutation& mutation) {
  const std::deque<LogEntry>& tail = context.stored.get_log_tail();
  const auto writes_blocks = [&](const LogEntry& entry) {
    const Mutation* other = entry.get_mutation();
    return other != nullptr && other->kind == Mutation::Kind::kWrite &&
           other->blocks.overlaps(mutation.blocks);
  };
  // An empty mutation would end a revert.
  return mutation.kind == Mutation::Kind::kTrim && !context.log.get_head().is_reverting() &&
         !context.stored.can_trim_free_space(mutation.blocks) &&
         holds_newest_versions(context, mutation.blocks) && tail.size() <= kMaxExaminedEntryCount &&
         std::ranges::none_of(tail, writes_blocks);
}

}  // namespace steadydisk
