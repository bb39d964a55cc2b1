#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <mutex>
#include <set>
#include <string>
#include <string_view>

#include "csi/call_result.h"

namespace steadydisk::csi {

struct RequiredField {
  const char* name;
  bool is_missing;
};

// Runs at most one call for each object. A call that its client has abandoned still awaits the
// step that it has begun, so the object's next call cannot overtake it. Thread-safe.
class CallGuard {
 public:
  // Fails with INVALID_ARGUMENT for a missing field, and with ABORTED while another call for
  // `object` runs. An empty `object` excludes no call.
  grpc::Status run_call(std::string_view method, const std::string& object,
                        std::initializer_list<RequiredField> fields,
                        absl::FunctionRef<CallResult<>()> run);

 private:
  CallResult<> run_exclusively(const std::string& object, absl::FunctionRef<CallResult<>()> run);

  std::mutex mutex_;
  std::set<std::string> busy_objects_;
};

}  // namespace steadydisk::csi
