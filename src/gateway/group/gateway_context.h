#pragma once

#include "client/node_pool.h"
#include "gateway/group/bulk_limiter.h"
#include "gateway/group/congestion_limit.h"
#include "gateway/group/early_takeover.h"
#include "gateway/group/hedge_delay.h"
#include "gateway/group/open_snapshots.h"
#include "gateway/metrics/gateway_metrics.h"

namespace steadydisk {

// Requests above this size are bulk: they yield to smaller ones, and are not atomic.
inline constexpr uint32_t kMaxSmallRequestBytes = 64 << 10;

// What all volumes of one gateway share.
struct GatewayContext {
  GatewayContext(Runtime runtime, ClusterId cluster_id, GatewayMetrics& gateway_metrics)
      : pool(runtime, cluster_id, {.ping_delay = 1ms}), metrics(gateway_metrics) {}

  // `size` is at most kMaxTransferBlocks blocks.
  Buffer get_zeroes(size_t size) {
    if (zeroes.empty()) {
      zeroes = Buffer::allocate_zeroed(size_t{kMaxTransferBlocks} * kBlockSize);
    }
    return zeroes.get_slice(0, size);
  }

  NodePool pool;
  GatewayMetrics& metrics;
  BulkLimiter bulk_limiter{pool};
  CongestionLimit congestion_limit;
  EarlyTakeover early_takeover{pool};
  HedgeDelay small_read_hedge;
  HedgeDelay large_read_hedge;
  HedgeDelay background_read_hedge{1s, 10s};
  Buffer zeroes;
  OpenSnapshots open_snapshots;
};

}  // namespace steadydisk
