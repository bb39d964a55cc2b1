#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "api/request_forwarder.h"

namespace steadydisk::api {

// Translates between steadydisk_v1.proto and the manager's requests. `forwarder` outlives it.
std::unique_ptr<grpc::Service> make_provisioning_service(RequestForwarder& forwarder);

}  // namespace steadydisk::api
