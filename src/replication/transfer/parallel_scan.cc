#include "replication/transfer/parallel_scan.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace steadydisk {
namespace {

// The last step of a range is half empty on average, and a restart repeats all but the first range.
constexpr uint64_t kStepsPerRange = 16;
constexpr size_t kStepsPerSave = 64;
// Bounds the time to prepare one step of a trim scan.
constexpr uint32_t kMaxExtentsPerTrimQuery = 16;

// Writes since the member's return have higher indexes, so no trim of `indexes` replaces them.
bool has_older_version(const StoredReplica& stored, BlockRange extent, const IntervalSet& indexes) {
  return std::ranges::any_of(std::views::iota(extent.first, extent.get_end()),
                             [&](BlockNumber block) {
                               const LogIndex index = stored.get_newest_version(block).index;
                               return index != 0 && index < indexes.get_intervals().back().end;
                             });
}

// A trim scan discards the data that it receives, so it queries only the next run of extents in
// which a trim can free space. If it finds none, the query is for the last block that it examined.
void narrow_trim_query(const StoredReplica& stored, VersionQuery& query) {
  std::optional<BlockNumber> first;
  BlockNumber end = query.start.block - query.start.block % kBlocksPerExtent;
  for (uint32_t count = 0; end < query.end_block && count < kMaxExtentsPerTrimQuery;
       end += kBlocksPerExtent) {
    const BlockRange extent{end, kBlocksPerExtent};
    const bool is_used = stored.can_trim_free_space(extent);
    count += is_used ? 1 : 0;
    if (is_used && has_older_version(stored, extent, query.indexes)) {
      first = first.value_or(end);
    } else if (first) {
      break;
    }
  }
  query.end_block = std::min(end, query.end_block);
  query.start = std::max(query.start, {first.value_or(query.end_block - 1), 0});
}

}  // namespace

ParallelScan::ParallelScan(MemberContext& context, FillProgress progress, Options options,
                           Callback<> on_idle)
    : context_(context),
      progress_(std::move(progress)),
      options_(std::move(options)),
      on_idle_(std::move(on_idle)),
      idle_timer_(context.node.runtime.loop) {
  if (progress_.cursor.block < kBlocksPerGroup) {
    ranges_.emplace_back(context_, progress_.cursor);
  }
}

void ParallelScan::set_sources(std::vector<Member> sources, WorkClass work_class,
                               Duration timeout) {
  STEADYDISK_CHECK(!sources.empty(), "member_id={}", context_.self.id);
  sources_ = std::move(sources);
  work_class_ = work_class;
  timeout_ = timeout;
  idle_timer_.cancel();
  for (Range& range : ranges_) {
    if (range.source && !contains_member(sources_, range.source->id)) {
      range.source.reset();
    }
  }
  start_steps();
}

void ParallelScan::suspend_steps() {
  idle_timer_.cancel();
  for (Range& range : ranges_) {
    range.transfer.cancel_step();
    range.source.reset();
  }
}

void ParallelScan::handle_reply(FetchReply& reply) {
  const auto range = std::ranges::find_if(
      ranges_, [&](const Range& other) { return other.transfer.expects_reply(reply); });
  if (range != ranges_.end()) {
    range->transfer.handle_reply(reply);
  }
}

void ParallelScan::start_steps() {
  for (auto range = ranges_.begin(); !sources_.empty() && range != ranges_.end(); ++range) {
    if (!range->source && !options_.is_paused()) {
      start_step(range);
    }
  }
  if (std::ranges::none_of(ranges_, [](const Range& range) { return range.source.has_value(); })) {
    idle_timer_.start(0s, [this] { on_idle_(); });
  }
}

// A faster source finishes its steps sooner, and so gets more of them. The fetches of all the
// node's fills count, because each may have only two steps, which would then stay with their
// sources.
void ParallelScan::start_step(RangeIterator range) {
  range->source = std::ranges::min(sources_, {}, [&](const Member& source) {
    return context_.node.fetch_windows[source.node_id].count_slots();
  });
  const auto step_blocks =
      static_cast<uint32_t>(context_.node.scheduler.get_step_bytes() / kBlockSize);
  VersionQuery query{progress_.indexes, range->cursor, range->end_block, step_blocks};
  if (options_.is_trim_only) {
    narrow_trim_query(context_.stored, query);
    range->cursor = query.start;
  }
  range->transfer.start_step(
      {.source = *range->source,
       .query = std::move(query),
       .work_class = work_class_,
       .accepts_placeholders = !is_base_copy() && (range->has_step_failed || sources_.size() == 1),
       .is_trim_only = options_.is_trim_only,
       .timeout = timeout_,
       .origin_group_id = options_.origin_group_id,
       .origin_epoch = options_.origin_epoch},
      [this, range](const std::optional<VersionTransfer::Outcome>& outcome) {
        const Member source = *std::exchange(range->source, std::nullopt);
        range->has_step_failed = !outcome;
        if (outcome) {
          record_step(range, *outcome);
        } else {
          std::erase(sources_, source);
        }
        start_steps();
      });
}

void ParallelScan::record_step(RangeIterator range, const VersionTransfer::Outcome& outcome) {
  NodeContext& node = context_.node;
  node.statistics.rebuild_received_bytes += is_base_copy() ? 0 : outcome.data_bytes;
  progress_.required_index = std::max(progress_.required_index, outcome.source_applied_index);
  const uint64_t step_blocks = std::max<BlockNumber>(1, outcome.next.block - range->cursor.block);
  const uint64_t split_block = outcome.next.block + kStepsPerRange * step_blocks;
  range->cursor = outcome.next;
  if (range->cursor.block >= range->end_block) {
    ranges_.erase(range);
  } else if (range->end_block == kBlocksPerGroup && split_block < kBlocksPerGroup &&
             ranges_.size() <
                 (is_base_copy() ? node.copy_queue : node.fill_queue).get_steps_per_fill()) {
    range->end_block = split_block;
    ranges_.emplace_back(context_, VersionCursor{.block = range->end_block});
  }
  const VersionCursor cursor =
      ranges_.empty() ? VersionCursor{.block = kBlocksPerGroup} : ranges_.front().cursor;
  STEADYDISK_CHECK(cursor >= progress_.cursor, "block={} previous_block={}", cursor.block,
                   progress_.cursor.block);
  progress_.cursor = cursor;
  options_.on_step();
  if (!options_.is_trim_only && !is_base_copy() &&
      (++unsaved_step_count_ >= kStepsPerSave || is_finished())) {
    unsaved_step_count_ = 0;
    context_.update_metadata([&](ReplicaMetadata& metadata) { metadata.fill = progress_; });
  }
}

}  // namespace steadydisk
