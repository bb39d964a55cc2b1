#include "gateway/group/request_loops.h"

#include "gateway/group/request_loop.h"

namespace steadydisk {

RequestLoops::RequestLoops(Runtime runtime, ClusterId cluster_id,
                           std::span<LoopThread* const> threads, GatewayMetrics& metrics,
                           SpreadPolicy& policy)
    : runtime_(runtime), metrics_(metrics), policy_(policy), loops_(runtime.loop) {
  for (LoopThread* thread : threads) {
    LoopLink& link = links_.emplace_back(runtime.loop);
    loops_.add_instance(*thread, [&](Runtime thread_runtime) {
      return std::make_unique<RequestLoop>(thread_runtime, cluster_id, link.get_progress(),
                                           link.make_event_sender());
    });
    link.set_mailbox(loops_.get_mailbox(links_.size() - 1));
  }
  policy.set_loops(links_.size(), [this] {
    Duration busy_time{};
    for (LoopLink& link : links_) {
      busy_time += link.get_progress().busy_time.load(std::memory_order_relaxed);
    }
    return busy_time;
  });
  publish_cluster_version();
  version_subscription_ = runtime.versions.subscribe_to_rise([this] { publish_cluster_version(); });
}

RequestLoops::~RequestLoops() = default;

void RequestLoops::publish_cluster_version() {
  loops_.broadcast([version = runtime_.versions.get_cluster_version()](RequestLoop& loop) {
    loop.get_pool().get_runtime().versions.raise_cluster_version(version);
  });
}

void RequestLoops::set_node_address(NodeId node_id, const std::string& address) {
  loops_.broadcast([node_id, address](RequestLoop& loop) {
    loop.get_pool().set_node_address(node_id, address);
  });
}

void RequestLoops::set_slow_nodes(const std::vector<NodeId>& node_ids, Duration lifetime) {
  loops_.broadcast([node_ids, lifetime](RequestLoop& loop) {
    loop.get_pool().set_slow_nodes({node_ids.begin(), node_ids.end()}, lifetime);
  });
}

void RequestLoops::run_periodic_tasks() {
  for (size_t index = 0; index < links_.size(); ++index) {
    if (!links_[index].has_groups() || !links_[index].is_available()) {
      continue;
    }
    links_[index].update_waiting_groups();
    loops_.call(
        index,
        [](RequestLoop& loop) {
          loop.get_pool().ping_suspects();
          return loop.get_metrics().take_event_counts();
        },
        [this](const GatewayMetrics::EventCounts& counts) { metrics_.add_event_counts(counts); });
  }
}

}  // namespace steadydisk
