#include "gateway/group/origin_group.h"

#include <cstring>

namespace steadydisk {

void merge_origin_reply(const ReadReply& origin_reply, BlockRange blocks, ReadReply& reply) {
  const IntervalSet uncopied =
      reply.uncopied_blocks.get_intersection({{blocks.first, blocks.get_end()}});
  if (reply.kind == ReadRequest::Kind::kAllocation) {
    const IntervalSet allocated = origin_reply.allocated_blocks.get_intersection(uncopied);
    for (const Interval interval : allocated.get_intervals()) {
      reply.allocated_blocks.insert(interval);
    }
    return;
  }
  if (uncopied == IntervalSet{{blocks.first, blocks.get_end()}}) {
    reply.data = origin_reply.data;
    return;
  }
  // Either buffer may be the gateway's shared zeroes.
  Buffer data = Buffer::copy_from(reply.data.get_bytes());
  for (const Interval interval : uncopied.get_intervals()) {
    const size_t offset = (interval.begin - blocks.first) * kBlockSize;
    std::memcpy(data.data() + offset, origin_reply.data.data() + offset,
                (interval.end - interval.begin) * kBlockSize);
  }
  reply.data = std::move(data);
}

}  // namespace steadydisk
