#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "base/histogram.h"
#include "io/runtime.h"
#include "replication/member/backlog_limit.h"
#include "replication/member/fetch_window.h"
#include "replication/member/fill_queue.h"
#include "replication/member/hedge_policy.h"
#include "sched/background_scheduler.h"
#include "store/block_store.h"
#include "wire/message.h"

namespace steadydisk {

// Identifies an accepted connection. It is never reused.
using ChannelId = uint64_t;

// How replicas reach other processes. No method calls back, and any message can be lost.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns false if the message was dropped at once.
  virtual bool send_to_peer(NodeId node_id, const Message& message) = 0;
  // Uses a second connection, so that bulk replies never delay an entry.
  virtual bool send_fetch(NodeId node_id, const Message& message) = 0;
  virtual void send_reply(ChannelId channel, const Message& message) = 0;
  // Sends `notice` within `max_delay`, and again if it may have been lost, unless a later request
  // to the same member replaces it.
  virtual void send_commit_notice(NodeId node_id, const AppendRequest& notice,
                                  Duration max_delay) = 0;
  // Connects to the peer unless it is connected, so that a later message needs no handshake.
  virtual void open_link(NodeId /*node_id*/) {}
  // Adds the memory that the other methods read first for `node_id`.
  virtual void list_peer_state(NodeId /*node_id*/, PrefetchList& /*list*/) const {}
  // Starts loading the state that send_to_peer() uses into the cache.
  virtual void prefetch_link(NodeId /*node_id*/) const {}

  // False while too many bytes are queued for `node_id`.
  virtual bool has_send_capacity(NodeId node_id) const = 0;
  // kAvailable while the peer is not connected.
  virtual SpaceLevel get_peer_space_level(NodeId node_id) const = 0;
  // The default while the peer is not connected, or is below the limits of find_revert_limit().
  virtual SpaceNotice get_peer_space_notice(NodeId /*node_id*/) const { return {}; }
};

struct ReplicationOptions {
  size_t log_cache_bytes = 0;
  bool wait_for_all_copies = false;
  size_t backlog_bytes = BacklogLimit::kBaseBytes;
};

struct ReplicationStatistics {
  uint64_t rebuild_received_bytes = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t corrupt_block_count = 0;
  uint64_t repaired_block_count = 0;
  uint64_t takeover_count = 0;
  uint64_t hedged_entry_count = 0;    // Sent to a spare.
  uint64_t secured_write_count = 0;   // Answered before their commit.
  LatencyHistogram commit_latency;    // From a write's append to its commit, on the primary.
  LatencyHistogram takeover_latency;  // From the request to the election.
  LatencyHistogram device_latency;    // From an entry's append until it is locally durable.
};

// What all replicas of one node share. It outlives them.
struct NodeContext {
  Runtime runtime;
  BlockStore& store;
  BackgroundScheduler& scheduler;
  Transport& transport;
  ReplicationOptions options;
  // Called when Replica::get_status() of that member has changed.
  Callback<MemberId> on_status_change;
  // A node with an empty label shares a rack with no other.
  std::function<std::string_view(NodeId)> get_rack = [](NodeId) { return std::string_view(); };
  bool has_rack_label = false;  // In the node's configuration.

  NodeId node_id = 0;
  bool may_have_former_disk = false;         // See proto::NodeRegistered::has_former_disk.
  std::vector<NodeId> unreachable_node_ids;  // Ascending. See Replica::handle_link_change().
  size_t log_cache_used_bytes = 0;
  size_t queued_fetch_count = 0;
  size_t spare_log_bytes = 0;
  HedgePolicy hedge_policy;
  mutable BacklogLimit backlog_limit{options.backlog_bytes};
  absl::btree_map<NodeId, size_t> uncommitted_bytes_by_peer;  // Maintained by SpaceCredit.
  Instant space_wait_deadline;  // Until then, a write that finds a store full waits for space.
  FillQueue fill_queue;
  std::map<NodeId, FetchWindow> fetch_windows;  // By source.
  // Clones have their own queue and windows, so that a rebuild never waits behind them.
  FillQueue copy_queue;
  std::map<NodeId, FetchWindow> copy_windows;
  ReplicationStatistics statistics;

  Instant get_time() const { return runtime.loop.get_time(); }
  // If true, the node accepts no more writes.
  bool is_store_backlogged() const { return backlog_limit.is_exceeded(store, get_time()); }
  // Whether a group may hedge with that many uncommitted entries.
  bool may_hedge_entries(size_t count) const {
    return count <= HedgePolicy::kMinEntryCount ||
           count <= HedgePolicy::compute_max_entry_count(store.get_statistics().reserve_bytes);
  }
  // What the backlog and the spares hold beyond their usual limits.
  size_t count_borrowed_bytes() const {
    return std::max(store.get_pending_bytes(), BacklogLimit::kBaseBytes) +
           std::max(spare_log_bytes, BacklogLimit::kBaseBytes) - 2 * BacklogLimit::kBaseBytes;
  }
  uint32_t get_device_delay_us() const {
    return static_cast<uint32_t>(std::min<Duration>(store.get_device_delay(), 1h) / 1us);
  }
};

}  // namespace steadydisk
