#include "discovery/discovery_link.h"

#include "control/control_frame.h"

namespace steadydisk {

DiscoveryLink::DiscoveryLink(Runtime runtime, ClusterId cluster_id, const std::string& address,
                             Callback<const proto::DiscoveryMessage&> on_message,
                             Callback<> on_close)
    : dialer_(
          runtime, Hello{.cluster_id = cluster_id},
          {.on_message =
               [on_message = std::move(on_message)](Message&& message) mutable {
                 if (const auto parsed = parse_control_frame<proto::DiscoveryMessage>(message)) {
                   on_message(*parsed);
                 }
               },
           .on_close = [on_close = std::move(on_close)](const Error&) mutable { on_close(); }}) {
  dialer_.set_address(address);
}

void DiscoveryLink::send(const proto::DiscoveryMessage& message) {
  dialer_.send(make_control_frame(message));
}

}  // namespace steadydisk
