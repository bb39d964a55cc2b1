#include "node/deferred_request_queue.h"

#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

size_t get_queued_bytes(const Message& message) {
  const auto* request = std::get_if<CommitRequest>(&message);
  const auto* mutation = request != nullptr ? std::get_if<Mutation>(&request->operation) : nullptr;
  return DeferredRequestQueue::kRequestBytes + (mutation != nullptr ? mutation->data.size() : 0);
}

}  // namespace

void DeferredRequestQueue::submit_message(ChannelId channel, Message&& message) {
  const RequestHeader* header = find_request_header(message);
  if (header != nullptr && (header->request_id & kDeferrableRequestFlag) != 0) {
    defer_request(channel, header->group_id, std::move(message));
    return;
  }
  if (const auto* request = std::get_if<CommitRequest>(&message)) {
    for (auto next = batches_.begin(); next != batches_.end();) {
      if (const auto batch = next++; batch->group_id == request->header.group_id) {
        dispatch_batch(batch);
      }
    }
  }
  on_dispatch_(channel, std::move(message));
}

void DeferredRequestQueue::defer_request(ChannelId channel, GroupId group_id, Message&& message) {
  if (batches_.empty() || batches_.back().channel != channel ||
      batches_.back().group_id != group_id || batches_.back().messages.size() == kMaxBatchSize) {
    count_rare_path<"node.deferred_batch">();
    batches_.push_back({channel, group_id});
  }
  queued_bytes_ += get_queued_bytes(message);
  batches_.back().messages.push_back(std::move(message));
  while (queued_bytes_ > kMaxQueuedBytes) {
    count_rare_path<"node.deferred_queue_full">();
    dispatch_batch(batches_.begin());
  }
  schedule_dispatch();
}

void DeferredRequestQueue::dispatch_batch(std::list<Batch>::iterator batch) {
  for (Message& message : batch->messages) {
    queued_bytes_ -= get_queued_bytes(message);
    on_dispatch_(batch->channel, std::move(message));
  }
  batches_.erase(batch);
}

void DeferredRequestQueue::schedule_dispatch() {
  if (batches_.empty() || timer_.is_pending()) {
    return;
  }
  // A timer that is started by a timer runs in the next iteration.
  timer_.start(0ns, [this] {
    if (!batches_.empty()) {
      dispatch_batch(batches_.begin());
    }
    schedule_dispatch();
  });
}

}  // namespace steadydisk
