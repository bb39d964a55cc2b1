#include "replication/version_transfer.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {

void VersionTransfer::start_step(Step step, Callback<std::optional<Outcome>> on_done) {
  lifetime_.reset();
  step_ = std::move(step);
  on_done_ = std::move(on_done);
  nonce_ = context_.node.runtime.random.draw_bits() | 1;
  const bool is_sent = context_.node.transport.send_fetch(
      step_.source.node_id,
      FetchRequest{context_.make_header(step_.source.id), nonce_,
                   step_.work_class == WorkClass::kCriticalRebuild, step_.query});
  timeout_timer_.start(is_sent ? step_.timeout : 0s, [this] {
    count_rare_path<"replication.fetch_timed_out">();
    finish_step(std::nullopt);
  });
}

void VersionTransfer::handle_reply(FetchReply& reply) {
  if (nonce_ == 0 || reply.nonce != nonce_) {
    return;
  }
  nonce_ = 0;
  timeout_timer_.cancel();
  context_.log.learn_commit(reply.applied_position);
  if (!reply.batch || !is_expected_batch(*reply.batch)) {
    count_rare_path<"replication.fetch_refused">();
    finish_step(std::nullopt);
    return;
  }
  const Outcome outcome{reply.batch->next, reply.applied_position.index, reply.batch->data.size()};
  if (reply.batch->versions.empty()) {
    finish_step(outcome);
  } else {
    merge_batch(std::move(*reply.batch), outcome);
  }
}

bool VersionTransfer::is_expected_batch(const VersionBatch& batch) const {
  return batch.next > step_.query.start && batch.is_valid() &&
         std::ranges::all_of(batch.versions, [&](const BlockVersion& version) {
           return step_.query.indexes.contains(version.index);
         });
}

void VersionTransfer::merge_batch(VersionBatch batch, Outcome outcome) {
  // One operation for the data, and one for its journal record.
  const size_t cost_bytes = batch.data.size() + 2 * BackgroundScheduler::kOperationCostBytes;
  context_.node.scheduler.submit_step(
      step_.work_class, cost_bytes,
      lifetime_.bind([this, batch = std::move(batch),
                      outcome](std::unique_ptr<BackgroundScheduler::Permit> permit) mutable {
        context_.stored.merge_versions(
            std::move(batch), step_.is_repair,
            lifetime_.bind([this, outcome, permit = std::move(permit)](const Result<>& result) {
              finish_step(result ? std::optional(outcome) : std::nullopt);
            }));
      }));
}

void VersionTransfer::finish_step(std::optional<Outcome> outcome) {
  nonce_ = 0;
  std::exchange(on_done_, nullptr)(outcome);
}

}  // namespace steadydisk
