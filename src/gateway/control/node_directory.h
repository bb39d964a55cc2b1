#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/link_monitor.h"
#include "control/link_probe_table.h"
#include "gateway/export/export_table.h"

namespace steadydisk {

// Without a manager, the nodes are asked for a group that has not answered for this long.
inline constexpr Duration kGroupSearchDelay = 1s;

// The nodes' addresses, the state of the gateway's links to them, and the search for moved groups.
class GatewayNodeDirectory {
 public:
  // These must only schedule work.
  struct Handlers {
    Callback<> on_address_change;
    Callback<> on_probe_answer;
  };

  GatewayNodeDirectory(GatewayContext& context, ExportTable& exports, Handlers handlers);

  void update_addresses(const google::protobuf::RepeatedPtrField<proto::NodeAddress>& nodes);
  std::vector<std::string> list_addresses() const;
  void fill_state(proto::GatewayState& state) const;

  void start_probes(const proto::LinkProbeRequest& request);
  void take_probe_answers(proto::GatewayHeartbeat& heartbeat) {
    link_probes_.take_answers(*heartbeat.mutable_answered_probes());
  }
  void report_links(proto::GatewayHeartbeat& heartbeat) {
    *heartbeat.mutable_links() = link_monitor_.make_report();
  }

  // True once each node that was in use at the first call has answered since, or is suspect.
  bool poll_nodes_connected();
  bool poll_any_node_reached();

  // Call periodically.
  void search_for_awaited_groups(bool has_manager);

 private:
  // An empty address closes the connection.
  void set_address(NodeId node_id, const std::string& address);

  GatewayContext& context_;
  ExportTable& exports_;
  Handlers handlers_;
  std::map<NodeId, std::string> addresses_;
  std::optional<std::set<NodeId>> unanswered_node_ids_;
  std::optional<GroupSearch> group_search_;
  LinkMonitor link_monitor_{context_.pool.get_runtime().loop,
                            [this](NodeId id) { context_.pool.send_keepalive(id); }};
  LinkProbeTable link_probes_;
};

}  // namespace steadydisk
