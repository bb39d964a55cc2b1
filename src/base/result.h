#pragma once

#include <fmt/format.h>
#include <tl/expected.hpp>

#include <cstdint>
#include <string>
#include <utility>

namespace steadydisk {

enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kFailedPrecondition,
  kUnavailable,
  kNoSpace,
  kIoError,
  kCorruption,
  kFenced,
  kUnsupportedVersion,
  kPermissionDenied,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace steadydisk
