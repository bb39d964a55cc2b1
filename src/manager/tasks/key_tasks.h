#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Lets a task poll for the result of one asynchronous call.
template <typename Value>
class PendingResult {
 public:
  // The first call passes a callback to `start_call`. The callback may outlive this object.
  const std::optional<Result<Value>>& poll_result(const auto& start_call) {
    if (!result_) {
      result_ = std::make_shared<std::optional<Result<Value>>>();
      start_call([result = result_](Result<Value> value) { result->emplace(std::move(value)); });
    }
    return *result_;
  }

 private:
  std::shared_ptr<std::optional<Result<Value>>> result_;
};

// A wrapping key becomes current only once every manager has it, so no volume depends on one host.
class ProviderComparison {
 public:
  TaskOutcome await_equal_keys(const LeaderContext& context, bool is_expired);

 private:
  PendingResult<std::string> description_;
  Instant report_deadline_;
};

// Has the provider wrap one key with the cluster's current wrapping key.
class KeyWrapping {
 public:
  // Replaces `key` on success. An empty `key` becomes a new one.
  TaskOutcome wrap_key(const LeaderContext& context, proto::WrappedKey& key, bool is_expired);

 private:
  PendingResult<proto::WrappedKey> wrapped_key_;
  ProviderComparison comparison_;
  uint64_t reference_check_value_ = 0;  // With which `wrapped_key_` was requested.
  uint64_t success_count_ = 0;          // Of the provider, which reached it at `progress_time_`.
  Instant progress_time_;
};

// Gives a new volume its origin's key, the adopted one, a new one or none.
TaskOutcome assign_volume_key(const LeaderContext& context, const proto::CreateVolumes& request,
                              KeyWrapping& wrapping, proto::VolumeRecord& record, bool is_expired);

Result<AdminTasks> plan_key_unwrapping(const AdminContext& context,
                                       const proto::AdminRequest& request);
Result<AdminTasks> plan_key_rotation(const AdminContext& context, const proto::RotateKeys& request);
// Returns true if a manager lacks the current key file.
bool add_missing_key_causes(const LeaderContext& context, proto::ClusterStatus& status);
proto::KeyStatus get_key_status(const LeaderContext& context);

}  // namespace steadydisk
