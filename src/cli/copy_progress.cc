#include "cli/copy_progress.h"

#include <absl/functional/function_ref.h>

#include <thread>

#include "base/time.h"
#include "cli/progress_line.h"
#include "control/pending_revert.h"

namespace steadydisk {
namespace {

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;

Result<> check_revert_target(const proto::VolumeInfo& volume, const proto::SnapshotInfo& snapshot) {
  const std::string name = snapshot.volume() + "@" + snapshot.name();
  // A snapshot is newer than its own volume. A catalog restore can change its name, but not its
  // epoch.
  const bool has_epoch = volume.revert_epoch() != 0;
  if (volume.id() > snapshot.id() ||
      (has_epoch ? volume.revert_epoch() != snapshot.epoch()
                 : volume.has_copy() && volume.copy().snapshot() != name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another request has replaced the revert of volume '{}' to '{}', or a "
                      "catalog restore has lost it",
                      volume.name(), name);
  }
  if (!has_epoch && !volume.has_copy()) {
    return make_error(ErrorCode::kUnavailable,
                      "the catalog has no record of the revert of volume '{}' to '{}', as after a "
                      "restore; repeat the command",
                      volume.name(), name);
  }
  return {};
}

// `check_volume` receives each state of a volume, and its index in `names`.
Result<> follow_copies(const CommandContext& context, const std::vector<std::string>& names,
                       absl::FunctionRef<Result<>(const proto::VolumeInfo&, size_t)> check_volume) {
  ProgressLine show_progress;
  Duration interval = kMinPollInterval;
  for (size_t index = 0; index < names.size();) {
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_name(names[index]);
    const auto start_time = std::chrono::steady_clock::now();
    const Result<proto::AdminReply> reply = context.send_request(std::move(request));
    if (!reply) {
      return make_error(reply.error().code, "cannot follow the progress of volume '{}': {}",
                        names[index], reply.error().message);
    }
    if (Result<> checked = check_volume(reply->volumes(0), index); !checked) {
      return checked;
    }
    if (reply->volumes(0).is_revert_aborted()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the latest revert of volume '{}' was aborted before its end",
                        names[index]);
    }
    if (const std::string& state = reply->volumes(0).state();
        state == "failed" || state == "unknown") {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "clone '{}' has state={}, because its origin was deleted before a catalog restore",
          names[index], state);
    }
    if (!reply->volumes(0).has_copy()) {
      ++index;
      continue;
    }
    const proto::CopyProgress& progress = reply->volumes(0).copy();
    const std::string& cause = progress.stall_cause();
    show_progress(fmt::format("{} of {} ({} of {}){}{}", progress.operation(), names[index],
                              index + 1, names.size(), cause.empty() ? "" : ": ", cause),
                  progress.done_bytes(), progress.total_bytes());
    // A reply lists every group, so for a large volume it occupies the manager for milliseconds.
    const Duration request_time = std::chrono::steady_clock::now() - start_time;
    std::this_thread::sleep_for(std::max(interval, std::min(4 * request_time, kMaxPollInterval)));
    interval = std::min(interval * 5 / 4, kMaxPollInterval);
  }
  return {};
}

}  // namespace

std::string format_copy_progress(const proto::CopyProgress& progress) {
  return fmt::format("{} from {}, {}% done{}{}", progress.operation(), progress.snapshot(),
                     100 * progress.done_bytes() / progress.total_bytes(),
                     progress.stall_cause().empty() ? "" : ", waiting because ",
                     progress.stall_cause());
}

Result<> wait_for_copies(const CommandContext& context, const std::vector<std::string>& names) {
  return follow_copies(context, names, [](const proto::VolumeInfo& volume, size_t) -> Result<> {
    if (volume.copy().operation() == kPendingRevertOperation) {
      return make_error(ErrorCode::kUnavailable,
                        "the revert to '{}' has not started, and may never start; repeat `snapshot "
                        "revert`, or abort it",
                        volume.copy().snapshot());
    }
    return {};
  });
}

Result<> wait_for_reverts(
    const CommandContext& context,
    const google::protobuf::RepeatedPtrField<proto::SnapshotInfo>& snapshots) {
  std::vector<std::string> names;
  std::ranges::transform(snapshots, std::back_inserter(names), &proto::SnapshotInfo::volume);
  return follow_copies(context, names, [&](const proto::VolumeInfo& volume, size_t index) {
    return check_revert_target(volume, snapshots[static_cast<int>(index)]);
  });
}

}  // namespace steadydisk
