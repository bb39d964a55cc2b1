#include "manager/registry/node_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/rare_path.h"
#include "base/shard_limits.h"
#include "control/control_frame.h"
#include "control/file_identity.h"
#include "manager/registry/failure_detector.h"
#include "manager/registry/node_fault.h"
#include "manager/state/group_stall.h"
#include "manager/state/volume_copy.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxLabelLength = 255;
constexpr int kMaxRecentStarts = 4;
// Nodes that join together then cost each process a few updates, not one for each node.
constexpr Duration kMinDirectoryInterval = 200ms;
// A node does not answer a creation that its store refuses, and ignores a repeated one.
constexpr Duration kCreationRetryInterval = 2s;
// A waiting copy registers several times in this period.
constexpr Duration kWaitingCopyTimeout = 3s;

// A session keeps its count even if a delayed registration of its predecessor has intervened. A
// restored catalog may have a lower count than the session has got since.
uint64_t issue_start_count(proto::NodeRecord& record, const proto::RegisterNode& request) {
  auto& starts = *record.mutable_recent_starts();
  const auto known =
      std::ranges::find(starts, request.session_id(), &proto::NodeRecord::Start::session_id);
  if (known != starts.end() && known->count() >= request.start_count()) {
    return known->count();
  }
  const uint64_t count =
      std::max(request.start_count(), starts.empty() ? 0 : starts.rbegin()->count()) + 1;
  if (known != starts.end() || starts.size() == kMaxRecentStarts) {
    starts.erase(known != starts.end() ? known : starts.begin());
  }
  proto::NodeRecord::Start& start = *starts.Add();
  start.set_session_id(request.session_id());
  start.set_count(count);
  return count;
}

void add_address(const NodeState& node, proto::FromManager& message) {
  proto::NodeAddress& entry = *message.mutable_directory_update()->add_nodes();
  entry.set_rack(node.record.rack());
  entry.set_node_id(node.record.id());
  entry.set_address(node.record.address());
  entry.set_is_replaced(node.record.is_replaced());
}

// A moved disk and a renumbered host keep the file. A catalog that was restored from before the
// store's last start can name a former file.
bool is_unconfirmed_copy(const proto::NodeRecord& record, const proto::RegisterNode& request) {
  if (record.file_identity() == request.file_identity()) {
    return record.is_store_copy();
  }
  const bool is_store_newer =
      request.admitted_file_identity() != 0 &&
      (record.file_identity() == 0 || request.start_count() > record.start_count());
  return are_different_files(
      is_store_newer ? request.admitted_file_identity() : record.file_identity(),
      request.file_identity());
}

// Its members would not repeat their restart check, so no peer may accept its address again.
Result<> refuse_replaced_process(const proto::NodeRecord& record,
                                 const proto::RegisterNode& request) {
  if (request.may_have_voted() && record.address() != request.address() &&
      request.start_count() < record.start_count()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a copy of the store of node '{}' has replaced this process, at address {}",
                      record.name(), record.address());
  }
  return {};
}

// A shard that `format --extend` has added takes part in its node's drain or maintenance.
void inherit_mode(const LeaderContext& context, const NodeState& first_shard, NodeState& shard) {
  shard.record.set_is_draining(first_shard.record.is_draining() &&
                               !first_shard.record.is_drained_for_id());
  if (first_shard.is_in_maintenance()) {
    set_maintenance_end(context, shard, first_shard.maintenance_end_time);
  }
}

void raise_mark(NodeState& node, const proto::StoreMark& mark) {
  if (is_mark_lower(node.record.mark(), mark)) {
    *node.record.mutable_mark() = mark;
    node.is_mark_dirty = true;
  }
}

proto::ReplicaLabel make_label(const ClusterState& state, const GroupEntry& group) {
  const VolumeState& volume = *group.volume;
  proto::ReplicaLabel label;
  label.set_volume_id(volume.record.id());
  label.set_group_index(group.index);
  label.set_volume_size_bytes(volume.get_planned_size());
  copy_layout(volume.record, label);
  if (volume.record.has_origin()) {
    label.set_origin_volume_id(volume.record.origin().volume_id());
    label.set_origin_snapshot_epoch(get_referenced_snapshot(state, volume.record.origin()).epoch());
  }
  return label;
}

// Returns false if only the sizes have changed, which settle nothing. The reconciler's sweep
// revisits the groups that rebuild.
bool store_report(GroupEntry& group, Member member, const proto::ReplicaReport& report) {
  MemberReport latest{.member = member,
                      .is_complete = report.is_complete(),
                      .is_verified = report.is_verified(),
                      .is_primary = report.is_primary(),
                      .needs_origin = report.needs_origin(),
                      .is_committed_voter = report.is_committed_voter(),
                      .has_unverified_history = report.has_unverified_history(),
                      .is_recovering = report.is_recovering(),
                      .is_base_copy_failing = report.is_base_copy_failing(),
                      .term = report.term(),
                      .membership_version = report.membership_version(),
                      .used_bytes = report.used_bytes(),
                      .retained_bytes = report.retained_bytes(),
                      .revert_grant = report.revert_grant(),
                      .revert_cursor = report.revert_cursor(),
                      .base_cursor = report.base_cursor(),
                      .lagging_member_ids = {report.lagging_member_ids().begin(),
                                             report.lagging_member_ids().end()},
                      .delayed_member_ids = {report.delayed_member_ids().begin(),
                                             report.delayed_member_ids().end()}};
  if (report.has_repair()) {
    latest.repair = std::make_shared<proto::RepairReport>(report.repair());
  }
  auto* stored = std::ranges::find(group.reports, member, &MemberReport::member);
  if (stored == group.reports.end()) {
    group.reports.push_back(std::move(latest));
    return true;
  }
  stored->used_bytes = latest.used_bytes;
  stored->retained_bytes = latest.retained_bytes;
  return std::exchange(*stored, latest) != latest;
}

// Returns true if the report has changed. Only its existence matters for a retired spare.
bool store_spare_report(GroupEntry& group, const proto::ReplicaReport& report) {
  SpareReport latest = report.is_verified() ? SpareReport::kReady : SpareReport::kUnverified;
  if (!report.is_complete()) {
    latest = SpareReport::kIncomplete;
  }
  return report.member_id() == group.record.spare().id() &&
         std::exchange(group.spare_report, latest) != latest;
}

void mark_reported_group(ClusterState& state, GroupEntry& group) {
  const bool is_requested =
      group.commits[GroupEntry::kMembership].requested >= group.record.generation();
  const Urgency urgency = is_requested ? kUrgent : kContinuation;
  state.mark_group_dirty(group, group.record.retired().empty() ? kRoutine : urgency);
}

void record_resolved_addresses(const LeaderContext& context, proto::NodeRecord& record) {
  const std::vector<std::string> addresses =
      context.runtime.network.list_resolved_addresses(record.address());
  if (!addresses.empty() && !std::ranges::equal(addresses, record.resolved_addresses())) {
    record.mutable_resolved_addresses()->Assign(addresses.begin(), addresses.end());
    context.state.get_writer().put_record(record);
  }
}

}  // namespace

NodeRegistry::NodeRegistry(const LeaderContext& context)
    : context_(context),
      batcher_(context),
      flush_timer_(context.runtime.loop),
      directory_timer_(context.runtime.loop) {}

NodeState* NodeRegistry::find_node(ConnectionId id) {
  const auto found = node_ids_.find(id);
  return found == node_ids_.end() ? nullptr : &context_.state.get_node(found->second);
}

NodeState* NodeRegistry::find_store(uint64_t store_id) {
  std::deque<NodeState>& nodes = context_.state.get_nodes();
  const auto node = std::ranges::find(
      nodes, store_id, [](const NodeState& other) { return other.record.store_id(); });
  return node == nodes.end() ? nullptr : &*node;
}

Result<> NodeRegistry::validate_shards(const ShardRegistrations& shards) const {
  const proto::RegisterNode& first = *shards.front();
  if (shards.size() > kMaxShardCount ||
      (shards.size() > 1 && context_.state.get_cluster_version() < kShardVersion)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "node '{}' has {} shards, which cluster_version={} does not admit",
                      first.name(), shards.size(), context_.state.get_cluster_version());
  }
  std::set<uint64_t> store_ids;
  for (const proto::RegisterNode* shard : shards) {
    if (shard->shard_index() != store_ids.size() || !store_ids.insert(shard->store_id()).second ||
        shard->name() != first.name() || shard->host() != first.host() ||
        shard->rack() != first.rack()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "shard {} of node '{}' is out of order, repeats a store or has other labels",
          shard->shard_index(), first.name());
    }
    if (Result<> valid = validate_registration(*shard); !valid) {
      return valid;
    }
  }
  return {};
}

Result<> NodeRegistry::validate_registration(const proto::RegisterNode& request) const {
  if (request.cluster_id() != 0 && request.cluster_id() != context_.state.get_cluster_id()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the store of node '{}' belongs to cluster_id={}, not to cluster_id={}",
                      request.name(), request.cluster_id(), context_.state.get_cluster_id());
  }
  if (request.name().empty() || request.host().empty() || request.address().empty() ||
      request.capacity_bytes() == 0 ||
      std::max({request.name().size(), request.host().size(), request.rack().size(),
                request.address().size(), request.device_path().size(),
                request.device_serial().size()}) > kMaxLabelLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a node needs a capacity, and a name, host and address of 1 to {} bytes "
                      "(name='{}' host='{}' rack='{}' address='{}' capacity_bytes={})",
                      kMaxLabelLength, request.name(), request.host(), request.rack(),
                      request.address(), request.capacity_bytes());
  }
  return {};
}

Result<> NodeRegistry::validate_host_change(const NodeState& node, const std::string& host) const {
  if (node.record.host() == host) {
    return {};
  }
  for (const auto* group_ids : {&node.group_ids, &node.spare_group_ids}) {
    for (const GroupId group_id : *group_ids) {
      const proto::GroupRecord& group = context_.state.find_group(group_id)->record;
      std::vector<Member> members = make_members(group.voters());
      // A retired member votes until its replacement has committed.
      std::ranges::transform(group.retired(), std::back_inserter(members), make_member);
      visit_spares(group, [&](const auto& spare) { members.push_back(make_member(spare)); });
      for (const Member member : members) {
        const NodeState& peer = context_.state.get_node(member.node_id);
        if (peer.record.host() == host) {
          return make_error(ErrorCode::kInvalidArgument,
                            "node '{}' cannot move from host '{}' to host '{}', where node '{}' "
                            "holds another copy of group_id={}",
                            node.record.name(), node.record.host(), host, peer.record.name(),
                            group_id);
        }
      }
    }
  }
  return {};
}

// The registration must win against the process of each store that it lists or replaces.
Result<Admission> NodeRegistry::arbitrate_stores(const ShardRegistrations& shards,
                                                 Instant arrival_time) {
  for (NodeState& holder : context_.state.get_nodes()) {
    const proto::NodeRecord& record = holder.record;
    const proto::RegisterNode* request = find_listed_store(shards, record);
    if (request != nullptr && record.is_removed()) {
      return make_error(ErrorCode::kNotFound,
                        "node '{}' was removed from the cluster; erase its store to join it again",
                        record.name());
    }
    if (request != nullptr) {
      if (Result<> valid = refuse_replaced_process(record, *request); !valid) {
        return tl::unexpected(valid.error());
      }
    } else if (is_predecessor(shards, record)) {
      request = shards[std::min<size_t>(record.shard_index(), shards.size() - 1)];
    } else {
      continue;
    }
    Result<Admission> admission =
        arbitrate_identity(holder.presence, record.name(), request->session_id(), arrival_time,
                           context_.get_time(), context_.options.node_timeout,
                           "address " + request->address(), record.address() != request->address());
    if (admission != Admission::kAdmitted) {
      return admission;
    }
  }
  return Admission::kAdmitted;
}

Result<> NodeRegistry::validate_stores(const ShardRegistrations& shards) {
  const proto::RegisterNode& first = *shards.front();
  size_t new_store_count = 0;
  bool is_copy = false;
  Result<> result;
  for (const proto::RegisterNode* request : shards) {
    NodeState* node = find_store(request->store_id());
    if (node == nullptr) {
      ++new_store_count;
    } else if (is_unconfirmed_copy(node->record, *request)) {
      node->waiting_copy = {request->file_identity(), context_.get_time() + kWaitingCopyTimeout};
      is_copy = true;
    } else if (result) {
      result = validate_host_change(*node, request->host());
    }
  }
  if (is_copy) {
    return make_error(
        ErrorCode::kUnavailable,
        "the store of node '{0}' at address {1} is a copy; if the original stopped for "
        "good before it was copied, run `node confirm-move {0}`",
        first.name(), first.address());
  }
  const std::deque<NodeState>& nodes = context_.state.get_nodes();
  const ClusterLimits& limits = context_.options.limits;
  if (new_store_count > 0 && nodes.size() + new_store_count > limits.node_id_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node '{}' cannot join: the cluster has had {} stores, and the limit is {}",
                      first.name(), nodes.size(), limits.node_id_count);
  }
  const size_t other_count = std::ranges::count_if(nodes, [&](const NodeState& node) {
    return !node.record.is_replaced() && node.record.name() != first.name();
  });
  if (new_store_count > 0 && other_count + shards.size() > limits.node_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node '{}' cannot join: the cluster has {} other stores, and the limit is {}",
                      first.name(), other_count, limits.node_count);
  }
  return result;
}

// Nothing changes until every shard can be admitted.
Result<Admission> NodeRegistry::register_node(ConnectionId id, const proto::RegisterNode& request,
                                              Instant arrival_time) {
  const ShardRegistrations shards = list_shard_registrations(request);
  Result<Admission> admission =
      validate_shards(shards).and_then([&] { return arbitrate_stores(shards, arrival_time); });
  if (admission != Admission::kAdmitted) {
    return admission;
  }
  if (Result<> valid = validate_stores(shards); !valid) {
    return tl::unexpected(valid.error());
  }
  const NodeState* first_shard = find_store(request.store_id());
  const bool is_same_device = first_shard != nullptr && !first_shard->record.is_replaced() &&
                              first_shard->record.name() == request.name();
  const bool have_ids = id_allocator_.allocate_nodes(shards, context_.get_time() - arrival_time,
                                                     [&](NodeState& former) {
                                                       disconnect_node(former);
                                                       context_.state.clear_reports(former);
                                                     });
  if (!have_ids) {
    return Admission::kUndecided;
  }
  for (NodeState& node : context_.state.get_nodes()) {
    if (is_predecessor(shards, node.record)) {
      count_rare_path<"manager.store_replaced">();
      if (is_same_device) {
        spdlog::warn(
            "the device of node '{}' was rolled back to before its shard {} was added; the members "
            "of node_id={} are lost",
            request.name(), node.record.shard_index(), node.record.id());
      } else {
        spdlog::warn("node '{}' has a different store; the members of node_id={} are lost",
                     request.name(), node.record.id());
      }
      retire_node(node);
    }
  }
  admit_shards(id, shards);
  return Admission::kAdmitted;
}

void NodeRegistry::remove_node(NodeState& node) {
  node.record.set_is_removed(true);
  retire_node(node);
}

// The copy learns of it when it registers again.
Result<> NodeRegistry::confirm_move(std::span<NodeState* const> shards) {
  const std::string& name = shards.front()->record.name();
  const auto waiting_shard = std::ranges::find_if(shards, [&](const NodeState* shard) {
    return shard->waiting_copy.deadline > context_.get_time();
  });
  const auto runs_admitted_file = [](const NodeState* shard) {
    return shard->presence.connection_id != 0 && !shard->is_down() &&
           !shard->record.is_store_copy();
  };
  if (waiting_shard == shards.end() && std::ranges::all_of(shards, runs_admitted_file)) {
    return {};  // As after an earlier confirmation.
  }
  if (waiting_shard == shards.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no copy of the store of node '{}' is waiting; start its node first", name);
  }
  if (std::ranges::any_of(shards, &NodeState::is_up)) {
    return make_error(ErrorCode::kFailedPrecondition, "the original of node '{}' is still up",
                      name);
  }
  spdlog::warn("the copied store of node '{}' now counts as moved", name);
  context_.state.get_writer().reserve_changes(shards.size());
  for (NodeState* shard : shards) {
    shard->record.set_file_identity((*waiting_shard)->waiting_copy.file_identity);
    shard->record.clear_is_store_copy();
    context_.state.get_writer().put_record(shard->record);
  }
  return {};
}

void NodeRegistry::retire_node(NodeState& node) {
  context_.pool.set_node_address(node.record.id(), "");
  disconnect_node(node);
  node.record.set_is_replaced(true);
  context_.state.get_writer().put_record(node.record);
  directory_frame_.reset();
  add_address(node, directory_update_);
  broadcast_directory_update();
  set_liveness(context_, node, NodeState::Liveness::kDown);
  context_.state.mark_node_dirty(node);
}

// Each store registers again, and adopts its new id with a start count above those of both ids. So
// it creates no member that was assigned to the other.
void NodeRegistry::exchange_node_ids(NodeState& first, NodeState& second) {
  count_rare_path<"manager.node_ids_exchanged">();
  spdlog::warn("node '{}' gets node_id={} back from node '{}', which gets node_id={}",
               first.record.name(), second.record.id(), second.record.name(), first.record.id());
  const uint64_t start_count = std::max(first.record.start_count(), second.record.start_count());
  const NodeId first_id = first.record.id();
  first.record.set_id(second.record.id());
  second.record.set_id(first_id);
  first.record.Swap(&second.record);
  context_.state.get_writer().reserve_changes(2);
  for (NodeState* node : {&first, &second}) {
    proto::NodeRecord& record = node->record;
    record.clear_recent_starts();
    record.add_recent_starts()->set_count(start_count);
    context_.state.get_writer().put_record(record);
    context_.pool.set_node_address(record.id(), record.is_replaced() ? "" : record.address());
    add_address(*node, directory_update_);
    disconnect_node(*node);
    node->presence = {};
    context_.state.clear_reports(*node);
    set_liveness(context_, *node, NodeState::Liveness::kDown);
  }
  directory_frame_.reset();
  broadcast_directory_update();
}

std::vector<NodeState*> NodeRegistry::list_connected_shards(ConnectionId id) {
  std::vector<NodeState*> shards;
  while (NodeState* shard = find_node(get_shard_connection_id(id, shards.size()))) {
    shards.push_back(shard);
  }
  return shards;
}

void NodeRegistry::disconnect_node(NodeState& node) {
  context_.server.close_connection(node.presence.connection_id);
  for (NodeState* shard : list_connected_shards(node.presence.connection_id)) {
    node_ids_.erase(std::exchange(shard->presence.connection_id, 0));
    shard->has_full_report = false;
    if (shard->is_up()) {
      set_liveness(context_, *shard, NodeState::Liveness::kUnknown);
    }
  }
}

void NodeRegistry::admit_shards(ConnectionId id, const ShardRegistrations& requests) {
  std::vector<NodeState*> shards;
  bool is_copy = false;
  for (const proto::RegisterNode* request : requests) {
    NodeState& shard = *shards.emplace_back(find_store(request->store_id()));
    disconnect_node(shard);
    is_copy |= is_unconfirmed_copy(shard.record, *request);
  }
  bool is_directory_changed = false;
  for (uint32_t index = 0; index < shards.size(); ++index) {
    if (index > 0 && shards[index]->record.name().empty()) {
      inherit_mode(context_, *shards.front(), *shards[index]);
    }
    is_directory_changed |=
        admit_shard(*shards[index], get_shard_connection_id(id, index), *requests[index], is_copy);
  }
  if (is_directory_changed) {
    directory_frame_.reset();
  }
  send_directory(id);
  if (is_directory_changed && !directory_timer_.is_pending()) {
    broadcast_directory_update();
  }
}

bool NodeRegistry::admit_shard(NodeState& node, ConnectionId id, const proto::RegisterNode& request,
                               bool is_copy) {
  node_ids_[id] = node.record.id();
  node.presence = {id, request.session_id(), context_.get_time()};
  // Its first heartbeat waits for this transaction and for a write to its own store.
  node.deadline = context_.get_time() + 2 * context_.options.node_timeout;

  proto::NodeRecord& record = node.record;
  const bool is_address_changed = record.address() != request.address() || record.is_replaced() ||
                                  record.id() != request.node_id() ||
                                  record.rack() != request.rack();
  // Only a store that a restored catalog lacks gets here as a copy. It needs a record to be
  // confirmed.
  record.set_is_store_copy(is_copy);
  node.waiting_copy = {};
  record.set_file_identity(request.file_identity());
  record.set_name(request.name());
  record.set_host(request.host());
  record.set_rack(request.rack());
  if (record.address() != request.address()) {
    record.clear_resolved_addresses();
  }
  record.set_address(request.address());
  context_.runtime.network.prefetch_address(
      record.address(), {record.resolved_addresses().begin(), record.resolved_addresses().end()});
  record.set_shard_index(request.shard_index());
  if (context_.state.get_cluster_version() >= kShardVersion) {
    record.set_device_path(request.device_path());
    record.set_device_serial(request.device_serial());
  }
  record.set_capacity_bytes(request.capacity_bytes());
  const bool is_new_session = std::ranges::count(record.recent_starts(), request.session_id(),
                                                 &proto::NodeRecord::Start::session_id) == 0;
  record.set_start_count(issue_start_count(record, request));
  if (is_new_session) {
    node.state_unix_seconds = context_.get_unix_seconds();
    rollback_recorder_.record_start(record, request);
  }
  rollback_recorder_.verify_former_disk(record, request);
  record.set_is_replaced(false);
  record.set_order_epoch(context_.state.get_writer().get_order_epoch());
  context_.state.get_writer().put_record(record);
  context_.pool.set_node_address(record.id(), record.address());
  if (record.is_drained_for_id()) {
    id_reclaimer_.schedule_tick();
  }

  proto::FromManager message;
  proto::NodeRegistered& reply = *message.mutable_node_registered();
  reply.set_cluster_id(context_.state.get_cluster_id());
  reply.set_node_id(record.id());
  reply.set_start_count(record.start_count());
  *reply.mutable_recorded_mark() = record.mark();
  rollback_recorder_.describe_former_disk(record, request, reply);
  reply.set_is_store_copy(record.is_store_copy());
  context_.send_when_durable(id, std::move(message));
  if (is_address_changed) {
    add_address(node, directory_update_);
  }
  return is_address_changed;
}

void NodeRegistry::send_directory(ConnectionId id) {
  if (!directory_frame_) {
    directory_frame_ = make_control_frame(make_directory(context_.state));
  }
  send_frame_when_durable(context_, id, *directory_frame_);
}

void NodeRegistry::broadcast_directory_update() {
  if (!directory_update_.has_directory_update()) {
    return;
  }
  directory_timer_.start(kMinDirectoryInterval, [this] { broadcast_directory_update(); });
  std::vector<ConnectionId> ids;
  for (const NodeState& peer : context_.state.get_nodes()) {
    if (get_shard_index(peer.presence.connection_id) == 0) {
      ids.push_back(peer.presence.connection_id);
    }
  }
  for (const auto& [name, gateway] : context_.state.get_gateways()) {
    ids.push_back(gateway.presence.connection_id);
  }
  context_.state.get_writer().run_when_durable(
      [&server = context_.server, ids = std::move(ids),
       frame = make_control_frame(std::exchange(directory_update_, {}))] {
        for (const ConnectionId id : ids) {
          server.send_frame(id, frame);
        }
      });
}

void send_frame_when_durable(const LeaderContext& context, ConnectionId id, ControlFrame frame) {
  context.state.get_writer().run_when_durable(
      [&server = context.server, id, frame = std::move(frame)] { server.send_frame(id, frame); });
}

proto::FromManager make_directory(const ClusterState& state) {
  proto::FromManager message;
  message.mutable_directory_update();
  for (const NodeState& node : state.get_nodes()) {
    add_address(node, message);
    // The peers keep the highest id, which reveals a catalog that lacks a node.
    if (node.record.is_replaced() && node.group_ids.empty() && node.spare_group_ids.empty() &&
        &node != &state.get_nodes().back() && state.get_cluster_version() >= kShardVersion) {
      proto::NodeAddress& entry = *message.mutable_directory_update()->mutable_nodes()->rbegin();
      entry.clear_address();
      entry.clear_rack();
    }
  }
  return message;
}

void NodeRegistry::handle_heartbeat(ConnectionId id, const proto::NodeHeartbeat& heartbeat) {
  NodeState* node = find_node(id);
  if (node == nullptr) {
    return;
  }
  if (node->has_full_report) {
    record_heartbeat_delay(context_, *node);
  }
  node->presence.last_message_time = context_.get_time();
  node->deadline = context_.get_time() + context_.options.node_timeout;
  node->is_late = false;
  raise_mark(*node, heartbeat.mark());
  if (node->record.has_former_disk() && !heartbeat.needs_former_disk()) {
    node->record.clear_former_disk();
    context_.state.get_writer().put_record(node->record);
  }
  record_resolved_addresses(context_, node->record);
  node->failure = heartbeat.failure();
  node->presence.record_duplicate_report(heartbeat.duplicate_location());
  node->statistics = heartbeat.statistics();
  node->write_stall = 1s * heartbeat.write_stall_seconds();
  if (heartbeat.has_links()) {
    node->presence.links = heartbeat.links();
  }
  node->answered_report_id = heartbeat.is_full_report() ? node->requested_report_id
                                                        : std::max(node->answered_report_id,
                                                                   heartbeat.report_request_id());
  for (const proto::RelayedHeartbeat& relayed : heartbeat.relayed_heartbeats()) {
    if (GatewayState* gateway = context_.state.find_gateway(relayed.gateway_name());
        gateway != nullptr && gateway->is_down) {
      gateway->relay_time = context_.get_time();
      gateway->presence.links = relayed.links();
      *gateway->heartbeat.mutable_volume_faults() = relayed.volume_faults();
    } else if (relayed.node_id() > 0 && relayed.node_id() <= context_.state.get_nodes().size()) {
      if (NodeState& sender = context_.state.get_node(relayed.node_id()); sender.is_down()) {
        sender.relay_time = context_.get_time();
        sender.presence.links = relayed.links();
      }
    }
  }

  if (heartbeat.is_full_report()) {
    node->has_full_report = true;
    context_.state.clear_reports(*node);
    node->replicas.reserve(heartbeat.replicas_size());
    node->sent_catalog_incarnation = 0;
  }
  if (const uint64_t incarnation = get_catalog_incarnation(context_.state.get_cluster_record());
      context_.state.get_cluster_version() >= kRelease05Version && node->has_full_report &&
      std::exchange(node->sent_catalog_incarnation, incarnation) != incarnation) {
    get_commands(*node).set_catalog_incarnation(incarnation);
  }
  bool must_save_record = false;
  for (const proto::ReplicaReport& report : heartbeat.replicas()) {
    if (report.needs_rollback_record()) {
      record_superseded_member(node->record, report.member_id());
      get_commands(*node).add_recorded_rollback_member_ids(report.member_id());
    }
    // With this mark saved, a store that predates a new group is no evidence of its deletion.
    const bool is_new_group = report.membership_version() == Membership::get_final_version(1) &&
                              node->creation_request_times.contains(report.member_id());
    must_save_record |= report.needs_rollback_record() || is_new_group;
    if (report.is_deleted()) {
      record_deletion(*node, report.member_id());
    } else {
      record_report(*node, report);
    }
  }
  if (must_save_record) {
    context_.state.get_writer().put_record(node->record);
  }
  if (!node->failure.empty()) {
    set_liveness(context_, *node, NodeState::Liveness::kFailed);
  } else if (node->has_full_report) {
    set_liveness(context_, *node, NodeState::Liveness::kUp);
    update_node_fault(context_, *node);
    if (node->is_working() && std::exchange(node->has_undeleted_members, false)) {
      disconnect_node(*node);  // Only a full report lists those members again.
    }
  }
}

void NodeRegistry::record_report(NodeState& node, const proto::ReplicaReport& report) {
  ClusterState& state = context_.state;
  const Member member{report.member_id(), node.record.id()};
  const ReportedReplica previous = std::exchange(
      node.replicas[member.id], {report.group_id(), report.is_primary(), report.is_spare()});
  node.primary_count += int{report.is_primary()} - int{previous.is_primary};
  node.creation_request_times.erase(member.id);

  GroupEntry* group = state.find_group(report.group_id());
  if (report.group_id() == 0) {
    return;  // The store has failed, and knows only the ids of its members.
  }
  if (group == nullptr &&
      !was_object_deleted(state.get_cluster_record(), report.group_id(), member.id)) {
    count_rare_path<"manager.unknown_member">();
    node.unknown_member_ids.insert(member.id);
    return;
  }
  if (group == nullptr) {
    delete_replica(member);
    return;
  }
  group->volume->reported_grant = std::max(group->volume->reported_grant, report.grant());
  group->reported_snapshot_epoch =
      std::max(group->reported_snapshot_epoch, report.snapshot_epoch());
  if (group->has_member(member)) {
    // A crash can preserve a spare's creation without its metadata. It then reports as incomplete.
    const bool is_spare = report.is_spare() || member.id == group->record.spare().id();
    if (is_spare ? store_spare_report(*group, report) : store_report(*group, member, report)) {
      if (node.is_up() && group->is_ready()) {
        track_group_stall(state, *group, context_.get_time());
      }
      mark_reported_group(state, *group);
    }
    return;
  }
  id_reclaimer_.record_unlisted_member(*group, member);
  if (!contains_member(group->dropped_members, member.id)) {
    group->dropped_members.push_back(member);
    mark_reported_group(state, *group);
  }
}

void NodeRegistry::record_deletion(NodeState& node, MemberId member_id) {
  const auto replica = node.replicas.extract(member_id);
  if (replica.empty()) {
    return;
  }
  node.primary_count -= int{replica.mapped().is_primary};
  node.unknown_member_ids.erase(member_id);
  const Member member{member_id, node.record.id()};
  if (GroupEntry* group = context_.state.find_group(replica.mapped().group_id);
      group != nullptr && group->has_member(member)) {
    group->erase_reports([&](Member other) { return other == member; });
    mark_reported_group(context_.state, *group);
  }
}

void NodeRegistry::handle_close(ConnectionId id) {
  for (NodeState* shard : list_connected_shards(id)) {
    disconnect_node(*shard);
    // A live node reconnects within milliseconds, unless it is searching for the leader.
    shard->deadline -= context_.options.node_timeout / 6;
  }
}

void NodeRegistry::create_replica(const GroupEntry& group, const proto::MemberRecord& member) {
  NodeState& node = context_.state.get_node(member.node_id());
  if (!node.has_full_report) {
    return;
  }
  const Instant now = context_.get_time();
  const auto [request, is_new] = node.creation_request_times.try_emplace(member.id(), now);
  if (!is_new && now - request->second < kCreationRetryInterval) {
    return;
  }
  request->second = now;
  proto::NodeCommands& commands = get_commands(node, group.is_ready() ? kUrgent : kRoutine);
  if (context_.state.get_cluster_version() >= kRelease05Version) {
    const uint64_t incarnation = get_catalog_incarnation(context_.state.get_cluster_record());
    STEADYDISK_CHECK(member.id() < incarnation + kIdsPerIncarnation, "member_id={} incarnation={}",
                     member.id(), incarnation);
    commands.set_catalog_incarnation(incarnation);
  }
  proto::CreateReplica& creation = *commands.add_creations();
  creation.set_group_id(group.record.id());
  creation.set_member_id(member.id());
  creation.set_start_count(member.start_count());
  *creation.mutable_label() = make_label(context_.state, group);
  creation.set_is_spare(member.id() == group.record.spare().id());
  if (!group.is_ready() && !creation.is_spare()) {
    creation.set_has_origin(find_origin_group(context_.state, group) != nullptr);
    copy_voters(group.record, *creation.mutable_initial_voters());
    if (group.record.has_spare()) {
      creation.mutable_initial_spare()->set_id(group.record.spare().id());
      creation.mutable_initial_spare()->set_node_id(group.record.spare().node_id());
    }
    creation.set_initial_snapshot_epoch(group.volume->record.initial_snapshot_epoch());
  }
}

void NodeRegistry::delete_replica(Member member) {
  NodeState& node = context_.state.get_node(member.node_id);
  node.creation_request_times.erase(member.id);
  if (node.has_full_report && node.replicas.contains(member.id)) {
    get_commands(node).add_deletions()->set_member_id(member.id);
  }
}

void NodeRegistry::announce_loss(Member member, MemberId lost_member_id) {
  const NodeState& node = context_.state.get_node(member.node_id);
  if (node.has_full_report && node.replicas.contains(member.id)) {
    proto::MemberLoss& loss = *get_commands(node).add_losses();
    loss.set_member_id(member.id);
    loss.set_lost_member_id(lost_member_id);
  }
}

void NodeRegistry::defer_fill(Member member, Duration duration) {
  const NodeState& node = context_.state.get_node(member.node_id);
  if (node.has_full_report) {
    proto::FillDeferral& deferral = *get_commands(node).add_fill_deferrals();
    deferral.set_member_id(member.id);
    deferral.set_duration_ms(static_cast<uint32_t>(duration / 1ms));
  }
}

uint64_t NodeRegistry::request_report(Member member) {
  NodeState& node = context_.state.get_node(member.node_id);
  proto::ReportRequest& request = *get_commands(node).mutable_report_request();
  request.set_id(++node.requested_report_id);
  request.add_member_ids(member.id);
  return request.id();
}

void NodeRegistry::announce_space_wait(Duration duration) {
  for (const NodeState& node : context_.state.get_nodes()) {
    if (node.has_full_report) {
      get_commands(node).set_space_wait_ms(static_cast<uint32_t>(duration / 1ms));
    }
  }
}

void NodeRegistry::announce_origin(Member member, const proto::GroupRecord& origin,
                                   SnapshotEpoch epoch) {
  const NodeState& node = context_.state.get_node(member.node_id);
  if (node.has_full_report) {
    proto::OriginNotice& notice = *get_commands(node).add_origin_notices();
    notice.set_member_id(member.id);
    notice.set_origin_group_id(origin.id());
    notice.set_snapshot_epoch(epoch);
    copy_voters(origin, *notice.mutable_members());
  }
}

proto::NodeCommands& NodeRegistry::get_commands(const NodeState& node, Urgency urgency) {
  const ConnectionId id = node.presence.connection_id;
  auto schedule_flush = [this, id] {
    due_connection_ids_.insert(id);
    if (!flush_timer_.is_pending()) {
      flush_timer_.start(0ns, [this] { flush_commands(); });
    }
  };
  if (urgency == kUrgent) {
    schedule_flush();
  } else {
    batcher_.add_work(node.record.id(), schedule_flush);
  }
  return *commands_[id].mutable_node_commands();
}

void NodeRegistry::flush_commands() {
  broadcast_directory_update();  // A new member needs the addresses of its peers.
  for (const ConnectionId id : std::exchange(due_connection_ids_, {})) {
    if (auto commands = commands_.extract(id)) {
      send_frame_when_durable(context_, id, make_control_frame(commands.mapped()));
    }
  }
}

}  // namespace steadydisk
