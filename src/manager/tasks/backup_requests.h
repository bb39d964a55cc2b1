#pragma once

#include "manager/tasks/admin_task.h"

// Lets a backup client read snapshots and write an import without a gateway.
namespace steadydisk {

Result<> access_snapshots(const LeaderContext& context, const proto::AccessSnapshots& request,
                          proto::AdminReply& reply);

// Of the stream that a BEGIN describes, without its base.
Result<proto::ImportState> make_import_state(const proto::ChangeImport& request);

Result<AdminTasks> plan_import_change(const AdminContext& context,
                                      const proto::AdminRequest& request);

// Has the volume's groups commit a new CatalogMark, unless the latest one says the same.
void set_import_mark(ClusterState& state, VolumeState& volume, bool is_unfinished);

// Fails unless the volume has an unfinished import whose latest grant is `grant`.
Result<> check_import_grant(const VolumeState& volume, uint64_t grant);

}  // namespace steadydisk
