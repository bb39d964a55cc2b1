#include "cli/node_table.h"

#include <algorithm>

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

std::string describe_notes(const proto::NodeInfo& node) {
  const auto up_count = std::ranges::count(node.shards(), "up", &proto::NodeInfo::state);
  const bool is_partly_up = up_count > 0 && up_count < node.shards_size();
  std::vector<std::string> notes = {
      describe_mode(node),
      is_partly_up ? fmt::format("{} of {} shards are up", up_count, node.shards_size()) : "",
      node.failure(),
      node.fault().empty() ? "" : "fault: " + node.fault(),
      node.is_slow() ? "slow: " + node.slow_cause() : "",
      node.statistics().is_full() ? "full" : ""};
  std::erase(notes, "");
  return fmt::to_string(fmt::join(notes, "; "));
}

// The columns that a node and a shard both have.
const TableRow& get_load_headers() {
  static const TableRow headers = {"ADDRESS",   "STATE",  "USED",     "CAPACITY", "REPLICAS",
                                   "PRIMARIES", "SPARES", "METADATA", "MEMORY"};
  return headers;
}

TableRow make_load_cells(const proto::NodeInfo& node) {
  const proto::NodeStatistics& statistics = node.statistics();
  return {node.address(),
          node.state(),
          format_size(statistics.used_bytes()),
          format_size(statistics.capacity_bytes()),
          fmt::to_string(node.replica_count()),
          fmt::to_string(node.primary_count()),
          fmt::to_string(node.spare_count()),
          describe_usage(statistics.metadata_bytes(), statistics.metadata_limit_bytes()),
          describe_usage(statistics.memory_bytes(), statistics.memory_limit_bytes())};
}

TableRow join_cells(std::initializer_list<TableRow> parts) {
  TableRow row;
  for (const TableRow& part : parts) {
    row.insert(row.end(), part.begin(), part.end());
  }
  return row;
}

}  // namespace

std::vector<TableRow> make_node_rows(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows = {
      join_cells({{"NODE", "ID", "HOST", "RACK"}, get_load_headers(), {"RELEASE", "NOTE"}})};
  for (const proto::NodeInfo& node : status.nodes()) {
    rows.push_back(join_cells({{node.name(), fmt::to_string(node.id()), node.host(), node.rack()},
                               make_load_cells(node),
                               {node.software().release(), describe_notes(node)}}));
  }
  return rows;
}

std::vector<TableRow> make_node_detail_rows(const proto::NodeInfo& node) {
  const std::string since = node.state_unix_seconds() == 0
                                ? "before the leading manager took over"
                                : format_unix_time(node.state_unix_seconds()) + " UTC";
  return {{"name", node.name()},
          {"host", node.host()},
          {"rack", node.rack()},
          {"device", node.device_path()},
          {"serial", node.device_serial()},
          {"state", fmt::format("{} since {}", node.state(), since)},
          {"used", fmt::format("{} of {}", format_size(node.statistics().used_bytes()),
                               format_size(node.statistics().capacity_bytes()))},
          {"release", node.software().release()},
          {"note", describe_notes(node)}};
}

std::vector<TableRow> make_shard_rows(const proto::NodeInfo& node) {
  std::vector<TableRow> rows = {join_cells({{"SHARD", "ID"}, get_load_headers(), {"NOTE"}})};
  for (const proto::NodeInfo& shard : node.shards()) {
    rows.push_back(join_cells({{fmt::to_string(shard.shard_index()), fmt::to_string(shard.id())},
                               make_load_cells(shard),
                               {describe_notes(shard)}}));
  }
  return rows;
}

}  // namespace steadydisk
