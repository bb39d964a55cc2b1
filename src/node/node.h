#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/device.h"
#include "io/runtime.h"
#include "sched/background_scheduler.h"
#include "store/block_store.h"

namespace steadydisk {

struct NodeOptions {
  std::string name;
  std::string host;
  std::string rack;
  std::string listen_address;
  std::string advertised_address;  // Empty advertises the bound address.
  std::vector<std::string> manager_addresses;
  // One pass over all stored data takes at least this long.
  Duration scrub_interval = 24h * 7;
  // Memory for applied entries that lagging members have yet to receive.
  size_t log_cache_bytes = size_t{32} << 20;
  // Off by default, and gains nothing: it makes every write wait for the slowest reachable copy.
  // Turn it on only to show that the benchmark detects this. See journal/replication.md.
  bool wait_for_all_copies = false;
};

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
  BlockStore* get_store();
};

}  // namespace steadydisk
