#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "control/control.pb.h"
#include "group/types.h"
#include "io/event_loop.h"

namespace steadydisk {

// Finds the nodes that a gateway or node cannot reach, also while no request needs them. It pings
// each node once a second, unless it answers requests, and at most 160 nodes a second, whatever the
// number of groups. It counts its own ticks and not time, so a pause of this process makes no node
// unreachable.
class LinkMonitor {
 public:
  // `send_ping` uses the connection that carries requests.
  LinkMonitor(EventLoop& loop, Callback<NodeId> send_ping)
      : loop_(loop), send_ping_(std::move(send_ping)), timer_(loop) {}

  void set_monitored(NodeId node_id, bool is_monitored);
  void record_reply(NodeId node_id) { silence_start_ticks_.erase(node_id); }
  // Optional. When that connection last carried the answer to a request, which replaces a ping.
  absl::AnyInvocable<Instant(NodeId) const> get_last_answer_time;
  proto::LinkReport make_report() const;
  // The longest time from the failure of a link until make_report() lists its node as silent.
  static Duration get_detection_delay(size_t node_count);

 private:
  using Tick = int64_t;

  void run_tick();

  EventLoop& loop_;
  Callback<NodeId> send_ping_;
  Timer timer_;
  Tick tick_ = 0;
  absl::btree_map<NodeId, Tick> next_ping_ticks_;  // Of each monitored node.
  // The tick of the oldest unanswered ping. None if the node awaits its first ping.
  std::map<NodeId, std::optional<Tick>> silence_start_ticks_;
  NodeId next_node_id_ = 0;
};

}  // namespace steadydisk
