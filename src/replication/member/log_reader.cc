#include "replication/member/log_reader.h"

#include <algorithm>
#include <ranges>

namespace steadydisk {
namespace {

Interval get_overlap(BlockRange left, BlockRange right) {
  return {std::max(left.first, right.first), std::min(left.get_end(), right.get_end())};
}

bool changes_blocks(const Mutation* mutation, BlockRange blocks) {
  return mutation != nullptr && mutation->kind != Mutation::Kind::kEmpty &&
         mutation->blocks.overlaps(blocks);
}

// `buffer` holds the blocks of `range`.
std::span<std::byte> get_block_bytes(const Buffer& buffer, BlockRange range, uint64_t block) {
  return buffer.get_bytes().subspan((block - range.first) * kBlockSize, kBlockSize);
}

// One of these may have been acknowledged, with a commit that this member never heard of.
std::vector<Mutation> list_unapplied_mutations(const ReplicaLog& log, BlockRange blocks) {
  return list_unapplied_mutations(log, blocks, log.get_last_index());
}

// `data` is empty if every block reads as zero. The store may share it, so it is never modified.
Buffer copy_blocks(const Buffer& data, BlockRange blocks) {
  return data.empty() ? Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize)
                      : Buffer::copy_from(data.get_bytes());
}

void update_allocation(const Mutation& mutation, BlockRange blocks, IntervalSet& allocated) {
  if (mutation.kind == Mutation::Kind::kWrite) {
    allocated.insert(get_overlap(mutation.blocks, blocks));
  } else {
    allocated.erase(get_overlap(mutation.blocks, blocks));
  }
}

void apply_mutation(const Mutation& mutation, BlockRange blocks, const Buffer& data,
                    IntervalSet& corrupt_blocks) {
  const Interval overlap = get_overlap(mutation.blocks, blocks);
  corrupt_blocks.erase(overlap);
  for (uint64_t block = overlap.begin; block < overlap.end; ++block) {
    const std::span<std::byte> bytes = get_block_bytes(data, blocks, block);
    if (mutation.kind != Mutation::Kind::kWrite) {
      std::ranges::fill(bytes, std::byte{0});
    } else if (mutation.is_uncorrectable(block - mutation.blocks.first) &&
               !(mutation.doubt && mutation.doubt->has_previous_data)) {
      corrupt_blocks.insert({block, block + 1});
    } else {
      std::ranges::copy(get_block_bytes(mutation.data, mutation.blocks, block), bytes.begin());
    }
  }
}

void add_uncopied_base(const MemberContext& context, BlockRange blocks, IntervalSet& gaps) {
  if (context.log.get_applied_state().head.base_state == BaseState::kCopying &&
      blocks.get_end() > context.get_metadata().base_cursor.block) {
    gaps.insert({kBaseIndex, kBaseIndex + 1});
  }
}

std::optional<LogIndex> find_log_version_index(const MemberContext& context, BlockNumber block,
                                               LogIndex end_index, const IntervalSet& gaps) {
  for (const LogEntry& entry : std::views::reverse(context.stored.get_log_tail())) {
    const Mutation* mutation = entry.get_mutation();
    if (entry.position.index < end_index && changes_blocks(mutation, {block, 1})) {
      return mutation->kind == Mutation::Kind::kWrite ? entry.position.index : 0;
    }
  }
  const BlockVersion version = context.stored.get_newest_version(block);
  if (gaps.intersects({version.index + 1, context.log.get_applied_index() + 1})) {
    return std::nullopt;
  }
  return version.is_tombstone ? 0 : version.index;
}

}  // namespace

std::vector<Mutation> list_unapplied_mutations(const ReplicaLog& log, BlockRange blocks,
                                               LogIndex last_index) {
  std::vector<Mutation> mutations;
  for (LogIndex index = log.get_applied_index() + 1; index <= last_index; ++index) {
    const Mutation* mutation = log.get_entry(index).get_mutation();
    if (changes_blocks(mutation, blocks)) {
      mutations.push_back(*mutation);
    }
  }
  return mutations;
}

void overlay_mutations(const std::vector<Mutation>& mutations, BlockRange blocks,
                       ReadReply& reply) {
  const bool has_data = reply.kind == ReadRequest::Kind::kData && !mutations.empty();
  if (has_data) {
    reply.data = copy_blocks(reply.data, blocks);
  }
  IntervalSet corrupt_blocks;
  for (const Mutation& mutation : mutations) {
    reply.uncopied_blocks.erase(get_overlap(mutation.blocks, blocks));
    if (has_data) {
      apply_mutation(mutation, blocks, reply.data, corrupt_blocks);
    } else {
      update_allocation(mutation, blocks, reply.allocated_blocks);
    }
  }
  if (has_data) {
    reply.checksums = compute_block_checksums(reply.data);
  }
}

IntervalSet list_allocated_log_blocks(const MemberContext& context, BlockRange blocks) {
  IntervalSet allocated =
      context.stored.list_allocated_blocks(blocks, context.log.get_applied_index());
  for (const Mutation& mutation : list_unapplied_mutations(context.log, blocks)) {
    update_allocation(mutation, blocks, allocated);
  }
  return allocated;
}

IntervalSet list_uncertain_log_blocks(const MemberContext& context, BlockRange blocks,
                                      IntervalSet gaps) {
  const GroupHead& head = context.log.get_applied_state().head;
  add_uncopied_base(context, blocks, gaps);
  IntervalSet uncertain;
  for (BlockNumber block = blocks.first;
       !(gaps.empty() && head.doubtful_writes.empty()) && block < blocks.get_end(); ++block) {
    const LogIndex index = context.stored.get_oldest_version_index({block, 1}, head.position.index);
    if (gaps.intersects({index + 1, head.position.index + 1}) ||
        (head.find_doubt(index) != nullptr && context.unrepaired.get_blocks().contains(block))) {
      uncertain.insert({block, block + 1});
    }
  }
  for (const Mutation& mutation : list_unapplied_mutations(context.log, blocks)) {
    if (mutation.doubt) {
      uncertain.insert(get_overlap(mutation.blocks, blocks));
    } else {
      uncertain.erase(get_overlap(mutation.blocks, blocks));
    }
  }
  return uncertain;
}

std::vector<LogIndex> list_previous_indexes(const MemberContext& context, const LogEntry& entry,
                                            IntervalSet gaps) {
  if (context.node.runtime.versions.get_cluster_version() < 4) {
    return {};
  }
  const BlockRange blocks = entry.get_mutation()->blocks;
  add_uncopied_base(context, blocks, gaps);
  std::vector<LogIndex> indexes;
  for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
    const std::optional<LogIndex> index =
        find_log_version_index(context, block, entry.position.index, gaps);
    if (!index) {
      return {};
    }
    indexes.push_back(*index);
  }
  return indexes;
}

bool is_previous_data(const MemberContext& context, const BlockVersion& version,
                      std::span<const std::byte> block) {
  const Doubt* doubt = context.log.get_head().find_doubt(version.index);
  return doubt != nullptr && doubt->has_previous_data &&
         compute_checksum(block) == ~version.checksum;
}

void read_log_blocks(MemberContext& context, BlockRange blocks, Lifetime& lifetime,
                     Callback<std::optional<Buffer>> on_done) {
  context.stored.read_blocks(
      blocks, context.log.get_applied_index(),
      lifetime.bind([&context, blocks, mutations = list_unapplied_mutations(context.log, blocks),
                     on_done = std::move(on_done)](const BlockData& stored) mutable {
        const Buffer data = copy_blocks(stored.data, blocks);
        IntervalSet corrupt_blocks;
        for (const BlockVersion& version : stored.corrupt_versions) {
          if (!is_previous_data(context, version,
                                get_block_bytes(data, blocks, version.blocks.first))) {
            corrupt_blocks.insert({version.blocks.first, version.blocks.get_end()});
          }
        }
        for (const Mutation& mutation : mutations) {
          apply_mutation(mutation, blocks, data, corrupt_blocks);
        }
        on_done(corrupt_blocks.empty() ? std::optional(data) : std::nullopt);
      }));
}

}  // namespace steadydisk
