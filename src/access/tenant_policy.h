#pragma once

#include <string>

#include "control/admin.pb.h"

namespace steadydisk {

// Whether a provisioner of `tenant` may send `request`. The answer depends only on the names in the
// request, so a denial does not reveal whether a volume exists.
bool is_tenant_request(const std::string& tenant, const proto::AdminRequest& request);

// Makes a request for a list select only what belongs to `tenant`.
void restrict_listing(const std::string& tenant, proto::AdminRequest& request);

}  // namespace steadydisk
