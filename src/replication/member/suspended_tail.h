#pragma once

#include <optional>

#include "replication/member/member_context.h"

// How suspended entries are replaced or removed without the loss of an intact block.
namespace steadydisk {

// The doubtful write for the position of `entry`. Sets `doubt.has_previous_data`.
LogEntry make_doubtful_write(LogEntry entry, Doubt doubt, std::optional<Buffer> previous_data);

// Returns true if the member may install `state` now. Otherwise it starts the changes after which
// the install skips none of its committed entries, and the primary must send its state again. Each
// doubt of `state` must have the member's evidence.
[[nodiscard]] bool prepare_tail_for_install(MemberContext& context, const GroupState& state);

}  // namespace steadydisk
