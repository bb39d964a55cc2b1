#include "group/membership.h"

namespace steadydisk {
namespace {

bool is_valid_voter_list(const std::vector<Member>& voters) {
  return voters.size() == kReplicaCount && std::ranges::all_of(voters, [&](const Member& voter) {
           return voter.id != 0 && std::ranges::count(voters, voter.id, &Member::id) == 1 &&
                  std::ranges::count(voters, voter.node_id, &Member::node_id) == 1;
         });
}

}  // namespace

std::vector<Member> Membership::list_all_voters() const {
  std::vector<Member> members = voters;
  for (const Member& member : outgoing_voters) {
    if (!contains_member(members, member.id)) {
      members.push_back(member);
    }
  }
  return members;
}

bool Membership::is_valid() const {
  return generation > 0 && is_valid_voter_list(voters) &&
         (!is_joint() || is_valid_voter_list(outgoing_voters)) &&
         (spare.id == 0 || (!contains_member(voters, spare.id) &&
                            std::ranges::count(voters, spare.node_id, &Member::node_id) == 0));
}

bool contains_member(const std::vector<Member>& members, MemberId id) {
  return std::ranges::find(members, id, &Member::id) != members.end();
}

}  // namespace steadydisk
