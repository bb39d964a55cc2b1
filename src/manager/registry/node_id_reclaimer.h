#pragma once

#include <map>

#include "manager/server/leader_context.h"

namespace steadydisk {

// After a catalog restore, a store can have another node id than the one by which its groups
// address its members. If a group then lacks a quorum, this drains the store and the present holder
// of that id, and has them exchange their ids.
class NodeIdReclaimer {
 public:
  using Exchange = Callback<NodeState&, NodeState&>;

  // `context` outlives the reclaimer.
  NodeIdReclaimer(const LeaderContext& context, Exchange exchange_ids)
      : context_(context), exchange_ids_(std::move(exchange_ids)), timer_(context.runtime.loop) {}

  // `member` is reported by its node, but `group` does not list it there.
  void record_unlisted_member(const GroupEntry& group, Member member);
  // The drain ends soon after the last call.
  void request_drain(NodeState& node);
  void schedule_tick();

 private:
  void run_tick();
  void advance_exchange();
  bool is_vacant(const NodeState& node) const;

  const LeaderContext& context_;
  Exchange exchange_ids_;
  std::map<MemberId, NodeId> holder_ids_;  // Of members that are listed on another node.
  std::map<NodeId, Instant> drain_request_times_;
  Timer timer_;
};

}  // namespace steadydisk
