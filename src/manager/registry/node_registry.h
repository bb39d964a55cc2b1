#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "manager/registry/node_batcher.h"
#include "manager/registry/node_id_allocator.h"
#include "manager/registry/registration.h"
#include "manager/registry/store_rollback.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

// For a frequent message, which is cheapest to encode while it is in the CPU cache.
void send_frame_when_durable(const LeaderContext& context, ConnectionId id, ControlFrame frame);

// A DirectoryUpdate that lists every node.
proto::FromManager make_directory(const ClusterState& state);

// Registers nodes, records their reports, and sends them their commands. A NodeState is one shard.
class NodeRegistry {
 public:
  explicit NodeRegistry(const LeaderContext& context);

  Result<Admission> register_node(ConnectionId id, const proto::RegisterNode& request,
                                  Instant arrival_time);
  void handle_heartbeat(ConnectionId id, const proto::NodeHeartbeat& heartbeat);
  void handle_close(ConnectionId id);
  // Refuses the store of `node` from now on. No group may have a member there.
  void remove_node(NodeState& node);
  // Makes the waiting copy of a node's device its only admitted file.
  Result<> confirm_move(std::span<NodeState* const> shards);

  // Sends the address of every node to a node or gateway.
  void send_directory(ConnectionId id);
  // Sends CreateReplica, unless it has recently been sent on this connection.
  void create_replica(const GroupEntry& group, const proto::MemberRecord& member);
  // Sends DeleteReplica for a member that the catalog has dropped, if its node has reported it.
  // Otherwise the node's next report leads here again.
  void delete_replica(Member member);
  // Sends MemberLoss to `member`, if its node has reported it.
  void announce_loss(Member member, MemberId lost_member_id);
  void announce_origin(Member member, const proto::GroupRecord& origin, SnapshotEpoch epoch);
  // Sends FillDeferral. Call it after create_replica() for a new member.
  void defer_fill(Member member, Duration duration);
  // Returns the NodeState::answered_report_id at which `member`, whose node is up, has reported.
  uint64_t request_report(Member member);
  // Makes every node hold back, instead of refuse, the writes that find a store full.
  void announce_space_wait(Duration duration);

  NodeState* find_node(ConnectionId id);
  // All shards on its connection must register and send a full report again.
  void disconnect_node(NodeState& node);

 private:
  NodeState* find_store(uint64_t store_id);
  std::vector<NodeState*> list_connected_shards(ConnectionId id);
  Result<> validate_shards(const ShardRegistrations& shards) const;
  Result<Admission> arbitrate_stores(const ShardRegistrations& shards, Instant arrival_time);
  Result<> validate_stores(const ShardRegistrations& shards);
  Result<> validate_registration(const proto::RegisterNode& request) const;
  Result<> validate_host_change(const NodeState& node, const std::string& host) const;
  void retire_node(NodeState& node);
  void exchange_node_ids(NodeState& first, NodeState& second);
  void admit_shards(ConnectionId id, const ShardRegistrations& requests);
  // Returns true if the shard's entry in the directory has changed.
  bool admit_shard(NodeState& node, ConnectionId id, const proto::RegisterNode& request,
                   bool is_copy);
  void broadcast_directory_update();
  void record_report(NodeState& node, const proto::ReplicaReport& report);
  void record_deletion(NodeState& node, MemberId member_id);
  proto::NodeCommands& get_commands(const NodeState& node, Urgency urgency = kUrgent);
  void flush_commands();

  const LeaderContext& context_;
  absl::flat_hash_map<ConnectionId, NodeId> node_ids_;
  absl::flat_hash_map<ConnectionId, proto::FromManager> commands_;
  absl::btree_set<ConnectionId> due_connection_ids_;
  NodeBatcher batcher_;
  NodeIdReclaimer id_reclaimer_{
      context_, [this](NodeState& first, NodeState& second) { exchange_node_ids(first, second); }};
  NodeIdAllocator id_allocator_{context_.state, id_reclaimer_};
  RollbackRecorder rollback_recorder_{context_.state};
  Timer flush_timer_;
  proto::FromManager directory_update_;          // The changes since the last broadcast.
  std::optional<ControlFrame> directory_frame_;  // Of every node.
  Timer directory_timer_;
};

}  // namespace steadydisk
