#pragma once

#include <vector>

#include "replication/member/member_context.h"

// A resend may be answered as a duplicate only if two members have stored its real data.
// docs/replication.md gives the rules.
namespace steadydisk {

// One doubt notice for each doubtful write that the gateway may still resend. A notice is an empty
// mutation with that write's sequence number and blocks, and a Doubt. It tells a member that has
// the original that the position may have committed with substitutes.
std::vector<Mutation> list_doubt_notices(const GroupHead& head);

// True if the member applied the duplicate `mutation` below `first_index`, the start of its term,
// and its blocks still have that data. The other copy may have been found unreadable since, so the
// primary appends it again, which changes no block.
bool needs_rewrite(const MemberContext& context, const Mutation& mutation, LogIndex first_index);

}  // namespace steadydisk
