#pragma once

#include "catalog/catalog.pb.h"
#include "control/control.pb.h"
#include "group/types.h"

// How a node's record tracks a rollback of its store, so that the disk which ran before it can
// return. docs/replication.md gives the rules.
namespace steadydisk {

bool is_mark_lower(const proto::StoreMark& left, const proto::StoreMark& right);

// Call for a new process, once `record` has its start count.
void record_rollback(proto::NodeRecord& record, const proto::RegisterNode& request);
void describe_former_disk(const proto::NodeRecord& record, const proto::RegisterNode& request,
                          proto::NodeRegistered& reply);
// The member may vote on the rolled-back store once `record` is durable.
void record_superseded_member(proto::NodeRecord& record, MemberId member_id);

}  // namespace steadydisk
