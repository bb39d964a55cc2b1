#include "csi/publication.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <thread>
#include <utility>

namespace steadydisk::csi {
namespace {

constexpr Duration kUnpublishTimeout = 10s;
constexpr Duration kPollInterval = 50ms;
// A later request outdates an abort. A manager of 0.3.0 gives the same code without a migration.
constexpr int kMaxRefusedAbortCount = 3;

proto::AdminRequest make_migration(const std::string& volume,
                                   proto::MigrateVolumes::Action action) {
  proto::AdminRequest request;
  request.mutable_migrate_volumes()->add_names(volume);
  request.mutable_migrate_volumes()->set_action(action);
  return request;
}

proto::AdminRequest make_forced_abort(const std::string& volume, const std::string& node_id) {
  proto::AdminRequest request = make_migration(volume, proto::MigrateVolumes::ABORT);
  request.mutable_migrate_volumes()->set_force(true);
  request.mutable_migrate_volumes()->set_unpublished_gateway(node_id);
  return request;
}

// Empty if the volume belongs to other nodes.
std::optional<proto::AdminRequest> plan_removal(const proto::VolumeInfo& volume,
                                                const std::string& node_id) {
  if (!node_id.empty() && node_id == volume.standby_gateway()) {
    return make_forced_abort(volume.name(), node_id);
  }
  if (node_id == volume.gateway() && !volume.standby_gateway().empty()) {
    return make_migration(volume.name(), proto::MigrateVolumes::FINISH);
  }
  if (!node_id.empty() && !volume.gateway().empty() && node_id != volume.gateway()) {
    return std::nullopt;
  }
  // For a detached volume, this cancels the attach of a plugin that has died.
  proto::AdminRequest request;
  request.mutable_detach_volumes()->add_names(volume.name());
  request.mutable_detach_volumes()->set_force(true);
  return request;
}

// A migration's end changes the attachment_id too.
bool is_same_publication(const proto::VolumeInfo& earlier, const proto::VolumeInfo& later) {
  return later.attachment_id() == earlier.attachment_id() ||
         (!earlier.standby_gateway().empty() && later.gateway() == earlier.standby_gateway() &&
          later.standby_gateway().empty());
}

}  // namespace

CallResult<std::string> publish_volume(ClusterClient cluster, const VolumeView& volume,
                                       const spec::ControllerPublishVolumeRequest& request) {
  const proto::VolumeInfo& info = volume.info;
  const std::string& node_id = request.node_id();
  const bool accepts_second_node = is_multi_node(request.volume_capability());
  if (!accepts_second_node && !info.standby_gateway().empty() &&
      (node_id == info.gateway() || node_id == info.standby_gateway())) {
    return make_call_error(grpc::ALREADY_EXISTS,
                           "volume '{}' is published to nodes '{}' and '{}', which needs a "
                           "multi-node access mode",
                           info.name(), info.gateway(), info.standby_gateway());
  }
  proto::AdminRequest change;
  if (accepts_second_node && !info.gateway().empty() && info.gateway() != node_id) {
    change = make_migration(info.name(), proto::MigrateVolumes::START);
    change.mutable_migrate_volumes()->set_gateway(node_id);
  } else {
    change.mutable_attach_volumes()->add_names(info.name());
    change.mutable_attach_volumes()->set_gateway(node_id);
  }
  return cluster.change_volume(volume, std::move(change))
      .and_then([&](const proto::AdminReply& reply) -> CallResult<std::string> {
        const auto found =
            std::ranges::find(reply.exports(), info.name(), &proto::ExportInfo::name);
        if (found == reply.exports().end() || found->nbd_export().empty()) {
          return make_call_error(grpc::FAILED_PRECONDITION,
                                 "volume '{}' has no export token; run `upgrade finalize`",
                                 info.name());
        }
        return found->nbd_export();
      });
}

CallResult<> unpublish_volume(ClusterClient cluster,
                              const spec::ControllerUnpublishVolumeRequest& request) {
  const auto deadline = std::chrono::steady_clock::now() + kUnpublishTimeout;
  std::optional<proto::VolumeInfo> previous_info;
  int refused_abort_count = 0;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const CallResult<VolumeView> volume = cluster.get_volume(request.volume_id());
    if (!volume) {
      return has_code(volume, grpc::NOT_FOUND) ? CallResult<>() : tl::unexpected(volume.error());
    }
    if (previous_info && !is_same_publication(*previous_info, volume->info)) {
      return make_call_error(grpc::ABORTED,
                             "another call has replaced attachment_id={} of volume '{}'",
                             previous_info->attachment_id(), request.volume_id());
    }
    previous_info = volume->info;
    CallResult<> result;
    if (std::optional<proto::AdminRequest> removal =
            plan_removal(volume->info, request.node_id())) {
      result = cluster.change_volume(*volume, std::move(*removal)).map([](const auto&) {});
      // An abort gives this code after the destination's first write. The catalog follows soon.
      if (!has_code(result, grpc::FAILED_PRECONDITION)) {
        return result;
      }
    } else if (!volume->info.has_pending_fence() ||
               request.node_id() == volume->info.released_gateway()) {
      if (!volume->info.standby_gateway().empty()) {
        return {};
      }
      // The migration of a plugin that has died can be pending in the manager, which shows no
      // destination for it, or on its way there.
      result =
          cluster.change_volume(*volume, make_forced_abort(volume->info.name(), request.node_id()))
              .map([](const auto&) {});
      if (!has_code(result, grpc::FAILED_PRECONDITION)) {
        return result;
      }
      if (++refused_abort_count == kMaxRefusedAbortCount) {
        return {};
      }
    } else {
      result =
          make_call_error(grpc::UNAVAILABLE, "volume '{}' may not be fenced from node '{}' yet",
                          request.volume_id(), request.node_id());
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
  }
}

}  // namespace steadydisk::csi
