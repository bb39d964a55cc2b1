#include "cli/node_table.h"

#include "config/units.h"

namespace steadydisk {
namespace {

std::string describe_mode(const proto::NodeInfo& node) {
  if (node.mode() == "maintenance") {
    return fmt::format("maintenance for {} s", node.maintenance_remaining_seconds());
  }
  return node.mode() == "active" ? "" : node.mode();
}

std::string describe_usage(uint64_t used_bytes, uint64_t limit_bytes) {
  return limit_bytes == 0
             ? ""
             : fmt::format("{} ({}%)", format_size(used_bytes), 100 * used_bytes / limit_bytes);
}

}  // namespace

std::vector<TableRow> make_node_rows(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows = {{"NODE", "ID", "HOST", "RACK", "ADDRESS", "STATE", "USED",
                                 "CAPACITY", "REPLICAS", "PRIMARIES", "SPARES", "METADATA",
                                 "MEMORY", "RELEASE", "NOTE"}};
  for (const proto::NodeInfo& node : status.nodes()) {
    std::vector<std::string> notes = {describe_mode(node), node.failure(),
                                      node.fault().empty() ? "" : "fault: " + node.fault(),
                                      node.is_slow() ? "slow: " + node.slow_cause() : "",
                                      node.statistics().is_full() ? "full" : ""};
    std::erase(notes, "");
    rows.push_back(
        {node.name(), fmt::to_string(node.id()), node.host(), node.rack(), node.address(),
         node.state(), format_size(node.statistics().used_bytes()),
         format_size(node.statistics().capacity_bytes()), fmt::to_string(node.replica_count()),
         fmt::to_string(node.primary_count()), fmt::to_string(node.spare_count()),
         describe_usage(node.statistics().metadata_bytes(),
                        node.statistics().metadata_limit_bytes()),
         describe_usage(node.statistics().memory_bytes(), node.statistics().memory_limit_bytes()),
         node.software().release(), fmt::to_string(fmt::join(notes, "; "))});
  }
  return rows;
}

}  // namespace steadydisk
