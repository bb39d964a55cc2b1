#include "csi/volume_options.h"

#include <algorithm>
#include <utility>

#include "catalog/record_limits.h"

namespace steadydisk::csi {
namespace {

constexpr uint64_t kSizeUnitBytes = 4096;
constexpr uint64_t kDefaultSizeBytes = uint64_t{1} << 30;
// The sidecars add such parameters by themselves.
constexpr std::string_view kKubernetesPrefix = "csi.storage.k8s.io/";

// Empty if `capability` is supported.
std::string describe_conflict(const spec::VolumeCapability& capability, bool allows_migration) {
  if (const std::string& type = capability.mount().fs_type(); !type.empty() && type != "ext4") {
    return fmt::format("fs_type='{}' is not supported; use ext4", type);
  }
  const AccessMode::Mode mode = capability.access_mode().mode();
  if (!AccessMode::Mode_IsValid(mode) || mode == AccessMode::MULTI_NODE_READER_ONLY) {
    return fmt::format("access_mode={} {} is not supported", static_cast<int>(mode),
                       AccessMode::Mode_Name(mode));
  }
  if (allows_migration ? capability.has_mount() : is_multi_node(capability)) {
    return fmt::format(
        "a volume has one writer: a multi-node access mode needs {0}=true, and {0}=true needs a "
        "block volume",
        kMigrationParameter);
  }
  return "";
}

}  // namespace

std::string get_value(const StringMap& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? "" : found->second;
}

bool allows_migration(const StringMap& context) {
  return get_value(context, kMigrationParameter) == "true";
}

bool is_multi_node(const spec::VolumeCapability& capability) {
  const AccessMode::Mode mode = capability.access_mode().mode();
  return mode == AccessMode::MULTI_NODE_SINGLE_WRITER ||
         mode == AccessMode::MULTI_NODE_MULTI_WRITER;
}

CallResult<> check_parameters(const StringMap& parameters, bool is_for_volume) {
  for (const auto& [key, value] : parameters) {
    if (key.starts_with(kKubernetesPrefix)) {
      continue;
    }
    if (!is_for_volume || key != kMigrationParameter) {
      return make_call_error(grpc::INVALID_ARGUMENT,
                             "unknown parameter '{}': a volume has only {}, and a snapshot none",
                             key, kMigrationParameter);
    }
    if (value != "true" && value != "false") {
      return make_call_error(grpc::INVALID_ARGUMENT, "{}='{}' is neither true nor false", key,
                             value);
    }
  }
  return {};
}

CallResult<> check_capability(const spec::VolumeCapability& capability, bool allows_migration,
                              grpc::StatusCode unsupported_code) {
  if ((!capability.has_block() && !capability.has_mount()) ||
      capability.access_mode().mode() == AccessMode::UNKNOWN) {
    return make_call_error(grpc::INVALID_ARGUMENT,
                           "a volume_capability needs an access type and an access_mode");
  }
  if (const std::string conflict = describe_conflict(capability, allows_migration);
      !conflict.empty()) {
    return make_call_error(unsupported_code, "{}", conflict);
  }
  return {};
}

CallResult<> check_capabilities(
    const google::protobuf::RepeatedPtrField<spec::VolumeCapability>& capabilities,
    bool allows_migration, grpc::StatusCode unsupported_code) {
  for (const spec::VolumeCapability& capability : capabilities) {
    if (CallResult<> valid = check_capability(capability, allows_migration, unsupported_code);
        !valid) {
      return valid;
    }
  }
  return {};
}

bool is_in_range(const spec::CapacityRange& range, uint64_t size_bytes) {
  return std::cmp_greater_equal(size_bytes, range.required_bytes()) &&
         (range.limit_bytes() == 0 || std::cmp_less_equal(size_bytes, range.limit_bytes()));
}

CallResult<uint64_t> select_size(const spec::CapacityRange& range, uint64_t min_bytes) {
  if (range.required_bytes() < 0 || range.limit_bytes() < 0) {
    return make_call_error(grpc::INVALID_ARGUMENT,
                           "required_bytes={} or limit_bytes={} is negative",
                           range.required_bytes(), range.limit_bytes());
  }
  const auto round_down = [](uint64_t bytes) { return bytes / kSizeUnitBytes * kSizeUnitBytes; };
  const auto required_bytes = static_cast<uint64_t>(range.required_bytes());
  uint64_t size_bytes =
      required_bytes <= min_bytes ? min_bytes : round_down(required_bytes + kSizeUnitBytes - 1);
  if (size_bytes == 0) {
    size_bytes =
        is_in_range(range, kDefaultSizeBytes) ? kDefaultSizeBytes : round_down(range.limit_bytes());
  }
  if (size_bytes == 0 || size_bytes > kMaxVolumeSize || !is_in_range(range, size_bytes)) {
    return make_call_error(grpc::OUT_OF_RANGE,
                           "no size fits required_bytes={} and limit_bytes={}: it must be a "
                           "multiple of {} from {} to {}",
                           range.required_bytes(), range.limit_bytes(), kSizeUnitBytes,
                           std::max(min_bytes, kSizeUnitBytes), kMaxVolumeSize);
  }
  return size_bytes;
}

}  // namespace steadydisk::csi
