#pragma once

#include "cli/command.h"

namespace steadydisk {

void add_late_request_commands(CLI::App& volume_group, CommandContext& context);

}  // namespace steadydisk
