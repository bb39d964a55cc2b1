#include "restore/group_selection.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/rare_path.h"
#include "catalog/id_ranges.h"
#include "catalog/silent_nodes.h"

namespace steadydisk {
namespace {

// What the inventories say about one group.
struct Candidate {
  uint64_t id = 0;
  int member_count = 0;
  int recorded_voter_count = 0;  // Of those members. Any other may not have received the state yet.
  bool has_served_member = false;
  const proto::ReplicaInventory* highest_ranked = nullptr;
  const proto::GroupPlacement* placement = nullptr;
};

// An abandoned group has received nothing but its first fence.
auto get_service_rank(const proto::ReplicaInventory& replica) {
  return std::tuple(replica.grant(), replica.snapshot_epoch(), replica.volume_size_bytes(),
                    replica.generation(), replica.group_id());
}

// The groups at one index of a volume. Nodes store the catalog's incarnation, so a group with a
// higher id was placed later.
class GroupSelection {
 public:
  GroupSelection(const CatalogContents& catalog, const VolumeRecords& records, uint32_t index)
      : catalog_(catalog),
        was_never_attached_(records.was_never_attached()),
        record_(index < records.get_ready_group_count() ? &records.groups[index] : nullptr) {
    if (record_ != nullptr) {
      add_candidate(record_->id());
    }
  }

  void add_replica(const proto::ReplicaInventory& replica) {
    Candidate& candidate = add_candidate(replica.group_id());
    ++candidate.member_count;
    if (record_ != nullptr &&
        std::ranges::count(record_->voters(), replica.member_id(), &proto::MemberRecord::id) > 0 &&
        replica.generation() >= record_->generation()) {
      ++candidate.recorded_voter_count;
    }
    candidate.has_served_member |= has_served(replica);
    for (const proto::ReplicaInventory** best : {&candidate.highest_ranked, &highest_ranked_}) {
      if (*best == nullptr || get_service_rank(replica) > get_service_rank(**best)) {
        *best = &replica;
      }
    }
  }

  void add_placement(const proto::GroupPlacement& placement) {
    Candidate& candidate = add_candidate(placement.group_id());
    candidate.placement = candidate.placement != nullptr ? candidate.placement : &placement;
    first_placement_ = first_placement_ != nullptr ? first_placement_ : &placement;
  }

  const Candidate& select_group() const {
    const Candidate& reported = candidates_.at(
        first_placement_ != nullptr ? first_placement_->group_id() : highest_ranked_->group_id());
    if (record_ == nullptr) {
      return reported;
    }
    const Candidate& recorded = candidates_.at(record_->id());
    if (recorded.has_served_member) {
      return recorded;
    }
    for (const auto& [id, other] : std::views::reverse(candidates_)) {
      if (may_have_data(other)) {
        return is_superseded(recorded, other) ? other : recorded;
      }
    }
    return may_replace_with_unused_group(recorded, reported) ? reported : recorded;
  }

  // Only a member that has served, of a group that was placed later, shows that data is outdated.
  void add_competing_nodes(const Candidate& selected, std::set<uint32_t>& node_ids) const {
    for (const auto& [id, other] : candidates_) {
      if (id == selected.id || !may_have_data(other) ||
          (id < selected.id && selected.has_served_member)) {
        continue;
      }
      count_rare_path<"restore.competing_group">();
      for (const proto::Member& member : other.highest_ranked != nullptr
                                             ? other.highest_ranked->voters()
                                             : other.placement->members()) {
        node_ids.insert(member.node_id());
      }
    }
  }

 private:
  Candidate& add_candidate(uint64_t id) {
    return candidates_.try_emplace(id, Candidate{.id = id}).first->second;
  }

  // A gateway that names the recorded group may only repeat this catalog.
  bool may_have_data(const Candidate& candidate) const {
    return candidate.has_served_member || (candidate.placement != nullptr &&
                                           (record_ == nullptr || candidate.id != record_->id()));
  }

  bool may_silent_nodes_hold_copies(int copy_count) const {
    return may_silent_nodes_hold(
        *catalog_.cluster, copy_count,
        [&](uint32_t id) -> const proto::NodeRecord& { return catalog_.nodes[id - 1]; });
  }

  // No answering member of `recorded` has served, and `other` has. Two nodes hold each write. An
  // attached volume must also survive the loss of one of them, or two old disk images.
  bool is_superseded(const Candidate& recorded, const Candidate& other) const {
    const bool is_other_later = other.id > recorded.id;
    const bool has_unused_quorum = recorded.recorded_voter_count >= 2;
    if (was_never_attached_) {
      return is_other_later || has_unused_quorum || !may_silent_nodes_hold_copies(2);
    }
    const bool have_all_answered = !may_silent_nodes_hold_copies(1);
    return is_other_later ? has_unused_quorum || have_all_answered
                          : has_unused_quorum && have_all_answered;
  }

  // No group is known to have served. An attached volume must not return empty.
  bool may_replace_with_unused_group(const Candidate& recorded, const Candidate& other) const {
    if (record_->generation() == 0) {
      return was_never_attached_ || other.id > recorded.id;
    }
    return was_never_attached_ && other.member_count >= 2 &&
           recorded.member_count + catalog_.cluster->silent_node_ids_size() < 2;
  }

  const CatalogContents& catalog_;
  bool was_never_attached_;
  const proto::GroupRecord* record_;          // Null unless the catalog has a ready group.
  std::map<uint64_t, Candidate> candidates_;  // By group id.
  const proto::ReplicaInventory* highest_ranked_ = nullptr;
  const proto::GroupPlacement* first_placement_ = nullptr;
};

// A group that competed at the last merge still does while its nodes are silent. If one of its
// members has answered, GroupSelection has decided again for all of them.
void add_silent_competing_nodes(const CatalogContents& catalog, const VolumeRecords& records,
                                VolumeEvidence& evidence) {
  const auto& previous_ids = records.volume.incomplete_merge().competing_node_ids();
  for (const uint32_t node_id : previous_ids) {
    const auto shows_other_group = [&](const proto::ReplicaInventory* replica) {
      return has_served(*replica) &&
             std::ranges::count(replica->voters(), node_id, &proto::Member::node_id) > 0 &&
             std::ranges::count(records.groups, replica->group_id(), &proto::GroupRecord::id) == 0;
    };
    // The id of a disk that was replaced before the backup has no store, and stays silent for good.
    if (std::ranges::count(catalog.cluster->silent_node_ids(), node_id) > 0 &&
        catalog.nodes[node_id - 1].store_id() != 0 &&
        std::ranges::none_of(evidence.replicas, shows_other_group)) {
      evidence.competing_node_ids.insert(node_id);
    }
  }
}

}  // namespace

void select_groups(const CatalogContents& catalog, const VolumeRecords& records,
                   VolumeEvidence& evidence) {
  add_silent_competing_nodes(catalog, records, evidence);
  std::map<uint32_t, GroupSelection> selections;  // By group index.
  const auto add_selection = [&](uint32_t index) -> GroupSelection& {
    return selections.try_emplace(index, catalog, records, index).first->second;
  };
  for (const proto::ReplicaInventory* replica : evidence.replicas) {
    add_selection(replica->label().group_index()).add_replica(*replica);
  }
  for (const auto& [gateway, assignment] : evidence.assignments) {
    for (int index = 0; index < assignment->groups_size(); ++index) {
      add_selection(index).add_placement(assignment->groups(index));
    }
  }
  std::map<uint32_t, uint64_t> selected_ids;  // By group index.
  for (const auto& [index, selection] : selections) {
    const Candidate& selected = selection.select_group();
    selected_ids[index] = selected.id;
    if (selected.placement != nullptr) {
      evidence.placements[index] = selected.placement;
    }
    selection.add_competing_nodes(selected, evidence.competing_node_ids);
  }
  for (const proto::ReplicaInventory* replica : std::exchange(evidence.replicas, {})) {
    const bool is_selected = replica->group_id() == selected_ids.at(replica->label().group_index());
    (is_selected ? evidence.replicas : evidence.unselected_replicas).push_back(replica);
  }
  evidence.summarize_replicas();
}

void classify_unselected_members(proto::ClusterRecord& cluster,
                                 std::span<const proto::GroupRecord> old_groups,
                                 std::span<const proto::GroupRecord> groups,
                                 const VolumeEvidence& evidence) {
  std::set<uint64_t> kept_ids;
  for (size_t index = 0; index < std::min(old_groups.size(), groups.size()); ++index) {
    if (const proto::GroupRecord& old_group = old_groups[index];
        old_group.id() != groups[index].id()) {
      for (const auto* members : {&old_group.voters(), &old_group.retired()}) {
        for (const proto::MemberRecord& member : *members) {
          kept_ids.insert(member.id());
        }
      }
    }
  }
  std::set<uint64_t> garbage_ids;
  for (const proto::ReplicaInventory* replica : evidence.unselected_replicas) {
    const auto selected = evidence.groups.find(replica->label().group_index());
    if (has_served(*replica)) {
      kept_ids.insert(replica->member_id());
      continue;
    }
    kept_ids.erase(replica->member_id());
    if (evidence.competing_node_ids.empty() && selected != evidence.groups.end() &&
        selected->second.has_served && selected->second.newest->group_id() > replica->group_id()) {
      garbage_ids.insert(replica->member_id());
    }
  }
  reclassify_ids(cluster, /*unknown_ids=*/kept_ids, /*issued_ids=*/garbage_ids);
}

}  // namespace steadydisk
