#include "posix/device_serial.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "posix/files.h"

namespace steadydisk {

std::string read_device_serial(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode)) {
    return "";
  }
  std::filesystem::path directory =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev));
  if (std::error_code error; std::filesystem::exists(directory / "partition", error)) {
    directory /= "..";
  }
  // NVMe and virtio have the first two. The SCSI page has a header of four bytes.
  for (const auto& [name, header_bytes] :
       {std::pair{"device/serial", size_t{0}}, {"serial", 0}, {"device/vpd_pg80", 4}}) {
    if (const std::string text = read_file(directory / name).value_or("");
        text.size() > header_bytes) {
      return std::string(absl::StripAsciiWhitespace(text.substr(header_bytes)));
    }
  }
  return "";
}

}  // namespace steadydisk
