#pragma once

#include <cstdint>
#include <map>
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
  // Call for each registration, after record_start(). The image's process may have the complete
  // list of a former disk that this leader has inherited.
  void verify_former_disk(proto::NodeRecord& record, const proto::RegisterNode& request);
  void describe_former_disk(const proto::NodeRecord& record, const proto::RegisterNode& request,
                            proto::NodeRegistered& reply) const;

 private:
  void drop_inherited_former_disks();

  ClusterState& state_;
  // This leader has recorded or verified the former disk of each.
  std::set<uint64_t> verified_store_ids_;
  // The inherited ones that it has dropped, by store id, until that store registers.
  std::map<uint64_t, proto::NodeRecord::FormerDisk> dropped_disks_;
};

// The member may vote on the rolled-back store once `record` is durable.
void record_superseded_member(proto::NodeRecord& record, MemberId member_id);

}  // namespace steadydisk
