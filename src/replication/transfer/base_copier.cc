#include "replication/transfer/base_copier.h"

#include <algorithm>

#include "base/rare_path.h"
#include "group/space_level.h"

namespace steadydisk {
namespace {

constexpr Interval kBaseIndexes{kBaseIndex, kBaseIndex + 1};
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kSpaceRetryDelay = 1s;
// Grows with the timeouts, because many clones can queue at one origin that runs at its floor rate.
constexpr Duration kFetchTimeout = 3s;
constexpr uint32_t kMaxBackoffFactor = 8;
constexpr size_t kStepsPerSave = 64;

bool has_space_for_copy(const BlockStore& store) {
  const auto statistics = store.get_statistics();
  const auto has_space = [](uint64_t used_bytes, uint64_t limit_bytes) {
    return static_cast<double>(used_bytes) <
           kMaxUsedFractionForCopy * static_cast<double>(limit_bytes);
  };
  return store.get_space_level() == SpaceLevel::kAvailable &&
         has_space(statistics.used_bytes, statistics.capacity_bytes) &&
         has_space(statistics.metadata_bytes, statistics.metadata_limit_bytes) &&
         has_space(statistics.memory_bytes, statistics.memory_limit_bytes);
}

BaseState get_base_state(const MemberContext& context) {
  return context.log.get_applied_state().head.base_state;
}

}  // namespace

BlockNumber get_base_end(const MemberContext& context) {
  return get_base_state(context) == BaseState::kNone
             ? kBlocksPerGroup
             : std::min(context.get_metadata().base_cursor.block, kBlocksPerGroup);
}

IntervalSet list_uncopied_blocks(const MemberContext& context, BlockRange blocks,
                                 LogIndex as_of_index) {
  IntervalSet uncopied;
  for (BlockNumber block = std::max(blocks.first, get_base_end(context)); block < blocks.get_end();
       ++block) {
    if (context.stored.get_oldest_version_index({block, 1}, as_of_index) == 0) {
      uncopied.insert({block, block + 1});
    }
  }
  return uncopied;
}

void reconcile_base_gap(MemberContext& context) {
  const BaseState state = get_base_state(context);
  if (state == BaseState::kCopying && context.get_metadata().gaps.contains(kBaseIndex)) {
    count_rare_path<"replication.replacement_copies_origin">();
    context.update_metadata([](ReplicaMetadata& metadata) { metadata.gaps.erase(kBaseIndexes); });
  } else if (state == BaseState::kCopied && get_base_end(context) < kBlocksPerGroup) {
    context.update_metadata([](ReplicaMetadata& metadata) {
      metadata.gaps.insert(kBaseIndexes);
      metadata.base_cursor = {.block = kBlocksPerGroup};
    });
  }
}

bool BaseCopier::is_needed(const MemberContext& context) {
  return get_base_state(context) == BaseState::kCopying && get_base_end(context) < kBlocksPerGroup;
}

BaseCopier::BaseCopier(MemberContext& context)
    : context_(context),
      transfer_(context),
      cursor_(context.get_metadata().base_cursor),
      // Spreads the clones over the origin's members.
      source_index_(context.node.runtime.get_random("base_copier").draw_below(kReplicaCount)),
      timer_(context.node.runtime.loop) {}

BaseCopier::~BaseCopier() { context_.node.copy_queue.remove(context_.self.id); }

void BaseCopier::set_origin(OriginLocation origin) {
  if (origin.members.empty()) {
    return;
  }
  needs_origin_ = false;
  if (!std::exchange(origin_, std::move(origin))) {
    enter_queue();
  }
}

void BaseCopier::enter_queue() {
  context_.node.copy_queue.enqueue(context_.self.id, /*is_critical=*/false,
                                   [this] { timer_.start(0s, [this] { fetch_next_step(); }); });
}

void BaseCopier::fetch_next_step() {
  if (!has_space_for_copy(context_.node.store)) {
    count_rare_path<"replication.copy_waited_for_space">();
    retry_after(kSpaceRetryDelay);
    return;
  }
  const auto step_blocks =
      static_cast<uint32_t>(context_.node.scheduler.get_step_bytes() / kBlockSize);
  step_start_time_ = context_.node.get_time();
  transfer_.start_step(
      {.source = origin_->members[source_index_ % origin_->members.size()],
       .query = {.indexes = {kBaseIndexes}, .start = cursor_, .max_data_blocks = step_blocks},
       .work_class = WorkClass::kSnapshotCopy,
       .timeout = kFetchTimeout * std::min(1 + timeout_count_ / kReplicaCount, kMaxBackoffFactor),
       .origin_group_id = origin_->group_id,
       .origin_epoch = origin_->snapshot_epoch},
      [this](const std::optional<VersionTransfer::Outcome>& outcome) {
        // Both can destroy this object, so they must not run inside the transfer's callback.
        timer_.start(0s, [this, outcome] { outcome ? record_step(*outcome) : record_failure(); });
      });
}

void BaseCopier::record_step(const VersionTransfer::Outcome& outcome) {
  const bool was_failing = is_failing();
  failure_count_ = timeout_count_ = 0;
  cursor_ = outcome.next;
  const bool is_done = cursor_.block >= kBlocksPerGroup;
  if (!is_done) {
    fetch_next_step();
  }
  if (is_done || was_failing || ++unsaved_step_count_ >= kStepsPerSave) {
    unsaved_step_count_ = 0;
    context_.update_metadata([&](ReplicaMetadata& metadata) { metadata.base_cursor = cursor_; });
    context_.on_change();
  }
}

void BaseCopier::record_failure() {
  count_rare_path<"replication.origin_fetch_failed">();
  ++source_index_;
  ++failure_count_;
  // A member that has been deleted never answers.
  const bool is_timeout = context_.node.get_time() - step_start_time_ >= kFetchTimeout;
  timeout_count_ += is_timeout ? 1 : 0;
  needs_origin_ |= is_timeout || failure_count_ % kReplicaCount == 0;
  retry_after(kRetryDelay * std::min(failure_count_, kMaxBackoffFactor));
  context_.on_change();
}

void BaseCopier::retry_after(Duration delay) {
  context_.node.copy_queue.remove(context_.self.id);
  timer_.start(delay, [this] { enter_queue(); });
}

}  // namespace steadydisk
