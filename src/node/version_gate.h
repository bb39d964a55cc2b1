#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/manager_link.h"

namespace steadydisk {

// Holds back a store until a manager reports `min_version`. The node must not raise the version
// itself, because its peers would adopt it.
class VersionGate {
 public:
  // `on_rise` may destroy the gate.
  VersionGate(Runtime runtime, const std::vector<std::string>& manager_addresses,
              ClusterId cluster_id, FormatVersion min_version, Callback<> on_rise)
      : on_rise_(std::move(on_rise)),
        timer_(runtime.loop),
        subscription_(runtime.versions.subscribe_to_rise([this, runtime, min_version] {
          if (runtime.versions.get_cluster_version() >= min_version) {
            timer_.start(0ns, [this] { std::exchange(on_rise_, {})(); });
          }
        })),
        link_(runtime, manager_addresses,
              {[this, cluster_id] { send_query(cluster_id); }, [](const proto::FromManager&) {}}) {}

 private:
  void send_query(ClusterId cluster_id) {
    proto::ToManager message;
    message.mutable_version_query()->set_cluster_id(cluster_id);
    link_.send(message);
  }

  Callback<> on_rise_;
  Timer timer_;
  std::shared_ptr<void> subscription_;
  ManagerLink link_;
};

}  // namespace steadydisk
