#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/export_token.h"
#include "csi/call_guard.h"
#include "csi/csi.grpc.pb.h"
#include "csi/mounts.h"
#include "csi/nbd_devices.h"
#include "csi/object_id.h"
#include "csi/services.h"
#include "csi/volume_options.h"

// The node keeps no state: each call reads the kernel's devices and mounts. A file system is staged
// at the staging path, and a block volume's device node in a file below it. Publishing binds
// either. A device has only its volume's name, and the export's token identifies the attachment.
namespace steadydisk::csi {
namespace {

namespace fs = std::filesystem;
using grpc::ServerContext;
using grpc::Status;

struct LocalVolume {
  std::optional<NbdDevice> device;
  std::vector<Mount> mounts;

  const Mount* find_mount(const fs::path& path) const {
    const auto found =
        std::ranges::find_if(mounts, [&](const Mount& mount) { return mount.is_at(path); });
    return found == mounts.end() ? nullptr : &*found;
  }
  const Mount* find_staged_mount(const fs::path& staging_path) const {
    const Mount* mount = find_mount(staging_path);
    return mount != nullptr ? mount : find_mount(get_staged_node(staging_path));
  }
  // Any mount that is not the staged one.
  const Mount* find_publication(const Mount& staged) const {
    const auto found =
        std::ranges::find_if(mounts, [&](const Mount& mount) { return !mount.is_at(staged.path); });
    return found == mounts.end() ? nullptr : &*found;
  }
  static fs::path get_staged_node(const fs::path& staging_path) { return staging_path / "device"; }
};

CallResult<LocalVolume> read_local_volume(const std::string& id) {
  const std::optional<NbdDevice> device = NbdDevices::find_device(id);
  if (!device) {
    return LocalVolume();
  }
  return convert_result(list_mounts(device->get_path())).map([&](std::vector<Mount> mounts) {
    return LocalVolume{device, std::move(mounts)};
  });
}

CallResult<LocalVolume> read_mounted_volume(const std::string& id, const fs::path& path) {
  CallResult<LocalVolume> volume = read_local_volume(id);
  if (volume && volume->find_staged_mount(path) == nullptr) {
    return make_call_error(grpc::NOT_FOUND, "volume '{}' is not mounted at {}", id, path.string());
  }
  return volume;
}

// A device of an ended attachment only fails, and its cache is stale.
CallResult<> check_attachment(const NbdDevice& device, const StringMap& publish_context) {
  if (const std::string name = get_value(publish_context, kExportKey);
      !name.empty() && name != device.export_name) {
    return make_call_error(grpc::FAILED_PRECONDITION,
                           "{} belongs to the attachment {}, and not to {}; unstage it first",
                           device.get_path(), device.export_name, name);
  }
  return {};
}

CallResult<> check_node_capability(const auto& request) {
  return check_capability(request.volume_capability(), allows_migration(request.volume_context()),
                          grpc::FAILED_PRECONDITION);
}

bool is_for_reader(const spec::NodeStageVolumeRequest& request) {
  return request.volume_capability().access_mode().mode() == AccessMode::SINGLE_NODE_READER_ONLY;
}

std::vector<std::string> list_mount_flags(const spec::NodeStageVolumeRequest& request) {
  const auto& requested = request.volume_capability().mount().mount_flags();
  std::vector<std::string> flags(requested.begin(), requested.end());
  if (is_for_reader(request)) {
    flags.emplace_back("ro");
  }
  return flags;
}

Result<> mount_device(const NbdDevice& device, const spec::NodeStageVolumeRequest& request) {
  const fs::path path = request.staging_target_path();
  // The flag outlives the device's previous connection.
  return set_device_read_only(device.get_path(), false).and_then([&] {
    return request.volume_capability().has_block()
               ? bind_path(device.get_path(), LocalVolume::get_staged_node(path), false)
               : mount_file_system(device.get_path(), path, list_mount_flags(request));
  });
}

// A clone can be larger than its source. A file system that cannot grow is still usable.
void grow_staged_volume(const NbdDevice& device, const spec::NodeStageVolumeRequest& request) {
  if (request.volume_capability().has_mount() && !is_for_reader(request)) {
    grow_file_system(device.get_path()).or_else([&](const Error& error) {
      spdlog::warn("cannot grow volume '{}': {}", request.volume_id(), error.message);
    });
  }
}

CallResult<> confirm_staging(const NbdDevices& devices, const LocalVolume& volume,
                             const spec::NodeStageVolumeRequest& request) {
  const Mount* staged = volume.find_staged_mount(request.staging_target_path());
  if (staged == nullptr) {
    return make_call_error(grpc::FAILED_PRECONDITION, "volume '{}' is mounted at {}",
                           request.volume_id(), volume.mounts.front().path.string());
  }
  if (staged->is_block != request.volume_capability().has_block()) {
    return make_call_error(grpc::ALREADY_EXISTS, "volume '{}' is staged with another access type",
                           request.volume_id());
  }
  if (!staged->is_block && staged->is_read_only && !has_read_only_flag(list_mount_flags(request))) {
    return make_call_error(grpc::ALREADY_EXISTS, "volume '{}' is staged read-only",
                           request.volume_id());
  }
  return check_attachment(*volume.device, request.publish_context())
      .and_then([&] { return convert_result(devices.check_export(*volume.device)); })
      .and_then([&] {
        return staged->is_block || has_read_only_flag(list_mount_flags(request))
                   ? CallResult<>()
                   : convert_result(check_not_aborted(staged->path));
      })
      .map([&] { grow_staged_volume(*volume.device, request); });
}

// A container with a private mount above `staging_path` keeps a copy of the staged mount.
Result<> release_device(const NbdDevice& device, const fs::path& staging_path) {
  Result<> result = NbdDevices::disconnect_device(device);
  if (result || result.error().code != ErrorCode::kFailedPrecondition) {
    return result;
  }
  if (const Result<> recreated = recreate_mount_point(staging_path); !recreated) {
    spdlog::warn("{}", recreated.error().message);
  }
  return NbdDevices::disconnect_device(device);
}

CallResult<> unstage_volume(const LocalVolume& volume, const fs::path& staging_path) {
  const Mount* staged = volume.find_staged_mount(staging_path);
  if (staged == nullptr && !volume.mounts.empty()) {
    return {};  // It is staged at another path.
  }
  Result<> result;
  if (staged != nullptr) {
    // A bound device node would lead to the next volume that gets the device's index.
    if (const Mount* publication = volume.find_publication(*staged)) {
      return make_call_error(grpc::FAILED_PRECONDITION, "{} is still published at {}",
                             volume.device->export_name, publication->path.string());
    }
    result = unmount_path(staged->path);
  }
  return convert_result(
      result
          .and_then([&] { return remove_mount_point(LocalVolume::get_staged_node(staging_path)); })
          .and_then([&] {
            return volume.device ? release_device(*volume.device, staging_path) : Result<>();
          }));
}

CallResult<> publish_volume(const NbdDevices& devices, const LocalVolume& volume,
                            const spec::NodePublishVolumeRequest& request) {
  const std::string& id = request.volume_id();
  const spec::VolumeCapability& capability = request.volume_capability();
  const AccessMode::Mode mode = capability.access_mode().mode();
  if (request.staging_target_path().empty()) {
    return make_call_error(grpc::FAILED_PRECONDITION, "the request has no staging_target_path");
  }
  if (!volume.device) {
    return make_call_error(grpc::NOT_FOUND, "volume '{}' is not staged on this node", id);
  }
  const Mount* staged = volume.find_staged_mount(request.staging_target_path());
  if (staged == nullptr) {
    return make_call_error(grpc::FAILED_PRECONDITION, "volume '{}' is not staged at {}", id,
                           request.staging_target_path());
  }
  if (CallResult<> current = check_attachment(*volume.device, request.publish_context());
      !current) {
    return current;
  }
  const bool is_read_only =
      request.readonly() || mode == AccessMode::SINGLE_NODE_READER_ONLY || staged->is_read_only;
  if (const Mount* existing = volume.find_mount(request.target_path())) {
    if (existing->is_block != capability.has_block() || existing->is_read_only != is_read_only) {
      return make_call_error(grpc::ALREADY_EXISTS,
                             "volume '{}' is published at {} with is_block={} and readonly={}", id,
                             request.target_path(), existing->is_block, existing->is_read_only);
    }
    return {};
  }
  if (staged->is_block != capability.has_block()) {
    return make_call_error(grpc::FAILED_PRECONDITION,
                           "volume '{}' is staged with another access type", id);
  }
  const bool is_shareable =
      mode == AccessMode::SINGLE_NODE_MULTI_WRITER || is_multi_node(capability);
  // A device has one read-only flag for all its publications.
  if (const Mount* other = volume.find_publication(*staged);
      other != nullptr &&
      (!is_shareable || (staged->is_block && other->is_read_only != is_read_only))) {
    return make_call_error(grpc::FAILED_PRECONDITION,
                           "volume '{}' is already published at {}, with readonly={}", id,
                           other->path.string(), other->is_read_only);
  }
  return convert_result(
      devices.check_export(*volume.device)
          .and_then([&] {
            if (staged->is_block) {
              return set_device_read_only(volume.device->get_path(), is_read_only);
            }
            return is_read_only ? Result<>() : check_not_aborted(staged->path);
          })
          .and_then([&] { return bind_path(staged->path, request.target_path(), is_read_only); }));
}

void add_usage(spec::NodeGetVolumeStatsResponse& response, spec::VolumeUsage::Unit unit,
               uint64_t total, uint64_t used, uint64_t available) {
  spec::VolumeUsage& usage = *response.add_usage();
  usage.set_unit(unit);
  usage.set_total(static_cast<int64_t>(total));
  usage.set_used(static_cast<int64_t>(used));
  usage.set_available(static_cast<int64_t>(available));
}

Result<> read_usage(const LocalVolume& volume, spec::NodeGetVolumeStatsResponse& response) {
  const Mount& mount = volume.mounts.front();
  if (mount.is_block) {
    return get_device_size(volume.device->get_path()).map([&](uint64_t size_bytes) {
      add_usage(response, spec::VolumeUsage::BYTES, size_bytes, 0, 0);
    });
  }
  struct statvfs status {};
  if (statvfs(mount.path.c_str(), &status) != 0) {
    return make_system_error(errno, "get the usage of", mount.path.string());
  }
  add_usage(response, spec::VolumeUsage::BYTES, status.f_blocks * status.f_frsize,
            (status.f_blocks - status.f_bfree) * status.f_frsize,
            status.f_bavail * status.f_frsize);
  add_usage(response, spec::VolumeUsage::INODES, status.f_files, status.f_files - status.f_ffree,
            status.f_favail);
  return {};
}

class NodeService final : public spec::Node::Service {
 public:
  NodeService(const NbdDevices& devices, std::string gateway_name)
      : devices_(devices), gateway_name_(std::move(gateway_name)) {}

  Status NodeGetCapabilities(ServerContext* /*context*/, const spec::Empty* /*request*/,
                             spec::NodeGetCapabilitiesResponse* response) override {
    using Rpc = spec::NodeServiceCapability::RPC;
    for (const Rpc::Type type : {Rpc::STAGE_UNSTAGE_VOLUME, Rpc::GET_VOLUME_STATS,
                                 Rpc::EXPAND_VOLUME, Rpc::SINGLE_NODE_MULTI_WRITER}) {
      response->add_capabilities()->mutable_rpc()->set_type(type);
    }
    return Status::OK;
  }

  Status NodeGetInfo(ServerContext* /*context*/, const spec::Empty* /*request*/,
                     spec::NodeGetInfoResponse* response) override {
    response->set_node_id(gateway_name_);
    return Status::OK;
  }

  Status NodeStageVolume(ServerContext* /*context*/, const spec::NodeStageVolumeRequest* request,
                         spec::Empty* /*response*/) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    return guard_.run_call("NodeStageVolume", id,
                           {{"volume_id", id.empty()},
                            {"staging_target_path", request->staging_target_path().empty()}},
                           [&] {
                             return check_node_capability(*request)
                                 .and_then([&] { return read_local_volume(id); })
                                 .and_then([&](const LocalVolume& volume) {
                                   return volume.mounts.empty()
                                              ? stage_volume(volume, *request)
                                              : confirm_staging(devices_, volume, *request);
                                 });
                           });
  }

  Status NodeUnstageVolume(ServerContext* /*context*/,
                           const spec::NodeUnstageVolumeRequest* request,
                           spec::Empty* /*response*/) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    const std::string& path = request->staging_target_path();
    return guard_.run_call("NodeUnstageVolume", id,
                           {{"volume_id", id.empty()}, {"staging_target_path", path.empty()}}, [&] {
                             return read_local_volume(id).and_then([&](const LocalVolume& volume) {
                               return unstage_volume(volume, path);
                             });
                           });
  }

  Status NodePublishVolume(ServerContext* /*context*/,
                           const spec::NodePublishVolumeRequest* request,
                           spec::Empty* /*response*/) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    return guard_.run_call(
        "NodePublishVolume", id,
        {{"volume_id", id.empty()}, {"target_path", request->target_path().empty()}}, [&] {
          return check_node_capability(*request)
              .and_then([&] { return read_local_volume(id); })
              .and_then([&](const LocalVolume& volume) {
                return publish_volume(devices_, volume, *request);
              });
        });
  }

  Status NodeUnpublishVolume(ServerContext* /*context*/,
                             const spec::NodeUnpublishVolumeRequest* request,
                             spec::Empty* /*response*/) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    const std::string& path = request->target_path();
    return guard_.run_call(
        "NodeUnpublishVolume", id, {{"volume_id", id.empty()}, {"target_path", path.empty()}}, [&] {
          return read_local_volume(id).and_then([&](const LocalVolume& volume) {
            const Mount* mount = volume.find_mount(path);
            return convert_result(
                (mount != nullptr ? unmount_path(mount->path) : Result<>()).and_then([&] {
                  return remove_mount_point(path);
                }));
          });
        });
  }

  Status NodeGetVolumeStats(ServerContext* /*context*/,
                            const spec::NodeGetVolumeStatsRequest* request,
                            spec::NodeGetVolumeStatsResponse* response) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    const std::string& path = request->volume_path();
    return guard_.run_call(
        "NodeGetVolumeStats", "", {{"volume_id", id.empty()}, {"volume_path", path.empty()}}, [&] {
          return read_mounted_volume(id, path).and_then([&](const LocalVolume& volume) {
            return convert_result(read_usage(volume, *response));
          });
        });
  }

  Status NodeExpandVolume(ServerContext* /*context*/, const spec::NodeExpandVolumeRequest* request,
                          spec::NodeExpandVolumeResponse* response) override {
    const std::string id = parse_object_id(request->volume_id()).name;
    const std::string& path = request->volume_path();
    return guard_.run_call(
        "NodeExpandVolume", id, {{"volume_id", id.empty()}, {"volume_path", path.empty()}}, [&] {
          return check_expansion_capability(*request)
              .and_then([&] {
                // kubelet can pass the path of a pod that has ended.
                CallResult<LocalVolume> volume = read_mounted_volume(id, path);
                return volume || request->staging_target_path().empty()
                           ? volume
                           : read_mounted_volume(id, request->staging_target_path());
              })
              .and_then(
                  [&](const auto& volume) { return expand_volume(volume, *request, *response); });
        });
  }

 private:
  CallResult<> stage_volume(const LocalVolume& volume,
                            const spec::NodeStageVolumeRequest& request) {
    const std::string name = get_value(request.publish_context(), kExportKey);
    const std::string volume_name = parse_object_id(request.volume_id()).name;
    if (is_plain_name(name) || get_plain_name(name) != volume_name) {
      return make_call_error(grpc::INVALID_ARGUMENT,
                             "the publish_context has {}='{}', which is not {}:TOKEN", kExportKey,
                             name, volume_name);
    }
    // A device without a mount remains from an interrupted call.
    return convert_result(
        (volume.device ? NbdDevices::disconnect_device(*volume.device) : Result<>())
            .and_then([&] { return devices_.connect_device(name); })
            .and_then([&](const NbdDevice& device) {
              // kubelet does not unstage a volume after a final error.
              return mount_device(device, request)
                  .map([&] { grow_staged_volume(device, request); })
                  .or_else([&](const Error&) { (void)NbdDevices::disconnect_device(device); });
            }));
  }

  CallResult<> expand_volume(const LocalVolume& volume,
                             const spec::NodeExpandVolumeRequest& request,
                             spec::NodeExpandVolumeResponse& response) {
    const bool is_block = volume.mounts.front().is_block;
    if (request.has_volume_capability() && request.volume_capability().has_block() != is_block) {
      return make_call_error(grpc::INVALID_ARGUMENT,
                             "volume '{}' is staged with another access type", request.volume_id());
    }
    return convert_result(devices_.update_size(*volume.device))
        .and_then([&](uint64_t size_bytes) -> CallResult<> {
          if (!is_in_range(request.capacity_range(), size_bytes)) {
            return make_call_error(
                grpc::OUT_OF_RANGE,
                "volume '{}' has size_bytes={}, which is outside required_bytes={} "
                "and limit_bytes={}",
                request.volume_id(), size_bytes, request.capacity_range().required_bytes(),
                request.capacity_range().limit_bytes());
          }
          response.set_capacity_bytes(static_cast<int64_t>(size_bytes));
          return is_block ? CallResult<>()
                          : convert_result(grow_file_system(volume.device->get_path()));
        });
  }

  const NbdDevices& devices_;
  std::string gateway_name_;
  CallGuard guard_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_node_service(const NbdDevices& devices,
                                                 const std::string& gateway_name) {
  return std::make_unique<NodeService>(devices, gateway_name);
}

}  // namespace steadydisk::csi
