#pragma once

#include "cli/command.h"

namespace steadydisk {

using BackupSelections = google::protobuf::RepeatedPtrField<proto::BackupSelection>;

// Joins all pages, and sorts the backups by volume and time.
Result<proto::BackupPage> fetch_backup_pages(const CommandContext& context,
                                             const std::string& repository,
                                             const BackupSelections& selections);

// Every volume's backups of `snapshot`. A restarting server can omit objects from a listing, so
// this is the union of two.
Result<proto::BackupPage> fetch_snapshot_backups(const CommandContext& context,
                                                 const std::string& repository,
                                                 const std::string& snapshot);

// Fails if the backups in `page` and the existing `volumes` leave a restored consistency group
// without some of its volumes. Warns of one whose snapshots were not taken together.
Result<> check_groups_complete(const proto::BackupPage& page, const proto::AdminReply& volumes);

// Fails if `page` has an unreadable backup of a volume that neither exists nor has another backup.
Result<> check_no_volume_is_hidden(const proto::BackupPage& page, const proto::AdminReply& volumes);

// Fails if the listing of `page` may have omitted a volume unnoticed.
Result<> check_listing_is_verified(const CommandContext& context, const std::string& repository,
                                   const proto::BackupPage& page);

}  // namespace steadydisk
