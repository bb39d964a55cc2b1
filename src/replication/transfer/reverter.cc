#include "replication/transfer/reverter.h"

#include <algorithm>

#include "base/rare_path.h"
#include "replication/transfer/base_copier.h"

namespace steadydisk {
namespace {

using Permit = BackgroundScheduler::Permit;

constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxMutationsPerStep = 16;
constexpr size_t kScanCostBytes = 32 << 10;

// The unverified bytes may belong to another volume, so they are erased.
void mark_uncorrectable(Mutation& mutation, std::span<const BlockVersion> corrupt_versions) {
  for (const BlockVersion& version : corrupt_versions) {
    const uint32_t offset = version.blocks.first - mutation.blocks.first;
    const auto bytes = mutation.data.get_bytes().subspan(size_t{offset} * kBlockSize, kBlockSize);
    std::ranges::fill(bytes, std::byte{0});
    mutation.checksums[offset] = compute_checksum(bytes);
    mutation.uncorrectable_mask |= uint32_t{1} << offset;
  }
}

}  // namespace

Reverter::Reverter(MemberContext& context, BlockRepairer& repairer,
                   Callback<CommitRequest> submit_request)
    : context_(context),
      repairer_(repairer),
      submit_request_(std::move(submit_request)),
      attachment_(context.log.get_head().fence.attachment),
      term_(context.get_promised_term()),
      scan_cursor_(context.log.get_head().revert_cursor),
      awaited_index_(context.log.get_last_index()),
      retry_timer_(context.node.runtime.loop) {
  if (scan_cursor_ != 0) {
    count_rare_path<"replication.revert_resumed">();
  }
}

bool Reverter::is_current() const {
  const GroupHead& head = context_.log.get_head();
  return head.is_reverting() && head.fence.attachment == attachment_ &&
         context_.get_promised_term() == term_;
}

// Waiting for each step bounds the entries in flight. The first wait makes the former writer's last
// entries visible to the scan.
void Reverter::resume_after_commit() {
  if (awaited_index_ != 0 && context_.log.get_applied_index() >= awaited_index_) {
    awaited_index_ = 0;
    submit_step();
  }
}

void Reverter::submit_step() {
  BackgroundScheduler& scheduler = context_.node.scheduler;
  scheduler.submit_step(
      WorkClass::kSnapshotCopy, scheduler.get_step_bytes(),
      lifetime_.bind([this](std::unique_ptr<Permit> permit) { run_step(std::move(permit)); }));
}

std::optional<LogIndex> Reverter::find_snapshot_index() const {
  if (!context_.get_metadata().gaps.empty() || get_base_end(context_) < kBlocksPerGroup) {
    return std::nullopt;
  }
  const SnapshotEpoch epoch = *context_.log.get_head().fence.revert_epoch;
  return epoch == 0 ? 0 : context_.log.get_applied_state().find_snapshot(epoch);
}

void Reverter::run_step(std::unique_ptr<Permit> permit) {
  const std::optional<LogIndex> snapshot_index = find_snapshot_index();
  if (!snapshot_index) {
    count_rare_path<"replication.revert_waited_for_fill">();
    permit->set_cost(0);
    retry_later();
    return;
  }
  size_t cost_bytes = 0;
  if (changed_blocks_.empty() && scan_cursor_ < kBlocksPerGroup) {
    BlockChanges changes =
        context_.stored.list_changes({.blocks = {scan_cursor_, kBlocksPerGroup - scan_cursor_},
                                      .base_index = *snapshot_index,
                                      .as_of_index = context_.log.get_applied_index()});
    changed_blocks_ = std::move(changes.changed_blocks);
    scan_cursor_ = changes.end_block;
    cost_bytes = kScanCostBytes;
  }
  permit->set_cost(cost_bytes + plan_mutations(*snapshot_index));
  read_mutation_data(*snapshot_index, std::move(permit));
}

size_t Reverter::plan_mutations(LogIndex snapshot_index) {
  mutations_.clear();
  if (changed_blocks_.empty() && scan_cursor_ == kBlocksPerGroup) {
    mutations_.push_back({.kind = Mutation::Kind::kEmpty});
  }
  const size_t step_bytes = context_.node.scheduler.get_step_bytes();
  size_t cost_bytes = 0;
  for (const Interval changed : changed_blocks_.get_intervals()) {
    for (auto first = static_cast<BlockNumber>(changed.begin); first < changed.end;) {
      if (cost_bytes >= step_bytes || mutations_.size() == kMaxMutationsPerStep) {
        return cost_bytes;
      }
      const uint32_t count =
          std::min<uint32_t>(changed.end - first, kBlocksPerExtent - first % kBlocksPerExtent);
      const IntervalSet data =
          context_.stored.list_allocated_blocks({first, count}, snapshot_index);
      const Interval next_data =
          data.empty() ? Interval{first + count, first + count} : data.get_intervals().front();
      Mutation mutation{.kind = Mutation::Kind::kTrim,
                        .blocks = {first, static_cast<uint32_t>(next_data.begin - first)}};
      if (next_data.begin == first) {
        mutation.kind = Mutation::Kind::kWrite;
        mutation.blocks.count = std::min<uint32_t>(next_data.end - first, step_bytes / kBlockSize);
        // The data is read, and then written.
        cost_bytes += 2 * (size_t{mutation.blocks.count} * kBlockSize +
                           BackgroundScheduler::kOperationCostBytes);
      } else {
        cost_bytes += BackgroundScheduler::kOperationCostBytes;
      }
      first = mutation.blocks.get_end();
      mutations_.push_back(std::move(mutation));
    }
  }
  return cost_bytes;
}

void Reverter::read_mutation_data(LogIndex snapshot_index, std::unique_ptr<Permit> permit) {
  has_read_failed_ = false;
  pending_read_count_ = std::ranges::count(mutations_, Mutation::Kind::kWrite, &Mutation::kind);
  if (pending_read_count_ == 0) {
    append_mutations();
    return;
  }
  const std::shared_ptr<Permit> shared_permit = std::move(permit);
  for (Mutation& mutation : mutations_) {
    if (mutation.kind != Mutation::Kind::kWrite) {
      continue;
    }
    context_.stored.read_blocks_in_background(
        mutation.blocks, snapshot_index,
        lifetime_.bind([this, &mutation, shared_permit](BlockData blocks) {
          repairer_.repair_versions(blocks.corrupt_versions);
          has_read_failed_ |= !context_.unrepaired.are_all_lost(blocks.corrupt_versions);
          mutation.checksums = std::move(blocks.checksums);
          mutation.data = std::move(blocks.data);
          mark_uncorrectable(mutation, blocks.corrupt_versions);
          if (--pending_read_count_ == 0) {
            has_read_failed_ ? retry_later() : append_mutations();
          }
        }));
  }
}

void Reverter::append_mutations() {
  for (Mutation& mutation : mutations_) {
    const LogIndex previous_index = context_.log.get_last_index();
    const BlockRange blocks = mutation.blocks;
    mutation.sequence = context_.log.get_head().last_sequence + 1;
    submit_request_({.attachment = attachment_, .operation = std::move(mutation)});
    if (context_.log.get_last_index() == previous_index) {
      count_rare_path<"replication.revert_write_refused">();
      retry_later();
      return;
    }
    changed_blocks_.erase({blocks.first, blocks.get_end()});
  }
  if (context_.log.get_head().is_reverting()) {
    awaited_index_ = context_.log.get_last_index();
    resume_after_commit();
  }
}

void Reverter::retry_later() {
  retry_timer_.start(kRetryDelay, [this] { submit_step(); });
}

}  // namespace steadydisk
