#pragma once

#include <memory>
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
};

// Serves the volumes and snapshots that the manager has attached to this gateway. The exports in
// `state_file` can be opened as soon as the constructor returns, and work without a manager.
class Gateway : public VolumeDirectory {
 public:
  // `on_fatal_error` runs at most once, never inside the constructor, and may destroy the gateway:
  // the state file is unreadable or foreign, a running gateway has the same name, or the manager
  // has refused the registration.
  Gateway(Runtime runtime, StateFile& state_file, GatewayOptions options,
          Callback<const Error&> on_fatal_error);
  ~Gateway() override;

  std::vector<std::string> list_names() const override;
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override;

  proto::GatewayStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace steadydisk
