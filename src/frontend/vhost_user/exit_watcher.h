#pragma once

#include <map>
#include <optional>
#include <string>

#include "uring/descriptor_events.h"

namespace steadydisk::vhost_user {

// Reports the exit of processes that have closed their connections.
class ExitWatcher {
 public:
  explicit ExitWatcher(UringEventLoop& loop) : loop_(loop) {}

  // `on_exit` may run inside this call. It is dropped if the peer of `socket` cannot be watched, or
  // `export_name` already has kMaxWatchCount.
  void watch_peer(const std::string& export_name, const FileDescriptor& socket, Callback<> on_exit);

 private:
  static constexpr size_t kMaxWatchCount = 16;

  struct Watch {
    Callback<> on_exit;
    std::optional<DescriptorWatch> process_watch;
  };

  UringEventLoop& loop_;
  std::multimap<std::string, Watch> watches_;  // By export name.
};

}  // namespace steadydisk::vhost_user
