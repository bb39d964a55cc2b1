#pragma once

#include <string_view>
#include <utility>

#include "manager/server/control_host_monitor.h"
#include "manager/server/control_server.h"
#include "manager/server/manager_options.h"
#include "manager/state/cluster_state.h"

namespace steadydisk {

// What the leader's components share. The referents outlive them.
struct LeaderContext {
  Runtime runtime;
  const ManagerOptions& options;
  ClusterState& state;
  ControlServer& server;
  NodePool& pool;
  const ControlHostMonitor& control_hosts;

  Instant get_time() const { return runtime.loop.get_time(); }
  int64_t get_unix_seconds() const {
    return std::chrono::system_clock::to_time_t(runtime.loop.get_wall_time());
  }

  // Sends `message` once every catalog change so far is durable.
  void send_when_durable(ConnectionId id, proto::FromManager message) const {
    state.get_writer().run_when_durable(
        [&server = server, id, message = std::move(message)] { server.send_message(id, message); });
  }
};

inline proto::Failure make_failure(const Error& error) {
  proto::Failure failure;
  failure.set_code(static_cast<uint32_t>(error.code));
  failure.set_message(error.message);
  return failure;
}

}  // namespace steadydisk
