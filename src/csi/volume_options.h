#pragma once

#include <cstdint>
#include <string>

#include "csi/call_result.h"
#include "csi/csi.pb.h"

// What a storage class, an access mode and a capacity range may request.
namespace steadydisk::csi {

namespace spec = ::csi::v1;
using StringMap = google::protobuf::Map<std::string, std::string>;
using AccessMode = spec::VolumeCapability::AccessMode;

// A parameter of the storage class, which the volume's context repeats.
inline constexpr char kMigrationParameter[] = "vmMigration";
// In the publish context: VOLUME:TOKEN.
inline constexpr char kExportKey[] = "export";

// Empty if `key` is absent.
std::string get_value(const StringMap& values, const std::string& key);
bool allows_migration(const StringMap& context);
bool is_multi_node(const spec::VolumeCapability& capability);

CallResult<> check_parameters(const StringMap& parameters, bool is_for_volume);
// An incomplete `capability` is INVALID_ARGUMENT, and an unsupported one is `unsupported_code`.
CallResult<> check_capability(const spec::VolumeCapability& capability, bool allows_migration,
                              grpc::StatusCode unsupported_code = grpc::INVALID_ARGUMENT);
CallResult<> check_capabilities(
    const google::protobuf::RepeatedPtrField<spec::VolumeCapability>& capabilities,
    bool allows_migration, grpc::StatusCode unsupported_code = grpc::INVALID_ARGUMENT);

// An expansion has no volume context, and its capability is optional.
CallResult<> check_expansion_capability(const auto& request) {
  const spec::VolumeCapability& capability = request.volume_capability();
  return request.has_volume_capability() ? check_capability(capability, capability.has_block())
                                         : CallResult<>();
}

bool is_in_range(const spec::CapacityRange& range, uint64_t size_bytes);
// The smallest size in `range` that is at least `min_bytes`, or a default if both leave it open.
CallResult<uint64_t> select_size(const spec::CapacityRange& range, uint64_t min_bytes);

}  // namespace steadydisk::csi
