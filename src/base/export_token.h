#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A token tells the exports of one name apart. It is no secret. See docs/internals/attachments.md.
namespace steadydisk {

using ExportToken = uint64_t;

// Identifies a volume among those of all clusters.
struct VolumeKey {
  uint64_t cluster_id = 0;
  uint64_t volume_id = 0;
};

// A handover grant never repeats within a volume, and changes only with the volume's writer.
ExportToken compute_attachment_token(VolumeKey volume, uint64_t handover_grant);
ExportToken compute_snapshot_token(VolumeKey volume, uint64_t snapshot_epoch);

// Returns "NAME:TOKEN".
std::string append_export_token(std::string_view plain_name, ExportToken token);
// Returns NAME for both "NAME" and "NAME:TOKEN".
inline std::string_view get_plain_name(std::string_view name) {
  return name.substr(0, name.find(':'));
}
inline bool is_plain_name(std::string_view name) { return get_plain_name(name) == name; }
// True for a plain name too.
bool matches_export_token(std::string_view name, ExportToken token);

}  // namespace steadydisk
