#include "base/export_token.h"

#include <fmt/format.h>

#include <span>

#include "base/checksum.h"

namespace steadydisk {
namespace {

// Running guests hold these values, so they must never change.
ExportToken compute_token(std::string_view kind, VolumeKey volume, uint64_t number) {
  const std::string text =
      fmt::format("{} {} {} {}", kind, volume.cluster_id, volume.volume_id, number);
  return compute_hash(std::as_bytes(std::span(text)));
}

}  // namespace

ExportToken compute_attachment_token(VolumeKey volume, uint64_t handover_grant) {
  return compute_token("attachment", volume, handover_grant);
}

ExportToken compute_snapshot_token(VolumeKey volume, uint64_t snapshot_epoch) {
  return compute_token("snapshot", volume, snapshot_epoch);
}

std::string append_export_token(std::string_view plain_name, ExportToken token) {
  return fmt::format("{}:{:016x}", plain_name, token);
}

bool matches_export_token(std::string_view name, ExportToken token) {
  return is_plain_name(name) || name == append_export_token(get_plain_name(name), token);
}

}  // namespace steadydisk
