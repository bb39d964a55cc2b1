#pragma once

#include <array>
#include <bit>
#include <map>
#include <set>

#include "client/node_pool.h"
#include "gateway/dispatch/base_latency.h"
#include "gateway/dispatch/shared_window.h"
#include "gateway/group/hedge_delay.h"
#include "gateway/group/step_queue.h"
#include "gateway/metrics/gateway_metrics.h"

namespace steadydisk {

class RequestLoops;

// What all volumes of one gateway share.
struct GatewayContext {
  using OpenSnapshots = std::multiset<std::pair<uint64_t, SnapshotEpoch>>;  // With the volume_id.

  GatewayContext(Runtime runtime, ClusterId cluster_id, GatewayMetrics& gateway_metrics,
                 Duration probe_delay = 1ms)
      : pool(runtime, cluster_id, probe_delay), metrics(gateway_metrics) {}

  // `size` is at most kMaxTransferBlocks blocks.
  Buffer get_zeroes(size_t size) const { return zeroes.get_slice(0, size); }

  NodePool pool;
  GatewayMetrics& metrics;
  RequestLoops* request_loops = nullptr;  // Null unless the gateway has several loops.
  // By the group's primary.
  absl::flat_hash_map<NodeId, BaseLatency> base_write_latencies;
  absl::flat_hash_map<NodeId, BaseLatency> base_read_latencies;
  Duration min_latency = Duration::max();  // Of all pieces so far.
  // Their rates count the flows of appends, and the other flows, that wait for their windows.
  RecentRate limited_logs;
  RecentRate limited_flows;
  SharedWindow shared_window{pool.get_runtime().loop};
  // By the bit width of the number of blocks that the reply carries.
  std::array<HedgeDelay, std::bit_width(kMaxTransferBlocks) + 1> read_hedges;
  HedgeDelay deferrable_read_hedge{10ms, 2s};
  HedgeDelay background_read_hedge{1s, 10s};
  Buffer zeroes = Buffer::allocate_zeroed(size_t{kMaxTransferBlocks} * kBlockSize);
  OpenSnapshots open_snapshots;  // Clients use them, so the manager refuses to delete them.
  Callback<> on_change;  // Of an attachment or of `open_snapshots`. It must only schedule work.
  // False if each assignment comes from the manager for the one command that uses it.
  bool checks_snapshot_names = false;
  // The exports need no keys, and read and write whole blocks as the groups store them.
  bool transfers_ciphertext = false;
  // By id. Each runs once the leading manager has sent the assignments as of after its insertion.
  std::map<uint64_t, Callback<>> name_checks;
  uint64_t last_name_check_id = 0;
  // Another process with this gateway's identity has fenced one of its attachments.
  bool is_replaced = false;
  StepQueue steps{pool.get_runtime().loop};  // Last, because its steps own group clients.
};

}  // namespace steadydisk
