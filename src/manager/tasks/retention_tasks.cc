#include "manager/tasks/retention_tasks.h"

#include <set>

#include "base/export_name.h"

namespace steadydisk {
namespace {

class RetentionEvidenceTask final : public AdminTask {
 public:
  RetentionEvidenceTask(const AdminContext& context, const VolumeState& volume)
      : AdminTask(context, volume.record.name()), volume_id_(volume.record.id()) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return Result<>{};
    }
    if (commit_rollback_evidence(state_, *volume, revision_)) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format(
          "the change is in effect, but a catalog restore could undo it for volume '{}': {}",
          volume->record.name(), describe_stalled_volume(state_, *volume));
    });
  }

  std::vector<VolumeId> list_snapshot_volumes() const override { return {volume_id_}; }

 private:
  VolumeId volume_id_;
  uint64_t revision_ = 0;
};

}  // namespace

AdminTasks plan_retention_evidence(const AdminContext& context,
                                   const proto::ProtectSnapshots& request) {
  AdminTasks tasks;
  std::set<std::string> volume_names;
  for (const std::string& name : request.names()) {
    const std::string volume_name = split_export_name(name).volume;
    if (request.is_protected() && volume_names.insert(volume_name).second) {
      tasks.push_back(std::make_unique<RetentionEvidenceTask>(
          context, *context.state.find_volume(volume_name)));
    }
  }
  return tasks;
}

// A volume that gets the schedule's first snapshot later has that snapshot as evidence.
AdminTasks plan_retention_evidence(const AdminContext& context,
                                   const proto::ChangeSchedules& request) {
  const std::string& name =
      request.has_set_schedule() ? request.set_schedule().name() : request.delete_name();
  AdminTasks tasks;
  if (name.empty()) {
    return tasks;
  }
  for (const auto& [volume_name, volume] : context.state.get_volumes()) {
    if (std::ranges::any_of(volume->snapshots,
                            [&](const auto& entry) { return entry.second.schedule() == name; })) {
      tasks.push_back(std::make_unique<RetentionEvidenceTask>(context, *volume));
    }
  }
  return tasks;
}

}  // namespace steadydisk
