#include "sim/workload/shard_injector.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "node/node_identity.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kSavePollInterval = 100us;
constexpr int kSavePollCount = 10'000;

}  // namespace

ShardInjector::ShardInjector(Cluster& cluster, DamageInjector& damage, const Round& round)
    : cluster_(cluster),
      damage_(damage),
      round_(round),
      random_(cluster.get_world().get_random("shard_injector")) {
  schedule_fault();
}

void ShardInjector::schedule_fault() {
  schedule_event(random_.draw_duration(0ns, round_.duration / 2), [this] {
    NodeHost& node = *draw_element(random_, cluster_.get_nodes());
    if (node.is_running()) {
      (this->*draw_one_of(random_, {&ShardInjector::stall_thread, &ShardInjector::stall_thread,
                                    &ShardInjector::restart_node, &ShardInjector::extend_device}))(
          node);
    }
    schedule_fault();
  });
}

void ShardInjector::stall_thread(NodeHost& node) {
  count_rare_path<"sim.shard_paused">();
  node.stall_thread(random_.draw_below(cluster_.get_scenario().node_thread_count),
                    random_.draw_chance(0.3) ? random_.draw_duration(600ms, 3s)
                                             : draw_log_uniform(random_, 1ms, 1s));
}

void ShardInjector::restart_node(NodeHost& node) {
  if (crash_node(node)) {
    damage_.start_host(node);
    await_partial_save(node, {}, kSavePollCount);
  }
}

void ShardInjector::extend_device(NodeHost& node) {
  if (cluster_.get_scenario().fills_stores || !crash_node(node)) {
    return;
  }
  node.request_extension();
  damage_.start_host(node);
  if (random_.draw_chance(0.5)) {
    await_partial_save(node, {}, kSavePollCount);
    return;
  }
  const Duration operation_time = cluster_.get_scenario().disk_latency.maximum;
  schedule_event(random_.draw_duration(0ns, 25 * operation_time), [this, &node] {
    const bool was_extending = node.is_extending();
    if (crash_node(node)) {
      if (was_extending) {
        count_rare_path<"sim.crash_during_extension">();
      }
      damage_.start_host(node);
    }
  });
}

void ShardInjector::await_partial_save(NodeHost& node, const std::vector<uint64_t>& former_counts,
                                       int remaining_count) {
  std::vector<uint64_t> counts;
  for (const BlockStore* store : node.list_stores()) {
    counts.push_back(NodeIdentity::load_from(*store).value_or(NodeIdentity{}).start_count);
  }
  // Each shard's save is durable at another time, within about two device writes.
  if (!former_counts.empty() && counts != former_counts) {
    schedule_event(random_.draw_duration(0ns, 2 * cluster_.get_scenario().disk_latency.maximum),
                   [this, &node] {
                     if (crash_node(node)) {
                       count_rare_path<"sim.crash_between_shard_saves">();
                       damage_.start_host(node);
                     }
                   });
  } else if (remaining_count > 0) {
    schedule_event(kSavePollInterval, [this, &node, counts, remaining_count] {
      await_partial_save(node, counts, remaining_count - 1);
    });
  }
}

bool ShardInjector::crash_node(NodeHost& node) {
  if (!node.is_running() || !damage_.may_crash(node)) {
    return false;
  }
  node.crash(draw_one_of(random_, {CrashKind::kKill, CrashKind::kPowerLoss}));
  return true;
}

void ShardInjector::schedule_event(Duration delay, Callback<> callback) {
  cluster_.get_world().schedule_event(delay, lifetime_.bind(std::move(callback)));
}

}  // namespace steadydisk::sim
