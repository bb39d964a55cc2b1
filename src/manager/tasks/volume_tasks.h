#pragma once

#include "catalog/record_limits.h"
#include "manager/tasks/admin_task.h"

namespace steadydisk {

Result<> validate_volume_size(uint64_t size_bytes);
Result<> check_consistency_group_size(ClusterState& state, const std::string& name,
                                      size_t new_count);

// Both validate the whole request before anything changes.
Result<AdminTasks> plan_volume_creation(const AdminContext& context,
                                        const proto::CreateVolumes& request, uint64_t request_id);
Result<AdminTasks> plan_volume_deletion(const AdminContext& context,
                                        const proto::AdminRequest& request,
                                        proto::AdminReply& reply);

// Fails if the volume is attached or has snapshots. `is_forced` is DeleteVolumes.force.
Result<> delete_volume(const AdminContext& context, VolumeState& volume, bool is_forced);

}  // namespace steadydisk
