#include "replication/consensus/redundant_trim.h"

#include <algorithm>

#include "base/rare_path.h"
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

bool is_redundant_trim(const MemberContext& context, const Mutation& mutation) {
  const std::deque<LogEntry>& tail = context.stored.get_log_tail();
  const auto writes_blocks = [&](const LogEntry& entry) {
    const Mutation* other = entry.get_mutation();
    return other != nullptr && other->kind == Mutation::Kind::kWrite &&
           other->blocks.overlaps(mutation.blocks);
  };
  return !context.stored.can_trim_free_space(mutation.blocks) &&
         holds_newest_versions(context, mutation.blocks) &&
         std::ranges::none_of(tail, writes_blocks);
}

// The consecutive extents around that of `block` that no unapplied write changes. May be empty.
Interval find_unwritten_extents(const MemberContext& context, BlockNumber block) {
  const uint64_t number = block / kBlocksPerExtent;
  Interval numbers{0, kExtentsPerGroup};
  for (const LogEntry& entry : context.stored.get_log_tail()) {
    if (const Mutation* write = entry.get_mutation();
        write != nullptr && write->kind == Mutation::Kind::kWrite) {
      const uint64_t written_number = write->blocks.first / kBlocksPerExtent;
      if (written_number <= number) {
        numbers.begin = std::max(numbers.begin, written_number + 1);
      }
      if (written_number >= number) {
        numbers.end = std::min(numbers.end, written_number);
      }
    }
  }
  return numbers;
}

std::optional<Mutation> make_wide_trim(const MemberContext& context, Mutation trim) {
  // While any member copies a clone's origin, it would report every trimmed block as changed.
  const bool holds_all_versions = context.get_metadata().gaps.empty() &&
                                  get_base_end(context) == kBlocksPerGroup &&
                                  context.log.get_head().base_state != BaseState::kCopying;
  // The store judges a trim's cost by the snapshots that it has applied.
  const bool follows_unapplied_snapshot =
      std::max(trim.snapshot_epoch, context.log.get_head().snapshot_epoch) >
      context.log.get_applied_state().head.snapshot_epoch;
  if (!holds_all_versions || follows_unapplied_snapshot) {
    return std::nullopt;
  }
  if (const Interval numbers = find_unwritten_extents(context, trim.blocks.first);
      numbers.begin < numbers.end) {
    trim.blocks = context.stored.widen_trim(trim.blocks, numbers);
  }
  return trim.is_wide_trim() ? std::optional(std::move(trim)) : std::nullopt;
}

}  // namespace

void simplify_trim(const MemberContext& context, SpaceLevel level, Mutation& mutation) {
  // The blocks of a revert's mutations are its cursor, and an empty one ends it.
  if (mutation.kind != Mutation::Kind::kTrim || context.log.get_head().is_reverting() ||
      context.stored.get_log_tail().size() > kMaxExaminedEntryCount) {
    return;
  }
  if (std::optional<Mutation> wide = make_wide_trim(context, mutation);
      wide && (is_mutation_admissible(*wide, level) || is_shrinking_trim(context, *wide))) {
    count_rare_path<"replication.wide_trim">();
    mutation = std::move(*wide);
  } else if (is_redundant_trim(context, mutation)) {
    count_rare_path<"replication.redundant_trim">();
    mutation.kind = Mutation::Kind::kEmpty;
    mutation.blocks = {};
  }
}

bool is_shrinking_trim(const MemberContext& context, const Mutation& mutation) {
  return mutation.kind == Mutation::Kind::kTrim &&
         context.stored.can_trim_free_space(mutation.blocks) &&
         !context.stored.is_trim_retaining(mutation.blocks);
}

}  // namespace steadydisk
