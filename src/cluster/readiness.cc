#include "cluster/readiness.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <functional>
#include <map>
#include <set>
#include <thread>

#include "admin/blocking_admin.h"
#include "base/version.h"
#include "cluster/detached_process.h"
#include "cluster/socket_probe.h"
#include "control/volume_availability.h"

namespace steadydisk {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kBaseTimeout = 60s;
constexpr Duration kUsualStartTime = 5s;
// Formatting writes the whole capacity, so the timeout allows for a disk as slow as this.
constexpr uint64_t kMinFormatBytesPerSecond = 20 << 20;
constexpr size_t kLogTailLineCount = 10;
constexpr AdminTimeouts kProbeTimeouts = {.leader_timeout = 1500ms, .request_timeout = 10s};

Result<> check_running(const ClusterLayout& layout, const std::vector<ProcessId>& ids) {
  for (const ProcessId id : ids) {
    if (!DetachedProcess::find_process(layout.get_pid_path(id))) {
      const std::filesystem::path log_path = layout.get_log_path(id);
      return make_error(ErrorCode::kFailedPrecondition, "{} exited during start-up; {} ends:\n{}",
                        id.get_name(), log_path.string(), read_log_tail(log_path));
    }
  }
  return {};
}

Result<> wait_until_ready(const ClusterLayout& layout, const std::vector<ProcessId>& ids,
                          Duration timeout, const std::function<Result<>()>& check_ready) {
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const Result<> readiness = check_ready();
    if (Result<> running = check_running(layout, ids); !running || readiness) {
      return running;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kUnavailable, "not ready after {} s: {}; the logs are in {}",
                        timeout / 1s, readiness.error().message,
                        layout.get_log_path(ids.front()).parent_path().string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<> check_status(const ClusterLayout& layout, const proto::ClusterStatus& status) {
  std::set<std::string> up_names;
  for (const proto::NodeInfo& node : status.nodes()) {
    if (node.has_unconfirmed_copy()) {
      return make_error(ErrorCode::kUnavailable,
                        "the store of {0} is a copy, which needs `node confirm-move {0}`",
                        node.name());
    }
    if (node.state() == "up") {
      up_names.insert(node.name());
    }
  }
  for (const proto::GatewayInfo& gateway : status.gateways()) {
    if (gateway.state() == "up") {
      up_names.insert(gateway.name());
    }
  }
  for (const ProcessId id : layout.list_process_ids()) {
    const bool is_reported = id.role == ProcessRole::kNode || id.role == ProcessRole::kGateway;
    if (is_reported && !up_names.contains(id.get_name())) {
      return make_error(ErrorCode::kUnavailable, "{} is not up", id.get_name());
    }
  }
  // Its volumes wait for `upgrade finalize`, which needs the running processes.
  if (status.upgrade().cluster_version() < kMinServingVersion) {
    return {};
  }
  // A full cluster must start, or nothing could free its space.
  const bool is_only_full =
      status.unavailable_group_count() == 0 && !status.unavailable_volumes().empty() &&
      std::ranges::all_of(status.unavailable_volumes(), [](const proto::UnavailableVolume& volume) {
        return volume.reason() == unavailability::kNodeFull;
      });
  if (status.health() == "unavailable" && !is_only_full) {
    return make_error(ErrorCode::kUnavailable, "the cluster is unavailable: {}",
                      absl::StrJoin(status.causes(), "; "));
  }
  return {};
}

Result<> check_exports(const ClusterLayout& layout, const proto::AdminReply& listing) {
  std::map<std::string, std::set<std::string>> exports_by_gateway;
  for (uint32_t index = 0; index < layout.get_manifest().gateway_count; ++index) {
    const ProcessId id{ProcessRole::kGateway, index};
    Result<std::set<std::string>> exports = list_nbd_exports(layout.get_nbd_socket_path(id));
    if (!exports) {
      return tl::unexpected(exports.error());
    }
    exports_by_gateway[id.get_name()] = std::move(*exports);
  }
  for (const proto::VolumeInfo& volume : listing.volumes()) {
    const auto exports = exports_by_gateway.find(volume.gateway());
    if (exports != exports_by_gateway.end() && !exports->second.contains(volume.name())) {
      return make_error(ErrorCode::kUnavailable, "{} does not export volume \"{}\"",
                        volume.gateway(), volume.name());
    }
  }
  return {};
}

// If every node is a copy, so is the cluster's etcd, and no original can join. The caller retries.
void confirm_copied_cluster(const ClusterLayout& layout, const proto::ClusterStatus& status) {
  if (status.nodes().empty() ||
      !std::ranges::all_of(status.nodes(), &proto::NodeInfo::has_unconfirmed_copy)) {
    return;
  }
  proto::AdminRequest request;
  request.mutable_change_nodes()->set_action(proto::ChangeNodes::CONFIRM_MOVE);
  for (const proto::NodeInfo& node : status.nodes()) {
    request.mutable_change_nodes()->add_names(node.name());
  }
  std::ignore = send_admin_request(layout.get_client_config(), request, kProbeTimeouts);
}

Result<> check_serving(const ClusterLayout& layout, bool was_stopped) {
  const ClientConfig managers = layout.get_client_config();
  proto::AdminRequest list_request;
  list_request.mutable_list_volumes();
  return get_cluster_status(managers, kProbeTimeouts)
      .and_then([&](const proto::ClusterStatus& status) {
        if (was_stopped) {
          confirm_copied_cluster(layout, status);
        }
        Result<> ready = check_status(layout, status);
        if (!ready || status.upgrade().cluster_version() < kMinServingVersion) {
          return ready;
        }
        return send_admin_request(managers, list_request, kProbeTimeouts)
            .and_then(
                [&](const proto::AdminReply& listing) { return check_exports(layout, listing); });
      });
}

// The nodes of a cluster of version 1 listen only after `upgrade finalize`. The caller retries.
void finalize_first_version(const ClusterLayout& layout) {
  const ClientConfig managers = layout.get_client_config();
  if (const auto status = get_cluster_status(managers, kProbeTimeouts);
      status && status->upgrade().cluster_version() < kRelease02Version) {
    proto::AdminRequest request;
    request.mutable_finalize_upgrade()->set_target_version(kRelease02Version);
    std::ignore = send_admin_request(managers, request, kProbeTimeouts);
  }
}

}  // namespace

std::string read_log_tail(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLogTailLineCount) {
      lines.pop_front();
    }
  }
  return absl::StrJoin(lines, "\n");
}

Result<> wait_until_listening(const ClusterLayout& layout, const std::vector<ProcessId>& ids) {
  const Duration timeout =
      kBaseTimeout + 1s * (layout.get_manifest().capacity_bytes / kMinFormatBytesPerSecond + 1) *
                         static_cast<int64_t>(ids.size());
  const Instant version_check_time = std::chrono::steady_clock::now() + kUsualStartTime;
  size_t listening_count = 0;
  return wait_until_ready(layout, ids, timeout, [&]() -> Result<> {
    for (; listening_count < ids.size(); ++listening_count) {
      const ProcessId id = ids[listening_count];
      if (id.role != ProcessRole::kWorker && !can_connect(layout.get_address(id))) {
        if (id.role == ProcessRole::kNode &&
            std::chrono::steady_clock::now() > version_check_time) {
          finalize_first_version(layout);
        }
        return make_error(ErrorCode::kUnavailable, "{} does not listen on {}", id.get_name(),
                          layout.get_address(id));
      }
    }
    return {};
  });
}

Result<> wait_until_serving(const ClusterLayout& layout, bool was_stopped) {
  return wait_until_ready(layout, layout.list_process_ids(), kBaseTimeout,
                          [&] { return check_serving(layout, was_stopped); });
}

}  // namespace steadydisk
