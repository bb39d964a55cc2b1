#include "node/replica_set.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "replication/member/restart_record.h"

namespace steadydisk {
namespace {

template <typename T>
concept ClientRequest = std::same_as<decltype(T::header), RequestHeader>;
template <typename T>
concept PeerMessage = std::same_as<decltype(T::header), PeerHeader>;

void check_resources_released(const NodeContext& context) {
  STEADYDISK_CHECK(context.log_cache_used_bytes == 0 && context.queued_fetch_count == 0,
                   "log_cache_used_bytes={} queued_fetch_count={}", context.log_cache_used_bytes,
                   context.queued_fetch_count);
  for (const auto& [node_id, bytes] : context.uncommitted_bytes_by_peer) {
    STEADYDISK_CHECK(bytes == 0, "peer_node_id={} uncommitted_bytes={}", node_id, bytes);
  }
}

}  // namespace

void ReplicaSet::start_replicas(StoreMark mark) {
  is_stopped_ = false;
  for (StoredReplica* stored : context_.store.list_replicas()) {
    start_replica(*stored, mark);
  }
}

Replica* ReplicaSet::find_replica(MemberId member_id) {
  const auto replica = index_.find(member_id);
  return replica != index_.end() ? replica->second : nullptr;
}

Spare* ReplicaSet::find_spare(MemberId member_id) {
  const auto spare = spares_.find(member_id);
  return spare != spares_.end() ? &spare->second : nullptr;
}

Replica* ReplicaSet::find_next_replica(MemberId member_id) {
  const auto replica = replicas_.lower_bound(member_id);
  return replica != replicas_.end() ? &replica->second : nullptr;
}

Result<> ReplicaSet::create_replica(GroupId group_id, MemberId member_id, GroupState state,
                                    ReplicaMetadata metadata) {
  if (is_stopped_ || index_.contains(member_id) || spares_.contains(member_id) ||
      deleted_members_.contains_member(member_id)) {
    return {};
  }
  if (const FormatVersion version = context_.runtime.versions.get_cluster_version();
      std::max(get_required_version(state), get_required_version(metadata)) > version) {
    return make_error(ErrorCode::kUnsupportedVersion, "cluster_version={} cannot store the replica",
                      version);
  }
  return context_.store.create_replica(group_id, member_id, std::move(state))
      .map([&](StoredReplica* stored) {
        stored->set_metadata(std::move(metadata));
        start_replica(*stored, std::nullopt);
      });
}

void ReplicaSet::delete_replica(MemberId member_id) {
  deleted_members_.add_member(member_id);
  if (index_.erase(member_id) + spares_.erase(member_id) > 0) {
    replicas_.erase(member_id);
    context_.store.delete_replica(member_id);
  }
  STEADYDISK_CHECK(index_.size() == replicas_.size(), "index_size={} replica_count={}",
                   index_.size(), replicas_.size());
  if (replicas_.empty()) {
    check_resources_released(context_);
  }
}

std::set<NodeId> ReplicaSet::list_voter_nodes() const {
  std::set<NodeId> node_ids;
  for (const auto& [member_id, replica] : replicas_) {
    for (const Member& voter : replica.get_applied_state().head.membership.voters) {
      node_ids.insert(voter.node_id);
    }
  }
  return node_ids;
}

bool ReplicaSet::has_rolled_back_voter() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) {
    const std::optional<RestartRecord>& restart =
        entry.second.get_stored_replica().get_metadata().restart;
    return restart && restart->is_rolled_back;
  });
}

void ReplicaSet::set_unreachable_nodes(std::vector<NodeId> node_ids) {
  if (node_ids == context_.unreachable_node_ids) {
    return;
  }
  context_.unreachable_node_ids = std::move(node_ids);
  for (auto& [member_id, replica] : replicas_) {
    replica.handle_link_change();
  }
}

void ReplicaSet::compare_with_record(StoreMark recorded_mark,
                                     absl::FunctionRef<bool(MemberId)> is_exempt) {
  for (auto& [member_id, replica] : replicas_) {
    if (is_exempt(member_id)) {
      replica.record_former_disk();
    } else {
      replica.compare_with_record(recorded_mark);
    }
  }
  for (auto& [member_id, spare] : spares_) {
    spare.compare_with_record(recorded_mark);
  }
}

uint32_t ReplicaSet::count_recovering_members() const {
  return std::ranges::count_if(context_.store.list_replicas(), [&](const StoredReplica* stored) {
    const auto replica = index_.find(stored->get_member_id());
    return has_legacy_tail(context_.store, *stored) ||
           (replica != index_.end() && replica->second->get_status().repair.is_pending);
  });
}

void ReplicaSet::stop_replicas() {
  is_stopped_ = true;
  index_.clear();
  replicas_.clear();
  spares_.clear();
  check_resources_released(context_);
}

template <typename MessageType>
bool ReplicaSet::deliver_message(GroupId group_id, MemberId member_id, ChannelId channel,
                                 MessageType& message) {
  const auto deliver_to = [&](auto* member) {
    const bool is_receiver = member != nullptr && member->get_group_id() == group_id;
    if (is_receiver) {
      member->receive_message(channel, std::move(message));
    }
    return is_receiver;
  };
  Replica* replica = find_replica(member_id);
  if (replica != nullptr) {
    replica->prefetch_state();
  }
  return deliver_to(replica) || deliver_to(find_spare(member_id));
}

void ReplicaSet::dispatch_message(ChannelId channel, Message&& message) {
  std::visit(
      [&]<typename T>(T& body) {
        if constexpr (PeerMessage<T>) {
          deliver_message(body.header.group_id, body.header.receiver_id, channel, body);
        } else if constexpr (ClientRequest<T>) {
          const RequestHeader header = body.header;
          if (!deliver_message(header.group_id, header.member_id, channel, body)) {
            context_.transport.send_reply(
                channel, Rejection{header.group_id, header.member_id, header.request_id,
                                   is_stopped_ ? Rejection::Reason::kUnavailable
                                               : Rejection::Reason::kUnknownMember});
          }
        } else if constexpr (std::same_as<T, Ping>) {
          context_.transport.send_reply(channel, answer_ping(body));
        } else if constexpr (std::same_as<T, Echo>) {
          context_.transport.send_reply(channel, body);
        }
      },
      message);
}

void ReplicaSet::start_replica(StoredReplica& stored, std::optional<StoreMark> restart_mark) {
  const MemberId member_id = stored.get_member_id();
  STEADYDISK_CHECK(
      !is_stopped_ && !index_.contains(member_id) && !deleted_members_.contains_member(member_id),
      "member_id={} is_stopped={}", member_id, is_stopped_);
  if (stored.get_metadata().is_spare) {
    spares_.try_emplace(member_id, context_, stored, restart_mark);
    return;
  }
  index_[member_id] =
      &replicas_.try_emplace(member_id, context_, stored, restart_mark).first->second;
}

Pong ReplicaSet::answer_ping(const Ping& ping) {
  const Instant now = context_.get_time();
  sensitive_request_rate_.record_rate(ping.sensitive_request_rate, now);
  const uint32_t rate = sensitive_request_rate_.get_rate(now);
  return {.token = ping.token,
          .device_delay_us =
              is_stopped_ ? std::numeric_limits<uint32_t>::max() : context_.get_device_delay_us(),
          .sensitive_request_rate = rate};
}

}  // namespace steadydisk
