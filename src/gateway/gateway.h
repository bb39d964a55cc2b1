#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/admin.pb.h"
#include "gateway/control/gateway_options.h"
#include "io/runtime.h"
#include "io/state_file.h"
#include "volume/volume.h"

namespace steadydisk {
namespace reload {
class Core;
}  // namespace reload

// Serves the volumes and snapshots that the manager has attached to this gateway.
class Gateway : public VolumeDirectory {
 public:
  virtual proto::GatewayStatistics get_statistics() const = 0;
  // Null until the gateway has joined a cluster.
  virtual reload::Core* get_reload_core() = 0;
};

// The exports in `state_file` can be opened at once, and work without a manager. `on_fatal_error`
// runs at most once, never inside this call, and may destroy the gateway: the state file is
// foreign or too new, a running gateway has the same name, or the manager has refused it.
std::unique_ptr<Gateway> start_gateway(Runtime runtime, StateFile& state_file,
                                       GatewayOptions options,
                                       Callback<const Error&> on_fatal_error);

}  // namespace steadydisk
