#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace steadydisk {

enum class IoKind : uint8_t { kRead, kWrite, kWriteZeroes, kQuery };

struct DeviceGeometry {
  uint64_t size_bytes = 0;
  bool is_read_only = false;
};

struct RequestViolation {
  enum class Kind : uint8_t { kReadOnly, kTooLarge, kOutOfRange, kEmpty, kUnaligned };

  Kind kind;
  std::string cause;
};

// Returns nothing for a valid request. A BlockDevice fails any other with kInvalidArgument, so a
// front end needs this only to choose its own error code, or before it allocates a payload.
std::optional<RequestViolation> find_request_violation(DeviceGeometry geometry, IoKind kind,
                                                       uint64_t offset, uint64_t size);

}  // namespace steadydisk
