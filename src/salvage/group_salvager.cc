#include "salvage/group_salvager.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

using Kind = ReadRequest::Kind;

std::vector<BlockRange> split_blocks(const IntervalSet& blocks, uint32_t max_count) {
  std::vector<BlockRange> ranges;
  for (const auto [begin, end] : blocks.get_intervals()) {
    for (uint64_t first = begin; first < end; first += max_count) {
      ranges.push_back({static_cast<BlockNumber>(first),
                        static_cast<uint32_t>(std::min<uint64_t>(max_count, end - first))});
    }
  }
  return ranges;
}

IntervalSet subtract_blocks(IntervalSet blocks, const IntervalSet& other) {
  blocks.erase_all(other);
  return blocks;
}

}  // namespace

Result<LogPosition> GroupSalvager::probe_member(Member member) {
  const auto replies = reader_.read_ranges(group_id_, member, Kind::kSalvageAllocation,
                                           std::array{BlockRange{0, 1}});
  if (!replies) {
    return tl::unexpected(replies.error());
  }
  const ReadReply reply = replies->front().value_or(ReadReply{});
  if (reply.position.index > 0) {
    sources_.push_back({member, reply.position});
    std::ranges::stable_sort(sources_, std::greater(), &Source::last_position);
  }
  return reply.lost_position.value_or(LogPosition{});
}

Result<IntervalSet> GroupSalvager::salvage_extent(BlockRange extent, GroupSalvager& origin,
                                                  Sink sink) {
  IntervalSet missing{{extent.first, extent.get_end()}};  // No source has had the current version.
  IntervalSet filled;  // Of those, given a possibly stale version.
  IntervalSet uncertain = missing;
  for (const auto& [member, last_position] : sources_) {
    if (missing.empty()) {
      break;
    }
    const auto gap_reply = query_blocks(member, Kind::kSalvageGaps, extent);
    const auto allocation_reply = query_blocks(member, Kind::kSalvageAllocation, extent);
    if (!gap_reply || !allocation_reply) {
      return tl::unexpected((gap_reply ? allocation_reply : gap_reply).error());
    }
    const ReadReply gap_lists = gap_reply->value_or(ReadReply{});
    const IntervalSet& gaps = gap_lists.allocated_blocks;  // They include the uncopied blocks.
    const IntervalSet allocated = allocation_reply->value_or(ReadReply{}).allocated_blocks;
    const IntervalSet selected = subtract_blocks(missing, filled.get_intersection(gaps));
    Result<IntervalSet> corrupt = transfer_blocks(member, selected, allocated, filled, sink);
    if (!corrupt) {
      return corrupt;
    }
    const IntervalSet copied = subtract_blocks(selected.get_intersection(allocated), *corrupt);
    for (const Interval interval : copied.get_intervals()) {
      filled.insert(interval);
    }
    // After the member's own blocks, which its running copy may have extended since `gap_reply`.
    Result<IntervalSet> inherited = origin.salvage_snapshot_blocks(
        extent, missing.get_intersection(gap_lists.uncopied_blocks), filled, sink);
    if (!inherited) {
      return inherited;
    }
    missing.erase_all(*inherited);
    missing.erase_all(subtract_blocks(subtract_blocks(selected, gaps), *corrupt));
    if (last_position == sources_.front().last_position) {
      uncertain = missing;
    }
  }
  return uncertain;
}

std::optional<GroupSalvager::Source> GroupSalvager::drop_failed_source() {
  const auto failed = std::ranges::find(sources_, std::exchange(failed_member_id_, 0),
                                        [](const Source& source) { return source.member.id; });
  if (failed == sources_.end() || sources_.size() == 1) {
    return std::nullopt;
  }
  const Source source = *failed;
  sources_.erase(failed);
  return source;
}

Result<std::vector<std::optional<ReadReply>>> GroupSalvager::read_ranges(
    Member member, Kind kind, std::span<const BlockRange> ranges) {
  auto replies = reader_.read_ranges(group_id_, member, kind, ranges, snapshot_epoch_);
  if (!replies) {
    failed_member_id_ = member.id;
  }
  return replies;
}

Result<IntervalSet> GroupSalvager::salvage_snapshot_blocks(BlockRange extent,
                                                           const IntervalSet& blocks,
                                                           const IntervalSet& filled, Sink sink) {
  IntervalSet missing = blocks;
  for (const Source& source : sources_) {
    if (missing.empty()) {
      break;
    }
    const auto reply = query_blocks(source.member, Kind::kAllocation, extent);
    if (!reply) {
      return tl::unexpected(reply.error());
    }
    if (const std::optional<ReadReply>& lists = *reply) {
      const IntervalSet selected = subtract_blocks(missing, lists->uncopied_blocks);
      Result<IntervalSet> corrupt =
          transfer_blocks(source.member, selected, lists->allocated_blocks, filled, sink);
      if (!corrupt) {
        return corrupt;
      }
      missing.erase_all(subtract_blocks(selected, *corrupt));
    }
  }
  return subtract_blocks(blocks, missing);
}

Result<IntervalSet> GroupSalvager::transfer_blocks(Member member, const IntervalSet& blocks,
                                                   const IntervalSet& allocated,
                                                   const IntervalSet& filled, Sink sink) {
  const IntervalSet zeroed = subtract_blocks(blocks.get_intersection(filled), allocated);
  for (const BlockRange range : split_blocks(zeroed, kBlocksPerExtent)) {
    if (Result<> written = sink(range, {}); !written) {
      return tl::unexpected(written.error());
    }
  }
  return copy_blocks(member, blocks.get_intersection(allocated), kMaxTransferBlocks, sink)
      .and_then([&](const IntervalSet& corrupt) { return copy_blocks(member, corrupt, 1, sink); });
}

Result<std::optional<ReadReply>> GroupSalvager::query_blocks(Member member, Kind kind,
                                                             BlockRange extent) {
  return read_ranges(member, kind, std::array{extent}).map([](const auto& replies) {
    return replies.front();
  });
}

Result<IntervalSet> GroupSalvager::copy_blocks(Member member, const IntervalSet& blocks,
                                               uint32_t max_count, Sink sink) {
  constexpr size_t kBatchSize = 32;
  const std::vector<BlockRange> ranges = split_blocks(blocks, max_count);
  IntervalSet corrupt;
  for (size_t first = 0; first < ranges.size(); first += kBatchSize) {
    const auto batch =
        std::span(ranges).subspan(first, std::min(kBatchSize, ranges.size() - first));
    const auto replies =
        read_ranges(member, snapshot_epoch_ != 0 ? Kind::kData : Kind::kSalvageData, batch);
    if (!replies) {
      return tl::unexpected(replies.error());
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      const std::optional<ReadReply>& reply = (*replies)[index];
      if (!reply) {
        corrupt.insert({batch[index].first, batch[index].get_end()});
      } else if (Result<> written = sink(batch[index], reply->data); !written) {
        return tl::unexpected(written.error());
      }
    }
  }
  return corrupt;
}

}  // namespace steadydisk
