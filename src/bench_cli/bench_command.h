#pragma once

#include "cli/command_line.h"

namespace steadydisk {

void add_bench_commands(CLI::App& group, CommandContext& context);

}  // namespace steadydisk
