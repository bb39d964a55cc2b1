#include "replication/transfer/version_transfer.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A tombstone can add metadata, so a store without space for that takes only those that free some.
VersionBatch select_trims(const MemberContext& context, VersionBatch batch) {
  const StoreStatistics statistics = context.node.store.get_statistics();
  const bool has_metadata_space = statistics.metadata_bytes < statistics.metadata_limit_bytes &&
                                  statistics.memory_bytes < statistics.memory_limit_bytes;
  std::erase_if(batch.versions, [&](const BlockVersion& version) {
    return !version.is_tombstone ||
           !(has_metadata_space || (context.stored.can_trim_free_space(version.blocks) &&
                                    !context.stored.is_trim_retaining(version.blocks)));
  });
  batch.data = {};
  return batch;
}

}  // namespace

void VersionTransfer::start_step(Step step, Callback<std::optional<Outcome>> on_done) {
  cancel_step();
  step_ = std::move(step);
  on_done_ = std::move(on_done);
  window_slot_.emplace(get_window(), step_.work_class == WorkClass::kCriticalRebuild, [this] {
    // A saturated loop runs its timers late, and the slot would be unused until then.
    timer_.cancel();
    context_.node.runtime.loop.defer(lifetime_.bind([this] { schedule_fetch(); }));
  });
  if (window_slot_->is_granted()) {
    schedule_fetch();
  } else {
    start_timeout(step_.timeout);
  }
}

void VersionTransfer::cancel_step() {
  lifetime_.reset();
  timer_.cancel();
  nonce_ = 0;
  window_slot_.reset();
}

FetchWindow& VersionTransfer::get_window() const {
  NodeContext& node = context_.node;
  return (step_.origin_group_id != 0 ? node.copy_windows
                                     : node.fetch_windows)[step_.source.node_id];
}

void VersionTransfer::schedule_fetch() {
  context_.node.scheduler.continue_step(lifetime_.bind([this] { send_fetch(); }));
}

void VersionTransfer::send_fetch() {
  nonce_ = context_.node.runtime.get_random("version_transfer").draw_bits() | 1;
  send_time_ = context_.node.get_time();
  FetchRequest request{context_.make_header(step_.source.id), nonce_,
                       step_.work_class == WorkClass::kCriticalRebuild, step_.query};
  if (step_.origin_group_id != 0) {
    request.header.group_id = step_.origin_group_id;
    request.origin = {context_.group_id, step_.origin_epoch};
  }
  const bool is_sent = context_.node.transport.send_fetch(step_.source.node_id, std::move(request));
  start_timeout(is_sent ? step_.timeout : 0s);
}

void VersionTransfer::start_timeout(Duration timeout) {
  timer_.start(timeout, [this] {
    count_rare_path<"replication.fetch_timed_out">();
    finish_step(std::nullopt);
  });
}

void VersionTransfer::handle_reply(FetchReply& reply) {
  if (!expects_reply(reply)) {
    return;
  }
  nonce_ = 0;
  timer_.cancel();
  if (reply.status == FetchReply::Status::kFound) {
    const Instant now = context_.node.get_time();
    get_window().record_reply(
        std::max<Duration>(0s, now - send_time_ - std::chrono::microseconds(reply.service_time_us)),
        1us * reply.device_delay_us + context_.node.store.get_device_delay(), now);
  }
  window_slot_.reset();
  context_.log.learn_commit(reply.applied_position);
  const bool is_corrupt = !reply.corrupt_versions.empty();
  const bool is_missing = reply.status == FetchReply::Status::kMissing;
  if (step_.is_repair && (is_corrupt || is_missing)) {
    finish_step(Outcome{.source_applied_index = reply.applied_position.index,
                        .is_corrupt = is_corrupt,
                        .is_missing = is_missing,
                        .is_former_holder = reply.is_former_holder,
                        .may_undo_write = reply.may_undo_write,
                        .is_lost = is_corrupt && reply.are_all_lost});
    return;
  }
  if (!is_expected_reply(reply) ||
      (is_corrupt && !step_.accepts_placeholders && !step_.is_trim_only && !reply.are_all_lost)) {
    count_rare_path<"replication.fetch_refused">();
    finish_step(std::nullopt);
    return;
  }
  const Outcome outcome{reply.batch.next, reply.applied_position.index, reply.batch.data.size()};
  UnrepairedBlocks::Pin pin;
  if (step_.is_trim_only) {
    reply.batch = select_trims(context_, std::move(reply.batch));
  } else if (is_corrupt) {
    count_rare_path<"replication.placeholder_stored">();
    pin = context_.unrepaired.add_versions(reply.corrupt_versions);
    reply.batch.append_placeholders(reply.corrupt_versions);
  }
  if (reply.batch.versions.empty()) {
    finish_step(outcome);
  } else {
    merge_batch(std::move(reply.batch), outcome, std::move(pin));
  }
}

bool VersionTransfer::is_expected_reply(const FetchReply& reply) const {
  const auto is_queried = [&](const BlockVersion& version) {
    return step_.query.indexes.contains(version.index);
  };
  return reply.status == FetchReply::Status::kFound && reply.batch.next > step_.query.start &&
         reply.batch.is_valid() && std::ranges::all_of(reply.batch.versions, is_queried) &&
         reply.corrupt_versions.size() <= kMaxTransferBlocks &&
         std::ranges::all_of(reply.corrupt_versions, [&](const BlockVersion& version) {
           return is_queried(version) && !version.is_tombstone && version.blocks.is_valid(1);
         });
}

void VersionTransfer::merge_batch(VersionBatch batch, Outcome outcome, UnrepairedBlocks::Pin pin) {
  // One operation for the data, and one for its journal record.
  const size_t cost_bytes = batch.data.size() + 2 * BackgroundScheduler::kOperationCostBytes;
  context_.node.scheduler.submit_step(
      step_.work_class, cost_bytes,
      lifetime_.bind([this, batch = std::move(batch), pin = std::move(pin),
                      outcome](std::unique_ptr<BackgroundScheduler::Permit> permit) mutable {
        permit->set_data_bytes(batch.data.size());
        // For tombstones, the only effect of is_repair is that they pass SpaceLevel::kCritical.
        context_.stored.merge_versions(
            std::move(batch), step_.is_repair || step_.is_trim_only,
            lifetime_.bind(
                [this, outcome, pin, permit = std::move(permit)](const Result<>& result) {
                  finish_step(result ? std::optional(outcome) : std::nullopt);
                }));
      }));
}

void VersionTransfer::finish_step(std::optional<Outcome> outcome) {
  nonce_ = 0;
  window_slot_.reset();
  std::exchange(on_done_, nullptr)(outcome);
}

}  // namespace steadydisk
