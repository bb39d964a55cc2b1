#include "csi/call_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/utf8.h"

namespace steadydisk::csi {
namespace {

// A message can repeat the request's text, and a gRPC client accepts 8 KiB of escaped metadata.
constexpr size_t kMaxMessageBytes = 2048;

}  // namespace

grpc::Status CallGuard::run_call(std::string_view method, const std::string& object,
                                 std::initializer_list<RequiredField> fields,
                                 absl::FunctionRef<CallResult<>()> run) {
  const auto* missing = std::ranges::find(fields, true, &RequiredField::is_missing);
  const CallResult<> result =
      missing != fields.end()
          ? make_call_error(grpc::INVALID_ARGUMENT, "the request has no {}", missing->name)
      : object.empty() ? run()
                       : run_exclusively(object, run);
  const std::string subject = truncate_utf8(object, kMaxMessageBytes);
  if (result) {
    spdlog::log(object.empty() ? spdlog::level::debug : spdlog::level::info, "{} {} has succeeded",
                method, subject);
    return grpc::Status::OK;
  }
  const std::string message = truncate_utf8(result.error().error_message(), kMaxMessageBytes);
  spdlog::warn("{} {} has failed: {}", method, subject, message);
  return {result.error().error_code(), message};
}

CallResult<> CallGuard::run_exclusively(const std::string& object,
                                        absl::FunctionRef<CallResult<>()> run) {
  std::unique_lock lock(mutex_);
  if (!busy_objects_.insert(object).second) {
    return make_call_error(grpc::ABORTED, "an earlier call for '{}' is still running", object);
  }
  lock.unlock();
  CallResult<> result = run();
  lock.lock();
  busy_objects_.erase(object);
  return result;
}

}  // namespace steadydisk::csi
