#include "replication/spare/adoption.h"

namespace steadydisk {
namespace {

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

}  // namespace steadydisk
