#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// File systems and mounts on a block device. Every function blocks.
namespace steadydisk::csi {

struct Mount {
  std::filesystem::path path;
  bool is_block = false;  // It binds the device's node, and not its file system.
  bool is_read_only = false;

  // True also if symbolic links or mount propagation give the mount point a second path.
  bool is_at(const std::filesystem::path& other_path) const;
};

Result<std::vector<Mount>> list_mounts(const std::string& device_path);

// With the flag "ro" it fails with kFailedPrecondition for a blank device. Otherwise it first
// creates or repairs the ext4 file system.
Result<> mount_file_system(const std::string& device_path, const std::filesystem::path& path,
                           const std::vector<std::string>& flags);
bool has_read_only_flag(const std::vector<std::string>& flags);
// Fails with kFailedPrecondition if the file system that is mounted writable at `path` has aborted.
Result<> check_not_aborted(const std::filesystem::path& path);
// Grows a mounted file system to the size of its device.
Result<> grow_file_system(const std::string& device_path);
// Creates `target` if it is missing. Fails with kAlreadyExists if that is a mount point.
Result<> bind_path(const std::filesystem::path& source, const std::filesystem::path& target,
                   bool is_read_only);
Result<> unmount_path(const std::filesystem::path& path);
// Accepts a missing path, and removes no data.
Result<> remove_mount_point(const std::filesystem::path& path);
// Replaces an empty directory, which ends the mounts on it in all other mount namespaces.
Result<> recreate_mount_point(const std::filesystem::path& path);

// A read-only mount of a device's node does not prevent writes to the device.
Result<> set_device_read_only(const std::string& device_path, bool is_read_only);
Result<uint64_t> get_device_size(const std::string& device_path);

}  // namespace steadydisk::csi
