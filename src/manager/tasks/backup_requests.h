#pragma once

#include "manager/server/leader_context.h"

// Lets a backup client read snapshots and write an import without a gateway.
namespace steadydisk {

Result<> access_snapshots(const LeaderContext& context, const proto::AccessSnapshots& request,
                          proto::AdminReply& reply);

Result<> change_import(const LeaderContext& context, const proto::ChangeImport& request,
                       proto::AdminReply& reply);

// Fails unless the volume has an unfinished import whose latest grant is `grant`.
Result<> check_import_grant(const VolumeState& volume, uint64_t grant);

}  // namespace steadydisk
