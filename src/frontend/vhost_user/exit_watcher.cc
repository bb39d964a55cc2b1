#include "frontend/vhost_user/exit_watcher.h"

#include <tuple>

#include "uring/peer_process.h"

namespace steadydisk::vhost_user {

void ExitWatcher::watch_peer(const std::string& export_name, const FileDescriptor& socket,
                             Callback<> on_exit) {
  Result<FileDescriptor> process = open_peer_process(socket);
  if (!process && process.error().code == ErrorCode::kNotFound) {
    on_exit();
  } else if (process && watches_.count(export_name) < kMaxWatchCount) {
    const auto watch =
        watches_.emplace(std::piecewise_construct, std::tie(export_name), std::tie());
    watch->second.on_exit = std::move(on_exit);
    watch->second.process_watch.emplace(
        loop_, std::make_shared<FileDescriptor>(std::move(*process)), [this, watch] {
          watch->second.on_exit();
          watches_.erase(watch);
        });
  }
}

}  // namespace steadydisk::vhost_user
