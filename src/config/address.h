#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// Checks that each address has the syntax "HOST:PORT" or "unix:PATH". Resolves nothing.
Result<> check_addresses(const std::vector<std::string>& addresses);

}  // namespace steadydisk
