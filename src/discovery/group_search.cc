#include "discovery/group_search.h"

#include "base/rare_path.h"
#include "discovery/discovery_link.h"

namespace steadydisk {
namespace {

// Each costs a TLS handshake.
constexpr size_t kMaxNodesPerCall = 32;

}  // namespace

GroupSearch::GroupSearch(Runtime runtime, ClusterId cluster_id, Handlers handlers)
    : runtime_(runtime), cluster_id_(cluster_id), handlers_(std::move(handlers)) {}

GroupSearch::~GroupSearch() = default;

void GroupSearch::query_next_nodes(const std::vector<std::string>& node_addresses,
                                   IntervalSet group_ids) {
  count_rare_path<"gateway.group_search">();
  group_ids_ = std::move(group_ids);
  links_.clear();
  for (size_t count = 0; count < std::min(kMaxNodesPerCall, node_addresses.size()); ++count) {
    const std::string& address = node_addresses[next_node_index_++ % node_addresses.size()];
    links_[address] = create_link(address);
    send_query(address);
  }
}

std::unique_ptr<DiscoveryLink> GroupSearch::create_link(const std::string& address) {
  const auto handle_reply = [this, address](const proto::DiscoveryMessage& message) {
    const proto::GroupReply& reply = message.group_reply();
    for (const proto::GroupReply::Group& group : reply.groups()) {
      GroupLocation location{group.id(), group.index()};
      if (!Decoder(std::as_bytes(std::span(group.membership()))).decode(location.membership)) {
        continue;
      }
      for (const Member& voter : location.membership.list_all_voters()) {
        if (reply.node_addresses().contains(voter.node_id)) {
          handlers_.on_node_address(voter.node_id, reply.node_addresses().at(voter.node_id));
        }
      }
      handlers_.on_location(location);
    }
    next_member_ids_[address] = reply.next_member_id();
    if (reply.next_member_id() != 0) {
      send_query(address);
    }
  };
  return std::make_unique<DiscoveryLink>(runtime_, cluster_id_, address, handle_reply, [] {});
}

void GroupSearch::send_query(const std::string& address) {
  proto::DiscoveryMessage message;
  proto::GroupQuery& query = *message.mutable_group_query();
  query.set_first_member_id(next_member_ids_[address]);
  for (const Interval interval : group_ids_.get_intervals()) {
    proto::GroupQuery::IdRange& range = *query.add_group_ids();
    range.set_begin(interval.begin);
    range.set_end(interval.end);
  }
  links_.at(address)->send(message);
}

}  // namespace steadydisk
