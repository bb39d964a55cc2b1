#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "posix/descriptor.h"

// Whole files. Every function blocks.
namespace steadydisk {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPublicFileMode = 0644;

// Fails with kNotFound if the file does not exist, and refuses one above `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes = 1 << 20);

// Replaces the file atomically and durably. It gets its directory's owner.
Result<> replace_file(const std::filesystem::path& path, std::string_view contents,
                      mode_t mode = kPrivateFileMode);

// A value that survives a rename, an overwrite and a reboot, and that a copy of the file lacks.
// All block devices have the same one. Zero if `path` cannot be examined.
uint64_t read_file_identity(const std::filesystem::path& path);

// Waits for other holders. The lock lasts as long as the descriptor.
Result<FileDescriptor> lock_directory(const std::filesystem::path& path);

// Gives the last component mode 0700 if it creates it.
Result<> create_private_directory(const std::filesystem::path& path);

}  // namespace steadydisk
