#pragma once

#include "replication/member/member_context.h"

// A doubtful write is undone only if each member that its Doubt names never stored the original.
// A member's own record of the doubt is its durable answer: the record names the member only if
// that is certain. An entry that a release up to 0.2.0 may have torn counts as never stored, since
// a power loss alone can leave it on two members.
namespace steadydisk {

enum class WriteEvidence : uint8_t {
  kNeverStored,
  kMaybeStored,
  kUnverified,  // The manager's record has yet to show whether the store was rolled back.
};

// Whether the member has ever stored the original of the doubtful write at `position`.
WriteEvidence find_write_evidence(const MemberContext& context, LogPosition position);
// The same for a repair, which names only the index, and follows a probe with the term history.
WriteEvidence find_committed_write_evidence(const MemberContext& context, LogIndex index);

// True if the member's record of the doubtful write at `index` permits its undo without the denial
// of `member_id`.
bool may_undo_without_denial(const MemberContext& context, LogIndex index, MemberId member_id);

// Call before the member stores `doubt` for the write at `position`. A member that already has a
// record of that write keeps it, and so its answer. Any other replaces its id in `doubt` with a
// lost copy, unless it never stored the write. False if it must not store `doubt` yet.
[[nodiscard]] bool add_write_evidence(const MemberContext& context, LogPosition position,
                                      Doubt& doubt);

}  // namespace steadydisk
