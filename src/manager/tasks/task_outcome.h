#pragma once

#include <optional>

#include "base/result.h"

namespace steadydisk {

using TaskOutcome = std::optional<Result<>>;  // None while the task is waiting.

// Keeps waiting, or fails with the text that `describe_cause` returns.
template <typename Function>
TaskOutcome wait_or_fail(bool is_expired, Function describe_cause) {
  if (!is_expired) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kUnavailable, "timed out: {}", describe_cause());
}

}  // namespace steadydisk
