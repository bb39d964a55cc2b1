#include "manager/tasks/limit_tasks.h"

#include "manager/state/names.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

// At this rate the largest request, of 32 MiB, delays the next by 32 s. A guest's request timeout
// is about as long.
constexpr uint64_t kMinBytesPerSecond = 1 << 20;

class LimitTask final : public AdminTask {
 public:
  LimitTask(const AdminContext& context, const VolumeState& volume, proto::LimitVolumes change,
            const proto::AdminRequest& request)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        change_(std::move(change)),
        order_(copy_order_fields(request)) {}

  Outcome advance_task(bool is_expired) override {
    if (!wait_) {
      VolumeState* volume = state_.find_volume(volume_id_);
      if (volume == nullptr) {
        return fail_as_deleted();
      }
      if (Result<> current =
              check_stamp(order_, volume->record.limit_stamp(), "volume", get_subject());
          !current) {
        return current;
      }
      proto::VolumeLimits& limits = *volume->record.mutable_limits();
      if (change_.has_iops()) {
        limits.set_iops(change_.iops());
      }
      if (change_.has_bytes_per_second()) {
        limits.set_bytes_per_second(change_.bytes_per_second());
      }
      const GatewayState* gateway = state_.find_gateway(volume->record.gateway());
      volume->record.set_are_limits_newest(gateway != nullptr && gateway->presence.session_id == 0);
      if (volume->record.are_limits_newest()) {
        volume->record.set_overriding_limit_stamp_id(volume->record.limit_stamp().id());
      }
      state_.save_volume(*volume);
      state_.publish_volume(*volume);
      wait_.emplace().add_gateways(context_, volume->gateway_names);
    }
    return finish_after(*wait_, is_expired);
  }

 private:
  VolumeId volume_id_;
  proto::LimitVolumes change_;
  proto::AdminRequest order_;
  std::optional<GatewayWait> wait_;
};

}  // namespace

Result<AdminTasks> plan_limit_change(const AdminContext& context,
                                     const proto::AdminRequest& request) {
  const proto::LimitVolumes& limits = request.limit_volumes();
  if (Result<> valid = validate_name_list({limits.names().begin(), limits.names().end()}); !valid) {
    return tl::unexpected(valid.error());
  }
  if (limits.bytes_per_second() != 0 && limits.bytes_per_second() < kMinBytesPerSecond) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bytes_per_second={} is below the minimum of {} (1 MiB); 0 is unlimited",
                      limits.bytes_per_second(), kMinBytesPerSecond);
  }
  proto::LimitVolumes change = limits;
  change.clear_names();
  AdminTasks tasks;
  for (const std::string& name : limits.names()) {
    const Result<VolumeState*> volume = find_ready_volume(context.state, name);
    if (!volume) {
      return tl::unexpected(volume.error());
    }
    tasks.push_back(std::make_unique<LimitTask>(context, **volume, change, request));
  }
  return tasks;
}

}  // namespace steadydisk
