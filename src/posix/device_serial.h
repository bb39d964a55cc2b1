#pragma once

#include <string>

namespace steadydisk {

// The serial number of the drive that holds the block device `path`, from sysfs. Empty for a file,
// and if the kernel does not know it.
std::string read_device_serial(const std::string& path);

}  // namespace steadydisk
