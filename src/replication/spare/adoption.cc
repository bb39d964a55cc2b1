#include "replication/spare/adoption.h"

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxOfferedBytes = size_t{4} << 20;

bool is_valid_offer(const SpareOffer& offer) {
  const LogEntry& entry = offer.entry;
  return entry.position.index == offer.previous.index + 1 && offer.previous.index >= kBaseIndex &&
         entry.position.term >= offer.previous.term && entry.position <= offer.last_position &&
         (entry.is_readable() ? is_valid_operation(entry.operation)
                              : entry.get_mutation()->blocks.is_valid(kMaxTransferBlocks));
}

}  // namespace

bool may_adopt_entry(const ReplicaLog& log, const SpareOffer& offer) {
  const auto suspended = log.get_suspended_entries();
  return offer.last_position > log.get_last_position() &&
         (suspended.empty() || suspended.back().position.term <= offer.last_position.term) &&
         offer.entry.position.index > log.get_commit_index() &&
         log.contains_position(offer.previous) && !log.contains_position(offer.entry.position) &&
         is_valid_offer(offer);
}

void offer_log_tail(const MemberContext& context, ChannelId channel,
                    const LogPositionReply& candidate_state) {
  const ReplicaLog& log = context.log;
  const Member& candidate = candidate_state.header.sender;
  const LogPosition position = candidate_state.last_position;
  // The log of an unverified member can differ from that of its last term's primary.
  if (context.get_metadata().restart || context.get_metadata().has_unverified_history ||
      position.index < log.get_base_index() || !log.contains_position(position)) {
    return;
  }
  size_t offered_bytes = 0;
  for (LogIndex index = position.index;
       index < log.get_last_index() && offered_bytes < kMaxOfferedBytes; ++index) {
    const LogEntry& entry = log.get_entry(index + 1);
    if (entry.is_doubtful()) {
      return;  // Only a primary's request makes its receiver add its own evidence.
    }
    count_rare_path<"replication.log_tail_offered">();
    const Mutation* mutation = entry.get_mutation();
    offered_bytes += sizeof(entry) + (mutation != nullptr ? mutation->data.size() : 0);
    context.node.transport.send_reply(
        channel, SpareOffer{context.make_header(candidate.id), log.get_last_position(),
                            log.get_position(index), entry});
  }
}

}  // namespace steadydisk
