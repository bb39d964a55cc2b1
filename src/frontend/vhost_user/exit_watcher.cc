#include "frontend/vhost_user/exit_watcher.h"

#include <tuple>

#include "uring/peer_process.h"

namespace steadydisk::vhost_user {

void ExitWatcher::watch_peer(ClosedConnection connection) {
  Result<FileDescriptor> process = open_peer_process(*connection.socket);
  if (!process && process.error().code == ErrorCode::kNotFound) {
    connection.on_exit();
  } else if (process && watches_.count(connection.export_name) < kMaxWatchCount) {
    const auto watch =
        watches_.emplace(std::piecewise_construct, std::tie(connection.export_name), std::tie());
    watch->second.connection = std::move(connection);
    watch->second.process_watch.emplace(
        loop_, std::make_shared<FileDescriptor>(std::move(*process)), [this, watch] {
          watch->second.connection.on_exit();
          watches_.erase(watch);
        });
  }
}

std::vector<ExitWatcher::ClosedConnection> ExitWatcher::take_connections() {
  std::vector<ClosedConnection> connections;
  for (auto& [export_name, watch] : watches_) {
    connections.push_back(std::move(watch.connection));
  }
  watches_.clear();
  return connections;
}

}  // namespace steadydisk::vhost_user
