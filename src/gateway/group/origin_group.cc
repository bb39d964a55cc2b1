#include "gateway/group/origin_group.h"

#include <cstring>

namespace steadydisk {

std::vector<BlockRange> list_origin_ranges(const ReadReply& reply, BlockRange blocks) {
  if (reply.uncopied_blocks.empty()) {
    return {};
  }
  const IntervalSet uncopied =
      reply.uncopied_blocks.get_intersection({{blocks.first, blocks.get_end()}});
  std::vector<BlockRange> ranges;
  for (const auto [begin, end] : uncopied.get_intervals()) {
    ranges.push_back({static_cast<BlockNumber>(begin), static_cast<uint32_t>(end - begin)});
  }
  return reply.kind == ReadRequest::Kind::kAllocation && !ranges.empty() ? std::vector{blocks}
                                                                         : ranges;
}

void merge_origin_reply(const ReadReply& origin_reply, BlockRange origin_blocks, BlockRange blocks,
                        ReadReply& reply) {
  if (reply.kind == ReadRequest::Kind::kAllocation) {
    const IntervalSet allocated = origin_reply.allocated_blocks.get_intersection(
        reply.uncopied_blocks.get_intersection({{blocks.first, blocks.get_end()}}));
    for (const Interval interval : allocated.get_intervals()) {
      reply.allocated_blocks.insert(interval);
    }
    return;
  }
  if (origin_blocks.count == blocks.count) {
    reply.data = origin_reply.data;
    return;
  }
  // Either buffer may be the gateway's shared zeroes.
  Buffer data = Buffer::copy_from(reply.data.get_bytes());
  std::memcpy(data.data() + size_t{origin_blocks.first - blocks.first} * kBlockSize,
              origin_reply.data.data(), size_t{origin_blocks.count} * kBlockSize);
  reply.data = std::move(data);
}

}  // namespace steadydisk
