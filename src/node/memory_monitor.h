#pragma once

#include "node/node_transport.h"
#include "node/replica_set.h"
#include "node/shard_options.h"

namespace steadydisk {

// Keeps a shard within its share of the budget. It bounds the buffers of requests and replies, and
// reports the resident size to the store, which charges any excess to the block maps' share.
class MemoryMonitor {
 public:
  // The parts of the budget that are not the stores': that of the process, and that of each shard.
  static uint64_t get_base_bytes(size_t thread_count);
  static uint64_t get_max_buffer_bytes(uint64_t log_cache_bytes);

  // The referents must outlive the monitor.
  MemoryMonitor(EventLoop& loop, const ShardOptions& options, BlockStore& store,
                NodeTransport& transport, ReplicaSet& replicas);

  // Rejects a client's read or write, and returns false, while the buffers are at their limit.
  // Messages of peers are always admitted, because they commit entries and so release buffers.
  bool admit_message(ChannelId channel, const Message& message);

 private:
  bool are_buffers_exhausted() const;
  void sample_memory();

  const ShardOptions& options_;
  BlockStore& store_;
  NodeTransport& transport_;
  ReplicaSet& replicas_;
  uint64_t exhausted_sample_count_ = 0;  // Since the buffers were last seen below their limit.
  Timer timer_;
};

}  // namespace steadydisk
