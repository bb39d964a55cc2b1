#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/interval_set.h"
#include "group/membership.h"
#include "io/runtime.h"

namespace steadydisk {

class DiscoveryLink;

struct GroupLocation {
  GroupId group_id = 0;
  uint32_t group_index = 0;
  Membership membership;  // Committed, but possibly outdated.
};

// Asks the nodes for groups that have left every member which the gateway knows. A gateway needs it
// only while no manager answers.
class GroupSearch {
 public:
  struct Handlers {
    Callback<NodeId, const std::string&> on_node_address;
    Callback<const GroupLocation&> on_location;
  };

  GroupSearch(Runtime runtime, ClusterId cluster_id, Handlers handlers);
  ~GroupSearch();

  // Ends the queries of the last call, and sends one to each of the next few nodes.
  void query_next_nodes(const std::vector<std::string>& node_addresses, IntervalSet group_ids);

 private:
  std::unique_ptr<DiscoveryLink> create_link(const std::string& address);
  void send_query(const std::string& address);

  Runtime runtime_;
  ClusterId cluster_id_;
  Handlers handlers_;
  IntervalSet group_ids_;
  size_t next_node_index_ = 0;
  // Both by address.
  std::map<std::string, std::unique_ptr<DiscoveryLink>> links_;
  std::map<std::string, MemberId> next_member_ids_;
};

}  // namespace steadydisk
