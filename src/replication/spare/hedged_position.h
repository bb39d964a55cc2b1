#pragma once

#include "replication/member/member_context.h"

// A voter's record that its copy of an entry may have been counted together with the spare's.
namespace steadydisk {

// Raises the hedged position to the entry at `index`. `on_durable` receives the device's latency in
// microseconds, once that record and the log are durable.
void record_hedged_position(MemberContext& context, LogIndex index, Callback<uint32_t> on_durable);

// At most the end of the stored log: an entry that a later primary has removed was never secured.
LogPosition get_hedged_position(const MemberContext& context);

}  // namespace steadydisk
