#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// `kind` says in the error what `name` names.
Result<> validate_name(std::string_view kind, std::string_view name);

// For a volume or consistency group, which may also be named TENANT/NAME.
Result<> validate_owned_name(std::string_view kind, std::string_view name);
// Fails unless `volume` and the nonempty `consistency_group` have the same tenant.
Result<> validate_group_tenant(std::string_view volume, std::string_view consistency_group);

// Fails if `names` is empty or has a duplicate.
Result<> validate_name_list(std::vector<std::string> names);

// The first `limit` names, separated by commas, and the number of the rest.
std::string format_name_list(const std::vector<std::string>& names, size_t limit = 10);

}  // namespace steadydisk
