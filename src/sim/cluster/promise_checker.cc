#include "sim/cluster/promise_checker.h"

#include <fmt/format.h>

#include <variant>

namespace steadydisk::sim {

Violation PromiseChecker::check_sent_message(const std::string& process, const Message& message) {
  if (const auto* append = std::get_if<AppendRequest>(&message)) {
    record_win(process, append->header.sender.id, append->term);
  } else if (const auto* request = std::get_if<VoteRequest>(&message)) {
    return check_promise(process, request->header, request->term - 1);
  } else if (const auto* vote = std::get_if<VoteReply>(&message);
             vote != nullptr && vote->is_granted) {
    pending_votes_[{vote->header.receiver_id, vote->term}][vote->header.sender.id] = process;
    return check_promise(process, vote->header, vote->term - 1);
  } else if (const auto* reply = std::get_if<AppendReply>(&message);
             reply != nullptr && reply->status == AppendReply::Status::kDurable) {
    return check_promise(process, reply->header, reply->term);
  }
  return std::nullopt;
}

void PromiseChecker::record_win(const std::string& process, MemberId winner_id, Term term) {
  if (promises_[winner_id].term >= term) {
    return;
  }
  promises_[winner_id] = {term, process};
  if (const auto votes = pending_votes_.extract({winner_id, term})) {
    for (const auto& [voter_id, voter_process] : votes.mapped()) {
      if (Promise& promise = promises_[voter_id]; promise.term < term) {
        promise = {term, voter_process};
      }
    }
  }
}

// Within one process, a reply that has waited for a sync can follow a later promise.
Violation PromiseChecker::check_promise(const std::string& process, const PeerHeader& header,
                                        Term term) const {
  const auto entry = promises_.find(header.sender.id);
  if (entry == promises_.end() || entry->second.term <= term || entry->second.process == process) {
    return std::nullopt;
  }
  return fmt::format(
      "promise: after a restart, member_id={} of group_id={} acts in term={}, although it took "
      "part in the election of term={}",
      header.sender.id, header.group_id, term, entry->second.term);
}

}  // namespace steadydisk::sim
