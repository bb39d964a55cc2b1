#pragma once

#include <cstddef>
#include <list>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "replication/member/node_context.h"
#include "wire/message.h"

namespace steadydisk {

// Holds the requests with kDeferrableRequestFlag, and dispatches one batch of them in each
// iteration of the event loop. So any other message waits for one batch instead of for all of them.
// The CommitRequests of a group keep their order. See journal/base-load.md.
class DeferredRequestQueue {
 public:
  static constexpr size_t kMaxBatchSize = 16;
  // A request counts with this size and that of its data.
  static constexpr size_t kRequestBytes = size_t{8} << 10;
  // Above it, the oldest batches are dispatched at once.
  static constexpr size_t kMaxQueuedBytes = size_t{8} << 20;

  // `on_dispatch` must not call submit_message().
  DeferredRequestQueue(EventLoop& loop, Callback<ChannelId, Message&&> on_dispatch)
      : on_dispatch_(std::move(on_dispatch)), timer_(loop) {}

  // Dispatches a message without the flag inside this call.
  void submit_message(ChannelId channel, Message&& message);

 private:
  // Consecutive requests of one client to one group, which share packets and a journal record.
  struct Batch {
    ChannelId channel = 0;
    GroupId group_id = 0;
    std::vector<Message> messages;
  };

  void defer_request(ChannelId channel, GroupId group_id, Message&& message);
  void dispatch_batch(std::list<Batch>::iterator batch);
  void schedule_dispatch();

  Callback<ChannelId, Message&&> on_dispatch_;
  std::list<Batch> batches_;  // Oldest first.
  size_t queued_bytes_ = 0;
  Timer timer_;
};

}  // namespace steadydisk
