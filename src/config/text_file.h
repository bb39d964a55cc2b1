#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace steadydisk {

// Reads a file of at most 1 MiB. Fails with kNotFound if it does not exist.
Result<std::string> read_text_file(const std::filesystem::path& path);

// Replaces the file atomically. It may not survive a power loss.
Result<> write_text_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace steadydisk
