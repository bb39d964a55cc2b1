#pragma once

#include <filesystem>
#include <memory>

#include "encryption/provider/key_wrapper.h"

// A key file has one wrapping key, as 64 hexadecimal digits, and never changes. Its name is
// NUMBER-ID.key, so a copy from another directory can add keys, but cannot replace one.
namespace steadydisk {

// Creates `directory` with its first key file. Fails if it has any file. Blocks.
Result<> create_key_directory(const std::filesystem::path& directory);

// Wraps with AES-256 as in RFC 3394. Each call reads the files, so a new one needs no restart.
std::unique_ptr<KeyWrapper> make_key_file_wrapper(std::filesystem::path directory);

}  // namespace steadydisk
