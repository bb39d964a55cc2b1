#include "gateway/group/origin_read.h"

#include <algorithm>
#include <cstring>

#include "base/rare_path.h"

namespace steadydisk {

OriginRead::OriginRead(std::shared_ptr<OriginGroup> origin, BlockRange blocks, ReadReply reply,
                       GroupRead::Options options, Duration timeout,
                       Callback<Result<ReadReply>> on_done)
    : origin_(std::move(origin)),
      blocks_(blocks),
      reply_(std::move(reply)),
      on_done_(std::move(on_done)),
      timer_(origin_->get_client().get_context().pool.get_runtime().loop),
      read_(
          origin_->get_client(), reply_.kind, blocks, origin_->get_snapshot_epoch(),
          [this](Result<ReadReply> origin_reply) {
            on_done_(origin_reply.map([&](const ReadReply& value) {
              merge_reply(value);
              return std::move(reply_);
            }));
          },
          options) {
  count_rare_path<"gateway.origin_read">();
  timer_.start(timeout, [this] {
    count_rare_path<"gateway.origin_read_timeout">();
    on_done_(make_error(ErrorCode::kUnavailable, "the origin does not answer"));
  });
}

void OriginRead::merge_reply(const ReadReply& origin_reply) {
  const IntervalSet uncopied =
      reply_.uncopied_blocks.get_intersection({{blocks_.first, blocks_.get_end()}});
  if (reply_.kind == ReadRequest::Kind::kAllocation) {
    const IntervalSet allocated = origin_reply.allocated_blocks.get_intersection(uncopied);
    for (const Interval interval : allocated.get_intervals()) {
      reply_.allocated_blocks.insert(interval);
    }
    return;
  }
  if (uncopied == IntervalSet{{blocks_.first, blocks_.get_end()}}) {
    reply_.data = origin_reply.data;
    return;
  }
  // Either buffer may be the gateway's shared zeroes.
  Buffer data = Buffer::allocate(reply_.data.size());
  std::memcpy(data.data(), reply_.data.data(), data.size());
  for (const Interval interval : uncopied.get_intervals()) {
    const size_t offset = (interval.begin - blocks_.first) * kBlockSize;
    std::memcpy(data.data() + offset, origin_reply.data.data() + offset,
                (interval.end - interval.begin) * kBlockSize);
  }
  reply_.data = std::move(data);
}

}  // namespace steadydisk
