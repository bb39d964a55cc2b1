#pragma once

#include <algorithm>
#include <cstring>

#include "cli/output.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Puts node-2 before node-10.
template <typename Info>
void sort_by_name(google::protobuf::RepeatedPtrField<Info>& entries) {
  std::sort(entries.begin(), entries.end(), [](const Info& left, const Info& right) {
    return strverscmp(left.name().c_str(), right.name().c_str()) < 0;
  });
}

std::vector<TableRow> make_node_rows(const proto::ClusterStatus& status);
// For `node show`.
std::vector<TableRow> make_node_detail_rows(const proto::NodeInfo& node);
std::vector<TableRow> make_shard_rows(const proto::NodeInfo& node);

}  // namespace steadydisk
