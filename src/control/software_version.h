#pragma once

#include <algorithm>
#include <string>

#include "base/version.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Stands for a peer that announces no SoftwareVersion.
inline proto::SoftwareVersion describe_first_release() {
  proto::SoftwareVersion software;
  software.set_release("0.1.0");
  software.set_supported_version(kOldestVersion);
  return software;
}

inline proto::SoftwareVersion describe_software(const VersionState& versions) {
  proto::SoftwareVersion software;
  software.set_release(std::string(get_release()));
  software.set_supported_version(versions.get_supported_version());
  return software;
}

// `message` has a field `software`.
proto::SoftwareVersion get_announced_software(const auto& message) {
  return message.has_software() ? message.software() : describe_first_release();
}

// False for the releases before the previous one.
inline bool is_compatible_release(const proto::SoftwareVersion& software) {
  return software.supported_version() >= kMinServingVersion;
}

// The version of a control connection: the newest that both ends support.
inline FormatVersion negotiate_version(const VersionState& versions,
                                       const proto::SoftwareVersion& peer) {
  return static_cast<FormatVersion>(std::clamp<uint32_t>(peer.supported_version(), kOldestVersion,
                                                         versions.get_supported_version()));
}

}  // namespace steadydisk
