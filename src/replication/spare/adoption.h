#pragma once

#include "replication/member/replica_log.h"

namespace steadydisk {

// True if a voter with `log` may append the offered entry, whatever term it has promised.
//
// The spare's log is a prefix of that of the primary of its last term. If it is better than `log`,
// it has every entry of `log` that has committed or is secured, so a conflict removes none of them.
bool may_adopt_entry(const ReplicaLog& log, const SpareOffer& offer);

}  // namespace steadydisk
