#include "gateway/control/node_directory.h"

#include <algorithm>
#include <utility>

#include "discovery/discovery_link.h"
#include "gateway/group/request_loops.h"

namespace steadydisk {

GatewayNodeDirectory::GatewayNodeDirectory(GatewayContext& context, ExportTable& exports,
                                           Handlers handlers)
    : context_(context), exports_(exports), handlers_(std::move(handlers)) {
  context_.pool.on_keepalive_reply = [this](NodeId id) {
    link_monitor_.record_reply(id);
    if (unanswered_node_ids_) {
      unanswered_node_ids_->erase(id);
    }
  };
  context_.pool.on_echo = [this](uint64_t token) {
    if (link_probes_.record_echo(token)) {
      handlers_.on_probe_answer();
    }
  };
}

void GatewayNodeDirectory::update_addresses(
    const google::protobuf::RepeatedPtrField<proto::NodeAddress>& nodes) {
  for (const proto::NodeAddress& node : nodes) {
    set_address(node.node_id(), node.is_replaced() ? "" : node.address());
  }
}

void GatewayNodeDirectory::set_address(NodeId node_id, const std::string& address) {
  if (std::exchange(addresses_[node_id], address) != address) {
    context_.pool.set_node_address(node_id, address);
    if (context_.request_loops != nullptr) {
      context_.request_loops->set_node_address(node_id, address);
    }
    link_monitor_.set_monitored(node_id, !address.empty());
    handlers_.on_address_change();
  }
  if (address.empty()) {
    addresses_.erase(node_id);
  }
}

std::vector<std::string> GatewayNodeDirectory::list_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(addresses_.size());
  for (const auto& [node_id, address] : addresses_) {
    addresses.push_back(address);
  }
  return addresses;
}

void GatewayNodeDirectory::fill_state(proto::GatewayState& state) const {
  for (const auto& [node_id, address] : addresses_) {
    proto::NodeAddress& node = *state.add_nodes();
    node.set_node_id(node_id);
    node.set_address(address);
  }
}

void GatewayNodeDirectory::start_probes(const proto::LinkProbeRequest& request) {
  for (const proto::LinkProbe& probe : request.probes()) {
    context_.pool.send_echo(probe.node_id(), link_probes_.start_probe(probe));
  }
}

bool GatewayNodeDirectory::poll_nodes_connected() {
  if (!unanswered_node_ids_) {
    unanswered_node_ids_.emplace();
    for (const auto& [node_id, address] : addresses_) {
      unanswered_node_ids_->insert(node_id);
      context_.pool.send_keepalive(node_id);
    }
  }
  return std::ranges::all_of(*unanswered_node_ids_, [this](NodeId id) {
    return context_.pool.poll_health(id).is_suspect;
  });
}

bool GatewayNodeDirectory::poll_any_node_reached() {
  if (addresses_.empty() || context_.pool.has_received_message()) {
    return true;
  }
  for (const auto& [node_id, address] : addresses_) {
    context_.pool.poll_health(node_id);  // It also connects to the nodes that no volume uses.
  }
  return false;
}

void GatewayNodeDirectory::search_for_awaited_groups(bool has_manager) {
  const Runtime& runtime = context_.pool.get_runtime();
  const Instant threshold = runtime.loop.get_time() - kGroupSearchDelay;
  IntervalSet group_ids = has_manager ? IntervalSet() : exports_.list_awaited_group_ids(threshold);
  if (group_ids.empty()) {
    group_search_.reset();
    return;
  }
  if (!group_search_) {
    group_search_.emplace(
        runtime, context_.pool.get_cluster_id(),
        GroupSearch::Handlers{
            .on_node_address =
                [this](NodeId node_id, const std::string& address) {
                  if (!addresses_.contains(node_id)) {
                    set_address(node_id, address);
                  }
                },
            .on_location =
                [this](const GroupLocation& location) { exports_.adopt_location(location); }});
  }
  group_search_->query_next_nodes(list_addresses(), std::move(group_ids));
}

}  // namespace steadydisk
