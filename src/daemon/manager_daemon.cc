#include "daemon/manager_daemon.h"

#include <spdlog/spdlog.h>

#include "manager/manager.h"

namespace steadydisk {

void ManagerDaemon::add_settings(SettingTable& table) {
  table.add_setting("name", manager.name, "Unique among the managers; default: the hostname");
  listener.add_settings(table);
  table.add_setting("etcd", etcd.endpoints, "HOST:PORT of each etcd member", Presence::kRequired);
  table.add_setting("leader_timeout", manager.leader_timeout,
                    "Silence after which a standby manager takes over");
  table.add_setting("node_timeout", manager.node_timeout,
                    "Silence after which a node is down and its copies are replaced");
  table.add_setting("gateway_timeout", manager.gateway_timeout,
                    "Silence after which a gateway is down");
  table.add_setting("rebalance_delay", manager.rebalance_delay,
                    "Time that a node must be stable before copies and primaries move to it");
  table.add_setting("member_timeout", manager.member_timeout,
                    "Time after which a lagging copy on a live node is replaced");
  table.add_setting("request_timeout", manager.request_timeout,
                    "Time without progress after which an administrative request fails");
  daemon.add_settings(table);
}

Result<> ManagerDaemon::run_daemon() {
  const auto process =
      listener.check_address().and_then([&] { return DaemonProcess::create(daemon); });
  if (!process) {
    return tl::unexpected(process.error());
  }
  const auto store = open_etcd_store((*process)->get_loop(), etcd);
  if (!store) {
    return tl::unexpected(store.error());
  }
  manager.listen_address = listener.address;
  spdlog::info("starting manager {} on {}", manager.name, listener.address);
  Manager service((*process)->get_runtime(), **store, manager,
                  (*process)->make_fatal_error_handler());
  return (*process)->run_loop();
}

}  // namespace steadydisk
