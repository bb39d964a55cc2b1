#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "control/admin.pb.h"

// The id of a volume is VOLUME~CATALOG_ID, and that of a snapshot VOLUME@SNAPSHOT~CATALOG_ID. The
// catalog reuses names but no ids, so a repeated call cannot reach a later object of the same name.
// A name alone, as an administrator writes it for an existing object, matches any catalog id.
namespace steadydisk::csi {

// The specification's limit. A longer snapshot id has only a prefix of SNAPSHOT.
inline constexpr size_t kMaxObjectIdBytes = 128;

struct ObjectId {
  std::string name;
  std::optional<uint64_t> catalog_id;
};

ObjectId parse_object_id(const std::string& id);
std::string get_object_name(const proto::VolumeInfo& volume);
std::string get_object_name(const proto::SnapshotInfo& snapshot);
std::string get_object_id(const proto::VolumeInfo& volume);
std::string get_object_id(const proto::SnapshotInfo& snapshot);

}  // namespace steadydisk::csi
