#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

inline constexpr uint64_t kMaxVolumeSize = uint64_t{64} << 40;
// A snapshot changes two records for each volume of a consistency group, in one transaction.
inline constexpr size_t kMaxConsistencyGroupSize = CatalogWriter::kMaxAtomicChanges / 2;

Result<> validate_volume_size(uint64_t size_bytes);
Result<> check_consistency_group_size(ClusterState& state, const std::string& name,
                                      size_t new_count);

// Both validate the whole request before anything changes.
Result<AdminTasks> plan_volume_creation(const AdminContext& context,
                                        const proto::CreateVolumes& request, uint64_t request_id);
Result<AdminTasks> plan_volume_deletion(const AdminContext& context,
                                        const proto::DeleteVolumes& request, uint64_t request_id);

}  // namespace steadydisk
