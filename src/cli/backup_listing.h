#pragma once

#include "cli/command.h"

namespace steadydisk {

using BackupSelections = google::protobuf::RepeatedPtrField<proto::BackupSelection>;

// Joins all pages, and sorts the backups by volume and time.
Result<proto::BackupPage> fetch_backup_pages(const CommandContext& context,
                                             const std::string& repository,
                                             const BackupSelections& selections);

}  // namespace steadydisk
