#include "gateway/export/volume_request.h"

#include <algorithm>

#include "group/layout.h"

namespace steadydisk {
namespace {

uint64_t round_down(uint64_t value, uint64_t unit) { return value - value % unit; }

void append_volume_ranges(uint32_t group_index, const IntervalSet& blocks,
                          std::vector<Interval>& ranges) {
  for (const Interval& interval : blocks.get_intervals()) {
    // Consecutive extents of a group are not adjacent in the volume.
    for (uint64_t first = interval.begin, end = 0; first < interval.end; first = end) {
      end = std::min(interval.end, round_down(first, kBlocksPerExtent) + kBlocksPerExtent);
      const uint64_t block = get_volume_block({group_index, static_cast<BlockNumber>(first)});
      ranges.push_back({block * kBlockSize, (block + end - first) * kBlockSize});
    }
  }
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

uint64_t VolumeRequest::find_piece_end(uint64_t piece_offset) const {
  const uint64_t end = std::min(unsplit.end, round_down(piece_offset, kExtentSize) + kExtentSize);
  const uint64_t block_offset = round_down(piece_offset, kBlockSize);
  if (transfers_data()) {
    return end - piece_offset <= kMaxPieceBytes ? end : block_offset + kMaxPieceBytes;
  }
  if (!is_write()) {
    const bool is_last = piece_offset / kExtentSize == offset / kExtentSize + kGroupsPerStripe - 1;
    return is_change_query() && is_last ? end_offset : end;
  }
  if (end_offset - offset <= kMaxPieceBytes) {
    return end;
  }
  const bool is_partial_block = piece_offset != block_offset || end - piece_offset < kBlockSize;
  return is_partial_block ? std::min(end, block_offset + kBlockSize) : round_down(end, kBlockSize);
}

// A partial last block has to be read first. That read would queue behind the other pieces, and
// its round trip would add to theirs.
Interval VolumeRequest::get_next_piece() const {
  const uint64_t end = find_piece_end(unsplit.begin);
  return is_write() && end < unsplit.end && unsplit.end % kBlockSize != 0
             ? Interval{round_down(unsplit.end, kBlockSize), unsplit.end}
             : Interval{unsplit.begin, end};
}

void VolumeRequest::remove_piece(Interval piece) {
  unsplit = piece.begin == unsplit.begin ? Interval{piece.end, unsplit.end}
                                         : Interval{unsplit.begin, piece.begin};
}

ByteRange VolumeRequest::get_piece_range(Interval piece) const {
  const auto [group_index, block] = locate_block(piece.begin / kBlockSize);
  const uint64_t last_index =
      is_change_query() ? (get_group_size(end_offset, group_index) - 1) / kBlockSize - block
                        : (piece.end - 1) / kBlockSize - piece.begin / kBlockSize;
  return {.blocks = {block, static_cast<uint32_t>(last_index + 1)},
          .offset = static_cast<uint32_t>(piece.begin % kBlockSize),
          .size = static_cast<uint32_t>(piece.end - piece.begin)};
}

void VolumeRequest::add_reply(Interval piece, size_t piece_index, const ReadReply& reply) {
  const ByteRange range = get_piece_range(piece);
  const uint32_t group_index = locate_block(piece.begin / kBlockSize).group_index;
  if (is_read()) {
    buffers.resize(std::max(buffers.size(), piece_index + 1));
    buffers[piece_index] = reply.data.get_slice(range.offset, range.size);
  } else if (is_change_query()) {
    append_volume_ranges(group_index, reply.changes->changed_blocks, changed_ranges);
    append_volume_ranges(group_index, reply.changes->data_blocks, data_ranges);
    if (const BlockNumber end = reply.changes->end_block; end < range.blocks.get_end()) {
      answered_end_offset =
          std::min(answered_end_offset, get_volume_block({group_index, end}) * kBlockSize);
    }
  } else {
    const IntervalSet blocks{{range.blocks.first, range.blocks.get_end()}};
    append_volume_ranges(group_index, reply.allocated_blocks.get_intersection(blocks), data_ranges);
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
