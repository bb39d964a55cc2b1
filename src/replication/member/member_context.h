#pragma once

#include <functional>
#include <vector>

#include "replication/member/node_context.h"
#include "replication/member/partial_copies.h"
#include "replication/member/promise_store.h"
#include "replication/member/replica_log.h"
#include "replication/member/revert_budget.h"

namespace steadydisk {

// The state that all roles of one member share.
struct MemberContext {
  MemberContext(NodeContext& node_context, StoredReplica& stored_replica, Callback<> on_durable);

  NodeContext& node;
  StoredReplica& stored;
  UnrepairedBlocks unrepaired;
  ReplicaLog log;
  PartialCopies partial_copies;
  PromiseStore promises{node.store, stored, [this] { on_change(); }};
  RevertBudget revert_budget;
  const GroupId group_id;
  const Member self;
  // The primary or candidate of the promised term, if known.
  Member primary_hint;
  // A role calls it after a change that no message or log sync caused. It can destroy the role.
  Callback<> on_change;
  // True if a primary must send that voter no entry until it has replied. See HistoryTrimmer.
  std::function<bool(MemberId)> must_await_reply;

  const ReplicaMetadata& get_metadata() const { return stored.get_metadata(); }
  template <typename Function>
  void update_metadata(Function modify) {
    ReplicaMetadata metadata = stored.get_metadata();
    modify(metadata);
    stored.set_metadata(std::move(metadata));
  }
  Term get_promised_term() const { return promises.get_promised_term(); }
  // True if the member would keep its promise in a restart, given that `witness` has made it too.
  bool is_promise_recoverable(const Member& witness) const;

  PeerHeader make_header(MemberId receiver_id) const { return {group_id, receiver_id, self}; }
  // The voters of the newest membership, without this member.
  std::vector<Member> list_other_voters() const;
  // The other voters and the retired members.
  std::vector<Member> list_version_sources() const;
  // The spares that may hold the only intact copy of a doubtful write that is not yet resolved
  // here. They must not learn that its position has committed, or they would drop it.
  std::vector<Member> list_awaited_spares() const;
  // Returns false if `member` is unreachable.
  bool send_fill_query(const Member& member, uint64_t nonce) const;
  // Makes the next sync of the store cover the applied entries, which are recorded lazily.
  void flush_applied_entries() { stored.set_metadata(get_metadata()); }

  Rejection make_rejection(uint64_t request_id, Rejection::Reason reason) const;
  void reject_request(ChannelId channel, uint64_t request_id, Rejection::Reason reason) const;
};

}  // namespace steadydisk
