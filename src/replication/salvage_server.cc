#include "replication/salvage_server.h"

#include <algorithm>

namespace steadydisk {
namespace {

Interval get_overlap(BlockRange left, BlockRange right) {
  return {std::max(left.first, right.first), std::min(left.get_end(), right.get_end())};
}

void apply_mutation(const Mutation& mutation, BlockRange blocks, const Buffer& data) {
  const Interval overlap = get_overlap(mutation.blocks, blocks);
  const auto get_bytes = [&](const Buffer& buffer, BlockRange range) {
    return buffer.get_bytes().subspan((overlap.begin - range.first) * kBlockSize,
                                      (overlap.end - overlap.begin) * kBlockSize);
  };
  if (mutation.kind == Mutation::Kind::kWrite) {
    std::ranges::copy(get_bytes(mutation.data, mutation.blocks), get_bytes(data, blocks).begin());
  } else {
    std::ranges::fill(get_bytes(data, blocks), std::byte{0});
  }
}

bool has_uncorrectable_block(const Mutation& mutation, BlockRange blocks) {
  const Interval overlap = get_overlap(mutation.blocks, blocks);
  for (uint64_t block = overlap.begin; mutation.uncorrectable_mask != 0 && block < overlap.end;
       ++block) {
    if (mutation.is_uncorrectable(block - mutation.blocks.first)) {
      return true;
    }
  }
  return false;
}

std::optional<LogPosition> find_lost_position(const std::optional<RestartRecord>& restart) {
  if (!restart) {
    return std::nullopt;
  }
  // The mark is cleared once the manager's record has been compared with it.
  const bool may_be_rolled_back = restart->is_rolled_back || restart->mark != StoreMark{};
  return may_be_rolled_back ? kUnknownPosition : restart->damaged_position;
}

}  // namespace

void SalvageServer::handle_request(ChannelId channel, const ReadRequest& request) {
  ReadReply reply{.group_id = context_.group_id,
                  .member_id = context_.self.id,
                  .request_id = request.header.request_id,
                  .kind = request.kind,
                  .position = context_.log.get_last_position(),
                  .lost_position = find_lost_position(context_.get_metadata().restart)};
  if (request.kind == ReadRequest::Kind::kSalvageData) {
    send_data(channel, request.blocks, std::move(reply));
    return;
  }
  const bool is_gap_query = request.kind == ReadRequest::Kind::kSalvageGaps;
  IntervalSet& blocks = reply.allocated_blocks;
  blocks = is_gap_query ? list_gap_blocks(request.blocks)
                        : context_.stored.list_allocated_blocks(request.blocks,
                                                                context_.log.get_applied_index());
  for (const Mutation& mutation : list_unapplied_mutations(request.blocks)) {
    const Interval overlap = get_overlap(mutation.blocks, request.blocks);
    if (!is_gap_query && mutation.kind == Mutation::Kind::kWrite) {
      blocks.insert(overlap);
    } else {
      blocks.erase(overlap);
    }
  }
  context_.node.transport.send_reply(channel, std::move(reply));
}

// One of these may have been acknowledged, with a commit that this member never heard of.
std::vector<Mutation> SalvageServer::list_unapplied_mutations(BlockRange blocks) const {
  std::vector<Mutation> mutations;
  for (const LogEntry& entry : context_.stored.get_log_tail()) {
    const Mutation* mutation = entry.get_mutation();
    if (mutation != nullptr && mutation->kind != Mutation::Kind::kEmpty &&
        mutation->blocks.overlaps(blocks)) {
      mutations.push_back(*mutation);
    }
  }
  return mutations;
}

IntervalSet SalvageServer::list_gap_blocks(BlockRange blocks) const {
  const GroupHead& head = context_.log.get_applied_state().head;
  IntervalSet gaps = context_.get_metadata().gaps;
  if (head.base_state == BaseState::kCopying) {
    gaps.insert({kBaseIndex, kBaseIndex + 1});
  }
  IntervalSet gap_blocks;
  for (BlockNumber block = blocks.first; !gaps.empty() && block < blocks.get_end(); ++block) {
    const LogIndex index =
        context_.stored.get_oldest_version_index({block, 1}, head.position.index);
    if (gaps.intersects({index + 1, head.position.index + 1})) {
      gap_blocks.insert({block, block + 1});
    }
  }
  return gap_blocks;
}

void SalvageServer::send_data(ChannelId channel, BlockRange blocks, ReadReply reply) {
  context_.stored.read_blocks(
      blocks, context_.log.get_applied_index(),
      lifetime_.bind([this, channel, blocks, mutations = list_unapplied_mutations(blocks),
                      reply = std::move(reply)](const BlockData& stored) mutable {
        if (!stored.corrupt_versions.empty() ||
            std::ranges::any_of(mutations, [&](const Mutation& mutation) {
              return has_uncorrectable_block(mutation, blocks);
            })) {
          context_.reject_request(channel, reply.request_id, Rejection::Reason::kCorrupt);
          return;
        }
        reply.data = stored.data.empty()
                         ? Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize)
                         : Buffer::copy_from(stored.data.get_bytes());
        for (const Mutation& mutation : mutations) {
          apply_mutation(mutation, blocks, reply.data);
        }
        reply.checksums = compute_block_checksums(reply.data);
        context_.node.transport.send_reply(channel, std::move(reply));
      }));
}

}  // namespace steadydisk
