#include "manager/tasks/key_tasks.h"

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/tenant_name.h"
#include "encryption/provider/key_file.h"
#include "manager/server/key_access.h"

namespace steadydisk {
namespace {

// In leader timeouts. A standby reads its keys and writes its record, and the leader reads that.
constexpr int kKeyReportPeriodCount = 5;

const proto::WrappedKey& get_reference_key(const LeaderContext& context) {
  return context.state.get_cluster_record().reference_key();
}

Result<> check_can_wrap(const LeaderContext& context) {
  if (context.state.get_cluster_version() < kEncryptionVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "encryption needs cluster version {}; run `upgrade finalize`",
                      kEncryptionVersion);
  }
  return get_key_provider(context.options).map([](KeyProvider*) {});
}

template <typename Value>
TaskOutcome await_provider(const std::optional<Result<Value>>& result, bool is_expired) {
  return result ? TaskOutcome(result->map([](const Value&) {}))
                : wait_or_fail(is_expired, [] { return "the key provider has not answered"; });
}

class UnwrapKeyTask final : public AdminTask {
 public:
  UnwrapKeyTask(const AdminContext& context, proto::UnwrapKey request)
      : AdminTask(context, "the key"), request_(std::move(request)) {}

  Outcome advance_task(bool is_expired) override { return await_provider(poll_key(), is_expired); }

  void fill_reply(proto::AdminReply& reply) const override {
    if (request_.returns_key()) {
      reply.set_volume_key(poll_key()->value().get_bytes().data(), PlaintextKey::kSizeBytes);
    }
  }

 private:
  const std::optional<Result<PlaintextKey>>& poll_key() const {
    return key_.poll_result([&](auto on_done) {
      context_.options.key_provider->unwrap_key(request_.key(), /*is_urgent=*/false,
                                                std::move(on_done));
    });
  }

  proto::UnwrapKey request_;
  mutable PendingResult<PlaintextKey> key_;
};

class AdvanceWrappingKeyTask final : public AdminTask {
 public:
  AdvanceWrappingKeyTask(const AdminContext& context, std::string new_id,
                         std::shared_ptr<Outcome> outcome)
      : AdminTask(context, "the wrapping key"),
        new_id_(std::move(new_id)),
        outcome_(std::move(outcome)) {}

  Outcome advance_task(bool is_expired) override { return *outcome_ = advance_key(is_expired); }

 private:
  Outcome advance_key(bool is_expired) {
    KeyProvider& provider = *context_.options.key_provider;
    const auto& reference = reference_.poll_result([&](auto on_done) {
      provider.advance_reference(get_reference_key(context_), new_id_, std::move(on_done));
    });
    if (Outcome added = await_provider(reference, is_expired); !added || !*added) {
      return added;
    }
    if (Outcome shared = comparison_.await_equal_keys(context_, is_expired); !shared || !*shared) {
      return shared;
    }
    state_.set_reference_key(**reference);
    return Result<>();
  }

  std::string new_id_;
  std::shared_ptr<Outcome> outcome_;
  PendingResult<proto::WrappedKey> reference_;
  ProviderComparison comparison_;
};

class RewrapKeyTask final : public AdminTask {
 public:
  RewrapKeyTask(const AdminContext& context, const proto::VolumeRecord& record,
                std::shared_ptr<const Outcome> advance_outcome)
      : AdminTask(context, record.name()),
        volume_id_(record.id()),
        advance_outcome_(std::move(advance_outcome)) {}

  Outcome advance_task(bool is_expired) override {
    if (!*advance_outcome_) {
      return std::nullopt;
    }
    VolumeState* volume = state_.find_volume(volume_id_);
    // The AdvanceWrappingKeyTask reports its own failure.
    if (volume == nullptr || !**advance_outcome_) {
      return Result<>();
    }
    Outcome wrapped = wrapping_.wrap_key(context_, *volume->record.mutable_key(), is_expired);
    if (wrapped && *wrapped) {
      state_.save_volume(*volume);
    }
    return wrapped;
  }

 private:
  VolumeId volume_id_;
  std::shared_ptr<const Outcome> advance_outcome_;
  KeyWrapping wrapping_;
};

// A volume that is created during the rotation can get the former wrapping key, as a clone does
// from its origin. So this task starts once no other has a key left to wrap.
class RewrapNewKeysTask final : public AdminTask {
 public:
  RewrapNewKeysTask(const AdminContext& context, std::set<VolumeId> visited_ids,
                    std::shared_ptr<const Outcome> advance_outcome)
      : AdminTask(context, "the new volumes"),
        visited_ids_(std::move(visited_ids)),
        advance_outcome_(std::move(advance_outcome)) {}

  // Each wait for the provider has its own bound.
  Outcome advance_task(bool /*is_expired*/) override {
    // The unfinished tasks of the request share the outcome.
    while (task_ || (advance_outcome_.use_count() == 1 && start_next_task())) {
      Outcome outcome = task_->advance_task(context_.get_time() - task_start_time_ >=
                                            context_.options.request_timeout);
      if (!outcome || !*outcome) {
        return outcome;
      }
      task_.reset();
    }
    return advance_outcome_.use_count() == 1 ? Outcome(Result<>()) : std::nullopt;
  }

 private:
  bool start_next_task() {
    const std::string_view id = get_wrapping_key_id(get_reference_key(context_).ciphertext());
    for (const auto& [name, volume] : state_.get_volumes()) {
      const proto::VolumeRecord& record = volume->record;
      if (get_layout(record).is_encrypted() &&
          get_wrapping_key_id(record.key().ciphertext()) != id &&
          visited_ids_.insert(record.id()).second) {
        task_.emplace(context_, record, advance_outcome_);
        task_start_time_ = context_.get_time();
        return true;
      }
    }
    return false;
  }

  std::set<VolumeId> visited_ids_;
  std::shared_ptr<const Outcome> advance_outcome_;
  std::optional<RewrapKeyTask> task_;
  Instant task_start_time_;
};

Result<> inherit_key(const proto::VolumeRecord& origin, proto::VolumeRecord& clone) {
  if (!get_layout(origin).is_encrypted()) {
    return {};
  }
  if (get_tenant(origin.name()) != get_tenant(clone.name())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a clone would share the key of another tenant; copy it under a new key with "
                      "`steadydisk snapshot export {}@{} - | steadydisk snapshot import - {}`",
                      origin.name(), clone.origin().name(), clone.name());
  }
  *clone.mutable_key() = origin.key();
  return {};
}

}  // namespace

TaskOutcome ProviderComparison::await_equal_keys(const LeaderContext& context, bool is_expired) {
  const auto& description = description_.poll_result([&](auto on_done) {
    report_deadline_ = context.get_time() + kKeyReportPeriodCount * context.options.leader_timeout;
    context.options.key_provider->describe_keys(std::move(on_done));
  });
  if (TaskOutcome described = await_provider(description, is_expired); !described || !*described) {
    return described;
  }
  if (!context.control_hosts.has_listed_managers()) {
    return wait_or_fail(is_expired, [] { return "the managers are not known yet"; });
  }
  for (const proto::KeyStatus::Manager& manager : context.control_hosts.list_key_providers()) {
    if (manager.name() != context.options.name && manager.provider() != **description) {
      if (!is_expired && context.get_time() < report_deadline_) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "manager '{}' has the key provider '{}', but '{}' has '{}'; give every "
                        "manager the same settings, copy all key files to each, and try again",
                        manager.name(), manager.provider(), context.options.name, **description);
    }
  }
  return Result<>();
}

TaskOutcome KeyWrapping::wrap_key(const LeaderContext& context, proto::WrappedKey& key,
                                  bool is_expired) {
  if (Result<> possible = check_can_wrap(context); !possible) {
    return possible;
  }
  KeyProvider& provider = *context.options.key_provider;
  if (success_count_ != provider.get_success_count()) {
    success_count_ = provider.get_success_count();
    progress_time_ = context.get_time();
  }
  const bool is_provider_silent =
      is_expired && context.get_time() - progress_time_ >= context.options.request_timeout;
  while (true) {
    const proto::WrappedKey& reference = get_reference_key(context);
    const auto& result = wrapped_key_.poll_result([&](auto on_done) {
      reference_check_value_ = reference.check_value();
      key.check_value() == 0 || reference_check_value_ == 0
          ? provider.create_key(reference, std::move(on_done))
          : provider.rewrap_key(key, reference, std::move(on_done));
    });
    if (TaskOutcome wrapped = await_provider(result, is_provider_silent); !wrapped || !*wrapped) {
      return wrapped;
    }
    if (reference.check_value() == 0) {
      if (TaskOutcome shared = comparison_.await_equal_keys(context, is_expired);
          !shared || !*shared) {
        return shared;
      }
      context.state.set_reference_key(**result);
    } else if (reference.check_value() == reference_check_value_) {
      key = **result;
      return Result<>();
    }
    wrapped_key_ = {};
  }
}

TaskOutcome assign_volume_key(const LeaderContext& context, const proto::CreateVolumes& request,
                              KeyWrapping& wrapping, proto::VolumeRecord& record, bool is_expired) {
  if (record.has_origin()) {
    return inherit_key(context.state.get_volume(record.origin().volume_id()).record, record);
  }
  // A leader that lacks the cluster's provider must fail, and not create a plaintext volume.
  const bool needs_key = request.has_adopted_key()
                             ? request.adopted_key().check_value() != 0
                             : context.options.key_provider != nullptr ||
                                   get_reference_key(context).check_value() != 0;
  if (!needs_key) {
    return Result<>();
  }
  *record.mutable_key() = request.adopted_key();
  return wrapping.wrap_key(context, *record.mutable_key(), is_expired);
}

Result<AdminTasks> plan_key_unwrapping(const AdminContext& context,
                                       const proto::AdminRequest& request) {
  return get_key_provider(context.options).map([&](KeyProvider*) {
    AdminTasks tasks;
    tasks.push_back(std::make_unique<UnwrapKeyTask>(context, request.unwrap_key()));
    return tasks;
  });
}

Result<AdminTasks> plan_key_rotation(const AdminContext& context,
                                     const proto::RotateKeys& request) {
  return check_can_wrap(context).map([&] {
    const auto outcome = std::make_shared<TaskOutcome>();
    AdminTasks tasks;
    tasks.push_back(
        std::make_unique<AdvanceWrappingKeyTask>(context, request.wrapping_key_id(), outcome));
    std::set<VolumeId> volume_ids;
    for (const auto& [name, volume] : context.state.get_volumes()) {
      if (get_layout(volume->record).is_encrypted()) {
        tasks.push_back(std::make_unique<RewrapKeyTask>(context, volume->record, outcome));
        volume_ids.insert(volume->record.id());
      }
    }
    tasks.push_back(std::make_unique<RewrapNewKeysTask>(context, std::move(volume_ids), outcome));
    return tasks;
  });
}

bool add_missing_key_causes(const LeaderContext& context, proto::ClusterStatus& status) {
  const std::string_view id = get_wrapping_key_id(get_reference_key(context).ciphertext());
  bool is_missing = false;
  for (const proto::KeyStatus::Manager& manager : context.control_hosts.list_key_providers()) {
    if (is_key_file_id(id) && !has_key_file(manager.provider(), id)) {
      is_missing = true;
      status.add_causes(fmt::format(
          "manager {} cannot use the current wrapping key '{}': copy its key files from the "
          "deployment directory of the last `key rotate`",
          manager.name(), id));
    }
  }
  return is_missing;
}

proto::KeyStatus get_key_status(const LeaderContext& context) {
  proto::KeyStatus status;
  status.set_current_wrapping_key(
      std::string(get_wrapping_key_id(get_reference_key(context).ciphertext())));
  std::map<std::string_view, uint64_t> volume_counts;
  for (const auto& [name, volume] : context.state.get_volumes()) {
    if (get_layout(volume->record).is_encrypted()) {
      ++volume_counts[get_wrapping_key_id(volume->record.key().ciphertext())];
      status.set_encrypted_volume_count(status.encrypted_volume_count() + 1);
    }
  }
  status.set_unencrypted_volume_count(context.state.get_volumes().size() -
                                      status.encrypted_volume_count());
  for (const auto& [id, count] : volume_counts) {
    proto::KeyStatus::WrappingKey& key = *status.add_wrapping_keys();
    key.set_id(std::string(id));
    key.set_volume_count(count);
  }
  for (proto::KeyStatus::Manager& manager : context.control_hosts.list_key_providers()) {
    *status.add_managers() = std::move(manager);
  }
  return status;
}

}  // namespace steadydisk
