#pragma once

#include <deque>

#include "base/check.h"
#include "io/event_loop.h"
#include "store/block_store.h"

namespace steadydisk::store_bench {

// Uses a BlockStore as a member does whose entries commit once they are locally durable.
class StoreTarget {
 public:
  StoreTarget(EventLoop& loop, BlockStore& store)
      : store_(store), replicas_(store.list_replicas()), retry_timer_(loop) {
    for (StoredReplica* replica : replicas_) {
      while (!replica->get_log_tail().empty()) {
        replica->apply_next_entry();
      }
    }
  }

  // At `on_applied` the operation is durable and visible. Callbacks run in call order.
  void commit_operation(size_t replica_index, Operation operation, Callback<> on_applied) {
    queue_.push_back({replicas_[replica_index], std::move(operation), std::move(on_applied)});
    if (queue_.size() == 1) {
      append_queued_operations();
    }
  }

  void read_blocks(size_t replica_index, BlockRange blocks, Callback<BlockData> on_done) {
    StoredReplica& replica = *replicas_[replica_index];
    replica.read_blocks(blocks, replica.get_applied_state().head.position.index,
                        std::move(on_done));
  }

 private:
  static constexpr int kMaxRetryCount = 60'000;

  struct Commit {
    StoredReplica* replica;
    Operation operation;
    Callback<> on_applied;
  };

  // An open loop that falls behind uses up the free slots, and must wait for earlier writes.
  void append_queued_operations() {
    for (; !queue_.empty(); queue_.pop_front()) {
      StoredReplica& replica = *queue_.front().replica;
      const LogIndex index =
          replica.get_applied_state().head.position.index + replica.get_log_tail().size() + 1;
      if (const Result<> result = replica.append_entry({{1, index}, queue_.front().operation});
          !result) {
        STEADYDISK_CHECK(++retry_count_ < kMaxRetryCount, "{}", result.error().message);
        retry_timer_.start(1ms, [this] { append_queued_operations(); });
        return;
      }
      retry_count_ = 0;
      store_.sync([&replica, on_applied = std::move(queue_.front().on_applied)]() mutable {
        replica.apply_next_entry();
        on_applied();
      });
    }
  }

  BlockStore& store_;
  std::vector<StoredReplica*> replicas_;
  std::deque<Commit> queue_;
  int retry_count_ = 0;
  Timer retry_timer_;
};

}  // namespace steadydisk::store_bench
