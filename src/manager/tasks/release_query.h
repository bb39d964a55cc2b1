#pragma once

#include <optional>
#include <utility>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Asks a gateway to release a volume, once on each connection. The release holds for as long as
// this object exists, so a positive answer cannot become stale.
class ReleaseQuery {
 public:
  ReleaseQuery(const LeaderContext& context, GatewayState& gateway, VolumeId volume_id);
  ReleaseQuery(const ReleaseQuery&) = delete;
  ReleaseQuery& operator=(const ReleaseQuery&) = delete;
  ~ReleaseQuery();

  const GatewayState& get_gateway() const { return gateway_; }
  // Returns ReleaseReply::is_released once the gateway has answered for `grant`.
  std::optional<bool> poll_gateway(uint64_t grant);

 private:
  const LeaderContext& context_;
  GatewayState& gateway_;  // Gateways are never erased.
  VolumeId volume_id_;
  std::optional<std::pair<ConnectionId, uint64_t>> connection_and_grant_;
  uint64_t request_id_ = 0;
};

}  // namespace steadydisk
