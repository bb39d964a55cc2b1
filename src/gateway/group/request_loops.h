#pragma once

#include <deque>
#include <span>

#include "gateway/group/loop_link.h"
#include "gateway/group/spread_policy.h"
#include "io/per_thread.h"

namespace steadydisk {

// A gateway's request loops beside its control loop, on which this object is used. Destroy the
// gateway's GroupClients first.
class RequestLoops {
 public:
  // `threads` is not empty. They, `metrics` and `policy` must outlive this object.
  RequestLoops(Runtime runtime, ClusterId cluster_id, std::span<LoopThread* const> threads,
               GatewayMetrics& metrics, SpreadPolicy& policy);
  ~RequestLoops();

  SpreadPolicy& get_policy() { return policy_; }
  LoopLink& get_link(size_t index) { return links_[index]; }

  // These apply to each loop's NodePool.
  void set_node_address(NodeId node_id, const std::string& address);
  void set_slow_nodes(const std::vector<NodeId>& node_ids, Duration lifetime);

  void run_periodic_tasks();

 private:
  void publish_cluster_version();

  Runtime runtime_;
  GatewayMetrics& metrics_;
  SpreadPolicy& policy_;
  std::deque<LoopLink> links_;
  PerThread<RequestLoop> loops_;
  std::shared_ptr<void> version_subscription_;
};

}  // namespace steadydisk
