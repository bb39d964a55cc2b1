#include "manager/registry/store_rollback.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

// Every state of the rolled-back store has end_start_count or a later one.
bool is_former_disk(const proto::NodeRecord& record, const proto::StoreMark& mark) {
  return record.has_former_disk() && is_mark_lower(mark, record.mark()) &&
         !is_mark_lower(mark, record.former_disk().mark()) &&
         mark.start_count() < record.former_disk().end_start_count();
}

bool is_list_of_disk(const proto::SupersededMembers& members,
                     const proto::NodeRecord::FormerDisk& disk) {
  return members.end_start_count() == disk.end_start_count() && !disk.has_returned() &&
         !is_mark_lower(members.former_mark(), disk.mark()) &&
         !is_mark_lower(disk.mark(), members.former_mark());
}

}  // namespace

bool is_mark_lower(const proto::StoreMark& left, const proto::StoreMark& right) {
  return std::pair(left.start_count(), left.journal_sequence()) <
         std::pair(right.start_count(), right.journal_sequence());
}

void RollbackRecorder::record_start(proto::NodeRecord& record, const proto::RegisterNode& request) {
  dropped_disks_.erase(record.store_id());
  const bool is_rolled_back = is_mark_lower(request.restart_mark(), record.mark());
  if (is_rolled_back) {
    record.set_rollback_start_count(record.start_count());
  }
  if (is_former_disk(record, request.restart_mark())) {
    record.mutable_former_disk()->set_has_returned(true);
    return;
  }
  if (is_rolled_back || record.former_disk().has_returned()) {
    record.clear_former_disk();
  }
  // At an earlier cluster version, a rolled-back voter does not wait for its record.
  if (is_rolled_back && request.cluster_version() > kRelease02Version) {
    drop_inherited_former_disks();
    verified_store_ids_.insert(record.store_id());
    *record.mutable_former_disk()->mutable_mark() = record.mark();
    record.mutable_former_disk()->set_end_start_count(record.start_count());
  }
}

// An inherited list of superseded members may come from a backup. A group tolerates one stale list,
// but a later restore could make the new one stale too.
void RollbackRecorder::drop_inherited_former_disks() {
  for (NodeState& node : state_.get_nodes()) {
    if (node.record.has_former_disk() && !verified_store_ids_.contains(node.record.store_id())) {
      dropped_disks_[node.record.store_id()] = node.record.former_disk();
      node.record.clear_former_disk();
      state_.get_writer().put_record(node.record);
    }
  }
}

void RollbackRecorder::verify_former_disk(proto::NodeRecord& record,
                                          const proto::RegisterNode& request) {
  const auto dropped = dropped_disks_.extract(record.store_id());
  const proto::NodeRecord::FormerDisk& disk = dropped ? dropped.mapped() : record.former_disk();
  if (!request.has_superseded_members() || !is_list_of_disk(request.superseded_members(), disk)) {
    return;
  }
  if (dropped) {
    *record.mutable_former_disk() = disk;
  }
  for (const MemberId member_id : request.superseded_members().member_ids()) {
    record_superseded_member(record, member_id);
  }
  verified_store_ids_.insert(record.store_id());
}

void RollbackRecorder::describe_former_disk(const proto::NodeRecord& record,
                                            const proto::RegisterNode& request,
                                            proto::NodeRegistered& reply) const {
  if (is_former_disk(record, request.restart_mark())) {
    reply.set_is_former_disk(true);
    *reply.mutable_superseded_member_ids() = record.former_disk().superseded_member_ids();
  } else if (record.has_former_disk()) {
    reply.set_has_former_disk(true);
    if (verified_store_ids_.contains(record.store_id())) {
      proto::SupersededMembers& members = *reply.mutable_verified_superseded_members();
      *members.mutable_former_mark() = record.former_disk().mark();
      members.set_end_start_count(record.former_disk().end_start_count());
      *members.mutable_member_ids() = record.former_disk().superseded_member_ids();
    }
  }
}

void record_superseded_member(proto::NodeRecord& record, MemberId member_id) {
  if (!record.has_former_disk()) {
    return;
  }
  auto& member_ids = *record.mutable_former_disk()->mutable_superseded_member_ids();
  if (!std::ranges::binary_search(member_ids, member_id)) {
    member_ids.Add(member_id);
    std::inplace_merge(member_ids.begin(), member_ids.end() - 1, member_ids.end());
  }
}

}  // namespace steadydisk
