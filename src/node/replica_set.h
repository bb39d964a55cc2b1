#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <set>

#include "node/deleted_members.h"
#include "replication/replica.h"
#include "replication/spare/spare.h"
#include "wire/peak_request_rate.h"

namespace steadydisk {

// The members on one node. It routes each data message to its member.
class ReplicaSet {
 public:
  explicit ReplicaSet(NodeContext& context) : context_(context) {}
  size_t count_borrowed_bytes() const { return context_.count_borrowed_bytes(); }

  // Starts a member for every stored replica. `mark` is the store's mark at this start. The members
  // must be stopped, and the store synced since.
  void start_replicas(StoreMark mark);

  const std::map<MemberId, Replica>& get_replicas() const { return replicas_; }
  Replica* find_replica(MemberId member_id);
  Spare* find_spare(MemberId member_id);
  // The member with the lowest id at or above `member_id`, or null.
  Replica* find_next_replica(MemberId member_id);

  // Does nothing if the member exists, or has been deleted since the node started.
  Result<> create_replica(GroupId group_id, MemberId member_id, GroupState state,
                          ReplicaMetadata metadata);
  void delete_replica(MemberId member_id);
  // Omits the voters for which `is_exempt`. They continue as in a restart without a manager.
  void compare_with_record(StoreMark recorded_mark, absl::FunctionRef<bool(MemberId)> is_exempt);
  bool has_rolled_back_voter() const;
  // `node_ids` is ascending.
  void set_unreachable_nodes(std::vector<NodeId> node_ids);
  // The nodes of all voters of the members' groups.
  std::set<NodeId> list_voter_nodes() const;
  // Every member falls silent, and clients are refused.
  void stop_replicas();
  // The members with a recovery that must not span a rise of the cluster version.
  uint32_t count_recovering_members() const;

  void dispatch_message(ChannelId channel, Message&& message);

 private:
  void start_replica(StoredReplica& stored, std::optional<StoreMark> restart_mark);
  Pong answer_ping(const Ping& ping);
  // Returns false if the node has no such member.
  template <typename MessageType>
  bool deliver_message(GroupId group_id, MemberId member_id, ChannelId channel,
                       MessageType& message);

  NodeContext& context_;
  std::map<MemberId, Replica> replicas_;
  absl::flat_hash_map<MemberId, Replica*> index_;
  std::map<MemberId, Spare> spares_;
  DeletedMembers deleted_members_;
  bool is_stopped_ = true;
  PeakRequestRate sensitive_request_rate_;
};

}  // namespace steadydisk
