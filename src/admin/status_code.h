#pragma once

#include <absl/status/status.h>

#include "base/result.h"

namespace steadydisk {

// The code that the API and `--json` report. Abseil's codes have the numbers and names of gRPC's.
inline absl::StatusCode get_status_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return absl::StatusCode::kInvalidArgument;
    case ErrorCode::kNotFound:
      return absl::StatusCode::kNotFound;
    case ErrorCode::kAlreadyExists:
      return absl::StatusCode::kAlreadyExists;
    case ErrorCode::kFailedPrecondition:
      return absl::StatusCode::kFailedPrecondition;
    case ErrorCode::kUnavailable:
      return absl::StatusCode::kUnavailable;
    case ErrorCode::kNoSpace:
      return absl::StatusCode::kResourceExhausted;
    case ErrorCode::kIoError:
      return absl::StatusCode::kInternal;
    case ErrorCode::kCorruption:
      return absl::StatusCode::kDataLoss;
    case ErrorCode::kFenced:
      return absl::StatusCode::kAborted;
    case ErrorCode::kUnsupportedVersion:
      return absl::StatusCode::kUnimplemented;
    case ErrorCode::kPermissionDenied:
      return absl::StatusCode::kPermissionDenied;
  }
  return absl::StatusCode::kUnknown;
}

}  // namespace steadydisk
