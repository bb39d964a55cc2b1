#include "gateway/export/volume_request.h"

#include <algorithm>

#include "group/layout.h"

namespace steadydisk {
namespace {

// Bounds the time for one reply, in which one interval can cover every stripe unit of the group.
constexpr size_t kMaxSplitsPerReply = kExtentsPerGroup;
// A node takes about as long to trim a written extent as to write 128 KiB. The gateway does not
// know which blocks are written. See journal/discard-cost.md.
constexpr uint64_t kZeroedBytesPerChargedByte = kExtentSize / (128 << 10);

uint64_t round_down(uint64_t value, uint64_t unit) { return value - value % unit; }

// Returns the end of the volume's bytes for which `ranges` has every range of `blocks`.
uint64_t append_volume_ranges(VolumeLayout layout, uint32_t group_index, const IntervalSet& blocks,
                              std::vector<Interval>& ranges) {
  size_t split_count = 0;
  for (Interval rest : blocks.get_intervals()) {
    while (rest.begin < rest.end) {
      const Interval range = layout.get_first_volume_range(group_index, rest);
      ranges.push_back(range);
      rest.begin += (range.end - range.begin) / kBlockSize;
      if (rest.begin < rest.end && ++split_count == kMaxSplitsPerReply) {
        return range.end;
      }
    }
  }
  return UINT64_MAX;
}

IntervalSet merge_ranges(std::vector<Interval>& ranges, Interval bounds) {
  std::ranges::sort(ranges, {}, &Interval::begin);
  IntervalSet bytes;
  for (const Interval& range : ranges) {
    bytes.insert({std::max(range.begin, bounds.begin), std::min(range.end, bounds.end)});
  }
  return bytes;
}

}  // namespace

uint64_t VolumeRequest::get_charged_bytes(uint64_t size_bytes) const {
  return transfers_data() ? size_bytes : is_write() ? size_bytes / kZeroedBytesPerChargedByte : 0;
}

// A zeroing of a few stripe units is several operations, although it frees little.
uint64_t VolumeRequest::get_charged_bytes() const {
  const uint64_t size_bytes = end_offset - offset;
  const uint64_t added_piece_count =
      is_large_zeroing()
          ? std::min<uint64_t>(size_bytes / layout.stripe_size_bytes, kGroupsPerStripe - 1)
          : 0;
  return get_charged_bytes(size_bytes) + added_piece_count * get_transfer_cost(0);
}

uint64_t VolumeRequest::find_span_end(uint64_t span_offset) const {
  const auto get_aligned_end = [&](uint64_t unit) {
    return std::min(unsplit.end, round_down(span_offset, unit) + unit);
  };
  const uint64_t block_offset = round_down(span_offset, kBlockSize);
  if (transfers_data() || (is_write() && !is_large_zeroing())) {
    const uint64_t end = get_aligned_end(layout.stripe_size_bytes);
    return end - span_offset <= kMaxPieceBytes ? end : block_offset + kMaxPieceBytes;
  }
  if (!is_write()) {
    return get_aligned_end(is_change_query() ? kSegmentSize : kExtentRowSize);
  }
  const uint64_t end = get_aligned_end(kExtentRowSize);
  const bool is_partial_block = span_offset != block_offset || end - span_offset < kBlockSize;
  return is_partial_block ? get_aligned_end(kBlockSize) : round_down(end, kBlockSize);
}

// A partial last block has to be read first. That read would queue behind the other pieces, and
// its round trip would add to theirs.
Interval VolumeRequest::get_next_span() const {
  const uint64_t end = find_span_end(unsplit.begin);
  return is_write() && end < unsplit.end && unsplit.end % kBlockSize != 0
             ? Interval{round_down(unsplit.end, kBlockSize), unsplit.end}
             : Interval{unsplit.begin, end};
}

void VolumeRequest::remove_span(Interval span) {
  unsplit = span.begin == unsplit.begin ? Interval{span.end, unsplit.end}
                                        : Interval{unsplit.begin, span.begin};
}

absl::InlinedVector<GroupRange, kGroupsPerStripe> VolumeRequest::list_pieces(Interval span) const {
  absl::InlinedVector<GroupRange, kGroupsPerStripe> pieces;
  uint32_t group_index = layout.locate_block(span.begin / kBlockSize).group_index;
  for (uint64_t listed_bytes = 0; listed_bytes < span.end - span.begin;) {
    const uint64_t begin = layout.get_group_size(span.begin, group_index);
    if (const uint64_t end = layout.get_group_size(span.end, group_index); begin < end) {
      const auto first = static_cast<BlockNumber>(begin / kBlockSize);
      pieces.push_back(
          {group_index,
           {.blocks = {first, static_cast<uint32_t>((end - 1) / kBlockSize - first + 1)},
            .offset = static_cast<uint32_t>(begin % kBlockSize),
            .size = static_cast<uint32_t>(end - begin),
            .is_at_volume_end = is_at_volume_end && span.end == end_offset}});
      listed_bytes += end - begin;
    }
    group_index =
        group_index - group_index % kGroupsPerStripe + (group_index + 1) % kGroupsPerStripe;
  }
  return pieces;
}

void VolumeRequest::add_reply(const GroupRange& piece, size_t piece_index, const ReadReply& reply) {
  const ByteRange& range = piece.bytes;
  const auto append_ranges = [&](const IntervalSet& blocks, std::vector<Interval>& ranges) {
    answered_end_offset = std::min(answered_end_offset,
                                   append_volume_ranges(layout, piece.group_index, blocks, ranges));
  };
  if (is_read()) {
    buffers.resize(std::max(buffers.size(), piece_index + 1));
    buffers[piece_index] =
        reply.data.empty() ? Buffer() : reply.data.get_slice(range.offset, range.size);
  } else if (is_change_query()) {
    append_ranges(reply.changes->changed_blocks, changed_ranges);
    append_ranges(reply.changes->data_blocks, data_ranges);
    if (const BlockNumber end = reply.changes->end_block; end < range.blocks.get_end()) {
      answered_end_offset = std::min(
          answered_end_offset, layout.get_volume_block({piece.group_index, end}) * kBlockSize);
    }
  } else {
    const IntervalSet blocks{{range.blocks.first, range.blocks.get_end()}};
    append_ranges(reply.allocated_blocks.get_intersection(blocks), data_ranges);
  }
}

void VolumeRequest::defer_completion(EventLoop& loop) {
  const auto defer_callback = [&]<typename Value>(Callback<Result<Value>>& callback,
                                                  std::type_identity_t<Result<Value>> result) {
    if (error) {
      result = tl::unexpected(*error);
    }
    loop.defer(client->bind([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    }));
  };
  if (is_write()) {
    defer_callback(std::get<WriteCallback>(on_done), {});
  } else if (is_read()) {
    defer_callback(std::get<ReadCallback>(on_done), std::move(buffers));
  } else {
    const Interval bounds{offset, answered_end_offset};
    defer_callback(std::get<QueryCallback>(on_done),
                   Volume::Changes{bounds.end, merge_ranges(changed_ranges, bounds),
                                   merge_ranges(data_ranges, bounds)});
  }
}

}  // namespace steadydisk
