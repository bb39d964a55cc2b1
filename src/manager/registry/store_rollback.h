#pragma once

#include <cstdint>
#include <set>

#include "catalog/catalog.pb.h"
#include "control/control.pb.h"
#include "group/types.h"
#include "manager/state/cluster_state.h"

// How a node's record tracks a rollback of its store, so that the disk which ran before it can
// return. model/README.md gives the rules.
namespace steadydisk {

bool is_mark_lower(const proto::StoreMark& left, const proto::StoreMark& right);

// One exists for each leadership.
class RollbackRecorder {
 public:
  explicit RollbackRecorder(ClusterState& state) : state_(state) {}

  // Call for a new process, once `record` has its start count.
  void record_start(proto::NodeRecord& record, const proto::RegisterNode& request);

 private:
  void drop_inherited_former_disks();

  ClusterState& state_;
  std::set<uint64_t> recorded_store_ids_;  // This leader has recorded a former disk for each.
};

void describe_former_disk(const proto::NodeRecord& record, const proto::RegisterNode& request,
                          proto::NodeRegistered& reply);
// The member may vote on the rolled-back store once `record` is durable.
void record_superseded_member(proto::NodeRecord& record, MemberId member_id);

}  // namespace steadydisk
