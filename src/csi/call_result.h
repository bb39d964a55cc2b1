#pragma once

#include <grpcpp/support/status.h>

#include <utility>

#include "admin/status_code.h"
#include "base/result.h"

namespace steadydisk::csi {

// The specification prescribes status codes that ErrorCode lacks.
template <typename T = void>
using CallResult = tl::expected<T, grpc::Status>;

template <typename... Arguments>
tl::unexpected<grpc::Status> make_call_error(grpc::StatusCode code,
                                             fmt::format_string<Arguments...> format,
                                             Arguments&&... arguments) {
  return tl::unexpected(
      grpc::Status(code, fmt::format(format, std::forward<Arguments>(arguments)...)));
}

template <typename T>
CallResult<T> convert_result(Result<T> result) {
  return std::move(result).map_error([](const Error& error) {
    return grpc::Status(static_cast<grpc::StatusCode>(get_status_code(error.code)), error.message);
  });
}

template <typename T>
bool has_code(const CallResult<T>& result, grpc::StatusCode code) {
  return !result && result.error().error_code() == code;
}

}  // namespace steadydisk::csi
