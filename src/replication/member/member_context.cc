#include "replication/member/member_context.h"

namespace steadydisk {

MemberContext::MemberContext(NodeContext& node_context, StoredReplica& stored_replica,
                             Callback<> on_durable)
    : node(node_context),
      stored(stored_replica),
      unrepaired(stored),
      log(node, stored, unrepaired, std::move(on_durable)),
      partial_copies(node, stored, [this] { on_change(); }),
      group_id(stored.get_group_id()),
      self{stored.get_member_id(), node.node_id} {}

// A restart check drops a reservation after asking only the voters of the stored membership.
bool MemberContext::is_promise_recoverable(const Member& witness) const {
  const Membership& membership = log.get_head().membership;
  return promises.is_promise_durable() ||
         (promises.is_promise_reserved() && !get_metadata().restart && !membership.is_joint() &&
          log.is_membership_durable() && contains_member(membership.voters, witness.id));
}

std::vector<Member> MemberContext::list_other_voters() const {
  std::vector<Member> members = log.get_head().membership.list_all_voters();
  std::erase(members, self);
  return members;
}

std::vector<Member> MemberContext::list_version_sources() const {
  std::vector<Member> members = list_other_voters();
  for (const Member& member : log.get_head().membership.retired) {
    if (member != self && !contains_member(members, member.id)) {
      members.push_back(member);
    }
  }
  return members;
}

std::vector<Member> MemberContext::list_awaited_spares() const {
  const bool may_lack_data = !unrepaired.get_blocks().empty() || !get_metadata().gaps.empty();
  std::vector<Member> spares;
  for (const DoubtfulWrite& write : log.get_head().doubtful_writes) {
    const Member& spare = write.doubt.silent_spare;
    if (spare.id != 0 && !contains_member(spares, spare.id) &&
        (may_lack_data || write.position.index > log.get_applied_index())) {
      spares.push_back(spare);
    }
  }
  return spares;
}

bool MemberContext::send_fill_query(const Member& member, uint64_t nonce) const {
  const GroupState& state = log.get_applied_state();
  return node.transport.send_to_peer(
      member.node_id, FillQuery{make_header(member.id), nonce, state.head.position.index,
                                state.list_known_terms()});
}

Rejection MemberContext::make_rejection(uint64_t request_id, Rejection::Reason reason) const {
  return {.group_id = group_id,
          .member_id = self.id,
          .request_id = request_id,
          .reason = reason,
          .term = get_promised_term(),
          .primary_hint = primary_hint,
          .attachment = log.get_head().fence.attachment,
          .membership = log.get_committed_membership()};
}

void MemberContext::reject_request(ChannelId channel, uint64_t request_id,
                                   Rejection::Reason reason) const {
  node.transport.send_reply(channel, make_rejection(request_id, reason));
}

}  // namespace steadydisk
