#pragma once

#include "replication/member/member_context.h"

namespace steadydisk {

// True if `mutation` is a trim, and the member's log proves that its blocks are holes already. The
// primary then appends an empty mutation instead, so that no member stores a tombstone.
//
// Only the primary may decide this. If each member dropped the trims that it found redundant, their
// versions would differ, and a fill from two sources could miss the trim that replaced the data.
bool is_redundant_trim(const MemberContext& context, const Mutation& mutation);

}  // namespace steadydisk
