#pragma once

#include <functional>
#include <optional>
#include <string>

#include "access/request_descriptor.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Returns true if the snapshot exists and is shared. An empty function shares nothing.
using SharingQuery = std::function<bool(const std::string& volume, const std::string& snapshot)>;

// Whether a provisioner of `tenant` may send a request. The answer depends only on the names in the
// request and on the shared snapshots, so a denial does not reveal whether a volume exists.
bool is_tenant_request(const std::string& tenant, const RequestDescriptor& descriptor,
                       const SharingQuery& is_shared);
// The name of the request's first subject that is neither the tenant's nor shared.
std::optional<std::string> find_foreign_subject(const std::string& tenant,
                                                const RequestDescriptor& descriptor,
                                                const SharingQuery& is_shared);

// Makes a request for a list select only what belongs to `tenant`.
void restrict_listing(const std::string& tenant, proto::AdminRequest& request);

}  // namespace steadydisk
