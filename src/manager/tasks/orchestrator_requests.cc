#include "manager/tasks/orchestrator_requests.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/export_name.h"
#include "catalog/record_limits.h"
#include "manager/registry/cluster_version.h"
#include "manager/state/group_health.h"
#include "manager/state/volume_description.h"
#include "manager/tasks/clone_space.h"
#include "manager/tasks/listing.h"

namespace steadydisk {
namespace {

constexpr FormatVersion kOrchestratorVersion = 4;
// A volume's record is saved whole at each change.
constexpr size_t kMaxLabelBytes = 1024;

class StoreDescriptionTask final : public AdminTask {
 public:
  StoreDescriptionTask(const AdminContext& context, const VolumeState& volume)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        revision_(volume.snapshot_revision) {}

  Outcome advance_task(bool is_expired) override {
    const VolumeState* volume = state_.find_volume(volume_id_);
    return volume == nullptr ? Result<>{}
                             : wait_for_description(state_, *volume, revision_, is_expired);
  }

 private:
  VolumeId volume_id_;
  uint64_t revision_;
};

}  // namespace

Result<> apply_labels(const LeaderContext& context,
                      const google::protobuf::RepeatedPtrField<proto::VolumeLabel>& changes,
                      proto::VolumeRecord& record) {
  if (changes.empty()) {
    return {};
  }
  if (Result<> allowed = require_cluster_version(context, kOrchestratorVersion, "a label");
      !allowed) {
    return allowed;
  }
  std::map<std::string, std::string> values;
  for (const auto* labels : {&record.labels(), &changes}) {
    for (const proto::VolumeLabel& label : *labels) {
      values[label.key()] = label.value();
    }
  }
  if (values.contains("")) {
    return make_error(ErrorCode::kInvalidArgument, "a label has an empty key");
  }
  std::erase_if(values, [](const auto& entry) { return entry.second.empty(); });
  size_t size_bytes = 0;
  for (const auto& [key, value] : values) {
    size_bytes += key.size() + value.size();
  }
  if (size_bytes > kMaxLabelBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the labels would have size_bytes={}, and the limit is {}", size_bytes,
                      kMaxLabelBytes);
  }
  record.clear_labels();
  for (const auto& [key, value] : values) {
    proto::VolumeLabel& label = *record.add_labels();
    label.set_key(key);
    label.set_value(value);
  }
  return {};
}

TaskOutcome wait_for_description(const ClusterState& state, const VolumeState& volume,
                                 uint64_t revision, bool is_expired) {
  if (has_stored_description(volume, revision)) {
    return Result<>{};
  }
  return wait_or_fail(is_expired, [&] {
    return fmt::format("the nodes have not stored the labels of volume '{}': {}",
                       volume.record.name(), describe_stalled_volume(state, volume));
  });
}

Result<AdminTasks> label_volume(const AdminContext& context, const proto::LabelVolume& request,
                                proto::AdminReply& reply) {
  ClusterState& state = context.state;
  return find_ready_volume(state, request.name())
      .and_then([&](VolumeState* volume) -> Result<AdminTasks> {
        // The next merge could replace the labels with those of the lost catalog.
        if (volume->record.has_incomplete_merge()) {
          return make_error(ErrorCode::kUnavailable,
                            "too few copies of volume '{}' have reported since a catalog restore",
                            request.name());
        }
        const bool had_description = needs_description(state, volume->record);
        return apply_labels(context, request.labels(), volume->record).map([&] {
          AdminTasks tasks;
          if (had_description || needs_description(state, volume->record)) {
            state.request_snapshot_update(*volume);
            tasks.push_back(std::make_unique<StoreDescriptionTask>(context, *volume));
          } else {
            state.save_volume(*volume);
          }
          state.publish_volume(*volume);
          *reply.add_volumes() = make_volume_info(state, *volume, /*with_groups=*/false);
          return tasks;
        });
      });
}

Result<> share_snapshots(const LeaderContext& context, const proto::ShareSnapshots& request) {
  if (Result<> allowed =
          require_cluster_version(context, kOrchestratorVersion, "a shared snapshot");
      !allowed) {
    return allowed;
  }
  ClusterState& state = context.state;
  std::vector<proto::SnapshotRecord> snapshots;
  for (const std::string& name : request.names()) {
    const ExportName parts = split_export_name(name);
    const auto snapshot = find_ready_snapshot(state, parts.volume, parts.snapshot.value_or(""));
    if (!snapshot) {
      return tl::unexpected(snapshot.error());
    }
    if (request.is_shared() &&
        get_layout(state.get_volume((*snapshot)->volume_id()).record).is_encrypted()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "snapshot '{}' is encrypted, so its clones would share one key across "
                        "tenants; export it, and import it for each tenant",
                        name);
    }
    snapshots.push_back(**snapshot);
  }
  for (proto::SnapshotRecord& snapshot : snapshots) {
    snapshot.set_is_shared(request.is_shared());
    state.put_snapshot(*state.find_volume(snapshot.volume_id()), snapshot);
  }
  return {};
}

void list_gateways(const ClusterState& state, proto::AdminReply& reply) {
  for (const auto& [name, gateway] : state.get_gateways()) {
    if (!gateway.is_removed) {
      proto::GatewayInfo& info = *reply.add_gateways();
      info.set_name(name);
      info.set_state(gateway.is_up() ? "up" : "down");
    }
  }
}

Result<> get_capacity(ClusterState& state, const proto::GetCapacity& request,
                      proto::AdminReply& reply) {
  uint64_t remaining_quota_bytes = UINT64_MAX;
  if (!request.tenant().empty()) {
    const proto::TenantQuota* quota = state.get_tenants().find_quota(request.tenant());
    if (quota == nullptr) {
      return make_error(ErrorCode::kNotFound, "tenant '{}' does not exist", request.tenant());
    }
    const TenantUsage usage = state.get_tenants().get_usage(request.tenant());
    if (quota->volume_count() != 0 && usage.volume_count >= quota->volume_count()) {
      remaining_quota_bytes = 0;
    } else if (const uint64_t max_bytes = quota->provisioned_bytes(); max_bytes != 0) {
      remaining_quota_bytes = max_bytes - std::min(max_bytes, usage.provisioned_bytes);
    }
  }
  // A new leader would report the space of the first nodes alone.
  if (state.has_unreported_node()) {
    return make_error(ErrorCode::kUnavailable, "some nodes have yet to report to this manager");
  }
  proto::Capacity& capacity = *reply.mutable_capacity();
  capacity.set_available_bytes(std::min(remaining_quota_bytes, estimate_available_bytes(state)));
  capacity.set_max_volume_bytes(std::min<uint64_t>(remaining_quota_bytes, kMaxVolumeSize));
  return {};
}

}  // namespace steadydisk
