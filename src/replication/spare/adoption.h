#pragma once

#include "replication/member/member_context.h"

namespace steadydisk {

// True if a voter with `log` may append the offered entry, whatever term it has promised.
//
// The spare's log is a prefix of that of the primary of its last term. If it is better than `log`,
// it has every entry of `log` that has committed or is secured, so a conflict removes none of them.
bool may_adopt_entry(const ReplicaLog& log, const SpareOffer& offer);

// Offers a candidate the entries that extend its log, on the candidate's own connection. A voter
// that cannot open connections would otherwise block each election with its better log.
void offer_log_tail(const MemberContext& context, ChannelId channel,
                    const LogPositionReply& candidate_state);

}  // namespace steadydisk
