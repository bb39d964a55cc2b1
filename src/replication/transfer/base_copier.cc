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
      // Spreads the clones over the origin's members.
      source_index_(context.node.runtime.get_random("base_copier").draw_below(kReplicaCount)),
      timer_(context.node.runtime.loop),
      save_timer_(context.node.runtime.loop) {}

BaseCopier::~BaseCopier() { context_.node.copy_queue.remove(context_.self.id); }

void BaseCopier::set_origin(OriginLocation origin) {
  if (origin.members.empty()) {
    return;
  }
  needs_origin_ = false;
  const bool is_same_snapshot = origin_ && origin_->group_id == origin.group_id &&
                                origin_->snapshot_epoch == origin.snapshot_epoch;
  origin_ = std::move(origin);
  if (is_same_snapshot) {
    return;
  }
  scan_.emplace(
      context_,
      FillProgress{.indexes = {kBaseIndexes}, .cursor = context_.get_metadata().base_cursor},
      ParallelScan::Options{.is_paused =
                                [this] {
                                  is_out_of_space_ |= !has_space_for_copy(context_.node.store);
                                  return is_out_of_space_;
                                },
                            .on_step = [this] { record_step(); },
                            .origin_group_id = origin_->group_id,
                            .origin_epoch = origin_->snapshot_epoch},
      [this] { handle_idle_scan(); });
  context_.node.copy_queue.remove(context_.self.id);
  timer_.cancel();
  enter_queue();
}

void BaseCopier::handle_fetch_reply(FetchReply& reply) {
  if (scan_) {
    scan_->handle_reply(reply);
  }
}

void BaseCopier::enter_queue() {
  context_.node.copy_queue.enqueue(context_.self.id, /*is_critical=*/false,
                                   [this] { timer_.start(0s, [this] { resume_scan(); }); });
}

void BaseCopier::resume_scan() {
  is_out_of_space_ = false;
  progress_time_ = context_.node.get_time();
  scan_->set_sources(
      {origin_->members[source_index_ % origin_->members.size()]}, WorkClass::kSnapshotCopy,
      kFetchTimeout * std::min(1 + timeout_count_ / kReplicaCount, kMaxBackoffFactor));
}

void BaseCopier::record_step() {
  progress_time_ = context_.node.get_time();
  const bool was_failing = is_failing();
  failure_count_ = timeout_count_ = 0;
  if (was_failing || ++unsaved_step_count_ >= kStepsPerSave) {
    unsaved_step_count_ = 0;
    save_timer_.start(0s, [this] { save_cursor(); });
  }
}

// It can destroy this object, so it must not run inside the scan.
void BaseCopier::save_cursor() {
  context_.update_metadata(
      [&](ReplicaMetadata& metadata) { metadata.base_cursor = scan_->get_progress().cursor; });
  context_.on_change();
}

void BaseCopier::handle_idle_scan() {
  if (scan_->is_finished()) {
    save_cursor();
  } else if (is_out_of_space_) {
    count_rare_path<"replication.copy_waited_for_space">();
    retry_after(kSpaceRetryDelay);
  } else {
    record_failure();
  }
}

void BaseCopier::record_failure() {
  count_rare_path<"replication.origin_fetch_failed">();
  ++source_index_;
  ++failure_count_;
  // A member that has been deleted never answers.
  const bool is_timeout = context_.node.get_time() - progress_time_ >= kFetchTimeout;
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
