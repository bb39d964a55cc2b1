#include "group/group_state.h"

#include <algorithm>
#include <limits>

#include "base/callback.h"
#include "base/check.h"

namespace steadydisk {
namespace {

// `holder` is a GroupHead or a SnapshotUpdate.
uint64_t get_mark_revision(const auto& holder) {
  return holder.catalog_mark ? holder.catalog_mark->revision : holder.import_mark.version;
}

void update_snapshots(std::vector<SnapshotCut>& snapshots, const SnapshotUpdate& update) {
  IntervalSet live_epochs = update.live_epochs;
  live_epochs.insert({update.epoch + 1, std::numeric_limits<SnapshotEpoch>::max()});
  const std::vector<Interval>& intervals = live_epochs.get_intervals();

  std::vector<SnapshotCut> survivors;
  for (SnapshotCut& cut : snapshots) {
    if (cut.volume_size_bytes == 0 && cut.epochs.begin <= update.epoch) {
      cut.volume_size_bytes = update.volume_size_bytes;
    }
    for (auto live = std::ranges::upper_bound(intervals, cut.epochs.begin, {}, &Interval::end);
         live != intervals.end() && live->begin < cut.epochs.end; ++live) {
      survivors.push_back(
          {{std::max(cut.epochs.begin, live->begin), std::min(cut.epochs.end, live->end)},
           cut.index,
           cut.volume_size_bytes});
    }
  }
  snapshots = std::move(survivors);
}

void update_doubtful_writes(std::vector<DoubtfulWrite>& writes, const Mutation& mutation,
                            LogPosition position) {
  // A doubt notice adds a record only on a member that has the original write.
  if (mutation.doubt && mutation.kind == Mutation::Kind::kEmpty &&
      std::ranges::count(writes, mutation.sequence, &DoubtfulWrite::resendable_sequence) > 0) {
    return;
  }
  for (DoubtfulWrite& write : writes) {
    if (write.resendable_sequence == mutation.sequence || write.blocks.overlaps(mutation.blocks)) {
      write.resendable_sequence = 0;
    }
  }
  if (!mutation.doubt) {
    return;
  }
  const auto oldest = std::ranges::find(writes, 0U, &DoubtfulWrite::resendable_sequence);
  if (writes.size() >= GroupHead::kMaxDoubtfulWriteCount && oldest != writes.end()) {
    writes.erase(oldest);
  }
  writes.push_back({position, mutation.blocks, *mutation.doubt, mutation.sequence});
}

}  // namespace

std::optional<Term> find_term(std::span<const LogPosition> term_starts, LogIndex index) {
  const auto next_start = std::ranges::upper_bound(term_starts, index, {}, &LogPosition::index);
  if (next_start == term_starts.begin() || (next_start - 1)->term == 0) {
    return std::nullopt;
  }
  return (next_start - 1)->term;
}

void GroupHead::apply_entry(const LogEntry& entry) {
  STEADYDISK_CHECK(entry.position.index == position.index + 1, "entry_index={} last_index={}",
                   entry.position.index, position.index);
  position = entry.position;
  std::visit(Overloaded{[](const Barrier&) {},
                        [&](const Mutation& mutation) {
                          last_sequence = std::max(last_sequence, mutation.sequence);
                          update_doubtful_writes(doubtful_writes, mutation, position);
                          snapshot_epoch = std::max(snapshot_epoch, mutation.snapshot_epoch);
                          if (fence.revert_epoch) {
                            revert_cursor = mutation.kind == Mutation::Kind::kEmpty
                                                ? kBlocksPerGroup
                                                : mutation.blocks.get_end();
                          }
                        },
                        [&](const Fence& new_fence) {
                          fence = new_fence;
                          last_sequence = 0;
                          revert_cursor = 0;
                          for (DoubtfulWrite& write : doubtful_writes) {
                            write.resendable_sequence = 0;
                          }
                        },
                        [&](const BaseCopyEnd& end) {
                          if (end.generation == membership.generation) {
                            base_state = BaseState::kCopied;
                          }
                        },
                        [&](const SnapshotUpdate& update) {
                          snapshot_epoch = std::max(snapshot_epoch, update.epoch);
                          volume_size_bytes = std::max(volume_size_bytes, update.volume_size_bytes);
                          if (get_mark_revision(update) > get_mark_revision(*this)) {
                            import_mark = update.import_mark;
                            catalog_mark = update.catalog_mark;
                          }
                          if (update.description && (!description || update.description->revision >=
                                                                         description->revision)) {
                            description = update.description;
                          }
                        },
                        [&](const Membership& new_membership) { membership = new_membership; }},
             entry.operation);
}

const Doubt* GroupHead::find_doubt(LogIndex index) const {
  const auto write = std::ranges::find(
      doubtful_writes, index, [](const DoubtfulWrite& other) { return other.position.index; });
  return write != doubtful_writes.end() ? &write->doubt : nullptr;
}

std::optional<LogIndex> GroupHead::find_previous_index(LogIndex index, BlockNumber block) const {
  for (const DoubtfulWrite& write : doubtful_writes) {
    if (write.position.index == index && block >= write.blocks.first &&
        block - write.blocks.first < write.doubt.previous_indexes.size()) {
      return write.doubt.previous_indexes[block - write.blocks.first];
    }
  }
  return std::nullopt;
}

bool GroupHead::has_previous_indexes() const {
  return std::ranges::any_of(doubtful_writes, [](const DoubtfulWrite& write) {
    return !write.doubt.previous_indexes.empty();
  });
}

bool GroupHead::contains_mutation(uint64_t sequence) const {
  return sequence == 0 ||
         (sequence <= last_sequence &&
          std::ranges::count(doubtful_writes, sequence, &DoubtfulWrite::resendable_sequence) == 0);
}

GroupState GroupState::make_initial(Membership membership, SnapshotEpoch snapshot_epoch,
                                    BaseState base_state) {
  // Starting above a replacement's position makes every replacement begin with a state transfer.
  constexpr LogPosition kInitialPosition{1, kBaseIndex};
  return {.head = {.position = kInitialPosition,
                   .snapshot_epoch = snapshot_epoch,
                   .membership = std::move(membership),
                   .base_state = base_state},
          .term_starts = {kInitialPosition}};
}

void GroupState::apply_entry(const LogEntry& entry) {
  // is_valid() visits every snapshot, which a mutation must not.
  const bool must_stay_valid =
      entry.get_mutation() == nullptr && is_valid() && is_valid_operation(entry.operation);
  if (entry.position.term != head.position.term) {
    term_starts.push_back(entry.position);
  }
  const SnapshotEpoch previous_epoch = head.snapshot_epoch;
  head.apply_entry(entry);
  if (head.snapshot_epoch > previous_epoch) {
    snapshots.push_back({{previous_epoch + 1, head.snapshot_epoch + 1}, entry.position.index - 1});
  }
  if (const auto* update = std::get_if<SnapshotUpdate>(&entry.operation)) {
    update_snapshots(snapshots, *update);
  }
  STEADYDISK_CHECK(!must_stay_valid || is_valid(), "index={} operation_type={}",
                   entry.position.index, entry.operation.index());
}

void GroupState::drop_term(LogIndex start_index) {
  auto start = std::ranges::find(term_starts, start_index, &LogPosition::index);
  if (term_starts.end() - start < 2) {
    return;
  }
  start->term = 0;
  if ((start + 1)->term == 0) {
    start = term_starts.erase(start + 1) - 1;
  }
  if (start == term_starts.begin() || (start - 1)->term == 0) {
    term_starts.erase(start);
  }
}

std::optional<LogIndex> GroupState::find_snapshot(SnapshotEpoch epoch) const {
  const auto cut = std::ranges::upper_bound(
      snapshots, epoch, {}, [](const SnapshotCut& candidate) { return candidate.epochs.end; });
  if (cut == snapshots.end() || cut->epochs.begin > epoch) {
    return std::nullopt;
  }
  return cut->index;
}

bool GroupState::is_version_retained(LogIndex index, LogIndex successor_index) const {
  for (const DoubtfulWrite& write : head.doubtful_writes) {
    if (std::ranges::count(write.doubt.previous_indexes, index) > 0 && index != 0 &&
        successor_index >= write.position.index) {
      return true;
    }
  }
  if (snapshots.empty() || snapshots.back().index < index) {
    return false;
  }
  return snapshots.back().index < successor_index ||
         std::ranges::lower_bound(snapshots, index, {}, &SnapshotCut::index)->index <
             successor_index;
}

std::optional<Term> GroupState::find_term(LogIndex index) const {
  return index <= head.position.index ? steadydisk::find_term(term_starts, index) : std::nullopt;
}

std::vector<LogPosition> GroupState::list_known_terms() const {
  std::vector<LogPosition> starts = term_starts;
  for (const DoubtfulWrite& write : head.doubtful_writes) {
    if (!find_term(write.position.index)) {
      starts.insert(std::ranges::upper_bound(starts, write.position.index, {}, &LogPosition::index),
                    {write.position, {0, write.position.index + 1}});
    }
  }
  return starts;
}

bool GroupState::is_valid() const {
  return std::ranges::is_sorted(head.doubtful_writes, {}, &DoubtfulWrite::position) &&
         head.membership.is_valid() && std::ranges::is_sorted(snapshots, {}, &SnapshotCut::index) &&
         !term_starts.empty() && term_starts.back().term == head.position.term &&
         std::ranges::is_sorted(term_starts, {}, &LogPosition::index) &&
         term_starts.back().index <= head.position.index &&
         (snapshots.empty() || snapshots.back().index <= head.position.index) &&
         (head.doubtful_writes.empty() ||
          head.doubtful_writes.back().position.index <= head.position.index);
}

}  // namespace steadydisk
