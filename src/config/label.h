#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace steadydisk {

// Removes the whitespace around a failure domain's label, and refuses invisible characters in it.
// Either would make two labels that look equal count as two domains. `key` is for the error.
Result<> normalize_label(std::string_view key, std::string& label);

}  // namespace steadydisk
