#pragma once

#include "cli/command.h"

// What the parts of the `snapshot` command share.
namespace steadydisk {

// Splits VOLUME@SNAPSHOT.
Result<proto::SnapshotName> parse_snapshot_name(const std::string& name);

void add_backup_commands(CLI::App& group, CommandContext& context);
void add_schedule_commands(CLI::App& snapshot_group, CommandContext& context);

}  // namespace steadydisk
