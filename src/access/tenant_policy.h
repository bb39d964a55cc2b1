#pragma once

#include <optional>
#include <string>

#include "access/request_descriptor.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Whether a provisioner of `tenant` may send a request. The answer depends only on the names in the
// request, so a denial does not reveal whether a volume exists.
bool is_tenant_request(const std::string& tenant, const RequestDescriptor& descriptor);
// The name of the request's first subject that is not the tenant's.
std::optional<std::string> find_foreign_subject(const std::string& tenant,
                                                const RequestDescriptor& descriptor);

// Makes a request for a list select only what belongs to `tenant`.
void restrict_listing(const std::string& tenant, proto::AdminRequest& request);

}  // namespace steadydisk
