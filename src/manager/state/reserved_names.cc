#include "manager/state/reserved_names.h"

#include <algorithm>
#include <vector>

#include "manager/state/names.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxErasuresPerStep = 1000;

// Null if no set may have a quorum.
const proto::ReservedName::VoterSet* find_remaining_quorum(const ClusterState& state,
                                                           const proto::ReservedName& record) {
  const auto voter_set = std::ranges::find_if(record.voter_sets(), [&](const auto& each) {
    return std::ranges::count_if(each.voters(), [&](const proto::MemberRecord& voter) {
             return may_member_exist(state, voter);
           }) >= 2;
  });
  return voter_set == record.voter_sets().end() ? nullptr : &*voter_set;
}

}  // namespace

bool may_member_exist(const ClusterState& state, const proto::MemberRecord& member) {
  const NodeState& node = state.get_node(member.node_id());
  return !node.record.is_replaced() &&
         (!node.is_up() || node.is_late || node.replicas.contains(member.id()));
}

void reserve_volume_name(ClusterState& state, const VolumeState& volume) {
  if (state.get_cluster_version() < kRelease05Version) {
    return;
  }
  const auto count_unreachable_voters = [&](const GroupEntry& group) {
    return group.record.abandoned_voters_size() +
           std::ranges::count_if(group.record.voters(), [&](const proto::MemberRecord& voter) {
             return may_member_exist(state, voter) && !state.get_node(voter.node_id()).is_working();
           });
  };
  // Until the first group has recorded a resize, an older catalog needs none of the added groups.
  const bool may_lack_size =
      volume.record.target_size_bytes() != 0 || volume.record.is_snapshot_update_pending();
  const proto::GroupRecord& group =
      may_lack_size ? volume.groups.front().record
                    : std::ranges::min_element(volume.groups, {}, count_unreachable_voters)->record;
  proto::ReservedName& record = state.get_reserved_names()[volume.record.name()];
  if (find_remaining_quorum(state, record) == nullptr) {
    record.clear_voter_sets();
  }
  record.set_name(volume.record.name());
  for (const auto* voters : {&group.voters(), &group.abandoned_voters()}) {
    if (!voters->empty()) {
      *record.add_voter_sets()->mutable_voters() = *voters;
    }
  }
  state.get_writer().put_record(record);
}

Result<> check_name_is_released(const ClusterState& state, const std::string& name) {
  const auto entry = state.get_reserved_names().find(name);
  const proto::ReservedName::VoterSet* quorum = entry == state.get_reserved_names().end()
                                                    ? nullptr
                                                    : find_remaining_quorum(state, entry->second);
  if (quorum == nullptr) {
    return {};
  }
  std::vector<std::string> node_names;
  for (const proto::MemberRecord& voter : quorum->voters()) {
    if (may_member_exist(state, voter)) {
      node_names.push_back(state.get_node(voter.node_id()).record.name());
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "the name '{}' belongs to a deleted volume until all but one of the nodes {} "
                    "have deleted their copies; start them, use `node remove --force`, or choose "
                    "another name",
                    name, format_name_list(node_names));
}

void erase_released_names(ClusterState& state) {
  auto& records = state.get_reserved_names();
  size_t erased_count = 0;
  for (auto entry = records.begin();
       entry != records.end() && erased_count < kMaxErasuresPerStep;) {
    if (find_remaining_quorum(state, entry->second) != nullptr) {
      ++entry;
      continue;
    }
    state.get_writer().erase_record(entry->second);
    entry = records.erase(entry);
    ++erased_count;
  }
}

}  // namespace steadydisk
