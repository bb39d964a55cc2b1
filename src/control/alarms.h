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

}  // namespace steadydisk
