#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "control/control.pb.h"

namespace steadydisk {

// `text` must name no volume but that of `volume_id`, because that volume's tenant may read it.
// Every tenant may if `volume_id` is zero.
inline void add_alarm(proto::GatewayHeartbeat& heartbeat, proto::Alarm::Kind kind,
                      uint64_t volume_id, std::string text) {
  proto::Alarm& alarm = *heartbeat.add_typed_alarms();
  alarm.set_kind(kind);
  alarm.set_volume_id(volume_id);
  alarm.set_text(std::move(text));
}

// For a manager of release 0.2.1, which reads only the texts.
inline void downgrade_alarms(proto::GatewayHeartbeat& heartbeat) {
  for (const proto::Alarm& alarm : heartbeat.typed_alarms()) {
    heartbeat.add_alarms(alarm.text());
  }
  heartbeat.clear_typed_alarms();
}

// For a gateway of release 0.2.1, which sends only the texts.
inline void upgrade_alarms(proto::GatewayHeartbeat& heartbeat) {
  for (const std::string& text : heartbeat.alarms()) {
    add_alarm(heartbeat, proto::Alarm::UNKNOWN, /*volume_id=*/0, text);
  }
  heartbeat.clear_alarms();
}

}  // namespace steadydisk
