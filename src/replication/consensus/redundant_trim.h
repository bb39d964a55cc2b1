#pragma once

#include "replication/member/member_context.h"

namespace steadydisk {

// Replaces a trim by a mutation with the same effect that leaves fewer tombstones: an empty one if
// the member's log proves that its blocks are holes already, or a wide trim that also covers the
// surrounding extents without data. `level` is the highest of the voters' stores.
//
// Only the primary may decide this. If each member dropped the trims that it found redundant, their
// versions would differ, and a fill from two sources could miss the trim that replaced the data.
void simplify_trim(const MemberContext& context, SpaceLevel level, Mutation& mutation);

// True if `mutation` is a trim that frees space and adds no metadata, which any level admits.
bool is_shrinking_trim(const MemberContext& context, const Mutation& mutation);

}  // namespace steadydisk
