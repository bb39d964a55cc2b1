#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Validates the whole request before any task changes a node.
Result<AdminTasks> plan_node_change(const AdminContext& context,
                                    const proto::AdminRequest& request);

// Fails, naming the cause, unless every group keeps two complete copies without the named nodes.
Result<AdminTasks> plan_stop_check(const AdminContext& context,
                                   const proto::CheckNodeStop& request);

// "active", "maintenance", "draining" or "drained".
std::string_view get_node_mode(const NodeState& node);

}  // namespace steadydisk
