#pragma once

#include <vector>

#include "replication/member/member_context.h"

// A resend may be answered as a duplicate only if two members have stored its real data.
// model/README.md gives the rules.
namespace steadydisk {

// One doubt notice for each doubtful write that the gateway may still resend. A notice is an empty
// mutation with that write's sequence number and blocks, and a Doubt. It tells a member that has
// the original that the position may have committed with substitutes.
std::vector<Mutation> list_doubt_notices(const GroupHead& head);

// A primary appends a duplicate again if it applied that write below `first_index`, the start of
// its term, and the blocks still have that data: the other copy may have been found unreadable
// since. This is true if the checksums of the newest versions permit that.
bool may_need_rewrite(const MemberContext& context, const Mutation& mutation, LogIndex first_index);

// True if the entry with the sequence number of `mutation` wrote the newest version of each of its
// blocks, so that a rewrite needs no comparison.
bool is_stored_write(const MemberContext& context, const Mutation& mutation);

// `stored` was read for `mutation` while may_need_rewrite() was true, and is intact unless the
// request's watermark proves that `mutation` wrote it. Another write can have the same checksums,
// so only equal bytes prove that a rewrite changes no intact block.
bool needs_rewrite(const MemberContext& context, const Mutation& mutation, LogIndex first_index,
                   const BlockData& stored);

}  // namespace steadydisk
