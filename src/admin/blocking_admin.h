#pragma once

#include <absl/functional/function_ref.h>

#include "admin/admin_client.h"
#include "config/client_config.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// Creates an event loop on the calling thread, and a runtime with the credential of `config`.
// `action` runs the loop.
Result<> run_with_runtime(const ClientConfig& config,
                          absl::FunctionRef<Result<>(UringEventLoop&, Runtime)> action);

// Runs one AdminClient request on an event loop of its own and waits for the result. Any thread
// may call it, also concurrently, but not from inside an event loop's callback.
Result<proto::AdminReply> send_admin_request(const ClientConfig& config,
                                             proto::AdminRequest request,
                                             AdminTimeouts timeouts = {});

Result<proto::ClusterStatus> get_cluster_status(const ClientConfig& config,
                                                AdminTimeouts timeouts = {});

}  // namespace steadydisk
