#pragma once

#include <string>

#include "discovery/discovery.pb.h"
#include "wire/dialer.h"

namespace steadydisk {

// A node of version 1 closes a connection that carries a DiscoveryMessage.
inline bool is_discovery_supported(const Runtime& runtime) {
  return runtime.versions.get_cluster_version() >= 2;
}

// Exchanges DiscoveryMessages with the node at one address. It connects when it sends.
class DiscoveryLink {
 public:
  // Neither callback may destroy the link.
  DiscoveryLink(Runtime runtime, ClusterId cluster_id, const std::string& address,
                Callback<const proto::DiscoveryMessage&> on_message, Callback<> on_close);

  // The message is lost if the node cannot be reached.
  void send(const proto::DiscoveryMessage& message);

 private:
  Dialer dialer_;
};

}  // namespace steadydisk
