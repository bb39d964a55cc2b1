#pragma once

#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace steadydisk {

// Runs one AdminClient request on an event loop of its own and waits for the result. Any thread
// may call it, also concurrently, but not from inside an event loop's callback.
Result<proto::AdminReply> send_admin_request(const std::vector<std::string>& manager_addresses,
                                             proto::AdminRequest request,
                                             AdminTimeouts timeouts = {});

Result<proto::ClusterStatus> get_cluster_status(const std::vector<std::string>& manager_addresses,
                                                AdminTimeouts timeouts = {});

}  // namespace steadydisk
