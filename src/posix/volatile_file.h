#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

// A file that is replaced atomically, also on a file system that has filled since the first
// replacement. A crash of the machine can leave any contents. Both functions block.
namespace steadydisk {

// Overwrites `path` + ".spare" in place, and exchanges the two files.
Result<> replace_volatile_file(const std::string& path, std::string_view contents);
// Fails with kNotFound if the file does not exist.
Result<std::string> read_volatile_file(const std::string& path);

}  // namespace steadydisk
