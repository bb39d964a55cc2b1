#pragma once

#include <optional>
#include <string>

#include "discovery/discovery.pb.h"
#include "wire/dialer.h"

namespace steadydisk {

// Exchanges DiscoveryMessages with the node at one address. It connects when it sends.
class DiscoveryLink {
 public:
  // Neither callback may destroy the link.
  DiscoveryLink(Runtime runtime, ClusterId cluster_id, const std::string& address,
                Callback<const proto::DiscoveryMessage&> on_message, Callback<> on_close);

  // The message is lost if the node cannot be reached.
  void send(const proto::DiscoveryMessage& message);
  // Sends `message` now, and reconnects with backoff to repeat it whenever the connection closes.
  void send_on_each_connection(const proto::DiscoveryMessage& message);

 private:
  void schedule_reconnect();

  EventLoop& loop_;
  Dialer dialer_;
  std::optional<proto::DiscoveryMessage> repeated_message_;
  uint32_t retry_count_ = 0;
  Instant reconnect_time_ = loop_.get_time();
  Timer reconnect_timer_{loop_};
};

}  // namespace steadydisk
