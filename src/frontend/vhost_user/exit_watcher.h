#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/export_token.h"
#include "uring/descriptor_events.h"

namespace steadydisk::vhost_user {

// Reports the exit of processes that have closed their connections.
class ExitWatcher {
 public:
  explicit ExitWatcher(UringEventLoop& loop) : loop_(loop) {}

  struct ClosedConnection {
    std::string export_name;
    SharedDescriptor socket;
    std::vector<ExportToken> plain_name_tokens;
    Callback<> on_exit;
  };

  // `on_exit` may run inside this call. It is dropped if the peer of `socket` cannot be watched, or
  // `export_name` already has kMaxWatchCount.
  void watch_peer(ClosedConnection connection);
  // Ends every watch.
  std::vector<ClosedConnection> take_connections();

 private:
  static constexpr size_t kMaxWatchCount = 16;

  struct Watch {
    ClosedConnection connection;
    std::optional<DescriptorWatch> process_watch;
  };

  UringEventLoop& loop_;
  std::multimap<std::string, Watch> watches_;  // By export name.
};

}  // namespace steadydisk::vhost_user
