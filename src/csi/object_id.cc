#include "csi/object_id.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace steadydisk::csi {
namespace {

// No name contains it, and neither a URL nor a shell needs to quote it there.
constexpr char kSeparator = '~';

}  // namespace

ObjectId parse_object_id(const std::string& id) {
  const size_t position = id.find(kSeparator);
  uint64_t catalog_id = 0;
  if (position == 0 || position == std::string::npos ||
      !absl::SimpleAtoi(id.substr(position + 1), &catalog_id)) {
    return {id, std::nullopt};
  }
  return {id.substr(0, position), catalog_id};
}

std::string get_object_name(const proto::VolumeInfo& volume) { return volume.name(); }

std::string get_object_name(const proto::SnapshotInfo& snapshot) {
  return snapshot.volume() + "@" + snapshot.name();
}

std::string get_object_id(const proto::VolumeInfo& volume) {
  return volume.name() + kSeparator + std::to_string(volume.id());
}

std::string get_object_id(const proto::SnapshotInfo& snapshot) {
  const std::string suffix = kSeparator + std::to_string(snapshot.id());
  // VOLUME, the "@" and one byte of SNAPSHOT always remain.
  const size_t name_bytes =
      std::max(kMaxObjectIdBytes - suffix.size(), snapshot.volume().size() + 2);
  return get_object_name(snapshot).substr(0, name_bytes) + suffix;
}

}  // namespace steadydisk::csi
