#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "store/memory_budget.h"

namespace steadydisk {

struct NodeOptions {
  std::string name;
  std::string host;
  std::string rack;
  std::string listen_address;      // Of shard 0. See kShardPortInterval.
  std::string advertised_address;  // Empty advertises the bound address.
  std::vector<std::string> manager_addresses;
  std::vector<std::string> ticket_keys;  // They verify the gateways' access tickets.
  bool format_if_blank = true;
  uint32_t format_shard_count = 1;
  // One pass over all stored data takes at least this long.
  Duration scrub_interval = 24h * 7;
  // Memory for applied entries that lagging members have yet to receive.
  size_t log_cache_bytes = size_t{32} << 20;
  // Only the simulator lowers BacklogLimit's base, which its small workloads would never reach.
  std::optional<size_t> backlog_bytes;
  // The node adds its own needs to `memory.process_bytes`.
  MemoryOptions memory;
  // Null in a process with several nodes, which then limit only their block maps.
  uint64_t (*read_resident_bytes)() = nullptr;
  // Off by default, and gains nothing: it makes every write wait for the slowest reachable copy.
  // Turn it on only to show that the benchmark detects this. See journal/replication.md.
  bool wait_for_all_copies = false;
  std::string location = "an unknown host";  // Names this process if it is refused as a duplicate.
  uint64_t file_identity = 0;                // See read_file_identity().
  // For operators.
  std::string device_path;
  std::string device_serial;
};

}  // namespace steadydisk
