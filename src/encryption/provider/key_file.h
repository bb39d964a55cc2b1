#pragma once

#include <filesystem>
#include <memory>

#include "encryption/provider/key_wrapper.h"

// A key file has one wrapping key on each line, as 64 hexadecimal digits, oldest first.
namespace steadydisk {

// Fails if `path` exists. Blocks.
Result<> create_key_file(const std::filesystem::path& path);

// Wraps with AES-256 as in RFC 3394. Each call reads the file, so a new one needs no restart.
std::unique_ptr<KeyWrapper> make_key_file_wrapper(std::filesystem::path path);

}  // namespace steadydisk
