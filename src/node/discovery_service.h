#pragma once

#include <map>
#include <set>
#include <string>

#include "discovery/discovery.pb.h"
#include "node/node_transport.h"
#include "node/replica_set.h"

namespace steadydisk {

// A node's part in discovery/discovery.proto. The arguments must outlive it.
class DiscoveryService {
 public:
  DiscoveryService(const NodeIdentity& identity, NodeTransport& transport,
                   const ReplicaSet& replicas,
                   Callback<const proto::RelayedHeartbeat&> on_heartbeat)
      : identity_(identity),
        transport_(transport),
        replicas_(replicas),
        on_heartbeat_(std::move(on_heartbeat)) {}

  void handle_message(ChannelId channel, const Message& message);

 private:
  void relay_identity_message(ChannelId channel, proto::DiscoveryMessage message);
  void answer_group_query(ChannelId channel, const proto::GroupQuery& query);

  const NodeIdentity& identity_;
  NodeTransport& transport_;
  const ReplicaSet& replicas_;
  Callback<const proto::RelayedHeartbeat&> on_heartbeat_;
  // By identity. A closed channel stays until the next message for that identity.
  std::map<std::string, std::set<ChannelId>> announced_channels_;
};

}  // namespace steadydisk
