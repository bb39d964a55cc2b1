#pragma once

#include <map>
#include <memory>

#include "control/control.pb.h"
#include "control/duplicate_sighting.h"
#include "discovery/daemon_identity.h"
#include "io/runtime.h"

namespace steadydisk {

class DiscoveryLink;

// Keeps a running daemon reachable through its relays, and answers the IdentityCheck of a clone.
class IdentityAnnouncer {
 public:
  using AddressSource = absl::AnyInvocable<std::vector<std::string>()>;

  IdentityAnnouncer(Runtime runtime, DaemonIdentity identity, AddressSource list_node_addresses);
  ~IdentityAnnouncer();

  // For a new node, which learns it before any address.
  void set_cluster_id(ClusterId cluster_id) { identity_.cluster_id = cluster_id; }
  // Call when the list of nodes has changed.
  void schedule_announcement();
  // Sends `heartbeat` to the manager through each relay.
  void relay_heartbeat(const proto::RelayedHeartbeat& heartbeat);
  // The same for the links and faults of a gateway.
  void relay_heartbeat(const std::string& gateway_name, const proto::GatewayHeartbeat& heartbeat);
  // Of the last process that has confirmed its refusal. Empty if that was long ago.
  std::string get_duplicate_location() const {
    return duplicate_.get_location(runtime_.loop.get_time());
  }

 private:
  void announce_identity();
  std::unique_ptr<DiscoveryLink> create_link(const std::string& address);

  Runtime runtime_;
  DaemonIdentity identity_;
  AddressSource list_node_addresses_;
  std::map<std::string, std::unique_ptr<DiscoveryLink>> links_;  // By address.
  DuplicateSighting duplicate_;
  Instant announcement_time_ = Instant::min();
  Timer timer_{runtime_.loop};
};

}  // namespace steadydisk
