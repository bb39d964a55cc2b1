#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

namespace steadydisk {

// Such as "clone of golden@v1, 37% done".
std::string format_copy_progress(const proto::CopyProgress& progress);

// Returns once none of the volumes has an unfinished clone copy or revert, and shows the progress.
Result<> wait_for_copies(const CommandContext& context, const std::vector<std::string>& names);

}  // namespace steadydisk
