#pragma once

#include <sys/un.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/export_token.h"
#include "base/tenant_name.h"

namespace steadydisk {

// Returns "DIRECTORY/VOLUME.sock" or "DIRECTORY/VOLUME:TOKEN.sock", with '+' after a tenant. Before
// a token, VOLUME is shortened to fit a socket address. Empty if there is no such path.
inline std::string make_vhost_user_path(std::string_view directory, std::string_view export_name) {
  constexpr std::string_view kExtension = ".sock";
  constexpr size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;
  std::string volume(get_plain_name(export_name));
  const std::string suffix = std::string(export_name.substr(volume.size())).append(kExtension);
  const size_t fixed_bytes = directory.size() + 1 + suffix.size();
  if (directory.empty() || volume.empty() ||
      fixed_bytes + (is_plain_name(export_name) ? volume.size() : 0) > kMaxPathBytes) {
    return "";
  }
  volume.resize(std::min(volume.size(), kMaxPathBytes - fixed_bytes));
  std::ranges::replace(volume, kTenantSeparator, '+');
  return std::string(directory) + "/" + volume + suffix;
}

}  // namespace steadydisk
