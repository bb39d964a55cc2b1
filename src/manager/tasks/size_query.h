#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Makes the reported sizes of a volume's groups include every write that preceded this object.
class SizeQuery {
 public:
  SizeQuery(const AdminContext& context, const VolumeState& volume)
      : context_(context), deadline_(context.get_time() + kRefreshTimeout) {
    for (const GroupEntry& group : volume.groups) {
      for (const proto::MemberRecord& voter : group.record.voters()) {
        if (context.state.get_node(voter.node_id()).is_working()) {
          request_ids_[voter.node_id()] = context.nodes.request_report(make_member(voter));
        }
      }
    }
  }

  bool is_done() const {
    return context_.get_time() >= deadline_ ||
           std::ranges::all_of(request_ids_, [&](const auto& entry) {
             const NodeState& node = context_.state.get_node(entry.first);
             return node.answered_report_id >= entry.second || node.is_out_of_service();
           });
  }

 private:
  // Without a request, a node reports every large change of a size within 2 s.
  static constexpr Duration kRefreshTimeout = 2500ms;

  const AdminContext& context_;
  Instant deadline_;
  absl::btree_map<NodeId, uint64_t> request_ids_;
};

}  // namespace steadydisk
