#include "daemon/manager_daemon.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/spdlog.h>

#include "daemon/file_audit_log.h"
#include "manager/manager.h"

namespace steadydisk {

void ManagerDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", manager.name, "Unique among the managers; default: the hostname");
  table.add_setting("listen", manager.listen_address, "HOST:PORT to listen on",
                    Presence::kRequired);
  table.add_setting("etcd", etcd.endpoints, "HOST:PORT of each etcd member", Presence::kRequired);
  table.add_setting("audit_log", audit_log_path,
                    "File that records administrative changes; default: standard error");
  table.add_setting("leader_timeout", manager.leader_timeout,
                    "Silence after which a standby manager takes over");
  table.add_setting("node_timeout", manager.node_timeout,
                    "Silence after which a node is down and its copies are replaced");
  table.add_setting("gateway_timeout", manager.gateway_timeout,
                    "Silence after which a gateway is down");
  table.add_setting("rebalance_delay", manager.rebalance_delay,
                    "Time that a node must be stable before copies and primaries move to it");
  table.add_setting("rack_timeout", manager.rack_timeout,
                    "Silence of a whole rack after which its data is rebuilt");
  table.add_setting("member_timeout", manager.member_timeout,
                    "Time after which a lagging copy on a live node is replaced");
  table.add_setting("request_timeout", manager.request_timeout,
                    "Time without progress after which an administrative request fails");
  keys.add_settings(table);
  daemon.add_settings(table);
}

Result<> ManagerDaemon::run_daemon() {
  const auto security = load_daemon_security(daemon.tls_directory, PeerRole::kManager, manager.name,
                                             {manager.listen_address});
  const auto process =
      security.and_then([&](const auto&) { return DaemonProcess::create(daemon, *security); });
  if (!process) {
    return tl::unexpected(process.error());
  }
  if (security->credential) {
    etcd.tls_directory = daemon.tls_directory / tls::kEtcdDirectory;
  }
  // Debian builds Abseil with this debugging aid, which slows every lock in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const auto store = open_etcd_store((*process)->get_loop(), etcd);
  if (!store) {
    return tl::unexpected(store.error());
  }
  const auto audit_log = FileAuditLog::open_log((*process)->get_loop(), audit_log_path);
  if (!audit_log) {
    return tl::unexpected(audit_log.error());
  }
  const auto key_service = KeyService::start_service((*process)->get_loop(), keys);
  if (!key_service) {
    return tl::unexpected(key_service.error());
  }
  manager.key_provider = *key_service ? &(*key_service)->get_provider() : nullptr;
  manager.audit_log = audit_log->get();
  manager.ticket_keys = security->ticket_keys;
  spdlog::info("starting manager {} on {}", manager.name, manager.listen_address);
  Manager service((*process)->get_runtime(), **store, manager,
                  (*process)->make_fatal_error_handler());
  return (*process)->run_loop().map([&] {
    UringEventLoop& loop = (*process)->get_loop();
    service.stop_service([&loop] { loop.stop(); });
    loop.run();
  });
}

}  // namespace steadydisk
