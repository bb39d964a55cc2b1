#include "node/shard_options.h"

#include <limits>

#include "base/host_and_port.h"
#include "base/shard_limits.h"
#include "node/memory_monitor.h"
#include "store/persistence/superblock.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMinMapBytesPerShard = uint64_t{2} << 20;

// An empty address and port 0 stay, since the kernel then chooses each port.
Result<> shift_port(std::string& address, uint32_t shard_index) {
  if (address.empty() || shard_index == 0) {
    return {};
  }
  if (address.starts_with("unix:")) {
    address += fmt::format(".{}", shard_index);
    return {};
  }
  const std::optional<HostAndPort> parsed = parse_host_and_port(address);
  const uint32_t port = parsed ? parsed->port + shard_index * kShardPortInterval : 0;
  if (!parsed || port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address {} leaves no port for shard {}, which uses the node's port plus {}",
                      address, shard_index, shard_index * kShardPortInterval);
  }
  if (parsed->port != 0) {
    address = fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
  }
  return {};
}

// Each shard gets its fixed needs, and the rest in proportion to its default for block maps.
Result<> divide_memory_budget(const MemoryOptions& node, std::span<const DeviceSpan> ranges,
                              std::vector<ShardOptions>& shards) {
  std::vector<StoreMemoryBudget> defaults;
  StoreMemoryBudget sum;
  for (const ShardOptions& shard : shards) {
    const Geometry geometry(ranges[shard.shard_index].size / kBlockSize);
    const StoreMemoryBudget& budget = defaults.emplace_back(
        plan_memory_budget({.process_bytes = shard.memory.process_bytes}, geometry).value());
    sum.total_bytes += budget.total_bytes;
    sum.map_bytes += budget.map_bytes;
  }
  const uint64_t fixed_bytes = sum.total_bytes - sum.map_bytes;
  const uint64_t min_bytes = fixed_bytes + shards.size() * kMinMapBytesPerShard;
  return choose_memory_budget(node, min_bytes, sum.total_bytes).map([&](uint64_t total_bytes) {
    for (ShardOptions& shard : shards) {
      const StoreMemoryBudget& budget = defaults[shard.shard_index];
      const double map_fraction =
          static_cast<double>(budget.map_bytes) / static_cast<double>(sum.map_bytes);
      shard.memory.budget_bytes =
          budget.total_bytes - budget.map_bytes + kMinMapBytesPerShard +
          static_cast<uint64_t>(map_fraction * static_cast<double>(total_bytes - min_bytes));
      shard.memory_fraction =
          static_cast<double>(shard.memory.budget_bytes) / static_cast<double>(total_bytes);
    }
  });
}

}  // namespace

Result<std::vector<ShardOptions>> make_shard_options(const NodeOptions& node,
                                                     std::span<const DeviceSpan> ranges,
                                                     size_t thread_count) {
  const auto shard_count = static_cast<uint32_t>(ranges.size());
  std::vector<ShardOptions> shards;
  for (uint32_t index = 0; index < shard_count; ++index) {
    ShardOptions& shard = shards.emplace_back(ShardOptions{node, index, shard_count});
    if (Result<> shifted = shift_port(shard.listen_address, index).and_then([&] {
          return shift_port(shard.advertised_address, index);
        });
        !shifted) {
      return tl::unexpected(shifted.error());
    }
    shard.log_cache_bytes /= shard_count;
    const uint64_t buffer_bytes = MemoryMonitor::get_max_buffer_bytes(shard.log_cache_bytes);
    const size_t neighbor_count = (shard_count - 1 - index % thread_count) / thread_count;
    shard.max_buffer_bytes = buffer_bytes * (1 + neighbor_count);
    shard.memory.process_bytes =
        (node.memory.process_bytes + MemoryMonitor::get_base_bytes(thread_count)) / shard_count +
        buffer_bytes;
  }
  return (shard_count == 1 ? Result<>() : divide_memory_budget(node.memory, ranges, shards))
      .map([&] { return std::move(shards); });
}

}  // namespace steadydisk
