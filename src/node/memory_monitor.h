#pragma once

#include "node/node_options.h"
#include "node/node_transport.h"
#include "node/replica_set.h"

namespace steadydisk {

// Keeps the process within its memory budget. It bounds the buffers of requests and replies, and
// reports the resident size to the store, which charges any excess to the block maps' share.
class MemoryMonitor {
 public:
  // The part of the budget that is not the store's.
  static uint64_t get_process_bytes(const NodeOptions& options);

  // The referents must outlive the monitor.
  MemoryMonitor(EventLoop& loop, const NodeOptions& options, BlockStore& store,
                NodeTransport& transport, ReplicaSet& replicas);

  // Rejects a client's read or write, and returns false, while the buffers are at their limit.
  // Messages of peers are always admitted, because they commit entries and so release buffers.
  bool admit_message(ChannelId channel, const Message& message);

 private:
  bool are_buffers_exhausted() const;
  void sample_memory();

  const NodeOptions& options_;
  BlockStore& store_;
  NodeTransport& transport_;
  ReplicaSet& replicas_;
  uint64_t exhausted_sample_count_ = 0;  // Since the buffers were last seen below their limit.
  Timer timer_;
};

}  // namespace steadydisk
