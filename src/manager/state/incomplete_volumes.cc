#include "manager/state/incomplete_volumes.h"

#include <algorithm>

#include "manager/state/names.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxCompetingGroupCauses = 5;

bool has_competing_group(const VolumeState& volume) {
  return !volume.record.incomplete_merge().competing_node_ids().empty();
}

size_t count_replaced_nodes(const ClusterState& state) {
  return std::ranges::count_if(state.get_nodes(),
                               [](const NodeState& node) { return node.record.is_replaced(); });
}

std::vector<std::string> list_node_names(const ClusterState& state,
                                         const google::protobuf::RepeatedField<uint32_t>& ids) {
  std::vector<std::string> names;
  for (const NodeId id : ids) {
    if (id - 1 < state.get_nodes().size() && !state.get_node(id).record.is_replaced()) {
      names.push_back(state.get_node(id).record.name());
    }
  }
  return names;
}

}  // namespace

std::string describe_competing_group(const ClusterState& state, const VolumeState& volume) {
  const std::vector<std::string> silent_names =
      list_node_names(state, state.get_cluster_record().silent_node_ids());
  return fmt::format(
      "volume '{}' is unavailable since a catalog restore, because nodes {} hold other data for "
      "it, which is kept and may be newer; {}",
      volume.record.name(),
      format_name_list(
          list_node_names(state, volume.record.incomplete_merge().competing_node_ids())),
      silent_names.empty()
          ? "restore a newer catalog backup, or drain and remove those nodes to discard it"
          : fmt::format("it waits for nodes {}; start them, or salvage and delete the volume",
                        format_name_list(silent_names)));
}

std::vector<std::string> describe_incomplete_volumes(const ClusterState& state) {
  std::vector<std::string> causes;
  std::vector<std::string> volume_names;
  for (const auto& [name, volume] : state.get_volumes()) {
    if (has_competing_group(*volume) && causes.size() < kMaxCompetingGroupCauses) {
      causes.push_back(describe_competing_group(state, *volume));
    } else if (volume->record.has_incomplete_merge()) {
      volume_names.push_back(name);
    }
  }
  if (const std::vector<std::string> silent_names =
          list_node_names(state, state.get_cluster_record().silent_node_ids());
      !volume_names.empty() && !silent_names.empty()) {
    causes.push_back(fmt::format(
        "a catalog restore cannot prove the newest state of volumes {}, which wait for nodes {}",
        format_name_list(volume_names), format_name_list(silent_names)));
  }
  return causes;
}

CompetingGroupMonitor::CompetingGroupMonitor(const ClusterState& state)
    : silent_node_count_(state.get_cluster_record().silent_node_ids_size()),
      replaced_node_count_(count_replaced_nodes(state)) {
  const auto& volumes = state.get_volumes();
  if (const auto entry = std::ranges::find_if(
          volumes, [](const auto& each) { return has_competing_group(*each.second); });
      entry != volumes.end()) {
    volume_name_ = entry->first;
  }
}

std::optional<std::string> CompetingGroupMonitor::find_merge_reason(
    const ClusterState& state) const {
  if (volume_name_ && (state.get_cluster_record().silent_node_ids_size() != silent_node_count_ ||
                       count_replaced_nodes(state) > replaced_node_count_)) {
    return fmt::format("a node that volume '{}' waits for has reported or is gone", *volume_name_);
  }
  return std::nullopt;
}

}  // namespace steadydisk
