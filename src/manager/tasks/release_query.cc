#include "manager/tasks/release_query.h"

namespace steadydisk {

ReleaseQuery::ReleaseQuery(const LeaderContext& context, GatewayState& gateway, VolumeId volume_id)
    : context_(context), gateway_(gateway), volume_id_(volume_id) {
  ++gateway_.releases[volume_id_].query_count;
}

ReleaseQuery::~ReleaseQuery() {
  if (--gateway_.releases[volume_id_].query_count > 0) {
    return;
  }
  gateway_.releases.erase(volume_id_);
  if (gateway_.volume_ids.contains(volume_id_)) {
    context_.state.publish_volume(*context_.state.find_volume(volume_id_));
  }
}

std::optional<bool> ReleaseQuery::poll_gateway(uint64_t grant) {
  if (const std::pair current(gateway_.presence.connection_id, grant);
      std::exchange(connection_and_grant_, current) != current) {
    request_id_ = ++gateway_.last_release_request_id;
    proto::FromManager message;
    proto::ReleaseRequest& request = *message.mutable_release_request();
    request.set_volume_id(volume_id_);
    request.set_grant(grant);
    request.set_request_id(request_id_);
    request.set_revision(gateway_.get_pending_revision());
    context_.send_when_durable(gateway_.presence.connection_id, std::move(message));
  }
  // The answer to a concurrent query's later request is as good.
  const proto::ReleaseReply& reply = gateway_.releases[volume_id_].last_reply;
  if (reply.request_id() < request_id_ || reply.grant() != grant) {
    return std::nullopt;
  }
  return reply.is_released();
}

}  // namespace steadydisk
