#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/callback.h"

// One number versions all messages and stored records. See docs/operations/upgrade.md.
namespace steadydisk {

using FormatVersion = uint16_t;

// Of the oldest stored data, of control frames, and of a process that has not joined a cluster.
inline constexpr FormatVersion kOldestVersion = 1;
// The newest version of each release. Version 3 is only a layout of the superblock.
inline constexpr FormatVersion kRelease02Version = 2;
inline constexpr FormatVersion kRelease03Version = 4;
inline constexpr FormatVersion kRelease04Version = 5;
inline constexpr FormatVersion kRelease05Version = 6;

// The lowest cluster version at which guests are served, and the lowest that a peer must support.
inline constexpr FormatVersion kMinServingVersion = kRelease04Version;
inline constexpr FormatVersion kNewestVersion = kRelease05Version;

// The release of this program, such as "0.2.0".
std::string_view get_release();

// The newest version that a process supports, and the cluster version as far as it knows. Every
// daemon of the cluster supports the cluster version, which never falls. Nothing of a higher
// version may be stored, because any daemon may still return to an older release.
class VersionState {
 public:
  // Only a simulation of an older release passes `supported_version`.
  explicit VersionState(FormatVersion supported_version = kNewestVersion)
      : supported_version_(supported_version) {}

  FormatVersion get_supported_version() const { return supported_version_; }
  FormatVersion get_cluster_version() const { return cluster_version_; }

  // Does nothing unless `version` is above the cluster version. It must be supported.
  void raise_cluster_version(FormatVersion version);
  // `on_rise` runs inside raise_cluster_version(), until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> subscribe_to_rise(Callback<> on_rise);

 private:
  FormatVersion supported_version_;
  FormatVersion cluster_version_ = kOldestVersion;
  std::vector<std::weak_ptr<Callback<>>> subscribers_;
};

}  // namespace steadydisk
