#include "repository/format/manifest.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/wrapped_key_limit.h"
#include "repository/format/envelope.h"
#include "volume/block_device.h"

namespace steadydisk::repository {
namespace {

constexpr size_t kMaxNameBytes = 255;
constexpr uint64_t kMaxSnapshotBytes = uint64_t{1} << 56;  // No sum of offsets can overflow.
constexpr uint64_t kMaxUnixSeconds = 253'402'300'799;      // The end of the year 9999.

// The vector grows with the decoded input, so a false count allocates nothing.
bool decode_layer(Decoder& decoder, const BackupHeader& header, Layer& layer) {
  uint32_t pack_count = 0;
  if (!decoder.decode(pack_count)) {
    return false;
  }
  for (uint64_t previous_end = 0; layer.size() < pack_count;) {
    PackReference& pack = layer.emplace_back();
    if (!decoder.decode(pack) || !pack.is_valid() || pack.job_number > header.id.number ||
        pack.blocks.begin < previous_end || pack.blocks.end > header.snapshot.get_block_count() ||
        pack.retain_until_unix_seconds < header.retain_until_unix_seconds) {
      return false;
    }
    previous_end = pack.blocks.end;
  }
  return true;
}

}  // namespace

Result<> validate_header(const BackupHeader& header) {
  Result<> result;
  const auto check_field = [&](std::string_view field, const auto& value, bool is_valid) {
    if (result && !is_valid) {
      result = make_error(ErrorCode::kInvalidArgument, "{}='{}' is invalid", field,
                          absl::CEscape(fmt::to_string(value).substr(0, kMaxNameBytes)));
    }
  };
  const auto check_name = [&](std::string_view field, const std::string& name, size_t min_size) {
    check_field(field, name,
                name.size() >= min_size && name.size() <= kMaxNameBytes &&
                    std::ranges::all_of(name, absl::ascii_isgraph));
  };
  const SnapshotDescription& snapshot = header.snapshot;
  check_field("id", format_job_id(header.id), header.id.is_valid());
  check_name("volume", snapshot.volume, 1);
  check_name("name", snapshot.name, 1);
  check_name("identity", snapshot.identity, 1);
  check_name("cut_identity", snapshot.cut_identity, header.group_commit_id.empty() ? 0 : 1);
  check_name("consistency_group", snapshot.consistency_group, 0);
  check_name("schedule", snapshot.schedule, 0);
  check_name("base_identity", header.base_identity, 0);
  check_field("created_unix_seconds", snapshot.created_unix_seconds,
              snapshot.created_unix_seconds <= kMaxUnixSeconds);
  check_field("size_bytes", snapshot.size_bytes,
              snapshot.size_bytes != 0 && snapshot.size_bytes <= kMaxSnapshotBytes &&
                  snapshot.size_bytes % kSectorSize == 0);
  check_field("stripe_size_bytes", snapshot.layout.stripe_size_bytes, snapshot.layout.is_valid());
  const std::string& wrapped_key = snapshot.wrapped_key;
  check_field(
      "wrapped_key.size", wrapped_key.size(),
      wrapped_key.size() <= kMaxWrappedKeyBytes &&
          wrapped_key.empty() != snapshot.layout.is_encrypted() &&
          std::ranges::all_of(wrapped_key, [](char byte) { return byte > ' ' && byte <= '~'; }));
  check_field("group_commit_id", header.group_commit_id,
              header.group_commit_id.empty() || is_valid_identifier(header.group_commit_id));
  check_field("retain_until_unix_seconds", header.retain_until_unix_seconds,
              header.retain_until_unix_seconds <= kMaxUnixSeconds);
  return result;
}

std::string encode_manifest(const Manifest& manifest) {
  return encode_envelope(format_object_key({manifest.header.id}),
                         [&](Encoder& encoder) { encoder.encode(manifest); });
}

Result<Manifest> decode_manifest(const JobId& id, std::string_view bytes) {
  Manifest manifest;
  const auto decode_record = [&](Decoder& decoder) {
    uint32_t layer_count = 0;
    if (!decoder.decode(manifest.header) || manifest.header.id != id ||
        !validate_header(manifest.header) || !decoder.decode(layer_count) || layer_count == 0 ||
        layer_count > kMaxLayerCount) {
      return false;
    }
    manifest.layers.resize(layer_count);
    return std::ranges::all_of(manifest.layers, [&](Layer& layer) {
      return decode_layer(decoder, manifest.header, layer);
    });
  };
  return decode_envelope(format_object_key({id}), bytes, decode_record).map([&] {
    return std::move(manifest);
  });
}

}  // namespace steadydisk::repository
