#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace steadydisk {

// Such as "clone of golden@v1, 37% done".
std::string format_copy_progress(const proto::CopyProgress& progress);

// Returns once none of the volumes has an unfinished clone copy or revert, and shows the progress.
Result<> wait_for_copies(const CommandContext& context, const std::vector<std::string>& names);
// The same for the volumes of `snapshots`. Fails if one has since been reverted to another.
Result<> wait_for_reverts(const CommandContext& context,
                          const google::protobuf::RepeatedPtrField<proto::SnapshotInfo>& snapshots);

}  // namespace steadydisk
