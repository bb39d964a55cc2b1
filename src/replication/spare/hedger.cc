#include "replication/spare/hedger.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/rare_path.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {
namespace {

// Any two such voters are a quorum, also of a joint configuration.
bool is_in_all_voter_lists(const Membership& membership, MemberId member_id) {
  return contains_member(membership.voters, member_id) &&
         (!membership.is_joint() || contains_member(membership.outgoing_voters, member_id));
}

// With voters in fewer than three racks, a commit can be confined to one rack too.
bool may_pair_with_spare(const MemberContext& context, const Member& voter, const Member& spare) {
  const auto& get_rack = context.node.get_rack;
  // Below cluster version 4, neither the store nor a manager of 0.2.1 supplies the racks.
  if (context.node.has_rack_label && get_rack(context.self.node_id).empty()) {
    return false;
  }
  if (get_rack(voter.node_id).empty() || get_rack(voter.node_id) != get_rack(spare.node_id)) {
    return true;
  }
  std::vector<std::string_view> racks;
  for (const Member& member : context.log.get_head().membership.list_all_voters()) {
    const std::string_view rack = get_rack(member.node_id);
    if (rack.empty() || std::ranges::count(racks, rack) == 0) {
      racks.push_back(rack);
    }
  }
  return racks.size() < kReplicaCount;
}

}  // namespace

Hedger::Hedger(MemberContext& context, Term term, LogIndex first_index,
               Callback<uint32_t> on_local_sync)
    : context_(context),
      term_(term),
      first_index_(first_index),
      on_local_sync_(std::move(on_local_sync)),
      timer_(context.node.runtime.loop) {}

LogIndex Hedger::get_secured_index() const {
  const LogIndex voter_durable_index = std::max(local_durable_index_, backup_durable_index_);
  const LogIndex index =
      std::min({spare_durable_index_, voter_durable_index, backup_received_index_});
  // An entry of an earlier term can be replaced even when a quorum holds it.
  return index >= first_index_ && index > context_.log.get_commit_index() ? index : 0;
}

void Hedger::update_hedging(std::optional<Instant> deadline) {
  const ReplicaLog& log = context_.log;
  if (hedged_index_ != 0 && hedged_index_ <= log.get_commit_index()) {
    hedged_index_ = 0;
    send_to_spare(log.get_commit_index(), std::nullopt);
  }
  if (!deadline || get_spare().id == 0 || hedged_index_ == log.get_last_index()) {
    timer_.cancel();
    return;
  }
  // A write is late already if it has waited for an election, or follows a hedged entry.
  const bool is_late = log.get_commit_index() < first_index_ || hedged_index_ != 0;
  const Instant now = context_.node.get_time();
  deadline_ = is_late ? now : std::max(now, *deadline);
  if (timer_.is_pending()) {
    return;
  }
  context_.node.transport.open_link(get_spare().node_id);
  // Even without a delay, a timer lets a loop that was descheduled first read its acknowledgements.
  timer_.start(*deadline_ - now, [this] {
    if (*deadline_ > context_.node.get_time()) {
      update_hedging(deadline_);
    } else if (may_hedge()) {
      hedge_log();
    }
  });
}

// A restarted voter takes a final membership as proof that all earlier hedges have committed. So a
// joint one permits a hedge only while no member can have its final one.
bool Hedger::does_membership_permit_hedge() const {
  const ReplicaLog& log = context_.log;
  const Membership& membership = log.get_head().membership;
  const bool is_own_uncommitted_entry =
      log.get_commit_index() >= first_index_ && !log.is_membership_committed();
  return (membership.is_joint() ? is_own_uncommitted_entry : log.is_membership_committed()) &&
         is_in_all_voter_lists(membership, context_.self.id);
}

bool Hedger::may_hedge() const {
  const ReplicaLog& log = context_.log;
  const GroupHead& head = log.get_head();
  // A doubtful write is no real copy, and the spare could not tell it from the original.
  const bool has_uncommitted_doubt =
      !head.doubtful_writes.empty() &&
      head.doubtful_writes.back().position.index > log.get_commit_index();
  // After a restart, the primary must find the spare in its own stored log.
  return does_membership_permit_hedge() && log.is_membership_durable() && !has_uncommitted_doubt &&
         !head.is_reverting() &&
         context_.node.may_hedge_entries(log.get_last_index() - log.get_commit_index()) &&
         !contains_member(context_.list_awaited_spares(), get_spare().id) &&
         !context_.node.options.wait_for_all_copies;
}

void Hedger::hedge_log() {
  const ReplicaLog& log = context_.log;
  NodeContext& node = context_.node;
  const LogIndex last_index = log.get_last_index();
  sent_index_ = std::max(sent_index_, log.get_commit_index());
  if (!node.transport.has_send_capacity(get_spare().node_id) ||
      !node.hedge_policy.take_budget(last_index - sent_index_)) {
    count_rare_path<"replication.hedge_limited">();
    return;
  }
  count_rare_path<"replication.log_hedged">();
  hedged_spare_ = get_spare();
  hedged_index_ = last_index;
  while (sent_index_ < last_index && node.transport.has_send_capacity(hedged_spare_.node_id) &&
         send_to_spare(sent_index_, log.get_entry(sent_index_ + 1))) {
    ++sent_index_;
    ++node.statistics.hedged_entry_count;
  }
  for (const Member& backup : context_.list_other_voters()) {
    if (is_in_all_voter_lists(log.get_head().membership, backup.id)) {
      node.transport.send_to_peer(
          backup.node_id, HedgeRequest{context_.make_header(backup.id), term_, round_, last_index});
    }
  }
  record_hedged_position(context_, last_index,
                         lifetime_.bind([this, last_index](uint32_t device_us) {
                           if (may_pair_with_spare(context_, context_.self, hedged_spare_)) {
                             local_durable_index_ = last_index;
                           }
                           on_local_sync_(device_us);
                         }));
}

bool Hedger::send_to_spare(LogIndex previous_index, std::optional<LogEntry> entry) {
  const ReplicaLog& log = context_.log;
  const Membership& membership = log.get_head().membership;
  // An outgoing voter may be the only one that has the predecessor of the spare's entries.
  const auto& voters = membership.is_joint() ? membership.outgoing_voters : membership.voters;
  return context_.node.transport.send_to_peer(
      hedged_spare_.node_id, SpareAppend{context_.make_header(hedged_spare_.id), term_,
                                         log.get_position(log.get_commit_index()), voters,
                                         log.get_position(previous_index), std::move(entry)});
}

void Hedger::handle_reply(const HedgeReply& reply) {
  if (reply.term != term_ || reply.index > hedged_index_) {
    return;
  }
  const auto raise_index = [&](LogIndex& index) { index = std::max(index, reply.index); };
  if (reply.header.sender == hedged_spare_) {
    if (reply.status == HedgeReply::Status::kDurable) {
      raise_index(spare_durable_index_);
    } else {
      sent_index_ = 0;  // The next hedge starts over.
    }
  } else if (reply.round == round_) {
    raise_index(backup_received_index_);
    if (reply.status == HedgeReply::Status::kDurable &&
        may_pair_with_spare(context_, reply.header.sender, hedged_spare_)) {
      raise_index(backup_durable_index_);
    }
  }
}

void Hedger::discard_backup_replies() {
  ++round_;
  backup_received_index_ = backup_durable_index_ = 0;
}

}  // namespace steadydisk
