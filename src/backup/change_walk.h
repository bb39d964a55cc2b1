#pragma once

#include "backup/direct_client.h"

namespace steadydisk::backup {

using RangeVisitor = absl::FunctionRef<Result<>(Interval bytes, bool is_data)>;

// Visits the ranges within `bytes` that have changed since `base_name`, in ascending order.
// Adjacent ranges may be of the same kind. It stops at the first error, and `visitor` may block.
Result<> visit_changes(const DirectClient& client, Volume& volume, const std::string& base_name,
                       Interval bytes, RangeVisitor visitor);

// The same for the versions that only `snapshot` holds.
Result<> visit_exclusive_versions(const DirectClient& client, Volume& snapshot,
                                  RangeVisitor visitor);

}  // namespace steadydisk::backup
