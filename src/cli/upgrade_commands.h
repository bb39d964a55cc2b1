#pragma once

#include "cli/command.h"
#include "cli/output.h"

namespace steadydisk {

// The rows of `status` on releases and the cluster version.
std::vector<TableRow> make_version_rows(const proto::ClusterStatus& status);

void add_upgrade_commands(CLI::App& app, CommandContext& context);

}  // namespace steadydisk
