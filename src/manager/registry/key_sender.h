#pragma once

#include <map>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Answers the requests for keys on one gateway's connection. The manager keeps no plaintext key.
class KeySender {
 public:
  explicit KeySender(const LeaderContext& context) : context_(context) {}

  // Sends the keys that the last heartbeat lacks, for volumes that are assigned to `gateway`.
  void send_missing_keys(ConnectionId id, const GatewayState& gateway);

 private:
  void send_key(ConnectionId id, VolumeId volume_id);

  const LeaderContext& context_;
  std::map<VolumeId, Instant> retry_times_;  // Instant::max() while the provider is working.
  Lifetime lifetime_;
};

}  // namespace steadydisk
