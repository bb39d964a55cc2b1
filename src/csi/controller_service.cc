#include <utility>

#include "csi/call_guard.h"
#include "csi/csi.grpc.pb.h"
#include "csi/provisioner.h"
#include "csi/publication.h"
#include "csi/services.h"

namespace steadydisk::csi {
namespace {

using grpc::ServerContext;
using grpc::Status;

// A page token is this prefix and the name of the page's first object.
constexpr std::string_view kTokenPrefix = "from:";

CallResult<std::string> parse_page_token(const auto& request) {
  const std::string& token = request.starting_token();
  if (request.max_entries() < 0) {
    return make_call_error(grpc::INVALID_ARGUMENT, "max_entries={} is negative",
                           request.max_entries());
  }
  if (!token.empty() && !token.starts_with(kTokenPrefix)) {
    return make_call_error(grpc::ABORTED, "starting_token='{}' is not a next_token", token);
  }
  return token.empty() ? "" : token.substr(kTokenPrefix.size());
}

uint32_t get_page_size(const auto& request) {
  const auto count = static_cast<uint32_t>(request.max_entries());
  return count == 0 || count > ClusterClient::kMaxPageSize ? ClusterClient::kMaxPageSize : count;
}

void fill_entry(const proto::VolumeInfo& info, spec::ListVolumesResponse::Entry& entry) {
  *entry.mutable_volume() = describe_volume(info);
}

// The source_volume_id is only a name until resolve_source_volumes().
void fill_entry(const proto::SnapshotInfo& info, spec::ListSnapshotsResponse::Entry& entry) {
  *entry.mutable_snapshot() = describe_snapshot(info, info.volume());
}

// Returns false if the page is full.
bool add_to_page(const auto& info, const auto& request, auto& response) {
  if (is_hidden(info)) {
    return true;
  }
  if (std::cmp_equal(response.entries_size(), get_page_size(request))) {
    response.set_next_token(std::string(kTokenPrefix) + get_object_name(info));
    return false;
  }
  fill_entry(info, *response.add_entries());
  return true;
}

class ControllerService final : public spec::Controller::Service {
 public:
  ControllerService(ClusterConnection& connection, std::string tenant)
      : connection_(connection), tenant_(std::move(tenant)) {}

  Status ControllerGetCapabilities(ServerContext* /*context*/, const spec::Empty* /*request*/,
                                   spec::ControllerGetCapabilitiesResponse* response) override {
    using Rpc = spec::ControllerServiceCapability::RPC;
    for (const Rpc::Type type :
         {Rpc::CREATE_DELETE_VOLUME, Rpc::PUBLISH_UNPUBLISH_VOLUME, Rpc::LIST_VOLUMES,
          Rpc::GET_CAPACITY, Rpc::CREATE_DELETE_SNAPSHOT, Rpc::LIST_SNAPSHOTS, Rpc::CLONE_VOLUME,
          Rpc::EXPAND_VOLUME, Rpc::SINGLE_NODE_MULTI_WRITER}) {
      response->add_capabilities()->mutable_rpc()->set_type(type);
    }
    return Status::OK;
  }

  Status GetCapacity(ServerContext* context, const spec::GetCapacityRequest* request,
                     spec::GetCapacityResponse* response) override {
    return guard_.run_call("GetCapacity", "", {}, [&] {
      return get_capacity(make_client(*context), *request, *response);
    });
  }

  Status CreateVolume(ServerContext* context, const spec::CreateVolumeRequest* request,
                      spec::CreateVolumeResponse* response) override {
    return guard_.run_call("CreateVolume", "volume name " + request->name(),
                           {{"name", request->name().empty()},
                            {"volume_capabilities", request->volume_capabilities().empty()}},
                           [&] {
                             return make_provisioner(*context).create_volume(
                                 *request, *response->mutable_volume());
                           });
  }

  Status DeleteVolume(ServerContext* context, const spec::DeleteVolumeRequest* request,
                      spec::Empty* /*response*/) override {
    const std::string& id = request->volume_id();
    return guard_.run_call("DeleteVolume", id, {{"volume_id", id.empty()}},
                           [&] { return make_provisioner(*context).delete_volume(id); });
  }

  Status ListVolumes(ServerContext* context, const spec::ListVolumesRequest* request,
                     spec::ListVolumesResponse* response) override {
    const auto visit = [&](const auto& info) { return add_to_page(info, *request, *response); };
    return guard_.run_call("ListVolumes", "", {}, [&] {
      return parse_page_token(*request).and_then([&](const std::string& first_name) {
        return make_client(*context).visit_volumes(first_name, get_page_size(*request) + 1, visit);
      });
    });
  }

  Status ValidateVolumeCapabilities(ServerContext* context,
                                    const spec::ValidateVolumeCapabilitiesRequest* request,
                                    spec::ValidateVolumeCapabilitiesResponse* response) override {
    return guard_.run_call(
        "ValidateVolumeCapabilities", "",
        {{"volume_id", request->volume_id().empty()},
         {"volume_capabilities", request->volume_capabilities().empty()}},
        [&] { return validate_capabilities(make_provisioner(*context), *request, *response); });
  }

  Status ControllerExpandVolume(ServerContext* context,
                                const spec::ControllerExpandVolumeRequest* request,
                                spec::ControllerExpandVolumeResponse* response) override {
    const std::string& id = request->volume_id();
    return guard_.run_call(
        "ControllerExpandVolume", id,
        {{"volume_id", id.empty()}, {"capacity_range", !request->has_capacity_range()}}, [&] {
          return make_provisioner(*context).get_visible_volume(id).and_then(
              [&](const VolumeView& volume) {
                return expand_volume(make_client(*context), volume, *request, *response);
              });
        });
  }

  Status ControllerPublishVolume(ServerContext* context,
                                 const spec::ControllerPublishVolumeRequest* request,
                                 spec::ControllerPublishVolumeResponse* response) override {
    const std::string& id = request->volume_id();
    return guard_.run_call(
        "ControllerPublishVolume", id,
        {{"volume_id", id.empty()}, {"node_id", request->node_id().empty()}}, [&] {
          return check_capability(request->volume_capability(),
                                  allows_migration(request->volume_context()))
              .and_then([&] { return make_provisioner(*context).get_visible_volume(id); })
              .and_then([&](const auto& volume) {
                return publish_volume(make_client(*context), volume, *request);
              })
              .map([&](const std::string& name) {
                (*response->mutable_publish_context())[kExportKey] = name;
              });
        });
  }

  Status ControllerUnpublishVolume(ServerContext* context,
                                   const spec::ControllerUnpublishVolumeRequest* request,
                                   spec::Empty* /*response*/) override {
    const std::string& id = request->volume_id();
    return guard_.run_call("ControllerUnpublishVolume", id, {{"volume_id", id.empty()}},
                           [&] { return unpublish_volume(make_client(*context), *request); });
  }

  Status CreateSnapshot(ServerContext* context, const spec::CreateSnapshotRequest* request,
                        spec::CreateSnapshotResponse* response) override {
    return guard_.run_call("CreateSnapshot", "snapshot name " + request->name(),
                           {{"name", request->name().empty()},
                            {"source_volume_id", request->source_volume_id().empty()}},
                           [&] {
                             return make_provisioner(*context).create_snapshot(
                                 *request, *response->mutable_snapshot());
                           });
  }

  Status DeleteSnapshot(ServerContext* context, const spec::DeleteSnapshotRequest* request,
                        spec::Empty* /*response*/) override {
    const std::string& id = request->snapshot_id();
    return guard_.run_call("DeleteSnapshot", id, {{"snapshot_id", id.empty()}},
                           [&] { return make_provisioner(*context).delete_snapshot(id); });
  }

  Status ListSnapshots(ServerContext* context, const spec::ListSnapshotsRequest* request,
                       spec::ListSnapshotsResponse* response) override {
    return guard_.run_call("ListSnapshots", "", {}, [&] {
      const CallResult<> listed =
          parse_page_token(*request).and_then([&](const std::string& first_name) {
            return list_snapshots(make_client(*context), first_name, *request, *response);
          });
      if (has_code(listed, grpc::NOT_FOUND)) {
        response->Clear();
        return CallResult<>();
      }
      return listed.and_then(
          [&] { return resolve_source_volumes(make_client(*context), *response); });
    });
  }

 private:
  ClusterClient make_client(const ServerContext& context) const { return {connection_, context}; }
  Provisioner make_provisioner(const ServerContext& context) const {
    return {make_client(context), tenant_};
  }

  static CallResult<> get_capacity(ClusterClient cluster, const spec::GetCapacityRequest& request,
                                   spec::GetCapacityResponse& response) {
    proto::AdminRequest query;
    query.mutable_get_capacity();
    return check_parameters(request.parameters(), /*is_for_volume=*/true)
        .and_then([&] { return cluster.send_request(std::move(query)); })
        .map([&](const proto::AdminReply& reply) {
          const proto::Capacity& capacity = reply.capacity();
          response.set_available_capacity(static_cast<int64_t>(capacity.available_bytes()));
          response.mutable_maximum_volume_size()->set_value(
              static_cast<int64_t>(capacity.max_volume_bytes()));
        });
  }

  static CallResult<> validate_capabilities(Provisioner provisioner,
                                            const spec::ValidateVolumeCapabilitiesRequest& request,
                                            spec::ValidateVolumeCapabilitiesResponse& response) {
    CallResult<> supported =
        check_parameters(request.parameters(), /*is_for_volume=*/true).and_then([&] {
          return check_capabilities(request.volume_capabilities(),
                                    allows_migration(request.volume_context()),
                                    grpc::UNIMPLEMENTED);
        });
    if (has_code(supported, grpc::INVALID_ARGUMENT)) {
      return supported;
    }
    return provisioner.get_visible_volume(request.volume_id()).map([&](const VolumeView&) {
      if (!supported) {
        response.set_message(supported.error().error_message());
        return;
      }
      spec::ValidateVolumeCapabilitiesResponse::Confirmed& confirmed =
          *response.mutable_confirmed();
      *confirmed.mutable_volume_context() = request.volume_context();
      *confirmed.mutable_volume_capabilities() = request.volume_capabilities();
      *confirmed.mutable_parameters() = request.parameters();
    });
  }

  static CallResult<> expand_volume(ClusterClient cluster, const VolumeView& volume,
                                    const spec::ControllerExpandVolumeRequest& request,
                                    spec::ControllerExpandVolumeResponse& response) {
    return check_expansion_capability(request)
        .and_then([&] { return select_size(request.capacity_range(), volume.info.size_bytes()); })
        .and_then([&](uint64_t size_bytes) -> CallResult<> {
          response.set_capacity_bytes(static_cast<int64_t>(size_bytes));
          response.set_node_expansion_required(true);
          // The gateway has the size only after its renewal, for which a repeated resize waits.
          if (size_bytes == volume.info.size_bytes() && !volume.info.has_pending_fence()) {
            return {};
          }
          proto::AdminRequest resize;
          resize.mutable_resize_volume()->set_name(volume.info.name());
          resize.mutable_resize_volume()->set_size_bytes(size_bytes);
          return cluster.change_volume(volume, std::move(resize))
              .map([](const auto&) {})
              .map_error([](const grpc::Status& error) {
                // For this call, that code means that only a volume without users can grow.
                return error.error_code() == grpc::FAILED_PRECONDITION
                           ? grpc::Status(grpc::ABORTED, error.error_message())
                           : error;
              });
        });
  }

  static CallResult<> list_snapshots(ClusterClient cluster, const std::string& first_name,
                                     const spec::ListSnapshotsRequest& request,
                                     spec::ListSnapshotsResponse& response) {
    const ObjectId source = parse_object_id(request.source_volume_id());
    if (source.catalog_id) {
      if (const auto volume = cluster.get_volume(request.source_volume_id()); !volume) {
        return tl::unexpected(volume.error());
      }
    }
    const auto visit = [&](const auto& info) { return add_to_page(info, request, response); };
    if (!request.snapshot_id().empty()) {
      return cluster.get_snapshot(request.snapshot_id()).map([&](const proto::SnapshotInfo& info) {
        if (source.name.empty() || source.name == info.volume()) {
          visit(info);
        }
      });
    }
    proto::ListSnapshots selection;
    selection.set_volume(source.name);
    selection.mutable_page()->set_token(first_name);
    return cluster.visit_snapshots(selection, visit);
  }

  // The name remains for another tenant's volume, and for one that was deleted since the listing.
  static CallResult<> resolve_source_volumes(ClusterClient cluster,
                                             spec::ListSnapshotsResponse& response) {
    std::string name;
    std::string id;
    for (spec::ListSnapshotsResponse::Entry& entry : *response.mutable_entries()) {
      if (entry.snapshot().source_volume_id() != name) {
        name = entry.snapshot().source_volume_id();
        const CallResult<VolumeView> volume = cluster.get_volume(name);
        if (!volume && !has_code(volume, grpc::NOT_FOUND) &&
            !has_code(volume, grpc::PERMISSION_DENIED)) {
          return tl::unexpected(volume.error());
        }
        id = volume ? get_object_id(volume->info) : name;
      }
      entry.mutable_snapshot()->set_source_volume_id(id);
    }
    return {};
  }

  ClusterConnection& connection_;
  std::string tenant_;
  CallGuard guard_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_controller_service(ClusterConnection& connection,
                                                       const std::string& tenant) {
  return std::make_unique<ControllerService>(connection, tenant);
}

}  // namespace steadydisk::csi
