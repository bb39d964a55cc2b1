#pragma once

#include <memory>

#include "io/mailbox.h"
#include "io/runtime.h"
#include "node/shard_device.h"
#include "node/shard_options.h"
#include "sched/background_scheduler.h"
#include "store/block_store.h"

namespace steadydisk {

class IdentityCheck;
class LinkMultiplexer;
struct DaemonIdentity;
struct NodeIdentity;

// One store of a node, with its own node id, replicas, port and connections to peers. It shares
// only a device handle and a scheduler with the other shards of its thread.
class Shard {
 public:
  // They run on the shard's thread, and must not destroy it.
  struct Handlers {
    Callback<FormatVersion> on_version_rise;
    Callback<const Error&> on_store_failure;  // The shard reports it to the manager.
    Callback<const Error&> on_fatal_error;
  };

  // Opens the store in `range`, then listens and registers. The referents must outlive the shard.
  Shard(Runtime runtime, Device& device, DeviceSpan range, BackgroundScheduler& scheduler,
        ShardOptions options, Mailbox<LinkMultiplexer> link, Handlers handlers);
  ~Shard();

  // For inspection. Null until the store is open.
  BlockStore* get_store() { return store_.get(); }

  void raise_cluster_version(FormatVersion version) {
    runtime_.versions.raise_cluster_version(version);
  }
  // As if a write to the device had failed with `error`.
  void fail_store(const Error& error);

 private:
  struct Services;

  DaemonIdentity make_daemon_identity(const NodeIdentity& identity, uint64_t store_id) const;
  void confirm_ownership(uint64_t store_id, const std::string& node_metadata,
                         Callback<Result<>> on_done);
  Result<> load_identity();
  Result<> start_services(NodeIdentity identity);
  void handle_store_failure(const Error& error);
  void report_fatal_error(const Error& error) { handlers_.on_fatal_error(error); }

  Runtime runtime_;
  ShardDevice device_;
  BackgroundScheduler& scheduler_;
  ShardOptions options_;
  Mailbox<LinkMultiplexer> link_;
  Handlers handlers_;
  std::shared_ptr<void> version_subscription_;
  std::shared_ptr<void> opening_store_;
  std::unique_ptr<BlockStore> store_;
  std::unique_ptr<class VersionGate> version_gate_;
  std::unique_ptr<IdentityCheck> identity_check_;
  std::unique_ptr<Services> services_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
