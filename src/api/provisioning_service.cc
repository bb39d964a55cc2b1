#include "api/provisioning_service.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "api/backup_conversion.h"
#include "api/steadydisk_v1.grpc.pb.h"

namespace steadydisk::api {
namespace {

using grpc::ServerContext;
using grpc::Status;

constexpr uint32_t kMaxPageSize = 1000;

void convert_volume(const proto::VolumeInfo& info, v1::Volume& volume) {
  volume.set_id(info.id());
  volume.set_attachment_id(info.attachment_id());
  volume.set_name(info.name());
  volume.set_size_bytes(info.size_bytes());
  volume.set_stripe_size_bytes(info.stripe_size_bytes());
  volume.set_is_encrypted(info.is_encrypted());
  volume.set_state(info.state());
  volume.set_gateway(info.gateway());
  volume.set_consistency_group(info.consistency_group());
  volume.set_used_bytes(info.used_bytes());
  volume.set_snapshot_count(info.snapshot_count());
  volume.set_nbd_export(info.nbd_export());
  volume.set_vhost_user_socket(info.vhost_user_socket());
  volume.set_copy_source(info.copy().snapshot());
  for (const proto::VolumeLabel& label : info.labels()) {
    (*volume.mutable_labels())[label.key()] = label.value();
  }
  volume.set_max_iops(info.limits().iops());
  volume.set_max_bytes_per_second(info.limits().bytes_per_second());
  volume.set_destination_gateway(info.standby_gateway());
  volume.set_destination_nbd_export(info.standby_nbd_export());
  volume.set_destination_vhost_user_socket(info.standby_vhost_user_socket());
  volume.set_is_revert_aborted(info.is_revert_aborted());
}

void convert_snapshot(const proto::SnapshotInfo& info, v1::Snapshot& snapshot) {
  snapshot.set_id(info.id());
  snapshot.set_volume(info.volume());
  snapshot.set_name(info.name());
  snapshot.set_size_bytes(info.size_bytes());
  snapshot.set_is_ready(info.state() == "ready");
  snapshot.set_created_unix_seconds(info.created_unix_seconds());
  snapshot.set_nbd_export(info.nbd_export());
  snapshot.set_is_protected(info.is_protected());
  snapshot.set_is_shared(info.is_shared());
}

// For the responses that have no field.
void fill_response(const proto::AdminReply& /*reply*/, google::protobuf::Message& /*response*/) {}

void fill_response(const proto::AdminReply& reply, v1::Volume& response) {
  for (const proto::VolumeInfo& info : reply.volumes()) {
    convert_volume(info, response);
  }
}

void fill_response(const proto::AdminReply& reply, v1::AttachVolumeResponse& response) {
  for (const proto::ExportInfo& info : reply.exports()) {
    response.set_nbd_export(info.nbd_export());
    response.set_vhost_user_socket(info.vhost_user_socket());
    response.set_is_plain_name_refused(info.is_plain_name_refused());
    response.set_nbd_socket(info.nbd_socket());
  }
}

void fill_response(const proto::AdminReply& reply, v1::MigrationResponse& response) {
  for (const proto::VolumeInfo& info : reply.volumes()) {
    convert_volume(info, *response.add_volumes());
  }
  for (const proto::ExportInfo& info : reply.exports()) {
    response.set_nbd_socket(info.nbd_socket());
  }
}

void fill_response(const proto::AdminReply& reply, v1::GroupSnapshot& response) {
  for (const proto::SnapshotInfo& info : reply.snapshots()) {
    convert_snapshot(info, *response.add_snapshots());
  }
}

void fill_response(const proto::AdminReply& reply, v1::ListGatewaysResponse& response) {
  for (const proto::GatewayInfo& info : reply.gateways()) {
    v1::Gateway& gateway = *response.add_gateways();
    gateway.set_name(info.name());
    gateway.set_is_up(info.state() == "up");
  }
}

void fill_response(const proto::AdminReply& reply, v1::Capacity& response) {
  response.set_available_bytes(reply.capacity().available_bytes());
  response.set_max_volume_bytes(reply.capacity().max_volume_bytes());
}

void fill_response(const proto::AdminReply& reply, v1::Snapshot& response) {
  for (const proto::SnapshotInfo& info : reply.snapshots()) {
    convert_snapshot(info, response);
  }
  response.set_is_preexisting(!reply.existing_snapshots().empty());
}

void fill_response(const proto::AdminReply& reply, v1::ListVolumesResponse& response) {
  for (const proto::VolumeInfo& info : reply.volumes()) {
    convert_volume(info, *response.add_volumes());
  }
  response.set_next_page_token(reply.next_page_token());
}

void fill_response(const proto::AdminReply& reply, v1::ListSnapshotsResponse& response) {
  for (const proto::SnapshotInfo& info : reply.snapshots()) {
    convert_snapshot(info, *response.add_snapshots());
  }
  response.set_next_page_token(reply.next_page_token());
}

void fill_response(const proto::AdminReply& reply, v1::ListTenantsResponse& response) {
  for (const proto::TenantInfo& info : reply.tenants()) {
    v1::Tenant& tenant = *response.add_tenants();
    tenant.set_name(info.name());
    tenant.set_provisioned_bytes(info.provisioned_bytes());
    tenant.set_used_bytes(info.used_bytes());
    tenant.set_is_used_bytes_incomplete(info.is_used_bytes_incomplete());
    tenant.set_volume_count(info.volume_count());
    tenant.set_snapshot_count(info.snapshot_count());
    tenant.set_max_provisioned_bytes(info.quota().provisioned_bytes());
    tenant.set_max_volume_count(info.quota().volume_count());
    tenant.set_max_snapshot_count(info.quota().snapshot_count());
  }
}

void fill_response(const proto::AdminReply& reply, v1::Status& response) {
  const proto::ClusterStatus& status = reply.status();
  response.set_health(status.health());
  *response.mutable_causes() = status.causes();
  response.set_volume_count(status.volume_count());
  response.set_provisioned_bytes(status.provisioned_bytes());
  response.set_used_bytes(status.used_bytes());
  response.set_capacity_bytes(status.capacity_bytes());
}

void fill_response(const proto::AdminReply& reply, v1::Batch& response) {
  response = convert_batch(reply.job_listing().batch());
}

void fill_response(const proto::AdminReply& reply, v1::ListBackupsResponse& response) {
  response = convert_backup_page(reply.backup_page());
}

void select_page(const auto& input, proto::ListPage& page) {
  page.set_tenant(input.tenant());
  page.set_token(input.page_token());
  page.set_size(input.page_size() == 0 ? kMaxPageSize : std::min(input.page_size(), kMaxPageSize));
}

void select_snapshot(const auto& input, proto::SnapshotSelection& selection) {
  proto::SnapshotName& name = *selection.add_names();
  name.set_volume(input.volume());
  name.set_snapshot(input.name());
}

void select_group_snapshot(const auto& input, proto::SnapshotSelection& selection) {
  selection.set_consistency_group(input.consistency_group());
  selection.set_snapshot(input.name());
}

void select_revert(const auto& input, proto::SnapshotSelection& selection) {
  if (input.volume().empty()) {
    select_group_snapshot(input, selection);
  } else {
    select_snapshot(input, selection);
  }
}

// The order is fixed, so that a repeated request has the same bytes.
void convert_labels(const auto& input, auto& body) {
  for (const auto& [key, value] :
       std::map<std::string, std::string>(input.labels().begin(), input.labels().end())) {
    proto::VolumeLabel& label = *body.add_labels();
    label.set_key(key);
    label.set_value(value);
  }
}

proto::AdminRequest make_migration(const std::string& name, proto::MigrateVolumes::Action action) {
  proto::AdminRequest request;
  request.mutable_migrate_volumes()->add_names(name);
  request.mutable_migrate_volumes()->set_action(action);
  return request;
}

proto::AdminRequest convert_request(const v1::CreateVolumeRequest& input) {
  proto::AdminRequest request;
  proto::CreateVolumes& body = *request.mutable_create_volumes();
  body.add_names(input.name());
  body.set_size_bytes(input.size_bytes());
  body.set_stripe_size_bytes(input.stripe_size_bytes());
  body.set_consistency_group(input.consistency_group());
  body.set_if_not_exists(input.if_not_exists());
  convert_labels(input, body);
  if (!input.source_volume().empty() || !input.source_snapshot().empty()) {
    body.mutable_origin()->set_volume(input.source_volume());
    body.mutable_origin()->set_snapshot(input.source_snapshot());
  }
  return request;
}

proto::AdminRequest convert_request(const v1::ResizeVolumeRequest& input) {
  proto::AdminRequest request;
  request.mutable_resize_volume()->set_name(input.name());
  request.mutable_resize_volume()->set_size_bytes(input.size_bytes());
  return request;
}

proto::AdminRequest convert_request(const v1::DeleteVolumeRequest& input) {
  proto::AdminRequest request;
  request.mutable_delete_volumes()->add_names(input.name());
  request.mutable_delete_volumes()->set_if_exists(input.if_exists());
  return request;
}

proto::AdminRequest convert_request(const v1::AttachVolumeRequest& input) {
  proto::AdminRequest request;
  request.mutable_attach_volumes()->add_names(input.name());
  request.mutable_attach_volumes()->set_gateway(input.gateway());
  request.mutable_attach_volumes()->set_forget_clients(input.forget_clients());
  return request;
}

proto::AdminRequest convert_request(const v1::DetachVolumeRequest& input) {
  proto::AdminRequest request;
  request.mutable_detach_volumes()->add_names(input.name());
  request.mutable_detach_volumes()->set_force(input.force());
  return request;
}

proto::AdminRequest convert_request(const v1::CreateSnapshotRequest& input) {
  proto::AdminRequest request;
  select_snapshot(input, *request.mutable_create_snapshots());
  request.mutable_create_snapshots()->set_if_not_exists(input.if_not_exists());
  return request;
}

proto::AdminRequest convert_request(const v1::DeleteSnapshotRequest& input) {
  proto::AdminRequest request;
  select_snapshot(input, *request.mutable_delete_snapshots());
  request.mutable_delete_snapshots()->set_if_exists(input.if_exists());
  return request;
}

proto::AdminRequest convert_request(const v1::LabelVolumeRequest& input) {
  proto::AdminRequest request;
  request.mutable_label_volume()->set_name(input.name());
  convert_labels(input, *request.mutable_label_volume());
  return request;
}

proto::AdminRequest convert_request(const v1::LimitVolumeRequest& input) {
  proto::AdminRequest request;
  proto::LimitVolumes& body = *request.mutable_limit_volumes();
  body.add_names(input.name());
  body.set_iops(input.max_iops());
  body.set_bytes_per_second(input.max_bytes_per_second());
  return request;
}

proto::AdminRequest convert_request(const v1::SetConsistencyGroupRequest& input) {
  proto::AdminRequest request;
  request.mutable_set_consistency_group()->add_names(input.name());
  request.mutable_set_consistency_group()->set_consistency_group(input.consistency_group());
  return request;
}

proto::AdminRequest convert_request(const v1::StartMigrationRequest& input) {
  proto::AdminRequest request = make_migration(input.name(), proto::MigrateVolumes::START);
  request.mutable_migrate_volumes()->set_gateway(input.gateway());
  request.mutable_migrate_volumes()->set_forget_clients(input.forget_clients());
  return request;
}

proto::AdminRequest convert_request(const v1::FinishMigrationRequest& input) {
  return make_migration(input.name(), proto::MigrateVolumes::FINISH);
}

proto::AdminRequest convert_request(const v1::AbortMigrationRequest& input) {
  proto::AdminRequest request = make_migration(input.name(), proto::MigrateVolumes::ABORT);
  request.mutable_migrate_volumes()->set_force(input.force());
  return request;
}

proto::AdminRequest convert_request(const v1::ShareSnapshotRequest& input) {
  proto::AdminRequest request;
  request.mutable_share_snapshots()->add_names(input.volume() + "@" + input.name());
  request.mutable_share_snapshots()->set_is_shared(input.is_shared());
  return request;
}

proto::AdminRequest convert_request(const v1::CreateGroupSnapshotRequest& input) {
  proto::AdminRequest request;
  select_group_snapshot(input, *request.mutable_create_snapshots());
  return request;
}

proto::AdminRequest convert_request(const v1::DeleteGroupSnapshotRequest& input) {
  proto::AdminRequest request;
  select_group_snapshot(input, *request.mutable_delete_snapshots());
  request.mutable_delete_snapshots()->set_if_exists(input.if_exists());
  return request;
}

proto::AdminRequest convert_request(const v1::RevertSnapshotRequest& input) {
  proto::AdminRequest request;
  select_revert(input, *request.mutable_revert_volumes());
  return request;
}

proto::AdminRequest convert_request(const v1::AbortRevertRequest& input) {
  proto::AdminRequest request;
  select_revert(input, *request.mutable_abort_reverts());
  return request;
}

proto::AdminRequest convert_request(const v1::FenceGatewayRequest& input) {
  proto::AdminRequest request;
  proto::FenceGateway& body = *request.mutable_fence_gateway();
  body.set_name(input.name());
  body.set_remove(input.remove());
  body.set_force(input.force());
  return request;
}

void set_revisions(uint64_t revision, auto& response) {
  if constexpr (requires { response.set_revision(revision); }) {
    response.set_revision(revision);
  } else if constexpr (requires { response.volumes(); }) {
    for (v1::Volume& volume : *response.mutable_volumes()) {
      volume.set_revision(revision);
    }
  } else if constexpr (requires { response.snapshots(); }) {
    for (v1::Snapshot& snapshot : *response.mutable_snapshots()) {
      snapshot.set_revision(revision);
    }
  }
}

class ProvisioningService final : public v1::Provisioning::Service {
 public:
  explicit ProvisioningService(RequestForwarder& forwarder) : forwarder_(forwarder) {}

  Status CreateVolume(ServerContext* context, const v1::CreateVolumeRequest* input,
                      v1::Volume* response) override {
    return run_change(*context, *input, *response);
  }

  Status GetVolume(ServerContext* context, const v1::GetVolumeRequest* input,
                   v1::Volume* response) override {
    if (input->name().empty()) {
      return {grpc::INVALID_ARGUMENT, "the request has no name"};
    }
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_name(input->name());
    return run_request(*context, std::move(request), *response);
  }

  Status ListVolumes(ServerContext* context, const v1::ListVolumesRequest* input,
                     v1::ListVolumesResponse* response) override {
    proto::AdminRequest request;
    select_page(*input, *request.mutable_list_volumes()->mutable_page());
    return run_request(*context, std::move(request), *response);
  }

  Status ResizeVolume(ServerContext* context, const v1::ResizeVolumeRequest* input,
                      v1::Volume* response) override {
    return run_change(*context, *input, *response);
  }

  Status DeleteVolume(ServerContext* context, const v1::DeleteVolumeRequest* input,
                      v1::DeleteVolumeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status AttachVolume(ServerContext* context, const v1::AttachVolumeRequest* input,
                      v1::AttachVolumeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status DetachVolume(ServerContext* context, const v1::DetachVolumeRequest* input,
                      v1::DetachVolumeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status CreateSnapshot(ServerContext* context, const v1::CreateSnapshotRequest* input,
                        v1::Snapshot* response) override {
    return run_change(*context, *input, *response);
  }

  Status ListSnapshots(ServerContext* context, const v1::ListSnapshotsRequest* input,
                       v1::ListSnapshotsResponse* response) override {
    proto::AdminRequest request;
    request.mutable_list_snapshots()->set_volume(input->volume());
    select_page(*input, *request.mutable_list_snapshots()->mutable_page());
    return run_request(*context, std::move(request), *response);
  }

  Status DeleteSnapshot(ServerContext* context, const v1::DeleteSnapshotRequest* input,
                        v1::DeleteSnapshotResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status LabelVolume(ServerContext* context, const v1::LabelVolumeRequest* input,
                     v1::Volume* response) override {
    return run_change(*context, *input, *response);
  }

  Status LimitVolume(ServerContext* context, const v1::LimitVolumeRequest* input,
                     v1::ChangeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status SetConsistencyGroup(ServerContext* context, const v1::SetConsistencyGroupRequest* input,
                             v1::ChangeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status StartMigration(ServerContext* context, const v1::StartMigrationRequest* input,
                        v1::MigrationResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status FinishMigration(ServerContext* context, const v1::FinishMigrationRequest* input,
                         v1::MigrationResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status AbortMigration(ServerContext* context, const v1::AbortMigrationRequest* input,
                        v1::MigrationResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status ShareSnapshot(ServerContext* context, const v1::ShareSnapshotRequest* input,
                       v1::ChangeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status CreateGroupSnapshot(ServerContext* context, const v1::CreateGroupSnapshotRequest* input,
                             v1::GroupSnapshot* response) override {
    return change_group_snapshot(*context, *input, *response);
  }

  Status DeleteGroupSnapshot(ServerContext* context, const v1::DeleteGroupSnapshotRequest* input,
                             v1::DeleteSnapshotResponse* response) override {
    return change_group_snapshot(*context, *input, *response);
  }

  Status RevertSnapshot(ServerContext* context, const v1::RevertSnapshotRequest* input,
                        v1::ChangeResponse* response) override {
    return change_revert(*context, *input, *response);
  }

  Status AbortRevert(ServerContext* context, const v1::AbortRevertRequest* input,
                     v1::ChangeResponse* response) override {
    return change_revert(*context, *input, *response);
  }

  Status FenceGateway(ServerContext* context, const v1::FenceGatewayRequest* input,
                      v1::ChangeResponse* response) override {
    return run_change(*context, *input, *response);
  }

  Status GetSnapshot(ServerContext* context, const v1::GetSnapshotRequest* input,
                     v1::Snapshot* response) override {
    if (input->volume().empty() || input->name().empty()) {
      return {grpc::INVALID_ARGUMENT, "the request needs a volume and a name"};
    }
    proto::AdminRequest request;
    proto::ListSnapshots& body = *request.mutable_list_snapshots();
    body.set_volume(input->volume());
    body.set_snapshot(input->name());
    // A manager of release 0.2.1 ignores `snapshot`, and begins at the token.
    body.mutable_page()->set_token(input->volume() + "@" + input->name());
    body.mutable_page()->set_size(1);
    Status status = run_request(*context, std::move(request), *response);
    if (status.ok() && response->name() != input->name()) {
      return {grpc::NOT_FOUND,
              fmt::format("snapshot '{}@{}' does not exist", input->volume(), input->name())};
    }
    return status;
  }

  Status ListGateways(ServerContext* context, const v1::ListGatewaysRequest* /*input*/,
                      v1::ListGatewaysResponse* response) override {
    proto::AdminRequest request;
    request.mutable_list_gateways();
    return run_request(*context, std::move(request), *response);
  }

  Status GetCapacity(ServerContext* context, const v1::GetCapacityRequest* input,
                     v1::Capacity* response) override {
    proto::AdminRequest request;
    request.mutable_get_capacity()->set_tenant(input->tenant());
    return run_request(*context, std::move(request), *response);
  }

  Status ListTenants(ServerContext* context, const v1::ListTenantsRequest* /*input*/,
                     v1::ListTenantsResponse* response) override {
    proto::AdminRequest request;
    request.mutable_list_tenants();
    return run_request(*context, std::move(request), *response);
  }

  Status CreateBackups(ServerContext* context, const v1::CreateBackupsRequest* input,
                       v1::Batch* response) override {
    return start_jobs(*context, *input, *response);
  }

  Status RestoreBackup(ServerContext* context, const v1::RestoreBackupRequest* input,
                       v1::Batch* response) override {
    return start_jobs(*context, *input, *response);
  }

  Status VerifyBackups(ServerContext* context, const v1::VerifyBackupsRequest* input,
                       v1::Batch* response) override {
    return start_jobs(*context, *input, *response);
  }

  Status PruneBackups(ServerContext* context, const v1::PruneBackupsRequest* input,
                      v1::Batch* response) override {
    if (input->snapshot().empty() == (input->keep_count() == 0)) {
      return {grpc::INVALID_ARGUMENT, "the request needs either a snapshot or a keep_count"};
    }
    return start_jobs(*context, *input, *response);
  }

  Status GetBatch(ServerContext* context, const v1::GetBatchRequest* input,
                  v1::Batch* response) override {
    if (input->id() == 0) {
      return {grpc::INVALID_ARGUMENT, "the request has no id"};
    }
    proto::AdminRequest request;
    request.mutable_list_jobs()->set_batch_id(input->id());
    return run_request(*context, std::move(request), *response);
  }

  Status ListBackups(ServerContext* context, const v1::ListBackupsRequest* input,
                     v1::ListBackupsResponse* response) override {
    uint32_t first_shard = 0;
    if (!input->page_token().empty() && !absl::SimpleAtoi(input->page_token(), &first_shard)) {
      return {grpc::INVALID_ARGUMENT, "the page_token is not from ListBackups"};
    }
    proto::AdminRequest request;
    proto::ListBackups& body = *request.mutable_list_backups();
    body.set_repository(input->repository());
    body.mutable_selection()->set_volume(input->volume());
    body.set_first_shard(first_shard);
    return run_request(*context, std::move(request), *response);
  }

  Status GetStatus(ServerContext* context, const v1::GetStatusRequest* /*input*/,
                   v1::Status* response) override {
    proto::AdminRequest request;
    request.mutable_get_status();
    return run_request(*context, std::move(request), *response);
  }

 private:
  // A selection without a consistency group would cover every volume.
  Status change_group_snapshot(const ServerContext& context, const auto& input, auto& response) {
    if (input.consistency_group().empty()) {
      return {grpc::INVALID_ARGUMENT, "the request has no consistency_group"};
    }
    return run_change(context, input, response);
  }

  Status change_revert(const ServerContext& context, const auto& input, auto& response) {
    if (input.volume().empty() == input.consistency_group().empty()) {
      return {grpc::INVALID_ARGUMENT, "the request needs either a volume or a consistency_group"};
    }
    return run_change(context, input, response);
  }

  Status start_jobs(const ServerContext& context, const auto& input, v1::Batch& response) {
    // An empty name would select every volume.
    if constexpr (requires { input.volumes(); }) {
      if (std::ranges::count(input.volumes(), "") > 0) {
        return {grpc::INVALID_ARGUMENT, "the request has an empty name in volumes"};
      }
    }
    proto::AdminRequest request;
    *request.mutable_start_jobs() = convert_jobs(input);
    request.mutable_start_jobs()->set_repository(input.repository());
    request.set_retry_key(input.request_id());
    return run_request(context, std::move(request), response);
  }

  Status run_change(const ServerContext& context, const auto& input, auto& response) {
    proto::AdminRequest request = convert_request(input);
    request.set_retry_key(input.request_id());
    if constexpr (requires { input.id(); }) {
      request.set_subject_id(input.id());
    }
    if constexpr (requires { input.expected_revision(); }) {
      request.mutable_issue_clock()->set_next_id(input.expected_revision());
      request.mutable_issue_clock()->set_is_expected_revision(true);
    }
    return run_request(context, std::move(request), response);
  }

  Status run_request(const ServerContext& context, proto::AdminRequest request, auto& response) {
    proto::AdminReply reply;
    Status status = forwarder_.forward_request(context, std::move(request), reply);
    fill_response(reply, response);
    set_revisions(reply.revision(), response);
    return status;
  }

  RequestForwarder& forwarder_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_provisioning_service(RequestForwarder& forwarder) {
  return std::make_unique<ProvisioningService>(forwarder);
}

}  // namespace steadydisk::api
