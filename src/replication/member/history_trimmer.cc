#include "replication/member/history_trimmer.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kMinProbeInterval = 200ms;
constexpr Duration kMaxProbeInterval = 30s;
// A silent member's log ends in the history as it was when the member stopped, or just after it.
// With that part, the member keeps its tail as a third copy, and a divergence is still detected.
constexpr size_t kMaxUnmatchedTermCount = GroupState::kMaxTermStarts + 16;
// A member that has missed a probe can still have received the first entries of this many terms.
constexpr size_t kSilenceMarginTermCount = 4;

LogIndex find_prefix_end(const IntervalSet& indexes) {
  return indexes.contains(kBaseIndex) ? indexes.get_intervals().front().end : 0;
}

IntervalSet list_held_indexes(LogIndex applied_index, const IntervalSet& gaps) {
  IntervalSet indexes{{kBaseIndex, applied_index + 1}};
  indexes.erase_all(gaps);
  return indexes;
}

// A pending version may be a placeholder, whose only intact copy is in a silent member's tail.
IntervalSet list_lacking_indexes(const MemberContext& context) {
  IntervalSet indexes = context.get_metadata().gaps;
  indexes.insert({kBaseIndex, context.unrepaired.get_highest_pending_index() + 1});
  return indexes;
}

void insert_indexes(IntervalSet& target, const IntervalSet& indexes) {
  for (const Interval interval : indexes.get_intervals()) {
    target.insert(interval);
  }
}

}  // namespace

bool HistoryTrimmer::has_excess_terms() const {
  return context_.log.get_applied_state().term_starts.size() > GroupState::kMaxTermStarts;
}

void HistoryTrimmer::schedule_probes() {
  if (!has_excess_terms()) {
    return;
  }
  // The history grows with each term, so a new one ends the backoff.
  if (retry_count_ > 0 && context_.log.get_applied_state().head.position.term != probed_term_) {
    retry_count_ = 0;
    timer_.cancel();
  }
  if (!timer_.is_pending()) {
    timer_.start(compute_backoff(kMinProbeInterval, retry_count_, kMaxProbeInterval),
                 [this] { send_probes(); });
  }
}

void HistoryTrimmer::send_probes() {
  if (!has_excess_terms()) {
    return;
  }
  probed_term_ = context_.log.get_applied_state().head.position.term;
  ++retry_count_;
  schedule_probes();
  context_.flush_applied_entries();
  context_.node.store.sync(
      lifetime_.bind([this, indexes = list_held_indexes(context_.log.get_applied_index(),
                                                        list_lacking_indexes(context_))] {
        own_indexes_ = indexes;
        peer_indexes_ = {};
        peer_prefix_end_ = 0;
        for (auto& [member_id, peer] : peers_) {
          peer.has_answered = false;
        }
        const GroupState& state = context_.log.get_applied_state();
        for (const Member& member : context_.list_version_sources()) {
          context_.node.transport.send_to_peer(
              member.node_id, HeldIndexQuery{context_.make_header(member.id),
                                             state.head.position.index, state.list_known_terms()});
        }
      }));
}

HeldIndexReply HistoryTrimmer::report_held_indexes(MemberId receiver_id) {
  context_.flush_applied_entries();
  HeldIndexReply reply{.header = context_.make_header(receiver_id),
                       .applied_position = context_.log.get_applied_state().head.position,
                       .missing_indexes = list_lacking_indexes(context_)};
  for (const Member& member : context_.list_version_sources()) {
    if (member.id != receiver_id) {
      insert_indexes(reply.peer_end_indexes, list_end_indexes(member.id));
    }
  }
  return reply;
}

void HistoryTrimmer::handle_reply(const HeldIndexReply& reply) {
  const std::vector<Member> peers = context_.list_version_sources();
  if (!contains_member(peers, reply.header.sender.id) || !reply.missing_indexes.is_valid() ||
      !reply.peer_end_indexes.is_valid() ||
      context_.log.contradicts_commit(reply.applied_position)) {
    return;
  }
  std::erase_if(peers_, [&](const auto& entry) { return !contains_member(peers, entry.first); });
  peers_[reply.header.sender.id] = {.matched_index = reply.applied_position.index,
                                    .has_answered = true,
                                    .peer_end_indexes = reply.peer_end_indexes};
  for (const Member& member : peers) {
    if (PeerProgress& peer = peers_[member.id]; !peer.has_answered && !peer.silence_index) {
      peer.silence_index = std::max(context_.log.get_commit_index(), reply.applied_position.index);
    }
  }
  // With over three voters, a primary and its backup can both be out of this member's reach.
  if (context_.log.get_head().membership.is_joint()) {
    clear_silence_indexes();
  }
  const IntervalSet indexes =
      list_held_indexes(reply.applied_position.index, reply.missing_indexes);
  insert_indexes(peer_indexes_, indexes);
  // The sender remains a holder only while its last term is known, so it cannot vouch for that one.
  peer_prefix_end_ =
      std::max(peer_prefix_end_, std::min(find_prefix_end(indexes), reply.applied_position.index));
  drop_terms();
}

void HistoryTrimmer::record_contact(MemberId member_id) {
  if (const auto peer = peers_.find(member_id); peer != peers_.end()) {
    peer->second.silence_index.reset();
  }
}

void HistoryTrimmer::clear_silence_indexes() {
  for (auto& [member_id, peer] : peers_) {
    peer.silence_index.reset();
  }
}

LogIndex HistoryTrimmer::get_matched_index() const {
  LogIndex index = context_.log.get_applied_index();
  for (const auto& [member_id, peer] : peers_) {
    index = std::min(index, peer.matched_index);
  }
  return index;
}

LogIndex HistoryTrimmer::get_replicated_prefix_end() const {
  return std::min(find_prefix_end(own_indexes_), peer_prefix_end_);
}

IntervalSet HistoryTrimmer::list_end_indexes(MemberId member_id) const {
  const auto entry = peers_.find(member_id);
  const PeerProgress peer = entry != peers_.end() ? entry->second : PeerProgress{};
  const std::vector<LogPosition>& starts = context_.log.get_applied_state().term_starts;
  IntervalSet indexes;
  for (size_t offset = 0; offset < starts.size(); ++offset) {
    const LogIndex end = offset + 1 < starts.size() ? starts[offset + 1].index
                                                    : context_.log.get_applied_index() + 1;
    const LogIndex margin_index = starts[offset - std::min(offset, kSilenceMarginTermCount)].index;
    // A member that returns can stop at any of the cached entries.
    if (starts[offset].term != 0 && end > peer.matched_index &&
        (!peer.silence_index || margin_index <= *peer.silence_index ||
         end > context_.log.get_base_index())) {
      indexes.insert({starts[offset].index, end});
    }
  }
  return indexes;
}

bool HistoryTrimmer::must_await_reply(MemberId member_id) const {
  const auto peer = peers_.find(member_id);
  const LogIndex term_start = context_.log.get_applied_state().term_starts.back().index;
  return peer != peers_.end() && peer->second.silence_index.value_or(term_start) < term_start &&
         get_replicated_prefix_end() < term_start;
}

void HistoryTrimmer::drop_terms() {
  const IntervalSet replicated_indexes = own_indexes_.get_intersection(peer_indexes_);
  const LogIndex matched_index = get_matched_index();
  // No acknowledged entry depends on these terms, so they do not use the metadata's reserve.
  const bool keeps_unmatched_terms =
      context_.node.store.get_space_level() == SpaceLevel::kAvailable;
  const LogIndex replicated_prefix_end = get_replicated_prefix_end();
  IntervalSet peer_end_indexes;
  for (const auto& [member_id, peer] : peers_) {
    insert_indexes(peer_end_indexes, list_end_indexes(member_id));
    insert_indexes(peer_end_indexes, peer.peer_end_indexes);
  }
  size_t unmatched_count = 0;
  const std::vector<LogPosition> starts = context_.log.get_applied_state().term_starts;
  for (size_t offset = 0; offset + GroupState::kMaxTermStarts < starts.size(); ++offset) {
    const Interval indexes{starts[offset].index, starts[offset + 1].index};
    if (starts[offset].term == 0) {
      continue;
    }
    if (keeps_unmatched_terms && indexes.end > matched_index &&
        ++unmatched_count <= kMaxUnmatchedTermCount) {
      continue;
    }
    if (indexes.end > replicated_prefix_end && peer_end_indexes.contains(indexes.begin)) {
      continue;
    }
    if (replicated_indexes.contains_all({indexes})) {
      count_rare_path<"replication.term_dropped">();
      context_.stored.drop_term(indexes.begin);
    }
  }
}

}  // namespace steadydisk
