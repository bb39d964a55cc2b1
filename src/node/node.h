#pragma once

#include <memory>

#include "io/device.h"
#include "io/runtime.h"
#include "node/node_options.h"
#include "sched/background_scheduler.h"
#include "store/block_store.h"

namespace steadydisk {

class IdentityCheck;
struct DaemonIdentity;
struct NodeIdentity;

// A storage daemon: one block store, its replicas, and their connections. Destroying it is a crash,
// which loses nothing that was acknowledged.
class Node {
 public:
  // Opens the store, formatting a blank device, then listens and registers with the manager.
  // `on_fatal_error` is called at most once, from the event loop, if the node cannot start or the
  // manager refuses it. A store that fails later is reported to the manager instead.
  // `runtime`, `device` and `scheduler` must outlive the node.
  Node(Runtime runtime, Device& device, BackgroundScheduler& scheduler, NodeOptions options,
       Callback<const Error&> on_fatal_error);
  ~Node();

  // For inspection. Null until the store is open.
  BlockStore* get_store() { return store_.get(); }

 private:
  struct Services;

  DaemonIdentity make_daemon_identity(const NodeIdentity& identity, uint64_t store_id) const;
  void confirm_ownership(uint64_t store_id, const std::string& node_metadata,
                         Callback<Result<>> on_done);
  Result<> load_identity();
  Result<> start_services(NodeIdentity identity);
  void handle_store_failure(const Error& error);
  void report_fatal_error(const Error& error);

  Runtime runtime_;
  BackgroundScheduler& scheduler_;
  NodeOptions options_;
  Callback<const Error&> on_fatal_error_;
  std::shared_ptr<void> opening_store_;
  std::unique_ptr<BlockStore> store_;
  std::unique_ptr<class VersionGate> version_gate_;
  std::unique_ptr<IdentityCheck> identity_check_;
  std::unique_ptr<Services> services_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
