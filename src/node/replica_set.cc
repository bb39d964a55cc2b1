#include "node/replica_set.h"

#include <limits>

namespace steadydisk {
namespace {

template <typename T>
concept ClientRequest = std::same_as<decltype(T::header), RequestHeader>;
template <typename T>
concept PeerMessage = std::same_as<decltype(T::header), PeerHeader>;

}  // namespace

ReplicaSet::ReplicaSet(NodeContext& context, StoreMark mark) : context_(context) {
  for (StoredReplica* stored : context.store.list_replicas()) {
    start_replica(*stored, mark);
  }
}

Replica* ReplicaSet::find_replica(MemberId member_id) {
  const auto replica = index_.find(member_id);
  return replica != index_.end() ? replica->second : nullptr;
}

Replica* ReplicaSet::find_next_replica(MemberId member_id) {
  const auto replica = replicas_.lower_bound(member_id);
  return replica != replicas_.end() ? &replica->second : nullptr;
}

Result<> ReplicaSet::create_replica(GroupId group_id, MemberId member_id, GroupState state,
                                    ReplicaLabel label) {
  if (is_stopped_ || index_.contains(member_id) || deleted_member_ids_.contains(member_id)) {
    return {};
  }
  return context_.store.create_replica(group_id, member_id, std::move(state))
      .map([&](StoredReplica* stored) {
        stored->set_metadata({.label = label});
        start_replica(*stored, std::nullopt);
      });
}

void ReplicaSet::delete_replica(MemberId member_id) {
  deleted_member_ids_.insert(member_id);
  if (index_.erase(member_id) > 0) {
    replicas_.erase(member_id);
    context_.store.delete_replica(member_id);
  }
}

void ReplicaSet::compare_with_record(StoreMark recorded_mark) {
  for (auto& [member_id, replica] : replicas_) {
    replica.compare_with_record(recorded_mark);
  }
}

void ReplicaSet::stop_replicas() {
  is_stopped_ = true;
  index_.clear();
  replicas_.clear();
}

void ReplicaSet::dispatch_message(ChannelId channel, Message&& message) {
  std::visit(
      [&]<typename T>(T& body) {
        if constexpr (PeerMessage<T>) {
          if (Replica* replica = find_receiver(body.header.group_id, body.header.receiver_id)) {
            replica->receive_message(channel, std::move(body));
          }
        } else if constexpr (ClientRequest<T>) {
          const RequestHeader header = body.header;
          if (Replica* replica = find_receiver(header.group_id, header.member_id)) {
            replica->receive_message(channel, std::move(body));
          } else {
            context_.transport.send_reply(
                channel, Rejection{header.group_id, header.member_id, header.request_id,
                                   is_stopped_ ? Rejection::Reason::kUnavailable
                                               : Rejection::Reason::kUnknownMember});
          }
        } else if constexpr (std::same_as<T, Ping>) {
          context_.transport.send_reply(channel, answer_ping(body));
        }
      },
      message);
}

void ReplicaSet::start_replica(StoredReplica& stored, std::optional<StoreMark> restart_mark) {
  const MemberId member_id = stored.get_member_id();
  index_[member_id] =
      &replicas_.try_emplace(member_id, context_, stored, restart_mark).first->second;
}

Pong ReplicaSet::answer_ping(const Ping& ping) {
  const Instant now = context_.get_time();
  if (ping.has_sensitive_requests) {
    contention_end_time_ = now + kContentionPeriod;
  }
  return {.token = ping.token,
          .device_delay_us =
              is_stopped_ ? std::numeric_limits<uint32_t>::max() : context_.get_device_delay_us(),
          .is_contended = now < contention_end_time_};
}

Replica* ReplicaSet::find_receiver(GroupId group_id, MemberId member_id) {
  Replica* replica = find_replica(member_id);
  return replica != nullptr && replica->get_group_id() == group_id ? replica : nullptr;
}

}  // namespace steadydisk
