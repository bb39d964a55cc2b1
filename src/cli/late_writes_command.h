#pragma once

#include "cli/command.h"

namespace steadydisk {

void add_late_writes_command(CLI::App& volume_group, CommandContext& context);

}  // namespace steadydisk
