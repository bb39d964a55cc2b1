#include "volume/request_validation.h"

#include <fmt/format.h>

#include "volume/block_device.h"

namespace steadydisk {

std::optional<RequestViolation> find_request_violation(DeviceGeometry geometry, IoKind kind,
                                                       uint64_t offset, uint64_t size) {
  using Kind = RequestViolation::Kind;
  if (geometry.is_read_only && (kind == IoKind::kWrite || kind == IoKind::kWriteZeroes)) {
    return RequestViolation{Kind::kReadOnly, "the export is read-only"};
  }
  if (size > kMaxRequestBytes && (kind == IoKind::kRead || kind == IoKind::kWrite)) {
    return RequestViolation{Kind::kTooLarge, fmt::format("length exceeds {}", kMaxRequestBytes)};
  }
  if (offset > geometry.size_bytes || size > geometry.size_bytes - offset) {
    return RequestViolation{Kind::kOutOfRange,
                            fmt::format("the range exceeds export_size={}", geometry.size_bytes)};
  }
  if (size == 0) {
    return RequestViolation{Kind::kEmpty, "length is zero"};
  }
  if (offset % kSectorSize != 0 || size % kSectorSize != 0) {
    return RequestViolation{Kind::kUnaligned,
                            fmt::format("offset and length must be multiples of {}", kSectorSize)};
  }
  return std::nullopt;
}

}  // namespace steadydisk
