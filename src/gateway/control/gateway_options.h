#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace steadydisk {

class AuditLog;
class KeyCache;
class LoopThread;
class SpreadPolicy;

struct GatewayOptions {
  std::string name;
  std::vector<std::string> manager_addresses;
  std::string location = "an unknown host";  // Names this process if it is refused as a duplicate.
  // These two identify a renamed or paused gateway on the same machine.
  std::string boot_id;
  std::string socket_path;
  std::string nbd_socket;            // Where it listens. Under systemd, that is not `socket_path`.
  std::string vhost_user_directory;  // For `volume show`. Empty if there are no such sockets.
  AuditLog* audit_log = nullptr;     // Optional. It must outlive the gateway.
  KeyCache* key_cache = nullptr;     // Optional. It must outlive the gateway.
  // Of the request loops beside the control loop. They and their policy must outlive the gateway.
  std::vector<LoopThread*> request_threads;
  SpreadPolicy* spread_policy = nullptr;
  std::function<bool(uint32_t process_id)> is_process_running = [](uint32_t) { return true; };
  std::function<bool(const std::string& socket_id)> is_socket_open_at_peer =
      [](const std::string&) { return true; };
  // Random for this process, and for the last one before it. Zero if unknown.
  uint64_t process_stamp = 0;
  uint64_t previous_process_stamp = 0;
  uint64_t predecessor_session_id = 0;  // Nonzero for the successor of a reload.
};

}  // namespace steadydisk
