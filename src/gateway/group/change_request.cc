#include "gateway/group/change_request.h"

#include <algorithm>

#include "group/layout.h"

namespace steadydisk {

ChangeRequest::ChangeRequest(const std::vector<std::unique_ptr<GroupClient>>& groups,
                             const Query& query, Callback<Result<Volume::Changes>> on_done)
    : bytes_(query.bytes), on_done_(std::move(on_done)) {
  const uint64_t stripe_index = bytes_.begin / kStripeSize;
  bytes_.end = std::min(bytes_.end, (stripe_index + 1) * kStripeSize);
  for (uint32_t position = 0; position < kGroupsPerStripe; ++position) {
    const auto index = static_cast<uint32_t>(stripe_index * kGroupsPerStripe + position);
    // A group's bytes below a volume offset are those that a volume of that size would give it.
    const auto first = static_cast<BlockNumber>(get_group_size(bytes_.begin, index) / kBlockSize);
    const uint64_t end_bytes = get_group_size(bytes_.end, index);
    if (end_bytes == get_group_size(bytes_.begin, index)) {
      continue;
    }
    const auto end = static_cast<BlockNumber>((end_bytes + kBlockSize - 1) / kBlockSize);
    GroupAnswer& answer = answers_.emplace_back();
    answer.group_index = index;
    answer.blocks = {first, end - first};
    answer.read.emplace(
        *groups[index], query.kind, answer.blocks, query.snapshot_epoch,
        [this, &answer](Result<ReadReply> reply) { handle_reply(answer, std::move(reply)); },
        GroupRead::Options{.is_background = true,
                           .base_epoch = index < query.base_group_count ? query.base_epoch : 0});
  }
}

void ChangeRequest::handle_reply(GroupAnswer& answer, Result<ReadReply> reply) {
  if (!reply) {
    std::exchange(on_done_, nullptr)(tl::unexpected(std::move(reply.error())));
    return;
  }
  answer.changes = std::move(*reply->changes);
  if (answer.changes.end_block < answer.blocks.get_end()) {
    bytes_.end = std::min(
        bytes_.end, get_volume_block({answer.group_index, answer.changes.end_block}) * kBlockSize);
  }
  answer.read.reset();
  if (std::ranges::none_of(answers_,
                           [](const GroupAnswer& other) { return other.read.has_value(); })) {
    std::exchange(on_done_,
                  nullptr)(Volume::Changes{bytes_.end, merge_answers(&BlockChanges::changed_blocks),
                                           merge_answers(&BlockChanges::data_blocks)});
  }
}

IntervalSet ChangeRequest::merge_answers(IntervalSet BlockChanges::*blocks) const {
  std::vector<Interval> ranges;
  for (const GroupAnswer& answer : answers_) {
    for (const Interval& interval : (answer.changes.*blocks).get_intervals()) {
      // Consecutive extents of a group are not adjacent in the volume.
      for (uint64_t first = interval.begin, end = 0; first < interval.end; first = end) {
        end = std::min(interval.end, (first / kBlocksPerExtent + 1) * kBlocksPerExtent);
        const uint64_t offset =
            get_volume_block({answer.group_index, static_cast<BlockNumber>(first)}) * kBlockSize;
        ranges.push_back({std::max(offset, bytes_.begin),
                          std::min(offset + (end - first) * kBlockSize, bytes_.end)});
      }
    }
  }
  std::ranges::sort(ranges, {}, &Interval::begin);
  IntervalSet bytes;
  for (const Interval& range : ranges) {
    bytes.insert(range);
  }
  return bytes;
}

}  // namespace steadydisk
