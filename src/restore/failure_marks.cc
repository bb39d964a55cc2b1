#include "restore/failure_marks.h"

#include <algorithm>
#include <map>

namespace steadydisk {
namespace {

bool is_silent(const CatalogContents& catalog, uint32_t node_id) {
  return std::ranges::binary_search(catalog.cluster->silent_node_ids(), node_id);
}

// The latest known member of each silent node that has had a voter, by node id.
std::map<uint32_t, uint64_t> list_failed_members(const CatalogContents& catalog,
                                                 const proto::GroupRecord& old_group,
                                                 const proto::GroupRecord& group) {
  std::map<uint32_t, uint64_t> member_ids;
  for (const proto::MemberRecord& voter : old_group.voters()) {
    member_ids[voter.failed_node_id()] = voter.failed_member_id();
  }
  for (const auto* members : {&old_group.voters(), &group.retired()}) {
    for (const proto::MemberRecord& member : *members) {
      member_ids[member.node_id()] = member.id();
    }
  }
  for (const proto::MemberRecord& voter : group.voters()) {
    member_ids.erase(voter.node_id());
  }
  std::erase_if(member_ids, [&](const auto& entry) { return !is_silent(catalog, entry.first); });
  return member_ids;
}

void restore_group_marks(const CatalogContents& catalog, const proto::GroupRecord& old_group,
                         proto::GroupRecord& group) {
  std::vector<proto::MemberRecord*> live_voters;
  for (proto::MemberRecord& voter : *group.mutable_voters()) {
    if (!is_silent(catalog, voter.node_id())) {
      live_voters.push_back(&voter);
    } else if (const auto old =
                   std::ranges::find(old_group.voters(), voter.id(), &proto::MemberRecord::id);
               old != old_group.voters().end()) {
      voter.set_is_vacant(old->is_vacant());
    }
  }
  // The newest voters are taken for the rebuilt ones. Evicting any is as safe.
  std::ranges::sort(live_voters, {}, &proto::MemberRecord::id);
  for (const auto& [node_id, member_id] : list_failed_members(catalog, old_group, group)) {
    if (!live_voters.empty()) {
      proto::MemberRecord& voter = *live_voters.back();
      live_voters.pop_back();
      voter.set_failed_node_id(node_id);
      voter.set_failed_start_count(catalog.nodes[node_id - 1].start_count());
      voter.set_failed_member_id(member_id);
    }
  }
}

}  // namespace

void restore_failure_marks(const CatalogContents& catalog,
                           const std::vector<proto::GroupRecord>& old_groups,
                           std::vector<proto::GroupRecord>& groups) {
  for (size_t index = 0; index < groups.size(); ++index) {
    proto::GroupRecord& group = groups[index];
    if (index >= old_groups.size() || old_groups[index].id() != group.id()) {
      restore_group_marks(catalog, {}, group);
    } else if (old_groups[index].SerializeAsString() != group.SerializeAsString()) {
      restore_group_marks(catalog, old_groups[index], group);
    }
  }
}

}  // namespace steadydisk
