#pragma once

#include "cli/command.h"

namespace steadydisk {

void add_catalog_commands(CLI::App& app, CommandContext& context);

}  // namespace steadydisk
