#include "discovery/discovery_link.h"

#include "base/backoff.h"
#include "control/control_frame.h"

namespace steadydisk {
namespace {

// The Dialer refuses to connect sooner after a close.
constexpr Duration kMinReconnectDelay = 5ms;
// A connection that lasts this long resets the backoff.
constexpr Duration kMaxReconnectDelay = 1s;

}  // namespace

DiscoveryLink::DiscoveryLink(Runtime runtime, ClusterId cluster_id, const std::string& address,
                             Callback<const proto::DiscoveryMessage&> on_message,
                             Callback<> on_close)
    : loop_(runtime.loop),
      dialer_(
          runtime, Hello{.cluster_id = cluster_id},
          {.on_message =
               [on_message = std::move(on_message)](Message&& message) mutable {
                 if (const auto parsed = parse_control_frame<proto::DiscoveryMessage>(message)) {
                   on_message(*parsed);
                 }
               },
           .on_close =
               [this, on_close = std::move(on_close)](const Error&) mutable {
                 schedule_reconnect();
                 on_close();
               }}) {
  dialer_.set_address(address);
}

void DiscoveryLink::send(const proto::DiscoveryMessage& message) {
  dialer_.send(make_control_frame(message));
}

void DiscoveryLink::send_on_each_connection(const proto::DiscoveryMessage& message) {
  repeated_message_ = message;
  send(message);
}

void DiscoveryLink::schedule_reconnect() {
  if (!repeated_message_) {
    return;
  }
  const Instant now = loop_.get_time();
  if (now - reconnect_time_ >= kMaxReconnectDelay) {
    retry_count_ = 0;
  }
  const Duration delay = compute_backoff(kMinReconnectDelay, retry_count_++, kMaxReconnectDelay);
  reconnect_time_ = now + delay;
  reconnect_timer_.start(delay, [this] {
    if (!dialer_.send(make_control_frame(*repeated_message_))) {
      schedule_reconnect();
    }
  });
}

}  // namespace steadydisk
