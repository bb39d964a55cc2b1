#include "replication/consensus/resend_rules.h"

#include <algorithm>

namespace steadydisk {

std::vector<Mutation> list_doubt_notices(const GroupHead& head) {
  std::vector<Mutation> notices;
  for (const DoubtfulWrite& write : head.doubtful_writes) {
    // No gateway resends a revert's write, and an empty mutation would end the revert.
    if (write.resendable_sequence != 0 && !head.fence.revert_epoch) {
      notices.push_back(
          {.sequence = write.resendable_sequence, .blocks = write.blocks, .doubt = Doubt{}});
    }
  }
  return notices;
}

bool may_need_rewrite(const MemberContext& context, const Mutation& mutation,
                      LogIndex first_index) {
  if (mutation.kind != Mutation::Kind::kWrite) {
    return false;
  }
  for (uint32_t offset = 0; offset < mutation.blocks.count; ++offset) {
    const BlockVersion version = context.stored.get_newest_version(mutation.blocks.first + offset);
    if (version.is_tombstone || version.index >= first_index ||
        version.checksum != mutation.get_version_checksum(offset) ||
        context.get_metadata().gaps.intersects({version.index + 1, first_index})) {
      return false;
    }
  }
  return std::ranges::none_of(context.stored.get_log_tail(), [&](const LogEntry& entry) {
    const Mutation* other = entry.get_mutation();
    return other != nullptr && other->blocks.overlaps(mutation.blocks);
  });
}

bool is_stored_write(const MemberContext& context, const Mutation& mutation) {
  const std::optional<LogIndex> index = context.log.find_applied_mutation(mutation.sequence);
  return index && context.log.get_head().find_doubt(*index) == nullptr &&
         std::ranges::all_of(std::views::iota(mutation.blocks.first, mutation.blocks.get_end()),
                             [&](BlockNumber block) {
                               return context.stored.get_newest_version(block).index == index;
                             });
}

bool needs_rewrite(const MemberContext& context, const Mutation& mutation, LogIndex first_index,
                   const BlockData& stored) {
  return may_need_rewrite(context, mutation, first_index) &&
         (!stored.corrupt_versions.empty() ||
          std::ranges::equal(stored.data.get_bytes(), mutation.data.get_bytes()));
}

}  // namespace steadydisk
