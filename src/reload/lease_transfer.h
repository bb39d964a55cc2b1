#pragma once

#include <cstdint>
#include <vector>

#include "reload/reload.pb.h"
#include "volume/export_lease.h"

namespace steadydisk::reload {

// `lease` may be null.
uint64_t find_volume_id(const ExportLease* lease);
// The exports that the client has named without a token.
std::vector<ExportToken> list_plain_name_tokens(const ExportLease& lease);

// `lease` must then be destroyed. That leaves its plain names clean.
proto::reload::Lease export_lease(ExportLease& lease);

// `lease` was opened with `exported.export_name()`, and holds bases of the same names. Admits its
// client, or fails if it refers to another export than the original.
Result<> import_lease(const proto::reload::Lease& exported, ExportLease& lease);

}  // namespace steadydisk::reload
