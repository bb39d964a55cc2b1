#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "control/admin.pb.h"
#include "io/runtime.h"
#include "io/state_file.h"
#include "volume/volume.h"

namespace steadydisk {

struct GatewayOptions {
  std::string name;
  std::vector<std::string> manager_addresses;
  std::string location = "an unknown host";  // Names this process if it is refused as a duplicate.
  // A client's process id is valid only within one boot of the machine.
  std::string boot_id;
  std::string socket_path;
  StateFile* client_file = nullptr;  // Beside the socket. It must outlive the gateway.
  uint64_t process_namespace_id = 0;
  uint64_t start_time = 1;  // Of this process.
  // See ClientLedger::get_start_time.
  std::function<std::optional<uint64_t>(uint32_t process_id)> get_start_time = [](uint32_t) {
    return 0;
  };
};

// Serves the volumes and snapshots that the manager has attached to this gateway.
class Gateway : public VolumeDirectory {
 public:
  virtual proto::GatewayStatistics get_statistics() const = 0;
};

// The exports in `state_file` can be opened at once, and work without a manager. `on_fatal_error`
// runs at most once, never inside this call, and may destroy the gateway: the state file is
// foreign or too new, a running gateway has the same name, or the manager has refused it.
std::unique_ptr<Gateway> start_gateway(Runtime runtime, StateFile& state_file,
                                       GatewayOptions options,
                                       Callback<const Error&> on_fatal_error);

}  // namespace steadydisk
