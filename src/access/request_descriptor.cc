#include "access/request_descriptor.h"

#include <utility>

#include "base/export_name.h"

namespace steadydisk {
namespace {

using Request = proto::AdminRequest;
using Scope = RequestSubject::Scope;
using Access = RequestSubject::Access;
using Names = google::protobuf::RepeatedPtrField<std::string>;

class DescriptorBuilder {
 public:
  explicit DescriptorBuilder(RequestDescriptor& descriptor) : descriptor_(descriptor) {}

  DescriptorBuilder& require_role(RequiredRole role) {
    descriptor_.required_role = role;
    return *this;
  }
  DescriptorBuilder& allow_tenants(bool is_allowed = true) {
    descriptor_.is_open_to_tenants = is_allowed;
    return *this;
  }
  DescriptorBuilder& add_subject(Scope scope, Access access, std::string name,
                                 std::optional<std::string> snapshot = std::nullopt) {
    descriptor_.subjects.push_back({scope, access, std::move(name), std::move(snapshot)});
    return *this;
  }
  DescriptorBuilder& add_shareable_snapshot(Access access, const std::string& volume,
                                            const std::string& snapshot) {
    add_subject(Scope::kVolume, access, volume, snapshot);
    descriptor_.subjects.back().may_be_shared = true;
    return *this;
  }
  DescriptorBuilder& add_optional_subject(Scope scope, Access access, const std::string& name) {
    return name.empty() ? *this : add_subject(scope, access, name);
  }
  DescriptorBuilder& add_subjects(Scope scope, Access access, const Names& names) {
    for (const std::string& name : names) {
      add_subject(scope, access, name);
    }
    return *this;
  }
  // Each of `names` is VOLUME or VOLUME@SNAPSHOT.
  DescriptorBuilder& add_exports(Access access, const Names& names) {
    for (const std::string& name : names) {
      ExportName parts = split_export_name(name);
      add_subject(Scope::kVolume, access, std::move(parts.volume), std::move(parts.snapshot));
    }
    return *this;
  }
  // Adds the selected snapshots and their volumes.
  DescriptorBuilder& add_selection(Access volume_access, Access snapshot_access,
                                   const proto::SnapshotSelection& selection) {
    const auto add_pair = [&](Scope scope, const std::string& name, const std::string& snapshot) {
      add_subject(scope, volume_access, name).add_subject(scope, snapshot_access, name, snapshot);
    };
    for (const proto::SnapshotName& name : selection.names()) {
      add_pair(Scope::kVolume, name.volume(), name.snapshot());
    }
    if (!selection.consistency_group().empty()) {
      add_pair(Scope::kConsistencyGroup, selection.consistency_group(), selection.snapshot());
    } else if (selection.names().empty() || !selection.snapshot().empty()) {
      add_pair(Scope::kAllVolumes, "", selection.snapshot());
    }
    return *this;
  }
  DescriptorBuilder& add_listing(const std::string& volume, const proto::ListPage& page) {
    return require_role(RequiredRole::kReadOnly)
        .allow_tenants()
        .add_optional_subject(Scope::kVolume, Access::kName, volume)
        .add_optional_subject(Scope::kTenant, Access::kName, page.tenant());
  }

 private:
  RequestDescriptor& descriptor_;
};

void describe_body(DescriptorBuilder builder, const proto::CreateVolumes& body) {
  builder.allow_tenants(!body.has_adopted_key())
      .add_subjects(Scope::kVolume, Access::kCreate, body.names())
      .add_optional_subject(Scope::kConsistencyGroup, Access::kName, body.consistency_group());
  if (body.has_origin()) {
    builder.add_shareable_snapshot(Access::kUse, body.origin().volume(), body.origin().snapshot());
  }
}

void describe_body(DescriptorBuilder builder, const proto::ListSnapshots& body) {
  // Without a page size, the reply has all snapshots of the volume.
  if (body.volume().empty() || body.snapshot().empty() || body.page().size() == 0) {
    builder.add_listing(body.volume(), body.page());
  } else {
    builder.add_listing("", body.page())
        .add_shareable_snapshot(Access::kName, body.volume(), body.snapshot());
  }
}

void describe_body(DescriptorBuilder builder, const proto::ChangeImport& body) {
  // A grant orders the steps of one volume's imports.
  builder.add_subject(Scope::kVolume,
                      body.deletes_volume() ? Access::kDelete
                      : body.grant() == 0   ? Access::kChangeAttachment
                                            : Access::kUse,
                      body.volume());
}

void describe_body(DescriptorBuilder builder, const proto::ChangeSchedules& body) {
  builder.require_role(body.ByteSizeLong() == 0 ? RequiredRole::kReadOnly : RequiredRole::kAdmin)
      .add_optional_subject(Scope::kSchedule, Access::kCreate, body.set_schedule().name())
      .add_optional_subject(Scope::kSchedule, Access::kDelete, body.delete_name());
}

void describe_body(DescriptorBuilder builder, const proto::StartJobs& body) {
  const bool is_harmless =
      (body.has_backups() || body.has_verifications()) && body.schedule().empty();
  builder.require_role(is_harmless ? RequiredRole::kBackup : RequiredRole::kAdmin);
}

void describe_body(DescriptorBuilder builder, const proto::ChangeStandbys& body) {
  if (body.action() == proto::ChangeStandbys::LIST) {
    const bool has_request = !body.requested_snapshot().empty() || body.requester_id() != 0;
    builder.require_role(has_request ? RequiredRole::kAdmin : RequiredRole::kReadOnly);
    return;
  }
  builder.add_subjects(Scope::kVolume, Access::kChangeAttachment, body.volumes())
      .add_optional_subject(Scope::kConsistencyGroup, Access::kChangeAttachment,
                            body.consistency_group());
}

void describe_snapshot_creation(DescriptorBuilder builder, const proto::SnapshotSelection& body) {
  const bool is_manual = body.schedule().empty() && body.import_grant() == 0;
  // A snapshot of all volumes omits those that are newer than the request.
  const bool is_for_all = body.names().empty() && body.consistency_group().empty();
  builder.require_role(is_manual ? RequiredRole::kBackup : RequiredRole::kAdmin)
      .allow_tenants(is_manual)
      .add_selection(is_for_all ? Access::kName : Access::kUse, Access::kCreate, body);
}

void describe_snapshot_change(DescriptorBuilder builder, Access volume_access,
                              Access snapshot_access, const proto::SnapshotSelection& body) {
  // `force` would end the export of a backup.
  builder.allow_tenants(body.schedule().empty() && body.import_grant() == 0 && !body.force())
      .add_selection(volume_access, snapshot_access, body);
}

}  // namespace

// The switch has no default, so a new request does not compile until it is described.
RequestDescriptor describe_request(const Request& request) {
  RequestDescriptor descriptor;
  DescriptorBuilder builder(descriptor);
  switch (request.body_case()) {
    case Request::kCreateVolumes:
      describe_body(builder, request.create_volumes());
      break;
    case Request::kDeleteVolumes:
      builder.allow_tenants(!request.delete_volumes().force())
          .add_subjects(Scope::kVolume, Access::kDelete, request.delete_volumes().names());
      break;
    case Request::kResizeVolume:
      builder.allow_tenants().add_subject(Scope::kVolume, Access::kChangeSize,
                                          request.resize_volume().name());
      break;
    case Request::kLimitVolumes:
      builder.add_subjects(Scope::kVolume, Access::kChangeSettings,
                           request.limit_volumes().names());
      break;
    case Request::kSetConsistencyGroup:
      builder.allow_tenants()
          .add_subjects(Scope::kVolume, Access::kChangeAttachment,
                        request.set_consistency_group().names())
          .add_optional_subject(Scope::kConsistencyGroup, Access::kName,
                                request.set_consistency_group().consistency_group());
      break;
    case Request::kAttachVolumes:
      builder.allow_tenants()
          .add_subject(Scope::kGateway, Access::kUse, request.attach_volumes().gateway())
          .add_exports(Access::kChangeAttachment, request.attach_volumes().names());
      break;
    case Request::kDetachVolumes:
      builder.allow_tenants().add_exports(Access::kChangeAttachment,
                                          request.detach_volumes().names());
      break;
    case Request::kMigrateVolumes:
      builder.allow_tenants()
          .add_optional_subject(Scope::kGateway, Access::kUse, request.migrate_volumes().gateway())
          .add_subjects(Scope::kVolumeAndPeers, Access::kChangeAttachment,
                        request.migrate_volumes().names());
      break;
    case Request::kFenceGateway:
      builder.add_subject(Scope::kGateway, Access::kChangeAttachment,
                          request.fence_gateway().name());
      break;
    case Request::kForgetClients:
      builder.add_subject(Scope::kGateway, Access::kName, request.forget_clients().gateway());
      break;
    case Request::kCreateSnapshots:
      describe_snapshot_creation(builder, request.create_snapshots());
      break;
    case Request::kDeleteSnapshots:
      describe_snapshot_change(builder, Access::kName, Access::kDelete, request.delete_snapshots());
      break;
    case Request::kRevertVolumes:
      describe_snapshot_change(builder, Access::kChangeAttachment, Access::kUse,
                               request.revert_volumes());
      break;
    case Request::kAbortReverts:
      describe_snapshot_change(builder, Access::kChangeAttachment, Access::kName,
                               request.abort_reverts());
      break;
    case Request::kProtectSnapshots:
      builder.add_exports(Access::kChangeSettings, request.protect_snapshots().names());
      break;
    case Request::kAccessSnapshots:
      builder.require_role(RequiredRole::kBackup)
          .add_subject(Scope::kVolume, Access::kName, request.access_snapshots().volume());
      break;
    case Request::kLocateVolume:
      builder.add_subject(Scope::kVolume, Access::kName, request.locate_volume().name());
      break;
    case Request::kChangeImport:
      describe_body(builder, request.change_import());
      break;
    case Request::kChangeSchedules:
      describe_body(builder, request.change_schedules());
      break;
    case Request::kChangeRepositories:
      builder.require_role(request.change_repositories().ByteSizeLong() == 0
                               ? RequiredRole::kReadOnly
                               : RequiredRole::kAdmin);
      break;
    case Request::kStartJobs:
      describe_body(builder, request.start_jobs());
      break;
    case Request::kChangeStandbys:
      describe_body(builder, request.change_standbys());
      break;
    case Request::kListJobs:
    case Request::kListBackups:
      builder.require_role(RequiredRole::kReadOnly);
      break;
    case Request::kCancelJobs:
      builder.require_role(RequiredRole::kAdmin);
      break;
    case Request::kChangeTenant:
      builder.add_subject(Scope::kTenant,
                          request.change_tenant().is_deletion() ? Access::kDelete : Access::kCreate,
                          request.change_tenant().name());
      break;
    case Request::kChangeNodes:
      builder.add_subjects(Scope::kNode, Access::kChangeSettings, request.change_nodes().names());
      break;
    case Request::kListVolumes:
      builder.add_listing(request.list_volumes().name(), request.list_volumes().page());
      break;
    case Request::kListSnapshots:
      describe_body(builder, request.list_snapshots());
      break;
    case Request::kListLateWrites:
      builder.require_role(RequiredRole::kReadOnly)
          .allow_tenants()
          .add_subject(Scope::kVolume, Access::kName, request.list_late_writes().volume());
      break;
    case Request::kListLateReads:
      builder.require_role(RequiredRole::kReadOnly)
          .allow_tenants()
          .add_subject(Scope::kVolume, Access::kName, request.list_late_reads().volume());
      break;
    case Request::kListVolumeCounters:
      builder.add_listing(request.list_volume_counters().volume(),
                          request.list_volume_counters().page());
      break;
    case Request::kLabelVolume:
      builder.allow_tenants().add_subject(Scope::kVolume, Access::kChangeLabels,
                                          request.label_volume().name());
      break;
    case Request::kShareSnapshots:
      builder.add_exports(Access::kChangeSettings, request.share_snapshots().names());
      break;
    case Request::kGetCapacity:
      builder.require_role(RequiredRole::kReadOnly)
          .allow_tenants()
          .add_optional_subject(Scope::kTenant, Access::kName, request.get_capacity().tenant());
      break;
    case Request::kListGateways:
    case Request::kListTenants:
    case Request::kGetCatalogClock:
      builder.require_role(RequiredRole::kReadOnly).allow_tenants();
      break;
    case Request::kUnwrapKey:
      builder.require_role(request.unwrap_key().returns_key() ? RequiredRole::kAdmin
                                                              : RequiredRole::kBackup);
      break;
    case Request::kGetKeyStatus:
    case Request::kGetStatus:
    case Request::kCheckNodeStop:
      builder.require_role(RequiredRole::kReadOnly);
      break;
    case Request::kRotateKeys:
    case Request::kFinalizeUpgrade:
    case Request::BODY_NOT_SET:
      break;
  }
  return descriptor;
}

}  // namespace steadydisk
