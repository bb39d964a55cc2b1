#include "cluster/cluster_layout.h"

#include <nlohmann/json.hpp>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/random.h"
#include "base/shard_limits.h"
#include "cluster/program_paths.h"
#include "cluster/socket_probe.h"
#include "io/profiled_device.h"
#include "posix/files.h"

namespace steadydisk {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterManifest, version, host, first_port, node_count,
                                   nodes_per_host, shard_count, rack_count, gateway_count,
                                   manager_count, worker_count, capacity_bytes, device_profile,
                                   has_tls, is_encrypted, node_settings, gateway_settings,
                                   manager_settings)

namespace {

constexpr uint32_t kMinNodeCount = 3;
constexpr uint32_t kMaxProcessCountPerRole = 1000;
// Ports lie below Linux's ephemeral range, which begins at 32768.
constexpr uint32_t kMinFirstPort = 10000;
constexpr uint32_t kMaxFirstPort = 30000;
static_assert(kMaxProcessCountPerRole <= kShardPortInterval, "the ports of shards would collide");
constexpr uint32_t kEtcdPortCount = 2;
constexpr int kMaxAddressAttemptCount = 50;

// Visits each option that is fixed at creation, with its flag and its field of the manifest.
template <typename Visitor>
void visit_shape(const ClusterOptions& options, ClusterManifest& manifest, Visitor visit) {
  visit("--nodes", options.node_count, manifest.node_count);
  visit("--nodes-per-host", options.nodes_per_host, manifest.nodes_per_host);
  visit("--shards", options.shard_count, manifest.shard_count);
  visit("--racks", options.rack_count, manifest.rack_count);
  visit("--gateways", options.gateway_count, manifest.gateway_count);
  visit("--managers", options.manager_count, manifest.manager_count);
  visit("--workers", options.worker_count, manifest.worker_count);
  visit("--capacity", options.capacity_bytes, manifest.capacity_bytes);
  visit("--device-profile", options.device_profile, manifest.device_profile);
  visit("--tls", options.has_tls, manifest.has_tls);
  visit("--encrypt", options.is_encrypted, manifest.is_encrypted);
}

void merge_settings(const ClusterOptions& options, ClusterManifest& manifest) {
  const auto merge = [](SettingOverrides source, SettingOverrides& target) {
    source.merge(target);
    target = std::move(source);
  };
  merge(options.node_settings, manifest.node_settings);
  merge(options.gateway_settings, manifest.gateway_settings);
  merge(options.manager_settings, manifest.manager_settings);
}

Result<> check_count(std::string_view flag, uint32_t count, uint32_t minimum,
                     uint32_t maximum = kMaxProcessCountPerRole) {
  if (count < minimum || count > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be from {} to {}", flag,
                      count, minimum, maximum);
  }
  return {};
}

Result<> check_host_count(const ClusterManifest& manifest) {
  const uint32_t host_count = (manifest.node_count - 1) / manifest.nodes_per_host + 1;
  if (const uint32_t minimum = std::max(kMinNodeCount, manifest.rack_count); host_count < minimum) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nodes {} with --nodes-per-host {} gives {} hosts, but {} are needed for "
                      "three copies and --racks {}",
                      manifest.node_count, manifest.nodes_per_host, host_count, minimum,
                      manifest.rack_count);
  }
  return {};
}

Result<> check_manifest(const ClusterManifest& manifest) {
  return check_count("--nodes", manifest.node_count, kMinNodeCount)
      .and_then([&] { return check_count("--nodes-per-host", manifest.nodes_per_host, 1); })
      .and_then([&] { return check_count("--shards", manifest.shard_count, 1, kMaxShardCount); })
      .and_then([&] { return check_host_count(manifest); })
      .and_then([&] { return check_count("--gateways", manifest.gateway_count, 1); })
      .and_then([&] { return check_count("--managers", manifest.manager_count, 1); })
      .and_then([&] { return check_count("--workers", manifest.worker_count, 0); })
      .and_then([&] { return parse_device_profile(manifest.device_profile).map([](auto) {}); });
}

}  // namespace

std::string ProcessId::get_role_name() const {
  constexpr std::array kRoleNames = {"etcd", "manager", "node", "gateway", "worker"};
  return kRoleNames[static_cast<size_t>(role)];
}

Result<ClusterLayout> ClusterLayout::create_layout(const std::filesystem::path& directory,
                                                   const ClusterOptions& options) {
  ClusterManifest manifest;
  visit_shape(options, manifest,
              [](const char*, const auto& option, auto& field) { field = option.value_or(field); });
  merge_settings(options, manifest);
  ClusterLayout layout(directory, manifest);
  layout.program_path_ = options.program_path.value_or(get_main_program_path());
  layout.hosts_ = options.hosts;
  return check_manifest(manifest).and_then([&] { return layout.choose_addresses(); }).map([&] {
    return layout;
  });
}

Result<ClusterLayout> ClusterLayout::load_layout(const std::filesystem::path& directory,
                                                 const ClusterOptions& options, bool is_starting) {
  ClusterLayout layout(directory, {});
  layout.program_path_ = options.program_path.value_or(get_main_program_path());
  const std::filesystem::path path = layout.get_manifest_path();
  const Result<std::string> contents = read_file(path);
  if (!contents) {
    return make_error(contents.error().code, "no cluster in {}: {}", directory.string(),
                      contents.error().message);
  }
  try {
    nlohmann::json json = nlohmann::json::parse(*contents);
    if (json.at("version") != layout.manifest_.version) {
      return make_error(ErrorCode::kUnsupportedVersion, "{} has version {}, expected {}",
                        path.string(), json.at("version").dump(), layout.manifest_.version);
    }
    // The manifests of earlier releases lack these keys.
    json.emplace("nodes_per_host", layout.manifest_.nodes_per_host);
    json.emplace("shard_count", layout.manifest_.shard_count);
    json.emplace("rack_count", layout.manifest_.rack_count);
    json.emplace("worker_count", options.worker_count.value_or(is_starting ? 1 : 0));
    json.emplace("is_encrypted", false);
    json.get_to(layout.manifest_);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.string(), error.what());
  }
  Result<> result = check_manifest(layout.manifest_);
  visit_shape(options, layout.manifest_, [&](const char* flag, const auto& option, auto& field) {
    if (option && *option != field) {
      result = make_error(ErrorCode::kFailedPrecondition,
                          "the cluster in {} was created with {} {} and cannot change to {}",
                          directory.string(), flag, field, *option);
    }
  });
  merge_settings(options, layout.manifest_);
  return result.map([&] { return layout; });
}

Result<> ClusterLayout::save_manifest() const {
  const std::string json =
      nlohmann::json(manifest_).dump(2, ' ', false, nlohmann::json::error_handler_t::replace) +
      "\n";
  return replace_file(get_manifest_path(), json, kPublicFileMode);
}

Result<> ClusterLayout::choose_addresses() {
  Random random(std::random_device{}());
  const uint32_t port_count = kEtcdPortCount + manifest_.manager_count + manifest_.node_count;
  for (int attempt = 0; attempt < kMaxAddressAttemptCount; ++attempt) {
    manifest_.host = fmt::format("127.{}.{}.{}", 1 + random.draw_below(254), random.draw_below(256),
                                 1 + random.draw_below(254));
    manifest_.host = hosts_ ? hosts_->default_address : manifest_.host;
    manifest_.first_port = kMinFirstPort + random.draw_below(kMaxFirstPort - kMinFirstPort);
    uint32_t free_port_count = 0;
    while (free_port_count < port_count * manifest_.shard_count &&
           can_bind(format_address(free_port_count % port_count +
                                   free_port_count / port_count * kShardPortInterval))) {
      ++free_port_count;
    }
    if (free_port_count == port_count * manifest_.shard_count) {
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable, "found no {} consecutive free ports on loopback",
                    port_count);
}

std::vector<ProcessId> ClusterLayout::list_process_ids() const {
  std::vector<ProcessId> ids;
  for (const auto& [role, count] : {std::pair{ProcessRole::kEtcd, uint32_t{1}},
                                    {ProcessRole::kManager, manifest_.manager_count},
                                    {ProcessRole::kNode, manifest_.node_count},
                                    {ProcessRole::kGateway, manifest_.gateway_count},
                                    {ProcessRole::kWorker, manifest_.worker_count}}) {
    for (uint32_t index = 0; index < count; ++index) {
      ids.push_back({role, index});
    }
  }
  return ids;
}

Result<ProcessId> ClusterLayout::find_process(const std::string& name) const {
  for (const ProcessId id : list_process_ids()) {
    if (id.get_name() == name) {
      return id;
    }
  }
  return make_error(ErrorCode::kNotFound, "the cluster in {} has no process named \"{}\"",
                    directory_.string(), name);
}

ClusterHosts::Host ClusterLayout::get_host(ProcessId id) const {
  return hosts_ && hosts_->process_hosts.contains(id.get_name())
             ? hosts_->process_hosts.at(id.get_name())
             : ClusterHosts::Host{.address = manifest_.host};
}

std::string ClusterLayout::format_address(uint32_t port_offset, ProcessId id) const {
  return fmt::format("{}:{}", get_host(id).address, manifest_.first_port + port_offset);
}

std::string ClusterLayout::get_address(ProcessId id) const {
  switch (id.role) {
    case ProcessRole::kEtcd:
      return format_address(0);
    case ProcessRole::kManager:
      return format_address(kEtcdPortCount + id.index);
    case ProcessRole::kNode:
      return format_address(kEtcdPortCount + manifest_.manager_count + id.index, id);
    case ProcessRole::kWorker:
      return "";
    default:
      return "unix:" + get_nbd_socket_path(id).string();
  }
}

std::string ClusterLayout::get_etcd_peer_address() const { return format_address(1); }

ClientConfig ClusterLayout::get_client_config() const {
  std::vector<std::string> addresses;
  addresses.reserve(manifest_.manager_count);
  for (uint32_t index = 0; index < manifest_.manager_count; ++index) {
    addresses.push_back(get_address({ProcessRole::kManager, index}));
  }
  return {addresses, get_tls_directory("admin")};
}

std::filesystem::path ClusterLayout::get_tls_directory(const std::string& name) const {
  return manifest_.has_tls ? directory_ / "tls" / name : std::filesystem::path();
}

std::filesystem::path ClusterLayout::get_data_directory(ProcessId id) const {
  return directory_ / id.get_name();
}

std::filesystem::path ClusterLayout::get_config_path(ProcessId id) const {
  return directory_ / "config" / (id.get_name() + ".toml");
}

std::filesystem::path ClusterLayout::get_log_path(ProcessId id) const {
  return directory_ / "logs" / (id.get_name() + ".log");
}

std::filesystem::path ClusterLayout::get_pid_path(ProcessId id) const {
  return directory_ / "run" / (id.get_name() + ".pid");
}

std::filesystem::path ClusterLayout::select_socket_directory(size_t relative_path_bytes) const {
  if ((directory_ / "").native().size() + relative_path_bytes < sizeof(sockaddr_un::sun_path)) {
    return directory_;
  }
  return fmt::format("/tmp/steadydisk-{}-{}", manifest_.host, manifest_.first_port);
}

std::filesystem::path ClusterLayout::get_socket_directory() const {
  return select_socket_directory(std::string_view("gateway-999.sock").size());
}

std::filesystem::path ClusterLayout::get_vhost_user_root() const {
  return select_socket_directory(/*relative_path_bytes=*/64);
}

std::filesystem::path ClusterLayout::get_vhost_user_directory(ProcessId id) const {
  return get_vhost_user_root() / (id.get_name() + ".vhost");
}

std::filesystem::path ClusterLayout::get_nbd_socket_path(ProcessId id) const {
  return get_socket_directory() / (id.get_name() + ".sock");
}

}  // namespace steadydisk
