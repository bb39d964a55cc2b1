#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/device.h"
#include "io/runtime.h"
#include "node/node_options.h"
#include "node/shard_threads.h"
#include "sched/background_scheduler.h"
#include "store/block_store.h"
#include "store/device_layout.h"

namespace steadydisk {

class LinkMultiplexer;
class Shard;
class VersionGate;

// A storage daemon: the shards of one device, and their connection to the manager. Destroying it is
// a crash, which loses nothing that was acknowledged.
class Node {
 public:
  // Returns the threads for that many shards. With none, they all run on the node's own.
  using ThreadSource = absl::AnyInvocable<Result<std::vector<ShardThread>>(size_t shard_count)>;

  // Opens the stores, formatting a blank device, then listens and registers with the manager.
  // `on_fatal_error` is called at most once, from the event loop, if the node cannot start or the
  // manager refuses it. A store that fails later is reported to the manager instead.
  // `runtime`, `device`, `scheduler` and the threads must outlive the node.
  Node(Runtime runtime, Device& device, BackgroundScheduler& scheduler, NodeOptions options,
       Callback<const Error&> on_fatal_error, ThreadSource start_threads = nullptr);
  ~Node();

  // For inspection, while no other thread runs. Empty until the stores of all shards are open.
  std::vector<BlockStore*> list_stores() const;
  // The first of those, or null.
  BlockStore* get_store() const;

 private:
  void wait_for_shard_version();
  Result<> start_shards();
  Result<std::vector<ShardThread>> start_threads();
  void spread_cluster_version();
  void spread_store_failure(uint32_t shard_index, const Error& error);
  void report_fatal_error(const Error& error);

  Runtime runtime_;
  CallingThread main_thread_{runtime_};
  ShardThread main_shard_thread_;
  NodeOptions options_;
  Callback<const Error&> on_fatal_error_;
  ThreadSource start_threads_;
  std::shared_ptr<void> loading_layout_;
  DeviceLayout layout_;
  std::unique_ptr<VersionGate> version_gate_;
  std::unique_ptr<LinkMultiplexer> link_;
  PerThread<Shard> shards_;
  std::vector<Shard*> inspected_shards_;
  std::shared_ptr<void> version_subscription_;
  bool has_store_failed_ = false;
  Mailbox<Node>::Registration registration_{runtime_.loop, *this};
  Lifetime lifetime_;
};

}  // namespace steadydisk
