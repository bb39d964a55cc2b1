#pragma once

#include "base/check.h"
#include "store/block_store.h"

namespace steadydisk::store_bench {

// Uses a BlockStore as a member does whose entries commit once they are locally durable.
class StoreTarget {
 public:
  explicit StoreTarget(BlockStore& store) : store_(store), replicas_(store.list_replicas()) {
    for (StoredReplica* replica : replicas_) {
      while (!replica->get_log_tail().empty()) {
        replica->apply_next_entry();
      }
    }
  }

  // At `on_applied` the operation is durable and visible. Callbacks run in call order.
  void commit_operation(size_t replica_index, Operation operation, Callback<> on_applied) {
    StoredReplica& replica = *replicas_[replica_index];
    const LogIndex index =
        replica.get_applied_state().head.position.index + replica.get_log_tail().size() + 1;
    const Result<> result = replica.append_entry({{1, index}, std::move(operation)});
    STEADYDISK_CHECK(result, "{}", result.error().message);
    store_.sync([&replica, on_applied = std::move(on_applied)]() mutable {
      replica.apply_next_entry();
      on_applied();
    });
  }

  void read_blocks(size_t replica_index, BlockRange blocks, Callback<BlockData> on_done) {
    StoredReplica& replica = *replicas_[replica_index];
    replica.read_blocks(blocks, replica.get_applied_state().head.position.index,
                        std::move(on_done));
  }

 private:
  BlockStore& store_;
  std::vector<StoredReplica*> replicas_;
};

}  // namespace steadydisk::store_bench
